package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	ticketRetry   = 30 * time.Millisecond
	homeWordRetry = 100 * time.Millisecond
)

// transfer is a phone's progress from one core to another.
type transfer struct {
	ticket *ticket // that it has been given, and is about to use
	trial
	visit
	pass radio.Pass // for its present epoch, if a handover brought it

	askAt        mono.Time // when it next asks to move, or zero
	giveUpAt     mono.Time // when it asks for a surrender instead, or zero
	asks         uint16
	unwelcome    bool // its core is draining
	leftAt       mono.Time
	preparedAt   mono.Time     // when its call asked for its grants
	fledFrom     mono.Time     // when the core that it has left for its silence was last heard, unless it has turned back
	offerTakes   time.Duration // at the core that it has fled to
	arrivedAt    mono.Time
	confirmAt    mono.Time       // zero unless its renunciation may be in no log: see unlogged.go
	servedBy     session.ShardID // where its present epoch is served
	attempt      uint32
	wishes       uint32         // see radio.Resume
	askedToLeave session.Epoch  // under which it last asked for a surrender
	renounced    bool           // it has renounced, and not been served since
	doubts       bool           // it has been told that its session has ended, with no proof
	farewell     radio.Farewell // to the core that it renounced then
	surrendered  session.Tag    // the proof
}

// ticket is a release that waits for a lull in the call.
type ticket struct {
	from    Stamp
	release *radio.Release
	useBy   mono.Time
}

// leave notes that the phone has stopped using its core.
func (b *Beam) leave(p *phone, e Event) {
	if p.state == served {
		e.Kind, p.leftAt, p.state = Left, b.now, searching
		b.emit(p, e)
	}
	p.askAt, p.giveUpAt, p.asks, p.unwelcome, p.preparedAt = 0, 0, 0, false, 0
	p.ticket, p.trial = nil, trial{}
	p.expectNothing()
}

// released takes a ticket, and uses it at once or just behind the call's next frame.
func (b *Beam) released(p *phone, from Stamp, m *radio.Release) {
	if p.ticket != nil || p.relayed != nil || m.Grant.Epoch <= p.epoch || !b.cfg.Topology.MayServe(m.Grant.Target) {
		return
	}
	p.ticket = &ticket{from: from, release: m}
	if m.Lull && p.state == served && p.flows != nil {
		p.ticket.useBy = b.nextLull(p)
	}
	b.stepTicket(p)
}

// awaitLull follows each frame of a call that has its ticket.
func (b *Beam) awaitLull(p *phone) {
	p.ticket.useBy = min(p.ticket.useBy, b.nextLull(p))
	if p.flows.voiceAt == b.now && p.ticket.useBy.Sub(b.now) <= lullLeft { // this is the frame that it was waiting to send
		p.ticket.useBy = b.now
	}
	b.stepTicket(p)
}

func (b *Beam) stepTicket(p *phone) {
	switch {
	case p.ticket == nil:
	case b.now >= p.lullEndsAt(), p.outOfCredit(): // with no credit, no next frame comes
		b.useTicket(p)
	default:
		b.wake(p, p.lullEndsAt())
	}
}

// useTicket leaves the source. From here on the phone never accepts the old epoch.
func (b *Beam) useTicket(p *phone) {
	m := p.ticket.release
	left := Event{Kind: Left, Stamp: p.ticket.from, Target: m.Grant.Target.Core(), NextEpoch: m.Grant.Epoch}
	if p.state != served { // it has left once already, with no ticket or with an earlier one
		b.emit(p, left)
	}
	b.leave(p, left)
	p.renounced = false
	b.moveTo(p, m.Grant, m.Pass)
}

// moveTo takes up a grant, and shows its target the pass.
func (b *Beam) moveTo(p *phone, g session.Grant, pass radio.Pass) {
	p.setEpoch(g.Epoch, radio.Cipher{Key: p.secretOf(g.Epoch).EpochKey(g.Epoch)})
	p.pass, p.servedBy, p.surrendered, p.fledFrom = pass, g.Target, session.Tag{}, 0
	b.beginEpoch(p)
	switch target, source := b.airOf(g.Target), b.airOf(p.node.Shard()); {
	case !p.covered(g.Target.Core()):
		b.search(p)
	case b.now.Sub(b.silentSince(p, target)) >= beaconPatience && b.steady(p, source) && b.able(p, source) && p.covered(p.node.Core()):
		b.flee(p, p.node.Core()) // it takes its way back without having gone
	default:
		b.tuneTo(p, g.Target.Core(), g.Target)
		b.enter(p, moving)
	}
}

