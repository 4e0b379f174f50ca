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

	askAt         mono.Time // when it next asks to move, or zero
	laterTurn     mono.Time // when its call moves, if its target is overloaded and has had no place for it
	giveUpAt      mono.Time // when it asks for a surrender instead, or zero
	asks          uint16
	refusalUntold bool // see callRefused
	unwelcome     bool // its core is draining
	leftAt        mono.Time
	preparedAt    mono.Time     // when its call asked for its grants
	fledFrom      mono.Time     // when the core that it has left for its silence was last heard, unless it has turned back
	offerTakes    time.Duration // at the core that it has fled to
	arrivedAt     mono.Time
	confirmAt     mono.Time       // zero unless its renunciation may be in no log: see unlogged.go
	servedBy      session.ShardID // where its present epoch is served
	attempt       uint32
	wishes        uint32         // see radio.Resume
	askedToLeave  session.Epoch  // under which it last asked for a surrender
	renounced     bool           // it has renounced, and not been served since
	doubts        bool           // it has been told that its session has ended, with no proof
	farewell      radio.Farewell // to the core that it renounced then
	surrendered   session.Tag    // the proof
}

// ticket is a release that waits for a lull in the call.
type ticket struct {
	from    Stamp
	release *radio.Release
	useBy   mono.Time
}

// leave notes that the phone has stopped using its core.
func (p *phone) leave(e Event) {
	if p.state == served {
		e.Kind, p.leftAt, p.state = Left, p.now, searching
		p.emit(e)
	}
	p.askAt, p.giveUpAt, p.asks, p.unwelcome, p.preparedAt = 0, 0, 0, false, 0
	p.ticket, p.trial = nil, trial{}
	if p.relayed != nil {
		p.relayed.reselection.until = 0
	}
	p.expectNothing()
}

// released takes a ticket, and uses it at once or just behind the call's next frame.
func (p *phone) released(from Stamp, m *radio.Release) {
	if p.ticket != nil || p.relayed != nil || m.Grant.Epoch <= p.epoch || !p.cfg.Topology.MayServe(m.Grant.Target) {
		return
	}
	p.ticket = &ticket{from: from, release: m}
	if m.Lull && p.state == served && p.flows != nil {
		p.ticket.useBy = p.nextLull()
	}
	p.stepTicket()
}

// awaitLull follows each frame of a call that has its ticket.
func (p *phone) awaitLull() {
	p.ticket.useBy = min(p.ticket.useBy, p.nextLull())
	if p.flows.voiceAt == p.now && p.ticket.useBy.Sub(p.now) <= lullLeft { // this is the frame that it was waiting to send
		p.ticket.useBy = p.now
	}
	p.stepTicket()
}

func (p *phone) stepTicket() {
	switch {
	case p.ticket == nil:
	case p.now >= p.lullEndsAt(), p.wallet.outOfCredit(): // with no credit, no next frame comes
		p.useTicket()
	default:
		p.wake(p.lullEndsAt())
	}
}

// useTicket leaves the source. From here on the phone never accepts the old epoch.
func (p *phone) useTicket() {
	m := p.ticket.release
	left := Event{Kind: Left, Stamp: p.ticket.from, Target: m.Grant.Target.Core(), NextEpoch: m.Grant.Epoch}
	if p.state != served { // it has left once already, with no ticket or with an earlier one
		p.emit(left)
	}
	p.leave(left)
	p.renounced = false
	p.moveTo(m.Grant, m.Pass)
}

// moveTo takes up a grant, and shows its target the pass.
func (p *phone) moveTo(g session.Grant, pass radio.Pass) {
	p.setEpoch(g.Epoch, radio.Cipher{Key: p.secretOf(g.Epoch).EpochKey(g.Epoch)})
	p.pass, p.servedBy, p.surrendered, p.fledFrom = pass, g.Target, session.Tag{}, 0
	p.beginEpoch()
	switch target, source := p.monitor.shard(g.Target), p.monitor.shard(p.node.Shard()); {
	case !p.covered(g.Target.Core()):
		p.search()
	case p.now.Sub(p.silentSince(target)) >= beaconPatience && p.steady(source) && p.able(source) && p.covered(p.node.Core()):
		p.flee(p.node.Core()) // it takes its way back without having gone
	default:
		p.tuneTo(g.Target.Core(), g.Target)
		p.enter(moving)
	}
}

