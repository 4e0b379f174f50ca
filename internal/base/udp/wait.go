package udp

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/base/cpu"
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
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(c.bell), uintptr(unsafe.Pointer(&one)), 8) // fails only once the socket is closed
}

// Watch has a file that is readable wake the socket, so that one goroutine can wait for both.
func (c *Conn) Watch(fd int) {
	c.watched = append(c.watched, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
}

// Stirred reports whether a watched file has ended a wait since the last call.
func (c *Conn) Stirred() (was bool) {
	was, c.stirred = c.stirred, false
	return was
}

// Doze waits as Read does, except that arrivals do not end the wait.
func (c *Conn) Doze(notBefore, until mono.Time) {
	if until > notBefore {
		for !c.woken.Load() && c.poll(false, until) {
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

// poll waits for a Wake, and if asked to, for an arrival. It returns false, at once, if until has passed.
func (c *Conn) poll(arrivals bool, until mono.Time) bool {
	left := until.Sub(mono.Now())
	if left <= 0 {
		return false
	}
	fds := append(c.polled[:0], unix.PollFd{Fd: int32(c.bell), Events: unix.POLLIN}, unix.PollFd{Fd: -1}, unix.PollFd{Fd: -1})
	if arrivals {
		fds[1], fds[2] = unix.PollFd{Fd: int32(c.fd), Events: unix.POLLIN}, unix.PollFd{Fd: int32(c.priorityFD), Events: unix.POLLIN}
	}
	fds = append(fds, c.watched...)
	c.polled = fds
	c.polling.Store(true)
	if !c.woken.Load() {
		c.ppoll(fds, left)
	}
	c.polling.Store(false)
	if slices.ContainsFunc(fds[2:], func(watched unix.PollFd) bool { return watched.Revents != 0 }) {
		c.woken.Store(true)
		c.stirred = slices.ContainsFunc(fds[3:], func(watched unix.PollFd) bool { return watched.Revents != 0 })
	}
	if fds[0].Revents != 0 {
		var count [8]byte
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(c.bell), uintptr(unsafe.Pointer(&count)), 8) // only resets the bell
	}
	return true
}

// There are three ways to wait, and Go's monitor thread decides which is cheapest.
//
//	holding   keeps the processor from Go's scheduler. A wait costs least, but the monitor wakes every 10 ms, and interrupts one that long.
//	blocking  hands the processor over, which sets the monitor polling every 20 µs. That more than doubles the cost of a turn.
//	parking   leaves the wait to Go's poller, and lets the monitor sleep. It takes a few more system calls.
//
// So a socket parks while its waits last over briskWait on average, and holds its processor while they do not, if it may.
const (
	briskWait = 4 * time.Millisecond
	holdFor   = 10 * time.Millisecond // at one time. A garbage collection still interrupts the wait.
)

// waiters counts the process's sockets that a goroutine waits on. Together they hold at most half its processors.
var waiters atomic.Int64

// started is for the clock that needs no system call, where its rate does not matter.
var started = time.Now()

// ppoll may return early; its callers look at the clock again.
func (c *Conn) ppoll(fds []unix.PollFd, timeout time.Duration) {
	began, brisk := time.Since(started), c.usualWait < briskWait
	defer func() { c.usualWait += (min(time.Since(started)-began, 4*briskWait) - c.usualWait) / 16 }()
	timeout = min(timeout, time.Hour)
	if !c.waits {
		c.waits = true
		waiters.Add(1)
	}
	mayHold := 2*waiters.Load() <= int64(runtime.GOMAXPROCS(0))
	if brisk && c.parking != nil {
		_ = c.parking.watch(nil) // if that fails, arrivals only cost more
	}
	if mayHold && (brisk || timeout <= briskWait/2) {
		rawPoll(fds, min(timeout, holdFor))
		if began+timeout >= c.stayedAt+holdFor/2 {
			c.stayedAt = began
			cpu.Stay()
		}
		return
	}
	if !brisk && c.park(fds, timeout) {
		return
	}
	ts := unix.NsecToTimespec(int64(timeout))
	_, _ = unix.Ppoll(fds, &ts, nil)
}

// park reports whether it could. It cannot for a socket that watches files too.
func (c *Conn) park(fds []unix.PollFd, timeout time.Duration) bool {
	if c.parking == nil && c.fd >= 0 && len(c.watched) == 0 {
		c.parking, _ = newParking()
	}
	return c.parking != nil && len(c.watched) == 0 && c.parking.wait(fds, timeout) == nil
}
