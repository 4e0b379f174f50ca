package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// inCall is how lately voice must have flowed for a session to count as in a call.
	inCall = session.InCallFor
	// copyPatience is how long a source waits to see the anchor copying before it goes on without.
	copyPatience = 150 * time.Millisecond
	// dormantEvery is how often a replica asks for the ticket.
	dormantEvery = 15 * time.Millisecond
	// leavingFor is how long after a phone's request its release may come.
	leavingFor = 1200 * time.Millisecond
	// A call is carried after its release until its phone has been quiet for lingerFor, up to radio.LongestLull: see stop.
	lingerFor = 45 * time.Millisecond
)

// transit is the part of a bearer that only a handover needs.
type transit struct {
	kept        []kept
	awayUntil   mono.Time   // the phone is trying another core's radio
	wanted      radio.Heard // the request, while the anchor is yet to copy voice to its target
	copyAskedAt mono.Time
	leavingAt   mono.Time // when the phone last asked to move
	releasedAt  mono.Time // if it lingers
}

// heard is the source's first step. For a call it first has the anchor copy
// voice to the target, so that the frames of the gap are waiting there.
func (p *Path) heard(b *bearer, m radio.Heard) {
	t, shard := b.traffic, p.links.Topology.TargetShard(m.Target, m.Shard, b.ID)
	if t != nil {
		t.leavingAt = p.now()
	}
	if t != nil && p.within(inCall, t.voiceAt) {
		p.prepare(b, m)
		if m.Target == b.Grant.Target.Core() {
			p.askToReserve(b)
		}
	}
	if shard != 0 && t != nil && p.within(inCall, t.voiceAt) && !p.inCallOnBoard(b) {
		p.claim(b, shard)
		if t.wanted.Target == 0 {
			t.wanted, t.copyAskedAt = m, p.now()
			if b.keptBack() {
				b.call.askedAgain = true
			}
			return
		}
	}
	p.passHeard(b, m)
}

func (p *Path) voiceFromAnchor(b *bearer, copied bool) {
	t := b.active()
	t.anchorAt = p.now()
	if t.wanted.Target != 0 && (copied && !p.awaitsAnswer(b) || !p.within(copyPatience, t.copyAskedAt)) {
		p.passHeard(b, t.wanted)
	}
}

func (p *Path) passHeard(b *bearer, m radio.Heard) {
	var partner session.ID
	if b.traffic != nil {
		b.traffic.wanted = radio.Heard{}
		if p.diverts(b, m.Target) {
			return
		}
		if p.inCallOnBoard(b) {
			partner = b.traffic.partner.id
			p.Tell(partner, &radio.Status{Want: radio.WantHeard, Target: m.Target})
		}
	}
	p.control.Heard(b.Ref(), m, partner)
}

func (p *Path) inCallOnBoard(b *bearer) bool {
	return p.within(inCall, b.traffic.voiceAt) && p.within(inCall, b.traffic.partner.servedAt)
}

// stop follows a release or a surrender. No replica waits for another: the phone has one radio, so a laggard has nobody to serve.
//
// A phone is without a core for one radio round trip, which is less than the time between two frames. So a replica in a call
// hands over the ticket and serves on for a moment, and the phone leaves just behind the next frame. That makes the replica a
// laggard by choice, which the protocol allows for: whatever lets the home act on the release reaches it first, and ends the wait.
func (p *Path) stop(b *bearer, was session.Phase) {
	p.freePlace(b)
	t := b.traffic
	if t != nil {
		releasedAt := t.releasedAt // a saved spend or a way back that the log brings meanwhile does not end the wait
		if was == session.Serving && p.within(inCall, t.voiceAt) {
			releasedAt = p.now()
		}
		t.transit = transit{}
		if b.Phase == session.Released && !b.Reported && b.NextTicket != (session.Ticket{}) {
			t.releasedAt = releasedAt
		}
	}
	// A phone asks until it has its release, but may not expect a surrender. Replicas can disagree about which it uses.
	unexpected := b.Phase == session.Surrendered && b.heardAt != 0
	if was != b.Phase && p.Forwarding() && (unexpected || p.inUse(b)) {
		p.tellStopped(b)
		if b.receiver() != nil && p.inCallOnBoard(b) {
			p.partners = append(p.partners, timer{b: b.receiver(), at: p.now()})
		}
	}
}

// tellPartner follows the log entry that has released one end of an on-board call. Replicas apply
// it at different times, so each tells both ends: any time by which one leaves later adds to the other's silence.
func (p *Path) tellPartner(t timer) {
	if t.b.Phase == session.Released && !p.inUse(t.b) && p.Forwarding() {
		p.tellStopped(t.b)
	}
}