func (p *phone) activation() *radio.Activate {
	m := &radio.Activate{Pass: p.pass, Spent: p.provenSpend(), Taken: p.taken(frame.Voice, frame.Data)}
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
func (p *phone) showTicket() {
	if p.tries == 0 {
		p.askedAt = p.now
	} else if p.leaveTarget() {
		return
	}
	wait, call := homeWordRetry, p.voiceFlows(p.leftAt)
	if p.pass.Ticket != (session.Ticket{}) {
		wait = ticketRetry
	}
	if p.awaitsOverloadedTarget() {
		wait = signalPatience
	}
	if call {
		wait += p.monitor.shard(p.node.Shard()).trip
	} else if p.tries > 0 {
		p.turnToNextReplica()
	}
	p.askForService(call)
	if p.tries == 0 || !call {
		p.repeat(p.leftAt.Add(-overtaking))
	}
	p.retry(p.now.Add(wait << min(p.tries/3, 3)))
}

// leaveTarget gives up a target that does not answer the ticket, and reports whether it has.
func (p *phone) leaveTarget() bool {
	waited := p.now.Sub(p.askedAt) - p.backlog
	overdue := p.ignored(p.askedAt) || p.inCall(p.now) && waited >= p.roundTrip()+answerPatience // it may have dropped the grant
	if waited < corePatience && (!overdue || p.awaitsOverloadedTarget() || p.pass.Ticket == session.Ticket{} || p.alternative() == 0) {
		return false
	}
	p.abandon()
	return true
}

// awaitsOverloadedTarget reports whether a phone expects its ticket to wait in a queue. To go back would only cost the target a second handover.
func (p *phone) awaitsOverloadedTarget() bool {
	died := p.now.Sub(p.silentSince(p.monitor.shard(p.node.Shard()))) >= 2*beaconPatience
	return !died && p.monitor.overloaded(p.now, p.node.Shard()) && !p.inEmergency()
}

// showTicketAgain answers a replica that missed the ticket, and has dropped the packets since.
func (p *phone) showTicketAgain(to session.NodeID) {
	if p.pass.Ticket != (session.Ticket{}) && (p.state == served || p.state == moving) {
		p.signal(to, p.activation())
		p.repeatThrough(to, p.leftAt.Add(-overtaking))
	}
}

func (p *phone) surrenderedBy(from Stamp, m *radio.Surrendered) {
	if p.usage.hasUnsaved() { // the session may be over, and this the last core that it meets
		p.report()
	}
	p.leave(Event{Stamp: from})
	p.fence = p.epoch + 1
	if p.relayed == nil { // the home makes no owner for an edge on a proof
		p.surrendered, p.pass = m.Proof, m.Pass
	}
	p.search()
}

// arrive follows a core's first answer.
func (p *phone) arrive(from Stamp, address session.Address, resumed bool) {
	e := Event{Kind: Arrived, Stamp: from, Address: address, Resumed: resumed || p.renounced, Barred: p.barred, NoCredit: p.noCredit}
	if p.state == responding {
		e.Kind, e.Resumed, p.attaching = Attached, false, nil
		p.beginSession(from.Epoch)
	}
	if p.state == searching && !resumed { // it has turned back, perhaps with every other call of the footprint
		p.forgetLateVoice()
	}
	ticketed := p.state == moving && p.pass.Ticket != session.Ticket{}
	reportBy, unasked := p.now, !resumed && p.awaitsTurnToAsk()
	if unasked {
		reportBy = p.retryAt
	}
	p.state, p.address, p.servedBy, p.surrendered = served, address, from.Node.Shard(), session.Tag{}
	if p.renounced {
		p.awaitLogging()
	}
	p.renounced, p.doubts, p.inherited, p.fledFrom, p.reopenAt = false, false, false, 0, 0
	p.expectNothing()
	p.settleLegs(from.Node, ticketed)
	if e.Kind == Attached {
		p.outdate()
	}
	p.emit(e)
	p.tellRefusal()
	if p.quit || p.withdrawBy != 0 {
		p.detach()
		return
	}
	if e.Kind == Attached {
		p.askForGateway()
	}
	if !ticketed && !unasked { // or they have gone with the ticket, or to a core that had never stopped serving
		p.repeat(p.leftAt.Add(-overtaking))
	}
	p.offerGuests(p.node)
	p.offerOthersGuests(p.node)
	p.arrivedAt = p.now
	p.takeKept()
	p.tellWait()
	p.records.hurry(p.now)
	p.usage.reportOnArrival(p, ticketed && !e.Resumed, reportBy)
	p.plan()
	p.prepare()
	p.step()
}

// tellWait says how long a call that has just arrived was without a core. That also proves the core's radio for those that follow.
func (p *phone) tellWait() {
	if p.leftAt != 0 && p.inCall(p.leftAt) && p.now.Sub(p.arrivedAt) < recentFor {
		p.signal(p.node, &radio.Here{Waited: max(p.arrivedAt.Sub(p.leftAt), 1)})
	}
}
