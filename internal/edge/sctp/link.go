package sctp

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/edge/sctp/assoc"
)

var be = binary.BigEndian

// Link carries whole SCTP packets to and from one endpoint. A way is the peer's IP address, with its UDP port if there is one.
// One goroutine may read while others send.
type Link struct {
	sockets []int  // the one that is read comes first, and the one that sends last. In UDP, any between those reads frames.
	source  []byte // the control message that gives a packet in IP its address, or nil in UDP
	buffer  []byte
}

// Take is given a packet, which it must not keep.
type Take func(way netip.AddrPort, packet []byte)

// Adopt makes a Link of the Sockets of another at the same address, and closes them in the end.
func Adopt(at Address, sockets []int) *Link {
	l := &Link{sockets: sockets, buffer: make([]byte, 1<<16)}
	if at.UDPPort == 0 {
		l.source = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: at.Addr().As4()})
	}
	return l
}

// Sockets returns its descriptors. While any process has them all, packets wait there, and the kernel answers none.
func (l *Link) Sockets() []int { return l.sockets }

// Inputs returns those that are readable when a packet waits. The last has any frames for a second MAC address.
func (l *Link) Inputs() []int {
	if l.source == nil && len(l.sockets) > 1 {
		return l.sockets[:2]
	}
	return l.sockets[:1]
}

// Read takes the packets that wait, up to a number, and reports whether it may have left some. It does not wait.
func (l *Link) Read(most int, take Take) (more bool) {
	for i, socket := range l.Inputs() {
		more = l.read(socket, l.source != nil || i > 0, most, take) || more
	}
	return more
}

func (l *Link) read(socket int, givesIP bool, most int, take Take) (more bool) {
	for range most {
		var from unix.RawSockaddrInet4 // a packet socket's longer name is cut short, and not used
		size := uint32(unsafe.Sizeof(from))
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(socket), uintptr(unsafe.Pointer(&l.buffer[0])), uintptr(len(l.buffer)),
			0, uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&size)))
		switch {
		case errno == unix.EAGAIN || errno == unix.EBADF:
			return false
		case errno != 0: // such as that the interface has gone down, which is said once
		case !givesIP:
			take(netip.AddrPortFrom(netip.AddrFrom4(from.Addr), be.Uint16((*[2]byte)(unsafe.Pointer(&from.Port))[:])), l.buffer[:n])
		default:
			takeIP(l.buffer[:n], take)
		}
	}
	return true
}

// takeIP takes the SCTP out of an IPv4 packet or its UDP, which Ethernet may have padded.
func takeIP(p []byte, take Take) {
	const leastHeader, udpHeader = 20, 8
	if len(p) < leastHeader {
		return
	}
	header, length := int(p[0]&0xf)*4, int(be.Uint16(p[2:]))
	switch from := netip.AddrFrom4([4]byte(p[12:])); {
	case header < leastHeader || header > length || length > len(p):
	case p[protocolAt] != unix.IPPROTO_UDP:
		assoc.FillChecksum(p[header:length])
		take(netip.AddrPortFrom(from, 0), p[header:length])
	case header+udpHeader <= length:
		take(netip.AddrPortFrom(from, be.Uint16(p[header:])), p[header+udpHeader:length])
	}
}

// Listen has a goroutine call read whenever something has come to a socket, until stop returns. read must take all that waits.
func Listen(socket int, read func()) (stop func(), err error) {
	copied, err := unix.FcntlInt(uintptr(socket), unix.F_DUPFD_CLOEXEC, 0) // Go's poller wakes a thread for each arrival while it knows a descriptor
	if err != nil {
		return nil, err
	}
	file, done := os.NewFile(uintptr(copied), "socket"), make(chan struct{})
	raw, _ := file.SyscallConn() // it fails only for a nil file
	go func() {
		defer close(done)
		_ = raw.Read(func(uintptr) bool { read(); return false }) // until the file is closed
	}()
	return func() {
		_ = file.Close() // it fails only the second time
		<-done
	}, nil
}

// Send does not fail: a packet that cannot be sent is lost, and is repeated as any other.
func (l *Link) Send(way netip.AddrPort, packet []byte) {
	_ = unix.Sendmsg(l.sockets[len(l.sockets)-1], packet, l.source, socketAddress(way), 0)
}

// Close closes this process's descriptors.
func (l *Link) Close() (err error) {
	for _, socket := range l.sockets {
		err = errors.Join(err, unix.Close(socket))
	}
	l.sockets = []int{-1}
	return err
}
