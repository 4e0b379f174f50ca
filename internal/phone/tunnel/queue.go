package tunnel

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// One read of a queue takes up to readPackets, or readBytes. The rest wait in the kernel, which drops and counts what does not fit.
const (
	readPackets = 1024
	readBytes   = 512 << 10
)

// queue is one of a TUN interface's queues. The kernel keeps each flow to one. Its calls never
// block, and bypass Go's network poller, which would wake a thread for every packet.
type queue struct {
	fd           int
	room         [offloadBytes + maxJoined]byte
	unreadable   uint64 // packets that made no sense
	failedWrites uint64
}

// openQueue adds a queue to an interface, which it makes if need be.
func openQueue(name string, ofSeveral bool) (*queue, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	flags := uint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if ofSeveral {
		flags |= unix.IFF_MULTI_QUEUE
	}
	request.SetUint16(flags)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &queue{fd: fd}, nil
}

func (q *queue) call(number uintptr, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(number, uintptr(q.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	return int(n), errno
}

// read adds the packets that are waiting to a batch, and reports whether it may have left some.
func (q *queue) read(into *packets) (more bool, err error) {
	for into.len() < readPackets && len(into.bytes) < readBytes {
		switch n, errno := q.call(unix.SYS_READ, q.room[:]); {
		case errno == unix.EAGAIN || errno == unix.EINTR:
			return false, nil
		case errno != 0:
			return false, errno
		case n > len(q.room) || !cut(into, q.room[:n]):
			q.unreadable++
		}
	}
	return true, nil
}

// write empties a batch of packets that have offload headers. It cannot fail: a far end's malformed packet is enough to have one refused.
func (q *queue) write(batch *packets) {
	for i := 0; i < batch.len(); {
		var offered []byte
		offered, i = join(batch, i, q.room[:])
		if _, errno := q.call(unix.SYS_WRITE, offered); errno != 0 {
			q.failedWrites++
		}
	}
	batch.clear()
}
