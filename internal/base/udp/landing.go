package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Landing is memory in which the kernel puts what ReadPriority reads. Another process that shares it sees each batch from the moment
// that it has left the socket, even if its reader never runs again. It has LandingBytes, of which most are never touched.
type Landing []byte

// LandingBytes is a whole number of pages.
const LandingBytes = landingHeadBytes + (receiveMessages*slotBytes+0xffff)&^0xffff

const landingHeadBytes = (int(unsafe.Sizeof(headers{})) + 0xffff) &^ 0xffff

func (l Landing) headers() *headers { return (*headers)(unsafe.Pointer(&l[0])) }

// LandPriorityIn has ReadPriority use a Landing from now on, which must outlast the Conn.
func (c *Conn) LandPriorityIn(l Landing) {
	clear(l[:landingHeadBytes]) // as bytes, since the collector must not see another process's pointers
	c.priority.place(l.headers(), l[landingHeadBytes:])
}

// Each calls do with each datagram or run of the last batch. Its reader may be changing those.
func (l Landing) Each(do func(from netip.AddrPort, run []byte)) {
	h := l.headers()
	for i := 0; i < receiveMessages && h.messages[i].length > 0; i++ {
		do(addressOf(&h.slots[i].from), l[landingHeadBytes+i*slotBytes:][:min(h.messages[i].length, messageBytes)])
	}
}

// Forget empties it for Each. The last batch stays valid.
func (l Landing) Forget() {
	h := l.headers()
	for i := 0; i < receiveMessages && h.messages[i].length > 0; i++ {
		h.messages[i].length = 0
	}
}

func addressOf(a *unix.RawSockaddrInet4) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), swapPort(a.Port))
}
