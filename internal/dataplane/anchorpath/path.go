// Package anchorpath is an anchor replica's share of the packet path.
//
//	uplink:    serving core -> Uplink -> gateway, or the receiver's anchor
//	downlink:  gateway, or the sender's anchor -> Inbound -> serving core
//
// It vouches for the epoch of each uplink packet, and knows where each address is served. It keeps nothing
// for a packet: copies pass through it, and the last receiver drops them. frames.go follows a batch from end to end.
package anchorpath

import (
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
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

	homeKey     [32]byte
	gateways    map[session.ShardID]bool // that links are kept to
	invitations flow.Rate
	pages       flow.Rate
	widePages   flow.Rate
	page        func(session.ID)
	kept        keptAcks
	tickets     tickets
	refusals    refusals
	detours     detours
	note        [frame.MaxHeader + frame.MaxNote]byte
}

// New returns a Path with no routes. save takes a reading to its home.
func New(links *leg.Links, counts *stats.Counts, homeKey [32]byte, save func(session.Reading)) *Path {
	p := &Path{links: links, counts: counts, homeKey: homeKey, kept: keptAcks{save: save}, gateways: map[session.ShardID]bool{}}
	p.refusals.of = map[callAt]refusal{}
	p.detours.byAddress = map[session.Address]*detour{}
	p.FollowLayout()
	return p
}

// FollowLayout takes up the ranges that the links' topology has given this anchor, alone or beside another.
// The routes of one that it loses stay until their homes close them.
func (p *Path) FollowLayout() {
	t, self := p.links.Topology, p.links.Self.Shard()
	p.kept.parting = false
	for _, r := range t.Ranges() {
		if r.Anchor() == self || r.Second.ID() == self {
			p.routes.add(r.Block())
		}
		if r.Second.ID() == self && t.Reanchoring() != federation.Joining {
			p.kept.parting = true
		}
	}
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
	r.Barred, r.unlogged = logged.Barred, logged.Epoch < r.Epoch
	if r.Yields(logged.Epoch, logged.Owner) {
		r.move(logged.Epoch, logged.Owner)
	}
}

// Flush runs the timers, and returns when to call it again.
func (p *Path) Flush() mono.Time { return min(p.handAcks(), p.logTickets(), p.announceDetours()) }

// Closed forgets the route of a session.
func (p *Path) Closed(id session.ID, a session.Address) {
	if p.routes.early[a].ID == id {
		delete(p.routes.early, a)
	}
	r := p.routes.at(a)
	if r != nil && r.ID == id {
		*r = route{}
	}
}

func (r *route) move(e session.Epoch, owner session.ShardID) {
	r.Epoch, r.Owner, r.former, r.replicas, r.copyUntil = e, owner, r.Owner, 0, 0
	r.pageAt, r.doublings = 0, 0
}

// Claim takes an owner's word of its epoch, of its phone's replicas, and of any target to copy voice to.
func (p *Path) Claim(from session.ShardID, f *frame.Frame) {
	if f.Target == from {
		p.copyToGrantee(from, f)
		return
	}
	r := p.owned(f.Address, from, f)
	if r != nil && f.Target != 0 {
		p.copyVoice(r, f.Target, 0, false)
	}
}

// copyVoice has a target sent the session's voice for a while. It may have been the owner a moment ago, and must not send that under its old epoch.
func (p *Path) copyVoice(r *route, to session.ShardID, legs session.Replicas, unasked bool) {
	if to != r.copyTo || p.links.Now >= r.copyUntil {
		p.tellFence(to, r)
	}
	if !legs.Within(p.links.Topology.Replicas(to)) {
		legs = 0
	}
	r.copyTo, r.copyLegs, r.copyUntil, r.copyUnasked = to, legs, p.links.Now.Add(copyFor), unasked
}

// Fence answers a shard that serves an epoch below the fence.
func (p *Path) Fence(from session.ShardID, f *frame.Frame) {
	r := p.routes.at(f.Address)
	if r != nil && r.ID == session.ID(f.Origin.ID) && f.Origin.Epoch < r.Epoch {
		p.tellFence(from, r)
	}
}

func (p *Path) tellFence(to session.ShardID, r *route) {
	p.links.SendToAll(to, &frame.Frame{Kind: frame.Fence, Origin: frame.Origin{ID: uint64(r.ID), Epoch: r.Epoch}, Address: r.Address})
}

// copyToGrantee takes a shard's word that the phone is asking for its grant. The phone
// may yet turn back, so that moves no fence, and displaces no copies that the owner wants.
func (p *Path) copyToGrantee(from session.ShardID, f *frame.Frame) {
	r := p.routes.at(f.Address)
	if r == nil || f.Origin.Epoch <= r.Epoch || from == r.Owner || p.links.Now < r.copyUntil && (from != r.copyTo || !r.copyUnasked) {
		return
	}
	for _, ticket := range p.ticketsOf(r, f.Origin.Epoch, from) {
		if session.Same(session.Tag(f.Ticket), ticket.Digest()) {
			p.copyVoice(r, from, f.Replicas, true)
		}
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
	} else if !p.links.Topology.Stateless(from) {
		answer.Hops = passedOn
	}
	p.links.Send(from, &answer)
}

// sayGone answers a phone's Close for an address that has no session, so that the phone need not wait for its credit.
// The note is in the name of a phone with no session.
func (p *Path) sayGone(to session.NodeID, f *frame.Frame) {
	note := frame.PackNote(p.note[:], f.Packet.Destination, f.Packet.Source, 0, &frame.Gone{Receiver: f.Packet.Receiver})
	p.links.Send(to, &frame.Frame{Kind: frame.Inbound, Leg: f.Leg, Origin: frame.Origin{ID: frame.MaxGatewayOrigin}, Packet: note})
}
