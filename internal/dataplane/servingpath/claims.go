package servingpath

import (
	"cmp"
	"slices"

	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func (p *Path) claimOf(b *bearer) frame.Frame {
	return frame.Frame{Kind: frame.Claim, Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch}, Replicas: b.replicas, Address: b.Address}
}

// claim shows the ticket to the anchor's replicas, so that each can act at once. With a target, it asks for copies of voice there.
//
// On waking, a call's leg 0 leaves out the replica of leg 1. By the quicker way, the ticket would
// fence the source's last frames on the slower leg before their repeats could get there.
func (p *Path) claim(b *bearer, target session.ShardID) {
	f := p.claimOf(b)
	f.Ticket, f.Target, f.Renounced = b.Ticket, target, b.renounced
	var skipped session.NodeID
	switch {
	case !p.first(b):
		f.Leg = 1
	case target == 0 && b.wokeAt == p.now() && b.traffic != nil && b.traffic.hasVoice():
		skipped = p.links.VoiceAnchor(b.anchor, b.Address, b.replicas, 1)
	}
	for replica := range p.links.Topology.Replicas(b.anchor) {
		if b.anchor.Node(replica) != skipped {
			p.links.Send(b.anchor.Node(replica), &f)
		}
	}
	p.links.SendToAll(p.secondAnchor(b), &f)
	p.links.SendToAll(p.links.DetourOf(b.anchor), &f) // an emergency caller may only be listening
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
		p.useReplicas(b, f.Replicas)
	}
}

// takeEdgesClaim takes an edge's word that a UE is on its way here. The edge cannot prove a wish until the home has given it the grant's secret.
// It repeats this while a conditional handover waits, which keeps a spare from being given back.
func (p *Path) takeEdgesClaim(from session.NodeID, f *frame.Frame) {
	b := p.bearers.Get(session.ID(f.Origin.ID))
	if b == nil || p.links.Topology.CoreOfEdge(from) == 0 || !p.leased(b) {
		return
	}
	p.expectCall(b, f.Replicas)
	if grant := cmp.Or(b.Spare, b.Held); grant.IsSpare() {
		p.control.Prepare(grant.Ref(), radio.Prepare{})
	}
}
