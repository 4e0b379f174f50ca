package tun

import (
	"errors"
	"sync"
	"time"

	"baton/internal/gateway"
	"baton/internal/model/session"
)

// shift is what one turn of the loop exchanges with the interface.
type shift struct {
	lanes []exchange
	// taken says of each packet that was given to the shift whether the interface took it.
	taken   []bool
	readAt  time.Time // when they were read from the socket
	working sync.WaitGroup
}

// exchange is a shift's work on one lane.
type exchange struct {
	*lane
	out, in packets
	places  []int                // of out's packets, in taken
	counts  []gateway.WriteCount // of the same
	more    bool                 // may be waiting
	err     error
}

func newShift(lanes []*lane) *shift {
	s := &shift{}
	for _, l := range lanes {
		s.lanes = append(s.lanes, exchange{lane: l})
	}
	return s
}

// add queues a packet for the interface. One sender's all take one lane, so they stay in order.
func (s *shift) add(ip session.Packet, count gateway.WriteCount) {
	var offload [offloadBytes]byte
	x := &s.lanes[uint32(ip.Source())%uint32(len(s.lanes))]
	x.out.add(offload[:], ip)
	x.counts = append(x.counts, count)
	x.places, s.taken = append(x.places, len(s.taken)), append(s.taken, false)
}

// Refuse takes note of a packet that is not to be written.
func (s *shift) Refuse() { s.taken = append(s.taken, false) }

// start writes and then reads each lane on a goroutine of its own.
func (s *shift) start() {
	for i := range s.lanes {
		s.working.Go(func() {
			x := &s.lanes[i]
			s.writeLane(x)
			x.more, x.err = x.read(&x.in)
		})
	}
}

func (s *shift) Write() {
	for i := range s.lanes {
		s.writeLane(&s.lanes[i])
	}
}

// writeLane empties an exchange. It cannot fail: a malformed packet is enough to have a write refused.
// The process may be paused at any point, so it looks at the clock before each write.
func (s *shift) writeLane(x *exchange) {
	for i, end := 0, 0; i < x.out.len(); {
		for end < x.out.len() && x.counts[end] == x.counts[i] { // one write raises one count
			end++
		}
		offered, next := join(&x.out, i, end, x.room[:])
		var bytes uint64
		for joined := i; joined < next; joined++ {
			bytes += uint64(len(x.out.at(joined)) - offloadBytes)
		}
		taken := time.Since(s.readAt) < gateway.StaleAfter && x.writeAndCount(offered, x.counts[i], bytes)
		if taken {
			x.writtenBytes.Add(bytes)
		} else {
			x.failedWrites.Add(1)
		}
		for ; i < next; i++ {
			s.taken[x.places[i]] = taken
		}
	}
	x.out.clear()
	x.places, x.counts = x.places[:0], x.counts[:0]
}

func (s *shift) read() {
	for i := range s.lanes {
		x := &s.lanes[i]
		x.more, x.err = x.read(&x.in)
	}
}

// waiting returns how many packets have been read and not taken.
func (s *shift) waiting() (n int) {
	for i := range s.lanes {
		n += s.lanes[i].in.len()
	}
	return n
}

// take hands over the packets that have been read, and reports whether the kernel may have more.
func (s *shift) take(to func(*packets)) (more bool, err error) {
	for i := range s.lanes {
		x := &s.lanes[i]
		to(&x.in)
		x.in.clear()
		more, x.more, err = more || x.more, false, errors.Join(err, x.err)
	}
	return more, err
}
