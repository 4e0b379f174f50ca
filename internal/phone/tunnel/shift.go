package tunnel

import (
	"errors"
	"net/netip"
	"sync"

	"baton/internal/base/udp"
)

// shift is what one turn of the loop exchanges with the kernel.
type shift struct {
	queues []exchange
	// datagrams leave only when the packets have been written, since they may acknowledge those.
	datagrams packets
	to        []netip.AddrPort
	working   sync.WaitGroup
}

// exchange is a shift's work on one queue.
type exchange struct {
	*queue
	out, in packets
	more    bool // may be waiting
	err     error
}

func newShift(queues []*queue) *shift {
	s := &shift{}
	for _, q := range queues {
		s.queues = append(s.queues, exchange{queue: q})
	}
	return s
}

// start writes and then reads each queue on a goroutine of its own.
func (s *shift) start() {
	for i := range s.queues {
		s.working.Go(func() {
			x := &s.queues[i]
			x.write(&x.out)
			x.more, x.err = x.read(&x.in)
		})
	}
}

func (s *shift) write() {
	for i := range s.queues {
		s.queues[i].write(&s.queues[i].out)
	}
}

func (s *shift) read() {
	for i := range s.queues {
		x := &s.queues[i]
		x.more, x.err = x.read(&x.in)
	}
}

// finish waits for what has been started, and sends the datagrams.
func (s *shift) finish(socket udp.Socket) {
	s.working.Wait()
	for i, datagram := range s.datagrams.all() {
		socket.Send(s.to[i], datagram)
	}
	s.datagrams.clear()
	s.to = s.to[:0]
	socket.Flush()
}

// waiting returns how many packets have been read and not taken.
func (s *shift) waiting() (n int) {
	for i := range s.queues {
		n += s.queues[i].in.len()
	}
	return n
}

// take hands over the packets that have been read, and reports whether the kernel may have more.
func (s *shift) take(to func(*packets)) (more bool, err error) {
	for i := range s.queues {
		x := &s.queues[i]
		to(&x.in)
		x.in.clear()
		more, x.more, err = more || x.more, false, errors.Join(err, x.err)
	}
	return more, err
}
