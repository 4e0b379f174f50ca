package sctp

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/edge/sctp/assoc"
)

// Options and control messages of Linux's one-to-one SCTP sockets (RFC 6458), from <linux/sctp.h>.
const (
	optionRTO         = 0
	optionAssociation = 1
	optionInit        = 2
	optionNoDelay     = 3
	optionPeerAddress = 9
	optionStatus      = 14
	optionDelayedSack = 16
	optionReceiveInfo = 32

	controlSendInfo    = 2
	controlReceiveInfo = 3

	heartbeatEnable = 1
)

type (
	rtoInfo         struct{ Association, Initial, Max, Min uint32 }
	initMessage     struct{ OutStreams, InStreams, Attempts, Timeout uint16 }
	sackInfo        struct{ Association, Delay, Frequency uint32 }
	associationInfo struct {
		Association uint32
		MaxRepeats  uint16
		_           uint16
		_           [12]byte
	}
	peerAddressInfo struct {
		Association      uint32
		_                [128]byte
		HeartbeatMs      uint32
		MaxRepeats       uint16
		MTU, Sack, Flags uint32
		_                [6]byte
	}
	statusInfo struct {
		_                     [16]byte
		InStreams, OutStreams uint16
		_                     [156]byte
	}
)

// openKernel returns a bound socket. The associations that it accepts inherit its options.
func openKernel(at netip.AddrPort) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_SCTP)
	if err != nil {
		return nil, err
	}
	set := func(option int, value any) error {
		encoded, _ := binary.Append(nil, binary.NativeEndian, value) // every value here has a fixed size
		return unix.SetsockoptString(fd, unix.IPPROTO_SCTP, option, string(encoded))
	}
	ms := func(d time.Duration) uint32 { return uint32(d.Milliseconds()) }
	repeats := uint16(silentFor / assoc.MostRTO)
	err = cmp.Or(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, assoc.Window),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, assoc.Window),
		set(optionRTO, rtoInfo{Initial: ms(assoc.MostRTO), Max: ms(assoc.MostRTO), Min: ms(assoc.LeastRTO)}),
		set(optionAssociation, associationInfo{MaxRepeats: repeats}),
		// The kernel adds an RTO to the interval, so this asks about every heartbeatEvery once the peer is silent.
		set(optionPeerAddress, peerAddressInfo{HeartbeatMs: ms(assoc.LeastRTO), MaxRepeats: repeats, Flags: heartbeatEnable}),
		set(optionInit, initMessage{OutStreams: MaxStreams, InStreams: MaxStreams}),
		set(optionDelayedSack, sackInfo{Frequency: 1}),
		set(optionNoDelay, int32(1)),
		set(optionReceiveInfo, int32(1)),
		unix.Bind(fd, socketAddress(at)))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen sctp %v: %w", at, err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "sctp"), nil
}

func socketAddress(a netip.AddrPort) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Port: int(a.Port()), Addr: a.Addr().As4()}
}

// when calls do until the socket no longer asks for a wait. ready is a RawConn's Read or Write.
func when(ready func(func(uintptr) bool) error, do func(fd int) error) error {
	var outcome error
	err := ready(func(fd uintptr) bool {
		outcome = do(int(fd))
		return !errors.Is(outcome, unix.EAGAIN)
	})
	switch {
	case err != nil:
		return net.ErrClosed
	case errors.Is(outcome, unix.ECONNRESET), errors.Is(outcome, unix.ECONNREFUSED):
		return ErrAborted
	case errors.Is(outcome, unix.ETIMEDOUT):
		return ErrSilent
	}
	return outcome
}

type kernelListener struct {
	*os.File
	raw   syscall.RawConn
	admit func(netip.Addr) bool
}

