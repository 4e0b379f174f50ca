package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	ticketRetry    = 30 * time.Millisecond
	homeWordRetry  = 100 * time.Millisecond
	inCallPatience = 100 * time.Millisecond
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
	servedBy     session.ShardID // where its present epoch is served
	attempt      uint32
	askedToLeave session.Epoch // under which it last asked for a surrender
	renounced    bool          // it has renounced, and not been served since
	surrendered  session.Tag   // the proof
}

// ticket is a release that waits for a lull in the call.
type ticket struct {
	from    Stamp
	release *radio.Release
	useBy   mono.Time
}

// Cover replaces the beacons that a phone hears, best first. The slice is kept and must not change.
func (b *Beam) Cover(now mono.Time, i Index, beacons []Beacon) {
	p := b.at(now, i)
	heard := p.covered(p.node.Core())
	p.beacons = beacons
	if p.ticket != nil {
		b.useTicket(p)
		return
	}
	switch lost := !p.covered(p.node.Core()); {
	case p.state == idle || p.state == off:
	case !lost && p.state == served:
		b.plan(p)
		b.prepare(p)
	case !lost && heard:
	case p.state == served:
		b.leave(p, Event{})
		b.search(p)
	case p.state == moving:
		b.search(p)
	default:
		p.retryAt = now
		b.wake(p, now)
	}
}

// leave notes that the phone has stopped using its core.
func (b *Beam) leave(p *phone, e Event) {
	if p.state == served {
		e.Kind, p.leftAt = Left, b.now
		b.emit(p, e)
	}
	p.askAt, p.giveUpAt, p.asks, p.unwelcome = 0, 0, 0, false
	p.probeAt, p.probingSince, p.ticket, p.trial = 0, 0, nil, trial{}
}

// released takes a ticket, and uses it at once or just behind the call's next frame.
func (b *Beam) released(p *phone, from Stamp, m *radio.Release) {
	if p.ticket != nil || m.Grant.Epoch <= p.epoch || b.cfg.Topology.ServingShard(m.Grant.Target.Core(), p.id) != m.Grant.Target {
		return
	}
	p.ticket = &ticket{from: from, release: m}
	if m.Lull && p.state == served && p.flows != nil {
		p.ticket.useBy = b.nextLull(p)
	}
	b.stepTicket(p)
}

func (b *Beam) stepTicket(p *phone) {
	switch {
	case p.ticket == nil:
	case b.now >= p.ticket.useBy:
		b.useTicket(p)
	default:
		b.wake(p, p.ticket.useBy)
	}
}

// useTicket leaves the source. From here on the phone never accepts the old epoch.
func (b *Beam) useTicket(p *phone) {
	m := p.ticket.release
	b.leave(p, Event{Stamp: p.ticket.from, Target: m.Grant.Target.Core(), NextEpoch: m.Grant.Epoch})
	p.renounced = false
	b.moveTo(p, m.Grant, m.Pass)
}

// moveTo takes up a grant, and shows its target the pass.
func (b *Beam) moveTo(p *phone, g session.Grant, pass radio.Pass) {
	p.setEpoch(g.Epoch, radio.Cipher{Key: p.root.EpochKey(g.Epoch)})
	p.pass, p.servedBy, p.surrendered = pass, g.Target, session.Tag{}
	if !p.covered(g.Target.Core()) {
		b.search(p)
		return
	}
	b.tune(p, g.Target.Core())
	b.enter(p, moving)
}

func (b *Beam) activation(p *phone) *radio.Activate {
	m := &radio.Activate{Pass: p.pass, Spent: p.credit.Spent, Taken: b.taken(p, frame.Voice, frame.Data)}
	if p.flows != nil && p.flows.received != nil {
		m.Received = p.flows.received.Bytes
	}
	return m
}

func (b *Beam) showTicket(p *phone) {
	if p.tries == 0 {
		p.probingSince = b.now
	}
	wait, giveUpAt := homeWordRetry, p.probingSince.Add(corePatience)
	if p.pass.Ticket != (session.Ticket{}) {
		wait, giveUpAt = ticketRetry, min(giveUpAt, b.abandonAt(p, p.probingSince))
	}
	if b.now >= giveUpAt {
		b.abandon(p)
		return
	}
	if p.voiceFlows(p.leftAt) {
		b.timeRadio(p)
		b.signalAll(p, b.activation(p))
	} else {
		if p.tries > 0 {
			b.turnToNextReplica(p)
		}
		b.signal(p, p.node, b.activation(p))
	}
	b.repeat(p, p.leftAt.Add(-overtaking))
	b.retry(p, min(b.now.Add(wait<<min(p.tries/3, 3)), giveUpAt))
}

// showTicketAgain answers a replica that missed the ticket, and has dropped the packets since.
func (b *Beam) showTicketAgain(p *phone, to session.NodeID) {
	if p.pass.Ticket == (session.Ticket{}) || p.state != served && p.state != moving {
		return
	}
	b.signal(p, to, b.activation(p))
	b.eachRecent(p, p.leftAt.Add(-overtaking), func(s *sent) {
		if to == p.node || s.packet.Class == frame.Voice {
			b.transmitTo(p, to, radio.KindRepeat, &s.packet)
		}
	})
}

func (b *Beam) surrenderedBy(p *phone, from Stamp, m *radio.Surrendered) {
	if len(p.counts) > 0 { // the session may be over, and this the last core that it meets
		b.report(p)
	}
	b.leave(p, Event{Stamp: from})
	p.fence, p.surrendered, p.pass = p.epoch+1, m.Proof, m.Pass
	b.search(p)
}

// arrive follows a core's first answer.
func (b *Beam) arrive(p *phone, from Stamp, address session.Address, resumed bool) {
	e := Event{Kind: Arrived, Stamp: from, Address: address, Resumed: resumed || p.renounced, Barred: p.barred, NoCredit: p.noCredit}
	if p.state == responding {
		e.Kind, e.Resumed, p.attaching = Attached, false, nil
		if p.lastRecord == 0 {
			p.lastRecord = session.RecordID(from.Epoch) << 32
		}
	}
	ticketed := p.state == moving && p.pass.Ticket != session.Ticket{}
	p.state, p.address, p.servedBy, p.surrendered = served, address, from.Node.Shard(), session.Tag{}
	p.renounced = false
	b.chooseLegs(p, from.Node, ticketed)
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
	if e.Kind == Arrived && p.inCall(p.leftAt) {
		b.signal(p, p.node, &radio.Here{Waited: max(b.now.Sub(p.leftAt), 1)})
	}
	p.submitAt = b.now
	b.reportOnArrival(p, ticketed && !e.Resumed)
	b.plan(p)
	b.prepare(p)
	b.step(p)
}
