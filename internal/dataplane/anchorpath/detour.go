package anchorpath

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A replica also carries the emergency packets of addresses that another shard anchors: see leg/detour.go.
//
// Invariants:
//   - A packet passes only under an epoch whose ticket its serving core has shown, here or to the ground shard that passed it on.
//   - While a detour lasts, it goes back to no earlier session or epoch.
//   - Apart from the anchor, uplink is passed on only to a higher shard and downlink only to a lower one, so neither loops.

// passedOn is the Hops of a frame that one ground shard passes to another, on its way to or from a gateway.
const passedOn = 1

// detourLasts is how long after its last claim a caller can be called back. A core that has lost the caller's home serves it for about as long.
const detourLasts = time.Minute

// detours has at most one route for each address of the pools.
type detours struct {
	byAddress  map[session.Address]*detour
	announceAt mono.Time
}

// detour is the route of an address whose anchor is away.
type detour struct {
	route
	relayed bool            // Owner is the ground shard that passes the call on, and not its serving core
	centre  session.Address // that it last called through this replica, or zero
	heardAt mono.Time
	// calledAt is when it last had a roll call: see rollcall.go.
	calledAt mono.Time
}

func (d *detour) lasts(now mono.Time) bool { return d != nil && now.Sub(d.heardAt) < detourLasts }

// hasLostAnchorOf reports whether an address is another shard's, which this replica does not hear.
func (p *Path) hasLostAnchorOf(a session.Address) bool {
	anchor := p.links.Topology.AnchorOf(a)
	return anchor != 0 && anchor != p.links.Self.Shard() && !p.links.Hears(anchor)
}

// claimDetour takes a serving core's ticket for an address whose anchor is away.
func (p *Path) claimDetour(from session.ShardID, f *frame.Frame) {
	if !p.links.Topology.Is(p.links.Self.Core(), federation.Ground) || f.Ticket == (session.Ticket{}) || !p.hasLostAnchorOf(f.Address) {
		return
	}
	if f.Target != p.links.Self.Shard() && !p.detours.byAddress[f.Address].lasts(p.links.Now) { // a handover moves a detour, and opens none
		return
	}
	ref := session.Ref{ID: session.ID(f.Origin.ID), Epoch: f.Origin.Epoch}
	if !session.Same(f.Ticket, session.GroundTicket(&p.homeKey, ref, f.Address, from)) {
		p.counts.Add(stats.Unauthentic)
		return
	}
	d := p.openDetour(f.Address, &f.Origin, from)
	if d != nil {
		d.relayed, d.replicas = false, f.Replicas
	}
}

// openDetour routes an address to a shard, and returns nil if a later epoch has it.
func (p *Path) openDetour(a session.Address, origin *frame.Origin, to session.ShardID) *detour {
	d := p.detours.byAddress[a]
	if !d.lasts(p.links.Now) {
		d = &detour{}
		p.detours.byAddress[a] = d
	}
	if origin.Precedes(session.Ref{ID: d.ID, Epoch: d.Epoch}) {
		return nil
	}
	d.Route = session.Route{ID: session.ID(origin.ID), Address: a, Epoch: origin.Epoch, Owner: to}
	d.heardAt = p.links.Now
	return d
}

// isPassedOn reports whether another ground shard vouches for a frame between a phone and a far address.
func (p *Path) isPassedOn(from session.NodeID, f *frame.Frame, far session.Address) bool {
	return f.Hops == passedOn && p.links.Topology.Is(from.Core(), federation.Ground) && p.links.MayDetour(&f.Packet, far)
}

// Detour takes a phone's packet that its serving core could not send to its anchor, or another ground shard to a gateway.
func (p *Path) Detour(from session.NodeID, f *frame.Frame) {
	a, centre := f.Packet.Source, f.Packet.Destination
	if !f.Origin.Phone() || !p.links.MayDetour(&f.Packet, centre) {
		p.counts.Add(stats.Unauthentic)
		return
	}
	vouched := p.isPassedOn(from, f, centre)
	if p.hasLostAnchorOf(a) {
		vouched = p.followDetour(from.Shard(), f, vouched)
	}
	if !vouched {
		p.counts.Add(stats.Stale)
		return
	}
	if !f.Packet.Note() {
		p.counts.Add(stats.Anchored)
	}
	p.links.InTransit(a, f) // an emergency always fits
	f.Become(frame.Outbound)
	p.sendOut(p.links.Self.Shard(), p.links.Topology.GatewayNodes(centre), f)
}

