package servingpath

import (
	"time"

	"baton/internal/dataplane/leg"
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
	// askEvery is how often a phone is asked for a report, or to use another replica.
	askEvery = 100 * time.Millisecond
)

// uplink takes a packet from a phone. A dormant grant drops it: the phone repeats it with its ticket.
func (p *Path) uplink(b *bearer, h *radio.Header, body []byte, waited time.Duration) {
	f := frame.Frame{Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch, Credit: b.Profile.CreditVersion}, Replicas: p.replicasOf(b)}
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
	if leg.Late(f.Packet.Class, f.Leg, waited) {
		p.counts.Add(stats.Late)
		return
	}
	t := b.active()
	toPhone := p.links.Topology.AnchorOf(f.Packet.Destination) != 0
	if !p.carried(b, t.meter.Uplink(p.now(), &f.Packet, h.Version, h.Kind == radio.KindRepeat, toPhone)) {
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
	p.links.Send(to, f)
	if data && !p.links.Usable(to) { // a call's legs are judged by their copies, but data has none
		p.ask(b, radio.WantOtherReplica)
	}
}

// carried acts on the meter's outcome, and reports whether the packet goes on.
func (p *Path) carried(b *bearer, outcome meter.Outcome) bool {
	switch outcome {
	case meter.Carried:
		p.saveLater(b)
		return true
	case meter.RanDry:
		p.signal(b, &radio.Status{})
		p.save(b)
	case meter.Unacknowledged:
		p.counts.Add(stats.Unacknowledged)
		return false
	}
	p.counts.Add(stats.Policy)
	return false
}

func (p *Path) ask(b *bearer, want radio.Want) {
	if !p.within(askEvery, b.traffic.askedAt) {
		b.traffic.askedAt = p.now()
		p.signal(b, &radio.Status{Want: want})
	}
}

func (p *Path) claimOf(b *bearer) frame.Frame {
	return frame.Frame{Kind: frame.Claim, Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch}, Replicas: b.replicas, Address: b.Address}
}

// claim shows the ticket to every replica of the anchor, so that each can act at once. With a target, it asks for copies of voice there.
func (p *Path) claim(b *bearer, target session.ShardID) {
	f := p.claimOf(b)
	f.Ticket, f.Target = b.Ticket, target
	// It reaches leg 1's replica by leg 1's route. By a shorter one, it would fence the source's frames before the phone's repeats could replace them.
	first, second := p.first(b), p.links.Pick(b.anchor, b.Address, 0, 1)
	replicas := p.links.Topology.Replicas(b.anchor)
	for replica := range replicas {
		to := b.anchor.Node(replica)
		f.Leg = 0
		if !first || to == second && replicas > 1 {
			f.Leg = 1
		}
		p.links.Send(to, &f)
	}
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
	if b != nil && b.Epoch == f.Origin.Epoch && !p.within(hearsFor, b.heardAt) && f.Replicas.Within(p.links.Topology.Replicas(p.links.Self.Shard())) {
		b.replicas = f.Replicas
	}
}
