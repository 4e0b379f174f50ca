package addresses

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/udp"
)

// A member that yields on a link still gets datagrams, until its neighbours have heard its successor's announcement. It sends those
// on as they came, so a planned takeover loses no frame. It has not acted on them, so to the successor they are only late.
const (
	// It goes on for settleFor after that announcement, and for passOnFor at most.
	settleFor, passOnFor = 10 * time.Millisecond, 250 * time.Millisecond
	passOnEvery          = time.Millisecond
	// One that has waited staleAfter, as after a pause, is of no use to a call.
	staleAfter = 300 * time.Millisecond
)

func (l *link) passOn(core, n3 *udp.Conn) {
	for began := time.Now(); time.Since(began) < passOnFor; time.Sleep(passOnEvery) {
		settled := !slices.ContainsFunc(l.speakers, func(s *speaker) bool { return !s.lostFor(settleFor) })
		l.forward(core.LocalAddr(), core.ReadPriority)
		l.forward(core.LocalAddr(), func() []udp.Datagram { return core.Read(0, 0) })
		l.forward(n3.LocalAddr(), n3.ReadPriority)
		l.forward(n3.LocalAddr(), func() []udp.Datagram { return n3.Read(0, 0) })
		if settled {
			return
		}
	}
}

func (l *link) forward(to netip.AddrPort, read func() []udp.Datagram) {
	const ipHeader, udpHeader, hops = 20, 8, 64
	be := binary.BigEndian
	var packet []byte
	for giveUp, batch := time.Now().Add(passOnFor), read(); len(batch) > 0 && time.Now().Before(giveUp); batch = read() {
		for _, d := range batch {
			if d.Waited >= staleAfter {
				continue
			}
			// The kernel fills in the IP header's length and checksum. UDP's checksum may be left out.
			packet = append(packet[:0], 0x40|ipHeader/4, 0, 0, 0, 0, 0, 0, 0, hops, unix.IPPROTO_UDP, 0, 0)
			packet = append(append(packet, d.From.Addr().AsSlice()...), to.Addr().AsSlice()...)
			packet = be.AppendUint16(be.AppendUint16(packet, d.From.Port()), to.Port())
			packet = append(be.AppendUint32(packet, uint32(udpHeader+len(d.Data))<<16), d.Data...)
			_ = unix.Sendto(l.forwarder, packet, 0, &unix.SockaddrInet4{Addr: to.Addr().As4()}) // or it is lost, as it would have been
		}
	}
}
