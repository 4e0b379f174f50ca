package crowd

import (
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/scenario"
)

// The phones of one Beam learn from each other's answers, and their clock waits while the crowd is behind. Real phones
// have neither help. So a crowd's first phone in a call, and its first other one, are loners: each has a Beam and
// a socket of its own, and goes by the true time, as `baton phone` does.

// loner is a phone that shares nothing. It is the Observer of its own Beam, in which it has index 0.
type loner struct {
	crowd  *Crowd
	index  phone.Index // in the crowd
	beam   Beam
	socket udp.Socket
}

// The crowd takes what phones report to be in their held-back time.
func (l *loner) told(now mono.Time) mono.Time { return now.Add(-l.crowd.phoneClock.slowBy) }

func (l *loner) Event(now mono.Time, _ phone.Index, e phone.Event) {
	l.crowd.Event(l.told(now), l.index, e)
}

func (l *loner) Packet(now mono.Time, _ phone.Index, from phone.Stamp, carried session.Epoch, ip []byte) {
	l.crowd.Packet(l.told(now), l.index, from, carried, ip)
}

// setApart makes loners of the first phone in a call with a far end, and of the first that is in none.
func (c *Crowd) setApart(phones []scenario.Phone, open func(phone.Observer) (Beam, udp.Socket, error)) error {
	wanted := map[scenario.Role]bool{scenario.Call: true, scenario.Idle: true}
	for i := range phones {
		p := &phones[i]
		if !wanted[p.Role] {
			continue
		}
		delete(wanted, p.Role)
		l := &loner{crowd: c, index: phone.Index(i)}
		var err error
		l.beam, l.socket, err = open(l)
		if err != nil {
			return err
		}
		l.beam.Add(simOf(p), p.Cell)
		c.loners = append(c.loners, l)
	}
	return nil
}

// reach returns the Beam that plays a phone, its index there, and the time as that phone is told it.
func (c *Crowd) reach(now mono.Time, p int32) (Beam, mono.Time, phone.Index) {
	for _, l := range c.loners {
		if l.index == phone.Index(p) {
			return l.beam, now, 0
		}
	}
	return c.beam, c.phoneClock.at(now), phone.Index(p)
}

func (c *Crowd) listenAlone() {
	for _, l := range c.loners {
		for _, d := range l.socket.Read(0, 0) {
			l.beam.Receive(c.clock(), d.Data)
		}
	}
}

// flushAlone returns when to come back. That is by the next beat, since the crowd does not wait on the loners' sockets.
func (c *Crowd) flushAlone(now mono.Time) (next mono.Time) {
	next = mono.Never
	for _, l := range c.loners {
		next = min(next, l.beam.Flush(now), c.beat.after(now))
		l.socket.Flush()
	}
	return next
}
