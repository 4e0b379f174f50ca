package sctp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"baton/internal/edge/sctp/assoc"
)

// socketBuffer holds a few associations' windows.
const socketBuffer = 4 * assoc.Window

// Open opens a Link at an address of this machine's. SCTP in IP needs CAP_NET_RAW.
func Open(at Address) (*Link, error) {
	var o opening
	if at.UDPPort != 0 {
		o.udp(at, false)
	} else {
		raw := o.socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_SCTP)
		o.filter(raw, onlyFor(at))
		o.bind(raw, socketAddress(netip.AddrPortFrom(at.Addr(), 0)))
		o.silenceKernel(at.AddrPort)
		o.sender()
	}
	return o.link(at)
}

// OpenFloating opens a Link at an address that is not this machine's. It needs CAP_NET_RAW.
//
// It reads SCTP in IP off an interface, below the kernel's IP, also from frames for a second MAC address unless that is nil.
// For SCTP in UDP the caller must add a route that brings the datagrams in, and only that address's frames need to be read so.
func OpenFloating(at Address, device int, second net.HardwareAddr) (*Link, error) {
	var o opening
	if at.UDPPort == 0 {
		o.frames(at, device, second)
		o.set(o.sender(), unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1)
	} else if o.udp(at, true); second != nil {
		o.frames(at, device, second)
		o.repeatFirst()
	}
	return o.link(at)
}

func (o *opening) frames(at Address, device int, second net.HardwareAddr) {
	frames := o.socket(unix.AF_PACKET, unix.SOCK_DGRAM, 0) // of no protocol, so it hears nothing before it has its filter
	o.filter(frames, onlyFor(at))
	o.bind(frames, &unix.SockaddrLinklayer{Protocol: EtherType(unix.ETH_P_IP), Ifindex: device})
	// A fanout group of one is how a packet socket has fragments reassembled.
	o.set(frames, unix.SOL_PACKET, unix.PACKET_FANOUT, (unix.PACKET_FANOUT_FLAG_DEFRAG|unix.PACKET_FANOUT_FLAG_UNIQUEID)<<16)
	if second != nil && o.err == nil {
		request := unix.PacketMreq{Ifindex: int32(device), Type: unix.PACKET_MR_UNICAST, Alen: uint16(len(second))}
		copy(request.Address[:], second)
		o.err = unix.SetsockoptPacketMreq(frames, unix.SOL_PACKET, unix.PACKET_ADD_MEMBERSHIP, &request)
	}
}

// repeatFirst has the socket that is read send too.
func (o *opening) repeatFirst() {
	if o.err != nil {
		return
	}
	var socket int
	if socket, o.err = unix.FcntlInt(uintptr(o.sockets[0]), unix.F_DUPFD_CLOEXEC, 0); o.err == nil {
		o.sockets = append(o.sockets, socket)
	}
}

// EtherType returns a protocol's number as a packet socket wants it, in network order.
func EtherType(protocol uint16) uint16 {
	ordered := [2]byte{byte(protocol >> 8), byte(protocol)}
	return *(*uint16)(unsafe.Pointer(&ordered))
}

// opening gathers a Link's sockets. After its first error it does nothing.
type opening struct {
	sockets []int
	err     error
}

func (o *opening) udp(at Address, floats bool) {
	socket := o.socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if floats {
		o.set(socket, unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1)
	}
	o.bind(socket, socketAddress(netip.AddrPortFrom(at.Addr(), at.UDPPort)))
}

// silenceKernel opens a socket that takes the endpoint's packets and drops them. Without one, a kernel that has SCTP would answer each
// with ABORT, and one that lacks it with ICMP, which ends an association too. The raw socket that is read does not count while it is full.
func (o *opening) silenceKernel(at netip.AddrPort) {
	if o.err != nil {
		return
	}
	socket := o.socket(unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_SCTP)
	kernelLacksSCTP := errors.Is(o.err, unix.EPROTONOSUPPORT) || errors.Is(o.err, unix.ESOCKTNOSUPPORT)
	if kernelLacksSCTP {
		o.err = nil // the sender serves
		return
	}
	o.filter(socket, dropAll)
	o.bind(socket, socketAddress(at))
	if o.err == nil {
		o.err = unix.Listen(socket, 1)
	}
}

// sender opens a raw socket that takes all of the machine's SCTP, and drops it.
func (o *opening) sender() int {
	socket := o.socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_SCTP)
	o.filter(socket, dropAll)
	return socket
}

var dropAll = []bpf.Instruction{bpf.RetConstant{}}

const protocolAt = 9 // in an IPv4 header

// onlyFor passes the IPv4 packets that carry SCTP to an endpoint.
func onlyFor(at Address) []bpf.Instruction {
	const destinationAt, portAt = 16, 2
	protocol, port := uint32(unix.IPPROTO_SCTP), at.Port()
	if at.UDPPort != 0 {
		protocol, port = unix.IPPROTO_UDP, at.UDPPort
	}
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: protocolAt, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: protocol, SkipTrue: 6},
		bpf.LoadAbsolute{Off: destinationAt, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: be.Uint32(at.Addr().AsSlice()), SkipTrue: 4},
		bpf.LoadMemShift{}, // the IP header's length
		bpf.LoadIndirect{Off: portAt, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(port), SkipTrue: 1},
		bpf.RetConstant{Val: 1 << 16},
		bpf.RetConstant{},
	}
}

func (o *opening) socket(family, kind, protocol int) (socket int) {
	if o.err == nil {
		socket, o.err = unix.Socket(family, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, protocol)
	}
	if o.err != nil {
		return -1
	}
	o.sockets = append(o.sockets, socket)
	o.set(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer)
	o.set(socket, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer)
	return socket
}

func (o *opening) set(socket, level, option, value int) {
	if o.err == nil {
		o.err = unix.SetsockoptInt(socket, level, option, value)
	}
}

func (o *opening) bind(socket int, at unix.Sockaddr) {
	if o.err == nil {
		o.err = unix.Bind(socket, at)
	}
}

func (o *opening) filter(socket int, program []bpf.Instruction) {
	if o.err != nil {
		return
	}
	raw, _ := bpf.Assemble(program) // both programs here are valid
	o.err = unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))})
}

func (o *opening) link(at Address) (*Link, error) {
	l := Adopt(at, o.sockets)
	switch {
	case o.err == nil:
		return l, nil
	case errors.Is(o.err, os.ErrPermission):
		o.err = fmt.Errorf("%w; it needs CAP_NET_RAW, which the edge's systemd unit has, or else sctp_over_udp on an address of this machine's", o.err)
	}
	return nil, errors.Join(fmt.Errorf("SCTP at %v: %w", at.AddrPort, o.err), l.Close())
}

func socketAddress(a netip.AddrPort) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Port: int(a.Port()), Addr: a.Addr().As4()}
}
