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
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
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

	gateways    map[session.ShardID]bool // that links are kept to
	invitations flow.Rate
	note        [frame.MaxHeader + frame.MaxNote]byte
}

// New returns a Path with no routes.
func New(links *leg.Links, counts *stats.Counts) *Path {
	return &Path{links: links, counts: counts, gateways: map[session.ShardID]bool{}, routes: newRoutes(links.Topology.PoolOf(links.Self.Shard()), links.Slice)}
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
	if logged.Epoch > r.Epoch || logged.Epoch == r.Epoch && logged.Owner == 0 {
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
	if f.Target == from {
		p.copyToGrantee(from, f)
		return
	}
	r := p.owned(f.Address, from, f)
	if r != nil && f.Target != 0 {
		r.copyTo, r.copyUntil, r.copyUnasked = f.Target, p.links.Now.Add(copyFor), false
	}
}

// copyToGrantee takes a shard's word that the phone is asking for its grant. Anybody
// on the radio can ask, so that moves no fence, and displaces no copies that the owner wants.
func (p *Path) copyToGrantee(from session.ShardID, f *frame.Frame) {
	r := p.routes.at(f.Address)
	if r == nil || f.Origin.Epoch <= r.Epoch || from == r.Owner || p.links.Now < r.copyUntil {
		return
	}
	ticket := r.TicketKey.Ticket(f.Origin.Epoch, from)
	if session.Same(session.Tag(f.Ticket), ticket.Digest()) {
		r.copyTo, r.copyUntil, r.copyUnasked = from, p.links.Now.Add(copyFor), true
	}
}

// Uplink takes a phone's packet from its serving core.
func (p *Path) Uplink(from session.ShardID, f *frame.Frame) {
	r := p.owned(f.Packet.Source, from, f)
	if r == nil {
		return
	}
	if r.Barred && !f.Packet.Note() {
		p.counts.Add(stats.Policy)
		return
	}
	p.count(f)
	out := frame.Frame{Kind: frame.Outbound, Leg: f.Leg, Origin: f.Origin, Packet: f.Packet}
	out.Origin.ID = uint64(r.ID)
	anchor := p.links.Topology.AnchorOf(f.Packet.Destination)
	if anchor != 0 {
		out.Kind = frame.Inbound
		if !p.links.Send(p.links.Onward(from, anchor, f), &out) {
			p.refuse(p.links.Pick(anchor, f.Packet.Destination, 0, 1), &out, 0)
		}
	} else if !p.toGateway(&out) {
		p.counts.Add(stats.Unknown)
	}
}

// Inbound takes a packet for one of this anchor's addresses. Only an anchor may say that it is a phone's.
func (p *Path) Inbound(from session.NodeID, f *frame.Frame) {
	sender := federation.Gateway
	if f.Origin.Phone() {
		sender = federation.Ground
	}
	a := f.Packet.Destination
	r, ask := p.routes.at(a), f.Packet.Ask()
	switch {
	case !p.links.Topology.Is(from.Core(), sender):
		p.counts.Add(stats.Unauthentic)
	case r == nil || r.Owner == 0:
		p.counts.Add(stats.Unknown)
		p.returnAck(from, f)
	case ask != nil:
		p.introduce(from, r, f, ask)
	case f.Packet.Receiver.Phone() && !f.Packet.Receiver.SameReceiver(r.incarnation()): // it is for an earlier session
		p.counts.Add(stats.Stale)
		p.introduce(from, r, f, &frame.Ask{Instead: f.Packet.Receiver})
		p.returnAck(from, f)
	case r.Barred && !f.Packet.Note():
		p.counts.Add(stats.Policy)
	default:
		p.count(f)
		out := frame.Frame{Kind: frame.Downlink, Leg: f.Leg, Origin: f.Origin, Packet: f.Packet}
		if f.Packet.Class == frame.Voice && p.links.Now < r.copyUntil {
			p.sendDown(r.copyTo, 0, &out)
			out.Copied = !r.copyUnasked
		}
		if other, sent := p.sendDown(r.Owner, r.replicas, &out); !sent {
			p.refuse(other, &out, from)
		}
	}
}

// count counts a frame that goes on, unless it is a note.
func (p *Path) count(f *frame.Frame) {
	if !f.Packet.Note() {
		p.counts.Add(stats.Anchored)
	}
}

func (r *route) incarnation() frame.Incarnation { return frame.PhoneIncarnation(r.ID, r.Epoch) }

// introduce tells the origin of a frame who has the address that it is for. That spares the phone, and the wait for it.
func (p *Path) introduce(from session.NodeID, r *route, f *frame.Frame, ask *frame.Ask) {
	p.answer(from, r, f, &frame.Use{Ask: *ask, To: r.incarnation()})
}

// answer sends the origin of an Inbound a note in the name of its receiver.
func (p *Path) answer(from session.NodeID, r *route, f *frame.Frame, body wire.Coder) {
	answer := frame.Frame{
		Kind: frame.Outbound, Leg: f.Leg, Origin: frame.Origin{ID: uint64(r.ID), Epoch: r.Epoch},
		Packet: frame.PackNote(p.note[:], r.Address, f.Packet.Source, 0, body),
	}
	if f.Origin.Phone() {
		answer.Kind = frame.Inbound
	}
	p.links.Send(from, &answer)
}

// sendDown reports whether the serving replica has room for the frame. If not, it returns the other leg's.
func (p *Path) sendDown(serving session.ShardID, used session.Replicas, f *frame.Frame) (other session.NodeID, sent bool) {
	a, far := f.Packet.Destination, f.Leg
	if f.Packet.Class == frame.Voice {
		far = p.links.Across(serving, p.links.Self.Shard(), a, used, f.Leg)
	}
	if !p.links.Send(p.links.Pick(serving, a, used, far), f) {
		return p.links.Pick(serving, a, used, 1-far), false
	}
	// Between two phones, a feeder, a node or a site can be on one leg going up and on the other coming down. So each copy takes both legs down.
	if f.Packet.Class == frame.Voice && f.Origin.Phone() {
		p.links.SendBy(1-f.Leg, p.links.Pick(serving, a, used, 1-far), f)
	}
	return 0, true
}