func (b *Beam) activation(p *phone) *radio.Activate {
	m := &radio.Activate{Pass: p.pass, Spent: p.credit.Spent, Taken: b.taken(p, frame.Voice, frame.Data)}
	if p.flows != nil && p.flows.received != nil {
		m.Received = p.flows.received.Bytes
	}
	if p.renounced {
		m.Left = p.farewell
	}
	return m
}

// showTicket is a moving phone's step. A call shows it to every replica, and sends its packets only the first time:
// silence most likely means a queue, and a replica that has missed the ticket asks for both.
func (b *Beam) showTicket(p *phone) {
	if p.tries == 0 {
		p.askedAt = b.now
	} else if b.leaveTarget(p) {
		return
	}
	wait, call := homeWordRetry, p.voiceFlows(p.leftAt)
	if p.pass.Ticket != (session.Ticket{}) {
		wait = ticketRetry
	}
	if call {
		wait += b.airOf(p.node.Shard()).trip
	} else if p.tries > 0 {
		b.turnToNextReplica(p)
	}
	b.askForService(p, call)
	if p.tries == 0 || !call {
		b.repeat(p, p.leftAt.Add(-overtaking))
	}
	b.retry(p, b.now.Add(wait<<min(p.tries/3, 3)))
}

// leaveTarget gives up a target that does not answer the ticket, and reports whether it has.
func (b *Beam) leaveTarget(p *phone) bool {
	waited := b.now.Sub(p.askedAt)
	overdue := b.ignored(p, p.askedAt) || p.inCall(b.now) && waited >= b.roundTrip(p)+answerPatience // it may have dropped the grant
	if waited < corePatience && (!overdue || p.pass.Ticket == session.Ticket{} || b.alternative(p) == 0) {
		return false
	}
	b.abandon(p)
	return true
}

// showTicketAgain answers a replica that missed the ticket, and has dropped the packets since.
func (b *Beam) showTicketAgain(p *phone, to session.NodeID) {
	if p.pass.Ticket != (session.Ticket{}) && (p.state == served || p.state == moving) {
		b.signal(p, to, b.activation(p))
		b.repeatThrough(p, to, p.leftAt.Add(-overtaking))
	}
}

func (b *Beam) surrenderedBy(p *phone, from Stamp, m *radio.Surrendered) {
	if len(p.counts) > 0 { // the session may be over, and this the last core that it meets
		b.report(p)
	}
	b.leave(p, Event{Stamp: from})
	p.fence = p.epoch + 1
	if p.relayed == nil { // the home makes no owner for an edge on a proof
		p.surrendered, p.pass = m.Proof, m.Pass
	}
	b.search(p)
}

// arrive follows a core's first answer.
func (b *Beam) arrive(p *phone, from Stamp, address session.Address, resumed bool) {
	e := Event{Kind: Arrived, Stamp: from, Address: address, Resumed: resumed || p.renounced, Barred: p.barred, NoCredit: p.noCredit}
	if p.state == responding {
		e.Kind, e.Resumed, p.attaching = Attached, false, nil
		b.beginSession(p, from.Epoch)
	}
	if p.state == searching && !resumed { // it has turned back, perhaps with every other call of the footprint
		b.forgetLateVoice(p)
	}
	ticketed := p.state == moving && p.pass.Ticket != session.Ticket{}
	p.state, p.address, p.servedBy, p.surrendered = served, address, from.Node.Shard(), session.Tag{}
	if p.renounced {
		b.awaitLogging(p)
	}
	p.renounced, p.doubts, p.fledFrom, p.reopenAt = false, false, 0, 0
	p.expectNothing()
	b.settleLegs(p, from.Node, ticketed)
	if e.Kind == Attached {
		b.outdate(p)
	}
	b.emit(p, e)
	if p.quit || p.withdrawBy != 0 {
		b.detach(p)
		return
	}
	if e.Kind == Attached {
		b.askForGateway(p)
	}
	if !ticketed { // or they have gone with the ticket
		b.repeat(p, p.leftAt.Add(-overtaking))
	}
	p.arrivedAt = b.now
	b.takeKept(p)
	b.tellWait(p)
	p.submitAt = b.now
	b.reportOnArrival(p, ticketed && !e.Resumed)
	b.plan(p)
	b.prepare(p)
	b.step(p)
}

// tellWait says how long a call that has just arrived was without a core. That also proves the core's radio for those that follow.
func (b *Beam) tellWait(p *phone) {
	if p.leftAt != 0 && p.inCall(p.leftAt) && b.now.Sub(p.arrivedAt) < recentFor {
		b.signal(p, p.node, &radio.Here{Waited: max(p.arrivedAt.Sub(p.leftAt), 1)})
	}
}
