package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// StaleAfter is the longest that a packet waits at a gateway, or on its way there. Its phone may since have moved, or been barred.
const StaleAfter = 400 * time.Millisecond

// Frame keeps a packet until the whole datagram has been read, so that its phones can be prefetched together.
func (g handler) Frame(_ mono.Time, from session.NodeID, b []byte) {
	g.anchor = from
	g.arrivals = append(g.arrivals, frame.Frame{})
	f := &g.arrivals[len(g.arrivals)-1]
	if f.Parse(b) && f.Kind == frame.Outbound && f.Origin.Phone() && g.vouches(from, f) && !g.sheds(f) {
		g.phones.byAddress.Prefetch(f.Packet.Source)
	} else {
		g.arrivals = g.arrivals[:len(g.arrivals)-1]
	}
}

// sheds reports whether a phone's frame is dropped for want of room. While there is room, a late one is still worth delivering.
func (g *Gateway) sheds(f *frame.Frame) bool {
	g.links.Turn.Packets++
	_, shed := g.links.Triage(f, g.waited)
	return shed && g.links.Level != 0
}

// vouches reports whether a node may send this one a phone's frame: an anchor of its address, a gateway node that passes on an Ask, or a detour.
func (g *Gateway) vouches(from session.NodeID, f *frame.Frame) bool {
	return g.anchors(from.Shard(), f.Packet.Source) || g.links.Topology.Serves(from, f.Packet.Destination) && f.Packet.Ask() != nil || g.takesDetour(from, &f.Packet)
}

func (g *Gateway) anchors(shard session.ShardID, a session.Address) bool {
	t := g.links.Topology
	return t.AnchorOf(a) == shard || t.SecondAnchorOf(a) == shard
}

func (g *Gateway) takeArrivals(now mono.Time) {
	g.releaseMirrored(now)
	g.releaseHeard(now)
	if len(g.arrivals) > 0 {
		g.take(now)
	}
	g.arrivals = g.arrivals[:0]
}

func (g *Gateway) take(now mono.Time) {
	heard, age := g.heard(now, g.anchor)
	if age > StaleAfter {
		g.figures.stale += uint64(len(g.arrivals))
		return
	}
	for i := range g.arrivals {
		g.senders.Want(g.arrivals[i].Packet.Source)
	}
	g.senders.Begin(&g.phones.byAddress)
	for i := range g.arrivals {
		f := &g.arrivals[i]
		p := g.phones.at(now, f.Packet.Source, g.senders.Next(uplinkLinks, uplinkLead, (*phone).prefetchUplink))
		if !g.noteWay(p, f) {
			continue
		}
		g.countTransit(p, f)
		if f.Packet.Note() {
			g.takeNote(p, f)
		} else {
			g.sendOut(now, p, f, arrival{at: now.Add(-g.waited), anchor: g.anchor.Shard(), heard: heard})
		}
	}
}

// arrival is when and how a packet came.
type arrival struct {
	at     mono.Time
	anchor session.ShardID
	heard  bool // the anchor hears this node
}

// sendOut delivers the first copy of a packet that is stamped for this node, or holds it while nobody else would learn of it.
func (g *Gateway) sendOut(now mono.Time, p *phone, f *frame.Frame, came arrival) {
	u := g.phones.uplinkOf(now, p, f)
	if u == nil || g.stop.closed {
		g.answer(p, f, f.Refusal())
		return
	}
	if g.stop.since != 0 {
		g.passOn(p, f)
	}
	if len(p.uplinks) > 1 && p.fences(&f.Origin) || u.Judge(f.Origin.Epoch, &f.Packet) != flow.First {
		return
	}
	t := u.tallyOf(f.Origin.Credit)
	if t == nil {
		return
	}
	if !came.heard {
		g.hold(came.at, f)
		return
	}
	if !f.Packet.Exempt() && g.awaitsMirror(now, came.at, came.anchor) {
		g.holdForMirror(now, came.at, came.anchor, f)
		return
	}
	u.Take(now, f.Origin.Epoch, &f.Packet)
	ip := f.Packet.Unpack(&g.unpacked)
	network, allowed := g.networkOf(ip)
	if !allowed {
		return
	}
	if f.Packet.Class == frame.Voice {
		p.classifier.Heard(ip)
		p.call.session = session.ID(f.Origin.ID)
		p.standing.Answered(&f.Packet)
		g.calls.heard(now, &p.call, f.Packet.Number)
	} else {
		ip.Unmark()
	}
	g.links.Topology.Leave(ip, network)
	g.write(now, ip, &outcome{p: p, tally: t, arrivedAt: came.at, far: f.Packet.Destination, epoch: f.Origin.Epoch, bytes: uint16(f.Packet.Size), voice: f.Packet.Class == frame.Voice, exempt: f.Packet.Exempt(), ims: network == session.IMS})
}
