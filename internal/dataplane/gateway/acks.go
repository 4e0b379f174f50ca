package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gateway acknowledges what it takes, so that the phone and its core know the count too. If it dies, only the last packet or two go unbilled.

const (
	// A note acknowledges every packetsPerNote, but no sooner than noteAfter the last. A lone packet waits for loneAfter.
	packetsPerNote = 2
	noteAfter      = 5 * time.Millisecond
	loneAfter      = 50 * time.Millisecond
	// In a call the Ack rides on every other frame to the phone. A note is then needed only if those stop.
	rideAfter      = 30 * time.Millisecond
	packetsPerRide = 4
)

// owed is the Ack that a phone has not been sent.
type owed struct {
	tally   *tally // nil if there is none
	since   mono.Time
	sentAt  mono.Time // the last
	far     session.Address
	packets uint8
	voice   bool // is among them
	rode    bool // the last one did
	leg     session.Leg
}

// debt is a phone, and when it came to be owed an Ack.
type debt struct {
	p     *phone
	since mono.Time
}

// owe follows the counting of a packet.
func (g *Gateway) owe(p *phone, t *tally, packet *frame.Packet) {
	o, now := &p.owed, g.links.Now
	if o.tally != nil && o.tally != t {
		g.acknowledge(p)
	}
	if o.tally == nil {
		o.tally, o.since, o.far, o.packets, o.voice = t, now, packet.Destination, 0, false
		g.debts = append(g.debts, debt{p, now})
	}
	o.packets, o.voice = min(o.packets+1, packetsPerRide), o.voice || packet.Class == frame.Voice
	enough := o.packets == packetsPerRide || o.packets >= packetsPerNote && !o.rode
	if enough && now.Sub(o.sentAt) >= noteAfter {
		g.acknowledge(p)
	}
}

// acknowledge sends what a phone is owed in a note. Those of a call take its legs in turn.
func (g *Gateway) acknowledge(p *phone) {
	o := &p.owed
	if o.leg = 1 - o.leg; !o.voice {
		o.leg = 0
	}
	g.sendAnswer(p, o.far, o.leg, o.tally, 0)
	o.tally, o.sentAt, o.rode = nil, g.links.Now, false
}

func (g *Gateway) sendAnswer(p *phone, far session.Address, leg session.Leg, t *tally, closed uint64) {
	g.sendNoteFor(frame.PhoneIncarnation(t.session, t.epoch), p, far, leg, &frame.Answer{Ack: t.Ack, Closed: closed})
}

// ride returns the Ack for a voice frame to carry to a phone, or none.
func (o *owed) ride(now mono.Time, to frame.Incarnation) (ack frame.Ack) {
	if o.tally != nil && (now.Sub(o.sentAt) >= rideAfter || !o.rode) && to.SameReceiver(frame.PhoneIncarnation(o.tally.session, 0)) {
		ack, o.tally, o.sentAt, o.rode = o.tally.Ack, nil, now, true
	}
	return ack
}

// payDebts sends the Acks that have waited long enough, and returns when to call it again.
func (g *Gateway) payDebts(now mono.Time) mono.Time {
	for len(g.debts) > 0 {
		d := g.debts[0]
		if now.Sub(d.since) < loneAfter && !g.stop.closed {
			return d.since.Add(loneAfter)
		}
		g.debts[0], g.debts = debt{}, g.debts[1:]
		if d.p.owed.tally != nil && d.p.owed.since == d.since {
			g.acknowledge(d.p)
		}
	}
	return mono.Never
}

// close raises a flow's floor, and tells its sender what has been taken.
func (g *Gateway) close(p *phone, f *frame.Frame, m *frame.Close) {
	u := g.phones.uplinkOf(g.links.Now, p, f)
	if u == nil {
		g.answer(p, f, f.Refusal())
		return
	}
	u.Close(f.Origin.Epoch, m)
	g.sendAnswer(p, f.Packet.Destination, f.Leg, u.tallyOf(m.Credit), m.Sent)
}
