package udp

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parking lets a goroutine wait in Go's own poller, where the runtime and its monitor thread sleep too.
// That poller wakes a thread for every arrival on a descriptor that it knows. So it is shown an epoll
// descriptor in place of the socket, which watches the socket only while the socket's reader parks.
type parking struct {
	file    *os.File
	raw     syscall.RawConn
	epoll   int
	timer   int      // a timerfd, since Go's timers may be a millisecond late
	watched [3]int32 // the descriptors in epoll besides the timer, or -1
	fds     [4]unix.PollFd
	ready   func(uintptr) bool
}

func newParking() (*parking, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}))
	p := &parking{file: os.NewFile(uintptr(epoll), "epoll"), epoll: epoll, timer: timer, watched: [3]int32{-1, -1, -1}}
	p.ready = func(uintptr) bool { return rawPoll(p.fds[:], 0) > 0 }
	var rawErr error
	p.raw, rawErr = p.file.SyscallConn()
	// A deadline is refused for a file that the poller has not taken.
	err = errors.Join(err, rawErr, p.file.SetReadDeadline(time.Time{}))
	if err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *parking) close() error { return errors.Join(p.file.Close(), unix.Close(p.timer)) }

// watch has epoll watch those descriptors, of which there are at most three, and no others.
func (p *parking) watch(fds []unix.PollFd) error {
	for i, had := range p.watched {
		p.fds[i] = unix.PollFd{Fd: -1}
		if i < len(fds) {
			p.fds[i] = fds[i]
		}
		want := p.fds[i].Fd
		if had >= 0 && had != want {
			p.watched[i] = -1
			if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, int(had), nil); err != nil {
				return err
			}
		}
		if want >= 0 && had != want {
			if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, int(want), &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
				return err
			}
			p.watched[i] = want
		}
	}
	return nil
}

// wait does as ppoll does, for a timeout above zero.
func (p *parking) wait(fds []unix.PollFd, timeout time.Duration) error {
	if err := p.watch(fds); err != nil {
		return err
	}
	alarm := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&alarm)), 0, 0, 0); errno != 0 {
		return errno
	}
	p.fds[len(p.watched)] = unix.PollFd{Fd: int32(p.timer), Events: unix.POLLIN}
	err := p.raw.Read(p.ready)
	copy(fds, p.fds[:])
	return err
}

// rawPoll is ppoll without a word to Go's scheduler. It returns how many descriptors are ready.
func rawPoll(fds []unix.PollFd, timeout time.Duration) int {
	ts := unix.NsecToTimespec(int64(timeout))
	n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)), uintptr(unsafe.Pointer(&ts)), 0, 0, 0)
	return int(n)
}