func listenKernel(at netip.AddrPort, admit func(netip.Addr) bool) (Listener, error) {
	file, err := openKernel(at)
	if err != nil {
		return nil, err
	}
	raw, _ := file.SyscallConn() // it fails only for a nil file
	if err := when(raw.Write, func(fd int) error { return unix.Listen(fd, backlog) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &kernelListener{file, raw, admit}, nil
}

func (l *kernelListener) Transport() string { return "the kernel's SCTP" }

func (l *kernelListener) Accept() (Association, error) {
	for {
		var accepted int
		var from unix.Sockaddr
		err := when(l.raw.Read, func(fd int) (err error) {
			accepted, from, err = unix.Accept4(fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
			return err
		})
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil { // a peer has left, or descriptors are short for now
			time.Sleep(assoc.LeastRTO)
			continue
		}
		peer := from.(*unix.SockaddrInet4)
		a := newKernelAssociation(os.NewFile(uintptr(accepted), "sctp"), netip.AddrPortFrom(netip.AddrFrom4(peer.Addr), uint16(peer.Port)))
		if l.admit(a.peer.Addr()) && a.countStreams() == nil {
			return a, nil
		}
		a.Abort()
	}
}

func dialKernel(ctx context.Context, from netip.Addr, to netip.AddrPort) (Association, error) {
	file, err := openKernel(netip.AddrPortFrom(from, 0))
	if err != nil {
		return nil, err
	}
	a := newKernelAssociation(file, to)
	stop := context.AfterFunc(ctx, a.Abort)
	defer stop()
	err = when(a.raw.Write, func(fd int) error {
		if failure, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); failure != 0 {
			return unix.Errno(failure)
		}
		switch err := unix.Connect(fd, socketAddress(to)); {
		case errors.Is(err, unix.EINPROGRESS), errors.Is(err, unix.EALREADY):
			return unix.EAGAIN
		case errors.Is(err, unix.EISCONN):
			return nil
		default:
			return err
		}
	})
	if err == nil {
		err = a.countStreams()
	}
	if err != nil {
		a.Abort()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return a, nil
}

type kernelAssociation struct {
	file    *os.File
	raw     syscall.RawConn
	peer    netip.AddrPort
	streams uint16
	buffer  []byte
}

func newKernelAssociation(file *os.File, peer netip.AddrPort) *kernelAssociation {
	raw, _ := file.SyscallConn() // it fails only for a nil file
	return &kernelAssociation{file: file, raw: raw, peer: peer, buffer: make([]byte, MaxMessage)}
}

func (a *kernelAssociation) countStreams() error {
	return when(a.raw.Write, func(fd int) error {
		var status statusInfo
		size := uint32(unsafe.Sizeof(status))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_SCTP, optionStatus, uintptr(unsafe.Pointer(&status)), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 {
			return errno
		}
		a.streams = status.OutStreams
		return nil
	})
}

func (a *kernelAssociation) Peer() netip.AddrPort { return a.peer }

func (a *kernelAssociation) Streams() uint16 { return a.streams }

func (a *kernelAssociation) Read() (m Message, err error) {
	var control [64]byte
	for filled := 0; filled < len(a.buffer); {
		var n, controlBytes, flags int
		err := when(a.raw.Read, func(fd int) (err error) {
			n, controlBytes, flags, _, err = unix.Recvmsg(fd, a.buffer[filled:], control[:], 0)
			return err
		})
		if err != nil || n == 0 {
			return m, cmp.Or(err, io.EOF)
		}
		filled += n
		if flags&unix.MSG_EOR == 0 {
			continue
		}
		h, info, _, err := unix.ParseOneSocketControlMessage(control[:controlBytes])
		if err != nil || h.Type != controlReceiveInfo || len(info) < 12 {
			return m, errors.New("the kernel did not say on which stream a message came")
		}
		return Message{Stream: binary.NativeEndian.Uint16(info), PPID: be.Uint32(info[8:]), Data: slices.Clone(a.buffer[:filled])}, nil
	}
	return m, ErrTooLong
}

func (a *kernelAssociation) Write(m Message) error {
	const infoBytes = 16
	control := make([]byte, unix.CmsgSpace(infoBytes))
	h := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	h.Level, h.Type = unix.IPPROTO_SCTP, controlSendInfo
	h.SetLen(unix.CmsgLen(infoBytes))
	info := control[unix.CmsgLen(0):]
	binary.NativeEndian.PutUint16(info, m.Stream)
	be.PutUint32(info[4:], m.PPID)
	return when(a.raw.Write, func(fd int) error { return unix.Sendmsg(fd, m.Data, control, nil, unix.MSG_NOSIGNAL) })
}

// Abort closes the socket with no time to linger, which sends an ABORT. Both calls fail only if it is closed already.
func (a *kernelAssociation) Abort() {
	_ = a.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	_ = a.file.Close()
}
