package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gateway acknowledges what it takes, so that the phone and its core know the count too. If it dies, only the last packet or two go unbilled.

const (
	// A note acknowledges every packetsPerNote, but no sooner than noteAfter the last. A lone packet waits for loneAfter,
	// unless the loss of the last Ack would then leave too much to die with the node.
	packetsPerNote = 2
	noteAfter      = 5 * time.Millisecond
	loneAfter      = 50 * time.Millisecond
	// In a call the Ack rides on every other frame to the phone. A note is then needed only if those stop.
	rideAfter      = 30 * time.Millisecond
	packetsPerRide = 4
)

// owed is the Ack that a phone has not been sent.
type owed struct {
	tally *tally // nil if there is none
	last  *tally // the latest that there has been
	since mono.Time
	// earlier is when the first packet came that the last Ack was the first to cover. If that was lost, so much is at stake.
	earlier mono.Time
	sentAt  mono.Time // the last
	far     session.Address
	packets uint8
	voice   bool // is among them
	rode    bool // the last one did
	leg     session.Leg
}

// owe follows the counting of a packet.
func (g *Gateway) owe(packet *outcome) {
	p, t := packet.p, packet.tally
	o, now := &p.owed, g.links.Now
	if o.tally != nil && o.tally != t {
		g.acknowledge(p)
	}
	if o.tally == nil {
		o.earlier = o.since
		o.tally, o.last, o.since, o.far, o.packets, o.voice = t, t, now, packet.far, 0, false
		g.debts = append(g.debts, queued{p, now})
	}
	o.packets, o.voice = min(o.packets+1, packetsPerRide), o.voice || packet.voice
	enough := o.packets == packetsPerRide || o.packets >= packetsPerNote && !o.rode
	atStake := o.earlier != 0 && now.Sub(o.earlier) >= session.UnbilledPerGateway
	if enough && now.Sub(o.sentAt) >= noteAfter || atStake {
		g.acknowledge(p)
	}
}

// acknowledge sends what a phone is owed in a note. Those of a call take its legs in turn.
func (g *Gateway) acknowledge(p *phone) {
	o := &p.owed
	o.leg = 1 - o.leg
	if !o.voice {
		o.leg = 0
	}
	g.sendAnswer(p, o.far, o.leg, o.tally, 0)
	o.tally, o.sentAt, o.rode = nil, g.links.Now, false
}

// acknowledgeAgain repeats by both legs the Ack of a flow that has paused, if its home is slow to log the count.
// No later Ack will stand in for one that was lost, or that died with the replica which kept it. The repeats come ever more slowly.
func (g *Gateway) acknowledgeAgain(p *phone) {
	t := p.owed.last
	if t == nil || t.Taken == 0 || t.roseAt < g.counts.homeOf(t).unloggedSince() {
		return
	}
	if g.links.Now.Sub(p.owed.sentAt) >= max(2*batchEvery, p.owed.sentAt.Sub(p.owed.since)/2) {
		p.owed.sentAt = g.links.Now
		for leg := range session.Leg(session.Legs) {
			g.sendAnswer(p, p.owed.far, leg, t, 0)
		}
	}
}

func (g *Gateway) sendAnswer(p *phone, far session.Address, leg session.Leg, t *tally, closed uint64) {
	g.sendNote(frame.PhoneIncarnation(t.session, t.epoch), p, far, leg, &frame.Answer{Ack: t.Ack, Closed: closed})
}

// logged reports whether the anchors may forget the older Acks that they keep.
func (g *Gateway) logged() bool { return g.links.Now.Sub(g.loggedUpTo) < frame.LoggedWithin }

// ride returns the Ack for a voice frame to carry to a phone, or none.
func (o *owed) ride(now mono.Time, to frame.Incarnation) (ack frame.Ack) {
	if o.tally != nil && (now.Sub(o.sentAt) >= rideAfter || !o.rode) && to.SameReceiver(frame.PhoneIncarnation(o.tally.session, 0)) {
		ack, o.tally, o.sentAt, o.rode = o.tally.Ack, nil, now, true
	}
	return ack
}

// payDebts sends the Acks that have waited long enough, and returns when to call it again.
func (g *Gateway) payDebts(now mono.Time) mono.Time {
	wait := loneAfter
	if g.stop.closed {
		wait = 0
	}
	return g.debts.take(now, wait, func(d queued) {
		if d.p.owed.tally != nil && d.p.owed.since == d.at {
			g.acknowledge(d.p)
		}
	})
}

// close raises a flow's floor, and tells its sender what has been taken.
func (g *Gateway) close(p *phone, f *frame.Frame, m *frame.Close) {
	u := g.phones.uplinkOf(g.links.Now, p, f)
	if u == nil {
		g.answer(p, f, f.Refusal())
		return
	}
	u.Close(f.Origin.Epoch, m)
	t := u.findTally(m.Credit)
	if t == nil && !u.isClosed(m.Credit) {
		t = new(u.emptyTally(m.Credit)) // it is not kept, or a phone could name versions until its own was closed
	}
	if t != nil {
		g.follow(&outcome{p: p, tally: t, far: f.Packet.Destination, leg: f.Leg, sent: m.Sent})
	}
}
