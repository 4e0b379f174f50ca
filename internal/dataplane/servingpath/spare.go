package servingpath

import (
	"cmp"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A spare grant may lie beside a session's bearer. The phone seals a record under it only once it has
// renounced the bearer's epoch, so the first such record makes the spare this replica's bearer, ahead of the log.

// bearerFor returns the bearer of a sealed record's session, or nil. If the record is sealed under the spare,
// it first makes that the bearer, which inherits the downlink packets that were kept for the phone.
func (p *Path) bearerFor(r *radio.Record) *bearer {
	b := p.bearers.Get(r.Session)
	if b == nil || r.Epoch == b.Epoch || b.Spare == nil || r.Epoch != b.Spare.Epoch || !r.SealedUnder(b.Spare.Key) {
		return b
	}
	old := b.traffic
	p.open(b.Spare)
	b = p.bearers.Get(r.Session)
	if old != nil && len(old.kept) > 0 {
		b.active().kept = old.kept
	}
	return b
}

// noteSpare follows the log's spare. An earlier incarnation may have served one that came before this one had caught up.
func (p *Path) noteSpare(b *bearer, h *session.Held) {
	if h.SpareEpoch() != b.SpareEpoch() {
		b.spareDoubted = !p.caughtUp
	}
}

// holdAhead is Hold for a bearer that was a spare, while the log still has the earlier epoch. That is never opened again here.
func (p *Path) holdAhead(b *bearer, h *session.Held) {
	if h.SpareEpoch() == b.Epoch {
		p.Hold(h.Spare)
		return
	}
	p.noteSpare(b, h)
	b.change().Spare = h.Spare
	if b.Phase != session.Surrendered {
		p.dismiss(b)
	}
}

// dismiss stops a bearer whose epoch the home has ended unasked. To the phone, that is a surrender.
func (p *Path) dismiss(b *bearer) {
	p.save(b)
	b.change().Phase = session.Surrendered
	b.active().transit = transit{}
	if p.Forwarding() {
		p.tellStopped(b)
	}
}

// unlock wakes a dormant grant on the phone's renunciation, and reports whether that was one.
func (p *Path) unlock(b *bearer, m *radio.Activate) bool {
	ticket, right := b.Unlock(m.Pass.Ticket)
	if right {
		b.renounced = true
		p.takeTicket(b, ticket)
		p.passFarewell(b, m.Left)
	}
	return right
}

// prepare asks for a way back for a call that is about to move, unless it has one.
func (p *Path) prepare(b *bearer, m radio.Heard) {
	if !b.HasWayBack() || b.Grant.Target.Core() != m.Target {
		p.control.Prepare(b.Ref(), radio.Prepare{Target: m.Target, Shard: m.Shard})
	}
}

// takeWish follows a request to resume, which is in the clear. Each counts once, so a recording of it is of no use.
func (p *Path) takeWish(b *bearer, m *radio.Resume) {
	if b != nil && m.Wants(&cmp.Or(b.Spare, b.Held).Context, p.links.Self.Core()) && m.Number > b.wished {
		b.wished = m.Number
		p.expectCall(b, 0)
	}
}

// expectCall follows a phone's request for its grant. If that is staged here, the anchor is asked to copy
// voice here already, which brings a call's downlink one radio round trip sooner. The ticket's digest shows the grant.
// legs is the replicas that are to have it, or zero for the usual ones.
func (p *Path) expectCall(b *bearer, legs session.Replicas) {
	grant := cmp.Or(b.Spare, b.Held)
	if !grant.Locked() || !b.signals.Allows(p.now(), signalEvery, signalBurst) {
		return
	}
	f := p.claimOf(b)
	f.Origin.Epoch, f.Ticket, f.Target = grant.Epoch, session.Ticket(grant.Digest), p.links.Self.Shard()
	f.Replicas = legs
	p.tellAnchors(b, &f)
}
