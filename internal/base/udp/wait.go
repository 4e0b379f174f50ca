package udp

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
)

// Wake implements Socket. It costs a system call only if Read is waiting past notBefore.
func (c *Conn) Wake() {
	if c.woken.Swap(true) || !c.polling.Load() {
		return
	}
	c.closing.RLock()
	defer c.closing.RUnlock()
	var one [8]byte
	binary.NativeEndian.PutUint64(one[:], 1)
	_, _ = unix.Write(c.bell, one[:]) // fails only once the socket is closed
}

// Watch has a file that is readable wake the socket, so that one goroutine can wait for both.
func (c *Conn) Watch(fd int) {
	c.watched = append(c.watched, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
}

// Doze waits as Read does, except that arrivals do not end the wait.
func (c *Conn) Doze(notBefore, until mono.Time) {
	c.busyAt = mono.Now()
	if until > notBefore {
		for !c.woken.Load() && c.poll(-1, until) {
		}
	}
	c.sleep(notBefore)
}

// sleep waits until then, whatever happens.
func (c *Conn) sleep(until mono.Time) {
	for left := until.Sub(mono.Now()); left > 0; left = until.Sub(mono.Now()) {
		c.ppoll(nil, left)
	}
}

// poll waits for a Wake or for fd to be readable. It returns false, at once, if until has passed.
func (c *Conn) poll(fd int, until mono.Time) bool {
	left := until.Sub(mono.Now())
	if left <= 0 {
		return false
	}
	fds := append(c.polled[:0], unix.PollFd{Fd: int32(c.bell), Events: unix.POLLIN}, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	fds = append(fds, c.watched...)
	c.polled = fds
	c.polling.Store(true)
	if !c.woken.Load() {
		c.ppoll(fds, left)
	}
	c.polling.Store(false)
	if slices.ContainsFunc(fds[2:], func(watched unix.PollFd) bool { return watched.Revents != 0 }) {
		c.woken.Store(true)
	}
	if fds[0].Revents != 0 {
		var count [8]byte
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(c.bell), uintptr(unsafe.Pointer(&count)), 8) // only resets the bell
	}
	return true
}

// holdFor is how long a wait keeps its processor from Go's scheduler. Handing
// it over sets the runtime's monitor thread polling every 20 µs, which more than
// doubles the cost of a turn. A garbage collection still interrupts the wait.
const holdFor = 100 * time.Millisecond

// open counts the process's sockets that get datagrams. Together they hold at most half its processors.
var open atomic.Int64

// ppoll may return early, on a signal; its callers look at the clock again.
func (c *Conn) ppoll(fds []unix.PollFd, timeout time.Duration) {
	mayHold := !c.joined && 2*open.Load() <= int64(runtime.GOMAXPROCS(0))
	if held := min(timeout, c.busyAt.Add(holdFor).Sub(mono.Now())); held > 0 && mayHold {
		ts := unix.NsecToTimespec(int64(held))
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)),
			uintptr(unsafe.Pointer(&ts)), 0, 0, 0)
		return
	}
	ts := unix.NsecToTimespec(int64(min(timeout, time.Hour)))
	_, _ = unix.Ppoll(fds, &ts, nil)
}
