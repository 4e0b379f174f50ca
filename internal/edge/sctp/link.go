package sctp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"baton/internal/edge/sctp/assoc"
)

// socketBuffer holds a few associations' windows.
const socketBuffer = 4 * assoc.Window

// link carries whole SCTP packets. A way is the peer's IP address, and its UDP port if the link has ports.
type link interface {
	receive(into []byte) (n int, way netip.AddrPort, err error)
	// send does not fail: a packet that cannot be sent is lost, and is repeated as any other.
	send(way netip.AddrPort, packet []byte)
	Close() error
}

type udpLink struct{ *net.UDPConn }

func openUDP(at netip.AddrPort) (udpLink, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(at))
	if err != nil {
		return udpLink{}, err
	}
	_ = conn.SetReadBuffer(socketBuffer) // with less, a burst is repeated
	return udpLink{conn}, nil
}

func (l udpLink) receive(into []byte) (int, netip.AddrPort, error) {
	return l.ReadFromUDPAddrPort(into)
}

func (l udpLink) send(way netip.AddrPort, packet []byte) { _, _ = l.WriteToUDPAddrPort(packet, way) }

// ipLink hears every SCTP packet for its address, whatever the port.
type ipLink struct{ *net.IPConn }

func openIP(at netip.Addr) (ipLink, error) {
	conn, err := net.ListenIP("ip4:132", &net.IPAddr{IP: at.AsSlice()})
	if errors.Is(err, os.ErrPermission) {
		return ipLink{}, fmt.Errorf("this kernel has no SCTP, and to do without needs CAP_NET_RAW; run `modprobe sctp`, or set sctp_over_udp: %w", err)
	} else if err != nil {
		return ipLink{}, err
	}
	_ = conn.SetReadBuffer(socketBuffer) // with less, a burst is repeated
	return ipLink{conn}, nil
}

func (l ipLink) receive(into []byte) (int, netip.AddrPort, error) {
	n, from, err := l.ReadFromIP(into)
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	addr, _ := netip.AddrFromSlice(from.IP)
	return n, netip.AddrPortFrom(addr.Unmap(), 0), nil
}

func (l ipLink) send(way netip.AddrPort, packet []byte) {
	_, _ = l.WriteToIP(packet, &net.IPAddr{IP: way.Addr().AsSlice()})
}
