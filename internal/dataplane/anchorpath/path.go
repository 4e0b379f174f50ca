// Package anchorpath is an anchor replica's share of the packet path.
//
//	uplink:    serving core -> Uplink -> gateway, or the receiver's anchor
//	downlink:  gateway, or the sender's anchor -> Inbound -> serving core
//
// It vouches for the epoch of each uplink packet, and knows where each address is served. It
// keeps nothing for a packet: copies pass through it, and the last receiver drops them.
package anchorpath

import (
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/memory"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// copyFor is how long an anchor copies voice to a target after the source asks.
const copyFor = 1500 * time.Millisecond

// Path is a pure state machine for one goroutine.
type Path struct {
	links  *leg.Links
	counts *stats.Counts
	routes routes
}

// New returns a Path with no routes.
func New(links *leg.Links, counts *stats.Counts) *Path {
	return &Path{links: links, counts: counts, routes: newRoutes(links.Topology.PoolOf(links.Self.Shard()))}
}

// Prefetch brings an address's route into the cache.
func (p *Path) Prefetch(a session.Address) { memory.PrefetchAll(p.routes.place(a)) }

// Routed brings a route into line with the replicated state. The fence never falls.
func (p *Path) Routed(logged session.Route) {
	r := p.routes.at(logged.Address)
	if r == nil || r.ID != logged.ID {
		p.routes.put(logged)
		return
	}
	r.Barred = logged.Barred
	if logged.Epoch > r.Epoch {
		r.move(logged.Epoch, logged.Owner)
	}
}

// Closed forgets the route of a session.
func (p *Path) Closed(id session.ID, a session.Address) {
	r := p.routes.at(a)
	if r != nil && r.ID == id {
		*r = route{}
	}
}

func (r *route) move(e session.Epoch, owner session.ShardID) {
	r.Epoch, r.Owner, r.replicas, r.copyUntil = e, owner, 0, 0
}

// owned returns the route of an address if a frame is from its owner, which a ticket can change.
func (p *Path) owned(a session.Address, from session.ShardID, f *frame.Frame) *route {
	r := p.routes.at(a)
	if r == nil || frame.ShortID(r.ID) != frame.ShortID(session.ID(f.Origin.ID)) {
		p.counts.Add(stats.Unknown)
		return nil
	}
	if f.Origin.Epoch > r.Epoch && session.Same(f.Ticket, r.TicketKey.Ticket(f.Origin.Epoch, from)) {
		r.move(f.Origin.Epoch, from)
	}
	if (f.Origin.Epoch != r.Epoch || from != r.Owner) && !flaw.On(flaw.Fencing) {
		p.counts.Add(stats.Stale)
		return nil
	}
	r.replicas = f.Replicas
	return r
}

// Claim takes an owner's word of its epoch, of its phone's replicas, and of any target to copy voice to.
func (p *Path) Claim(from session.ShardID, f *frame.Frame) {
	r := p.owned(f.Address, from, f)
	if r != nil && f.Target != 0 {
		r.copyTo, r.copyUntil = f.Target, p.links.Now.Add(copyFor)
	}
}

// Uplink takes a phone's packet from its serving core.
func (p *Path) Uplink(from session.ShardID, f *frame.Frame) {
	r := p.owned(f.Packet.Source, from, f)
	if r == nil {
		return
	}
	if r.Barred {
		p.counts.Add(stats.Policy)
		return
	}
	p.counts.Add(stats.Anchored)
	out := frame.Frame{Kind: frame.Inbound, Leg: f.Leg, Age: f.Age, Origin: f.Origin, Packet: f.Packet}
	out.Origin.ID = uint64(r.ID)
	to := p.links.Pick(p.links.Topology.AnchorOf(f.Packet.Destination), f.Packet.Destination, 0, f.Leg)
	if to == 0 {
		out.Kind, to = frame.Outbound, p.links.PickGateway(f.Packet.Destination)
	}
	if to == 0 {
		p.counts.Add(stats.Unknown)
	}
	p.links.Send(to, &out)
}

// Vote answers a gateway node's call for votes. The answer goes where this replica's packets would.
func (p *Path) Vote(caller session.NodeID) {
	p.links.Send(p.links.FirstUsable(p.links.Topology.GatewayPeers(caller)), &frame.Frame{Kind: frame.Vote})
}

// Inbound takes a packet for one of this anchor's addresses. Only an anchor may say that it is a phone's.
func (p *Path) Inbound(from session.NodeID, f *frame.Frame) {
	sender := federation.Gateway
	if f.Origin.Phone() {
		sender = federation.Ground
	}
	a := f.Packet.Destination
	r := p.routes.at(a)
	switch {
	case !p.links.Topology.Is(from.Core(), sender):
		p.counts.Add(stats.Unauthentic)
	case r == nil || r.Owner == 0:
		p.counts.Add(stats.Unknown)
	case r.Barred:
		p.counts.Add(stats.Policy)
	default:
		p.counts.Add(stats.Anchored)
		out := frame.Frame{Kind: frame.Downlink, Leg: f.Leg, Origin: f.Origin, Packet: f.Packet}
		if f.Packet.Class == frame.Voice && p.links.Now < r.copyUntil {
			p.sendDown(r.copyTo, 0, &out)
			out.Copied = true
		}
		p.sendDown(r.Owner, r.replicas, &out)
	}
}

func (p *Path) sendDown(serving session.ShardID, used session.Replicas, f *frame.Frame) {
	a, far := f.Packet.Destination, f.Leg
	if f.Packet.Class == frame.Voice {
		far = p.links.Across(serving, p.links.Self.Shard(), a, used, f.Leg)
	}
	to := p.links.Pick(serving, a, used, far)
	p.links.Send(to, f)
	// Between two phones, one plane's feeder can be on one leg going up and on the other coming down. So each copy takes both routes down.
	if f.Packet.Class == frame.Voice && f.Origin.Phone() && p.links.Topology.Is(serving.Core(), federation.Plane) {
		p.links.SendBy(1-f.Leg, to, f)
	}
}
