package tun

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/gateway"
)

// A gateway writes through an io_uring of one entry, whose memory outlives the process. The kernel stores a write's mark and
// its result there within the system call that makes the write. So the next process knows whether the last packet went out.
//
// The types and constants are those of the kernel's io_uring.h.

const (
	setupCQSize, setupNoMmap = 1 << 3, 1 << 14
	enterGetEvents           = 1
	opWrite                  = 23
)

type ringParams struct {
	sqEntries, cqEntries, flags uint32
	_                           [7]uint32
	sq, cq                      ringOffsets
}

type ringOffsets struct {
	head, tail uint32
	_          [3]uint32
	cqes       uint32 // only of the completion queue
	_          [2]uint32
	userAddr   uint64
}

type submission struct {
	opcode   uint8
	_        [3]uint8
	fd       int32
	_, addr  uint64
	len      uint32
	rwFlags  uint32
	userData gateway.WriteMark
	_        [3]uint64
}

type completion struct {
	userData atomic.Uint64
	result   atomic.Int32
}

// ringMemory is two pages. The kernel lays out its queues in the first, and the second is a submissionPage.
type ringMemory []byte

type submissionPage struct {
	submission
	completionAt uint32 // in the first page; zero until the ring is set up
}

// RingBytes returns how much memory RecordWritesIn needs for so many lanes.
func RingBytes(lanes int) int { return lanes * 2 * os.Getpagesize() }

func (m ringMemory) word(at uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&m[at])) }

func (m ringMemory) page() *submissionPage {
	return (*submissionPage)(unsafe.Pointer(&m[len(m)/2]))
}

func (m ringMemory) completion() *completion {
	return (*completion)(unsafe.Pointer(&m[m.page().completionAt]))
}

// LastWrites returns the marks of the writes that the interface took, and that the last process to use some memory may not have counted.
func LastWrites(memory []byte) (marks []gateway.WriteMark) {
	for part := range slices.Chunk(memory, RingBytes(1)) {
		m := ringMemory(part)
		if len(m) < RingBytes(1) || m.page().completionAt == 0 || int(m.page().completionAt) >= len(m)/2 {
			continue
		}
		if c := m.completion(); c.result.Load() > 0 {
			marks = append(marks, gateway.WriteMark(c.userData.Load()))
		}
	}
	return marks
}

// RecordWritesIn clears some shared memory, and has the kernel record each lane's last counted write there.
func (d *Device) RecordWritesIn(memory []byte) (err error) {
	clear(memory)
	if len(memory) < RingBytes(len(d.Lanes)) {
		return errors.New("/dev/shm is full")
	}
	for i, l := range d.Lanes {
		l.ring, err = newRing(memory[RingBytes(i):RingBytes(i+1)])
		if err != nil {
			return fmt.Errorf("it needs io_uring, of Linux 6.5 or later: %w", err)
		}
	}
	return nil
}

// ring belongs to the goroutine that works its lane. Both queues are empty between writes.
type ring struct {
	fd                             int
	submission                     *submission
	completion                     *completion
	sqHead, sqTail, cqHead, cqTail *atomic.Uint32
}

func newRing(m ringMemory) (*ring, error) {
	p := ringParams{cqEntries: 1, flags: setupCQSize | setupNoMmap}
	p.cq.userAddr = uint64(uintptr(unsafe.Pointer(&m[0])))
	p.sq.userAddr = uint64(uintptr(unsafe.Pointer(m.page())))
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil, errno
	}
	m.page().completionAt = p.cq.cqes
	return &ring{int(fd), &m.page().submission, m.completion(), m.word(p.sq.head), m.word(p.sq.tail), m.word(p.cq.head), m.word(p.cq.tail)}, nil
}

// write reports whether a file that never blocks took some bytes, which must be on the heap.
func (r *ring) write(fd int, b []byte, mark gateway.WriteMark) bool {
	*r.submission = submission{opcode: opWrite, fd: int32(fd), addr: uint64(uintptr(unsafe.Pointer(&b[0]))), len: uint32(len(b)), rwFlags: unix.RWF_NOWAIT, userData: mark}
	head := r.sqHead.Load()
	r.sqTail.Store(head + 1)
	for r.cqTail.Load() == r.cqHead.Load() {
		_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), 1, 1, enterGetEvents, 0, 0) // the queues say what it did
		if r.sqHead.Load() == head {                                                                   // the kernel has no memory for the request
			r.sqTail.Store(head)
			return false
		}
	}
	runtime.KeepAlive(b)
	r.cqHead.Add(1)
	return r.completion.result.Load() > 0
}

// forgetWrite follows the counting of the last write.
func (r *ring) forgetWrite() { r.completion.result.Store(0) }
