package servingpath

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/meter"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// A ticket is a fifth of a voice frame. Voice carries it until the home has had time to tell the anchor, and after
	// that in one frame of ticketEvery, for an anchor replica that has restarted while the home is down.
	ticketFor   = time.Second
	ticketEvery = 32
	// askEvery is how often a phone is asked to echo a profile, or to use another replica.
	askEvery = 100 * time.Millisecond
	// strandedFor is how long a call's copies may have no usable anchor before the phone is sent to another replica.
	strandedFor = 90 * time.Millisecond
	// After a call has changed replicas, one frame in reclaimEvery repeats the claim, reclaims times.
	reclaimEvery = 3
	reclaims     = 3
)

// uplink takes a packet from a phone. A dormant grant drops it: the phone repeats it with its ticket.
func (p *Path) uplink(b *bearer, h *radio.Header, body []byte, waited time.Duration) {
	f := frame.Frame{Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch, Credit: b.Profile.CreditVersion}, Replicas: p.replicasOf(b)}
	repeat := h.Kind == radio.KindRepeat
	if !f.Packet.Parse(body) || f.Packet.Source != b.Address {
		p.counts.Add(stats.Malformed)
		return
	}
	voice := f.Packet.Class == frame.Voice
	if voice && f.Replicas.Of(0) != p.links.Self.Replica() {
		f.Leg = 1
	}
	if b.Phase == session.Staged {
		p.counts.Add(stats.Unknown)
		return
	}
	if f.Packet.Note() {
		p.noteUp(b, &f)
		return
	}
	if p.sheds(&f, waited) {
		return
	}
	t := b.active()
	if !voice {
		b.records.Widen()
	}
	toPhone := p.links.Topology.AnchorOf(f.Packet.Destination) != 0
	if !p.carried(b, t.meter.Uplink(p.now(), &f.Packet, h.Version, repeat, toPhone)) {
		return
	}
	p.counts.Add(stats.Uplink)
	if voice {
		t.voiceAt = p.now()
	}
	if toPhone && p.switchOnBoard(b, &f) {
		return
	}
	p.toAnchor(b, &f)
	if voice && f.Replicas.Of(0) == f.Replicas.Of(1) { // a shard of one carries both legs
		f.Leg = 1
		p.toAnchor(b, &f)
	}
	if voice && !toPhone {
		p.settle(b, &f)
	}
}

func (p *Path) toAnchor(b *bearer, f *frame.Frame) {
	data := f.Packet.Class == frame.Data
	f.Kind = frame.Uplink
	if data || p.within(ticketFor, b.wokeAt) || f.Packet.Number%ticketEvery == 0 {
		f.Ticket = b.Ticket
	}
	far := f.Leg
	if !data {
		far = p.links.Across(p.links.Self.Shard(), b.anchor, b.Address, f.Replicas, f.Leg)
	}
	to := p.links.Pick(b.anchor, b.Address, 0, far)
	if !p.links.Send(to, f) {
		p.shedForAnchor(b, f, far)
	}
	// The anchor replica that sends the downlink may get none of the uplink. The claim is then all that it knows
	// of the phone's replicas, and that can be lost, or followed by the last frames from the old ones.
	if !data && f.Leg == 0 && b.claimsDue > 0 && f.Packet.Number%reclaimEvery == 0 {
		b.claimsDue--
		p.claim(b, 0)
	}
	// The phone cannot see that its uplink ends here. A call, which may have its other leg, first gives the mesh time to find a way.
	switch t := b.traffic; {
	case f.Packet.Note():
	case p.links.Usable(to):
		t.strandedAt = 0
	case data || t.strandedAt != 0 && !p.within(strandedFor, t.strandedAt):
		p.ask(b, radio.WantOtherReplica)
	case t.strandedAt == 0:
		t.strandedAt = p.now()
	}
}

// carried acts on the meter's outcome, and reports whether the packet goes on.
func (p *Path) carried(b *bearer, outcome meter.Outcome) bool {
	switch outcome {
	case meter.Carried:
		b.traffic.notes.earn(1)
		p.saveLater(b)
		return true
	case meter.Unaware:
		p.ask(b, radio.WantEcho)
	case meter.Unacknowledged:
		p.counts.Add(stats.Unacknowledged)
		return false
	}
	p.counts.Add(stats.Policy)
	return false
}

func (p *Path) ask(b *bearer, want radio.Want) { p.nag(b, &radio.Status{Want: want}) }

// nag sends a signal that every packet would otherwise repeat.
func (p *Path) nag(b *bearer, m wire.Coder) {
	if !p.within(askEvery, b.traffic.askedAt) {
		b.traffic.askedAt = p.now()
		p.signal(b, m)
	}
}

func (p *Path) claimOf(b *bearer) frame.Frame {
	return frame.Frame{Kind: frame.Claim, Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch}, Replicas: b.replicas, Address: b.Address}
}

// claim shows the ticket to the anchor's replicas, so that each can act at once. With a target, it asks for copies of voice there.
//
// On waking, a call's leg 0 leaves out the replica of leg 1. By the quicker way, the ticket would
// fence the source's last frames on the slower leg before their repeats could get there.
func (p *Path) claim(b *bearer, target session.ShardID) {
	f := p.claimOf(b)
	f.Ticket, f.Target = b.Ticket, target
	var skipped session.NodeID
	switch {
	case !p.first(b):
		f.Leg = 1
	case target == 0 && b.wokeAt == p.now() && b.traffic != nil && b.traffic.hasVoice():
		skipped = p.links.Pick(b.anchor, b.Address, 0, p.links.Across(p.links.Self.Shard(), b.anchor, b.Address, b.replicas, 1))
	}
	for replica := range p.links.Topology.Replicas(b.anchor) {
		if b.anchor.Node(replica) != skipped {
			p.links.Send(b.anchor.Node(replica), &f)
		}
	}
}

// hasVoice reports whether the session is known to have received voice.
func (t *traffic) hasVoice() bool {
	return slices.ContainsFunc(t.inbound, func(in flow.Inbound) bool { return in.Began(frame.Voice) })
}

// tellSiblings says which replicas the phone now uses.
func (p *Path) tellSiblings(b *bearer) {
	if b.anchor != p.links.Self.Shard() { // or the claim has told them
		f := p.claimOf(b)
		p.links.SendToAll(p.links.Self.Shard(), &f)
	}
}

// Claim takes a sibling's word of which replicas a phone uses.
func (p *Path) Claim(f *frame.Frame) {
	b := p.bearers.Get(session.ID(f.Origin.ID))
	if b != nil && b.Epoch == f.Origin.Epoch && f.Replicas.Within(p.links.Topology.Replicas(p.links.Self.Shard())) {
		b.replicas = f.Replicas
	}
}
