package tun

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"baton/internal/gateway"
)

// One read of a queue takes up to readPackets, or readBytes. The rest wait in the kernel, which drops and counts what does not fit.
const (
	readPackets = 1024
	readBytes   = 192 << 10
)

// lane is the part of a TUN interface that one goroutine works. A phone has one, with one queue. A gateway's
// each have a queue for voice and one for data, so that a flood of data overflows only its own.
// Its calls never block, and bypass Go's network poller, which would wake a thread for every packet.
type lane struct {
	queues []int // file descriptors
	room   [offloadBytes + maxJoined]byte
	ring   *ring // nil unless the kernel records its last write

	writtenBytes, failedWrites atomic.Uint64
	unreadable                 atomic.Uint64 // packets that made no sense
}

// openQueue adds a queue to an interface, which it makes if need be.
func openQueue(name string, ofSeveral bool) (fd int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	flags := uint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if ofSeveral {
		flags |= unix.IFF_MULTI_QUEUE
	}
	request.SetUint16(flags)
	fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// steer has the kernel pick a packet's lane by its destination, and that lane's first queue if it is marked UDP.
// Left to itself it goes by the ports, which a fragment lacks, and would reorder a flow that has some.
func steer(lanes []*lane) error {
	const serviceAt, destinationAt, udpProtocol, expedited = 1, 16, 17, 46
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SocketFilter, Instructions: asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1), // where LoadAbs looks for the packet
		asm.LoadAbs(destinationAt, asm.Word),
		asm.Mod.Imm(asm.R0, int32(len(lanes))),
		asm.Mul.Imm(asm.R0, 2),
		asm.Mov.Reg(asm.R7, asm.R0),
		asm.LoadAbs(protocolAt, asm.Byte),
		asm.JNE.Imm(asm.R0, udpProtocol, "data"),
		asm.LoadAbs(serviceAt, asm.Byte),
		asm.RSh.Imm(asm.R0, 2),
		asm.JEq.Imm(asm.R0, expedited, "chosen"),
		asm.Add.Imm(asm.R7, 1).WithSymbol("data"),
		asm.Mov.Reg(asm.R0, asm.R7).WithSymbol("chosen"),
		asm.Return(),
	}})
	if err != nil {
		return fmt.Errorf("loading the program that sorts voice from data, which takes CAP_BPF: %w", err)
	}
	return errors.Join(unix.IoctlSetPointerInt(lanes[0].queues[0], unix.TUNSETSTEERINGEBPF, program.FD()), program.Close())
}

func call(number uintptr, fd int, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(number, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	return int(n), errno
}

// read adds the packets that are waiting to a batch, and reports whether it may have left some.
func (l *lane) read(into *packets) (more bool, err error) {
	for _, fd := range l.queues {
		left, err := l.readQueue(fd, into)
		if err != nil {
			return false, err
		}
		more = more || left
	}
	return more, nil
}

func (l *lane) readQueue(fd int, into *packets) (more bool, err error) {
	for packets, bytes := into.len(), len(into.bytes); into.len() < packets+readPackets && len(into.bytes) < bytes+readBytes; {
		switch n, errno := call(unix.SYS_READ, fd, l.room[:]); {
		case errno == unix.EAGAIN || errno == unix.EINTR:
			return false, nil
		case errno != 0:
			return false, errno
		case n > len(l.room) || !cut(into, l.room[:n]):
			l.unreadable.Add(1)
		}
	}
	return true, nil
}

// Takes reports whether the interface is there, and up.
func (l *lane) Takes() bool {
	queue := [...]unix.PollFd{{Fd: int32(l.queues[0]), Events: unix.POLLOUT}}
	_, _ = unix.Poll(queue[:], 0) // a signal interrupts it only if it has nothing to report
	return queue[0].Revents == unix.POLLOUT
}

// write gives the interface a packet, which has an offload header. One that is down answers EIO.
func (l *lane) write(offered []byte) unix.Errno {
	_, errno := call(unix.SYS_WRITE, l.queues[0], offered)
	return errno
}

// writeAndCount reports whether the interface took a packet, and if so raises a count by so many bytes.
func (l *lane) writeAndCount(offered []byte, count gateway.WriteCount, bytes uint64) (taken bool) {
	switch {
	case count == gateway.WriteCount{}:
		return l.write(offered) == 0
	case l.ring == nil:
		taken = l.write(offered) == 0
	default:
		taken = l.ring.write(l.queues[0], offered, count.Mark(bytes))
		defer l.ring.forgetWrite()
	}
	if taken {
		count.Add(bytes)
	}
	return taken
}
