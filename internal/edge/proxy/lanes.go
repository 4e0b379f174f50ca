package proxy

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

// An edge's front has a Proxy with no UEs. That owns the mesh, and speaks for the edge as a whole. Each lane has a Proxy of its own.

// Arrival is a message or a frame of the mesh, on its way to a lane.
type Arrival struct {
	from    session.NodeID
	bytes   []byte
	isFrame bool
}

// Router takes a front's arrivals to its lanes.
type Router interface {
	// LaneOf returns the lane that has a session, or else zero.
	LaneOf(session.ID) records.Lane
	// RouteAbout has each lane Take an arrival that has a session or a copy of it.
	RouteAbout(session.ID, Arrival)
	// Route has a lane Take an arrival.
	Route(records.Lane, Arrival)
}

// NewLane returns a Proxy that shares this one's mesh, and sends its radio datagrams with out.
func (p *Proxy) NewLane(lane records.Lane, router Router, cfg mesh.Config, out udp.Sender, deliver Deliver) *Proxy {
	q := blank(cfg, out, deliver)
	p.router, q.lane, q.mesh = router, lane, Link{q, p.mesh.mesh, p.mesh.mutex}
	return q
}

// Take acts on what the front has routed to this lane.
func (p *Proxy) Take(now mono.Time, a Arrival) {
	p.now = now
	if a.isFrame {
		p.expressed(a.from, a.bytes)
	} else {
		handler{p}.Message(now, a.from, a.bytes)
	}
	p.doChores()
}

// route reports whether an arrival is for some lanes, and not for the front. A frame is copied.
func (p *Proxy) route(a Arrival) bool {
	if p.router == nil {
		return false
	}
	if p.topology.CoreOfEdge(a.from) != 0 {
		lane, rest := laneIn(a.bytes)
		if a.isFrame {
			rest = slices.Clone(rest)
		}
		if lane == 0 {
			p.figures[malformed]++
		} else {
			p.router.Route(lane, Arrival{a.from, rest, a.isFrame})
		}
		return true
	}
	if a.isFrame {
		return false
	}
	var id session.ID
	switch m := peer.ReadEdgeMessage(a.bytes).(type) {
	case nil, *peer.Serials:
		return false
	case *peer.Authenticated:
		id = m.Session
	case *peer.Vector:
		p.router.RouteAbout(m.Held.ID, a)
		return true
	case *peer.KeeperVector:
		p.router.RouteAbout(m.Held.ID, a)
		return true
	case *peer.Deciphered:
		p.router.RouteAbout(m.Session, a)
		return true
	case *peer.Sought:
		p.router.RouteAbout(m.Session, a)
		return true
	case *peer.Secret:
		id = m.Grant.ID
	case *peer.RescueSecret:
		id = m.Grant.ID
	case *peer.AskFlushed:
		id = m.ID
	case *peer.VoiceOrder:
		id = m.Session
	default:
		for lane := range records.Lane(records.Lanes) {
			p.router.Route(lane+1, a)
		}
		return true
	}
	p.router.Route(max(p.router.LaneOf(id), 1), a) // any lane can say that the edge has no such session
	return true
}

// Knows reports whether it has a session, or counts of one. It restores nothing.
func (p *Proxy) Knows(id session.ID) bool {
	_, found := p.beam.Find(id)
	return found || p.remains.bySession.Get(id) != nil || p.closing[id] != nil
}

// Serves reports whether a core has answered it for a session. Any edge can make it know one.
func (p *Proxy) Serves(id session.ID) bool {
	i, found := p.beam.Find(id)
	return found && int(i) < len(p.ues) && p.ues[i] != nil && p.ues[i].attached
}

// KeepsCopy reports whether it has a copy of a session.
func (p *Proxy) KeepsCopy(id session.ID) bool {
	return p.records.Get(records.Dormant, uint64(id)) != nil
}

// HasPhones reports whether any radio message could be for it.
func (p *Proxy) HasPhones() bool { return p.phones > 0 || p.Restoring() }

// DeliverAs sets what Delivery returns, while a front sends a lane's datagram. The zero label ends that.
func (p *Proxy) DeliverAs(label udp.Label) { p.delivering = label }