// followDetour reports whether a phone's frame comes by its address's detour. One that is relayed may open that.
func (p *Path) followDetour(from session.ShardID, f *frame.Frame, relayed bool) bool {
	d := p.detours.byAddress[f.Packet.Source]
	if relayed {
		d = p.openDetour(f.Packet.Source, &f.Origin, from)
	}
	if !d.lasts(p.links.Now) || d.Owner != from || uint64(d.ID) != f.Origin.ID || d.Epoch != f.Origin.Epoch {
		return false
	}
	d.relayed = relayed
	isNew := d.centre == 0
	d.centre = f.Packet.Destination
	if isNew {
		p.announce(d)
	}
	return true
}

// passOn hands an emergency packet to a ground shard above after, if this replica reaches no gateway for it, and reports whether it has.
func (p *Path) passOn(after session.ShardID, f *frame.Frame) bool {
	t, a, centre := p.links.Topology, f.Packet.Source, f.Packet.Destination
	if !p.links.MayDetour(&f.Packet, centre) || p.links.GatewayBesides(0, a, centre) != 0 {
		return false
	}
	p.warm(centre)
	next := p.links.GroundAfter(after, t.AnchorOf(a))
	if next == 0 {
		return false
	}
	f.Hops = passedOn
	p.links.Send(p.links.Pick(next, a, 0, f.Leg), f)
	return true
}

// passBack hands the centre's packet to its address's anchor, or else to the ground shard that its call comes by, and reports whether it has.
func (p *Path) passBack(from session.NodeID, f *frame.Frame) bool {
	a, self := f.Packet.Destination, p.links.Self.Shard()
	to := p.links.Topology.AnchorOf(a)
	if p.hasLostAnchorOf(a) {
		d := p.detours.byAddress[a]
		if !d.lasts(p.links.Now) || !d.relayed || d.Owner > self {
			return false
		}
		to = d.Owner
	} else if !p.links.Topology.Stateless(from) {
		return false
	}
	if to == self {
		return false
	}
	f.Become(frame.Inbound)
	f.Hops = passedOn
	p.links.Send(p.links.Pick(to, a, 0, f.Leg), f)
	return true
}

// announce introduces a caller to every gateway node, since its downlink may enter at one that still hears its anchor.
func (p *Path) announce(d *detour) {
	note := frame.PackNote(p.note[:], d.Address, d.centre, 0, &frame.Use{To: d.incarnation()})
	f := &frame.Frame{Kind: frame.Outbound, Origin: frame.Origin{ID: uint64(d.ID), Epoch: d.Epoch}, Packet: note}
	p.sendOut(p.links.Self.Shard(), p.links.Topology.GatewayNodes(d.centre), f)
}

// announceDetours repeats that for each detour whose anchor is still away, since its caller may only be listening. It drops those that are over.
func (p *Path) announceDetours() (next mono.Time) {
	ds, now := &p.detours, p.links.Now
	if len(ds.byAddress) == 0 {
		return mono.Never
	}
	if now < ds.announceAt {
		return ds.announceAt
	}
	var inUse []*detour
	for _, a := range slices.Sorted(maps.Keys(ds.byAddress)) {
		switch d := ds.byAddress[a]; {
		case !d.lasts(now):
			delete(ds.byAddress, a)
		case d.centre != 0 && p.hasLostAnchorOf(a):
			p.announce(d)
			inUse = append(inUse, d)
		}
	}
	p.holdRollCalls(inUse)
	ds.announceAt = now.Add(leg.DetourAnnouncedEvery)
	return ds.announceAt
}

// detourTo returns the route to the serving core of an address that this shard does not anchor, or nil.
func (p *Path) detourTo(a session.Address) *route {
	d := p.detours.byAddress[a]
	if !d.lasts(p.links.Now) || d.relayed {
		return nil
	}
	return &d.route
}