// leaving reports whether the phone has left for its grant's target, or may do so before this replica hears of it.
func (p *Path) leaving(b *bearer) bool {
	if b.Phase != session.Serving {
		return b.Phase == session.Released
	}
	return b.traffic != nil && p.within(leavingFor, b.traffic.leavingAt)
}

func (p *Path) lingers(b *bearer) bool {
	return b.Phase == session.Released && b.traffic != nil &&
		p.within(radio.LongestLull, b.traffic.releasedAt) && p.within(lingerFor, max(b.traffic.releasedAt, b.heardAt))
}

// answerStopped follows a record from a phone that may not have heard of the stop. signal is nil for a packet.
func (p *Path) answerStopped(b *bearer, signal wire.Coder) {
	report, ok := signal.(*radio.Report)
	if ok {
		p.report(b, report)
	}
	p.tellStopped(b)
}

// tellStopped needs no lease: it repeats a decision that is in the log.
func (p *Path) tellStopped(b *bearer) {
	if b.Phase == session.Surrendered {
		p.signal(b, &radio.Surrendered{Proof: b.SurrenderProof, Pass: b.pass(b.Epoch)})
		return
	}
	if p.lingers(b) && b.refusedAtTarget() && !p.inEmergency(b) {
		p.sayFull(b, frame.AnyFarEnd) // or it would go on sending to that target for 300 ms
	}
	// The two ends of an on-board call leave together, since each would otherwise wait for the other's frame.
	lull := p.lingers(b) && !p.inCallOnBoard(b)
	p.signal(b, &radio.Release{Grant: b.Grant, Pass: b.pass(b.Grant.Epoch), Lull: lull})
}

// pass vouches for the session's spend to whoever is shown it under that epoch.
func (b *bearer) pass(under session.Epoch) radio.Pass {
	pass := radio.Pass{Ticket: b.NextTicket}
	if b.Profile.Prepaid {
		pass.Spent = b.spent()
	}
	pass.Voucher = b.VoucherKey.Vouch(under, pass.Spent)
	return pass
}

func (b *bearer) vouchedFor(pass *radio.Pass) bool {
	return b.Source != 0 && session.Same(pass.Voucher, b.VoucherKey.Vouch(b.Epoch, pass.Spent))
}

// inherit takes in the source's count of the spending, and the phone's own.
func (b *bearer) inherit(pass *radio.Pass, claimed session.Spend) {
	spent := pass.Spent.Max(claimed)
	if b.Profile.Prepaid && spent.Max(b.Spent) != b.Spent {
		b.active().meter.Inherit(spent)
	}
}

// activate is the target's step, and the answer to any probe.
func (p *Path) activate(b *bearer, m *radio.Activate) {
	vouched := b.vouchedFor(&m.Pass)
	if vouched {
		b.inherit(&m.Pass, m.Spent)
	} else {
		b.inherit(&radio.Pass{}, m.Spent)
	}
	if len(m.Taken) > 0 {
		b.active().noteTaken(p.now(), m.Taken)
		b.traffic.meter.Trust(m.Received)
	}
	switch {
	case b.Phase == session.Serving:
		p.signal(b, &radio.Status{})
		p.deliverKept(b)
	case m.Pass.Ticket == session.Ticket{}: // the home's word will wake it
	case vouched && session.Same(m.Pass.Ticket.Digest(), b.Digest):
		p.takeTicket(b, m.Pass.Ticket)
	case !p.unlock(b, m):
		p.counts.Add(stats.Unauthentic)
	}
}

func (p *Path) takeTicket(b *bearer, ticket session.Ticket) {
	h := b.change()
	h.Phase, h.Ticket, b.unlogged = session.Serving, ticket, unloggedTicket
	b.logAt = 0
	p.wake(b)
	p.log(b)
}

// askForTicket answers a packet for a dormant grant. The phone may have been served by another replica, and think that all have its ticket.
func (p *Path) askForTicket(b *bearer) {
	p.counts.Add(stats.Unknown)
	if p.now() >= b.logAt {
		b.logAt = p.now().Add(dormantEvery)
		p.signal(b, &radio.Dormant{})
	}
}

// wake starts serving a grant, and sends on what it kept.
func (p *Path) wake(b *bearer) {
	b.wokeAt = p.now()
	if !p.leased(b) {
		return
	}
	if b.heardAt != 0 {
		p.signal(b, &radio.Status{})
		if p.replicasOf(b).Has(p.links.Self.Replica()) {
			p.claim(b, 0)
		}
	}
	p.deliverKept(b)
}
