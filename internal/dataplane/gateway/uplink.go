package gateway

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Frame keeps a packet until the whole datagram has been read, so that its phones can be prefetched together.
func (g handler) Frame(_ mono.Time, from session.NodeID, b []byte) {
	g.bytes = append(g.bytes, b...)
	var f frame.Frame
	if f.Parse(g.bytes[len(g.bytes)-len(b):]) && f.Kind == frame.Outbound && f.Origin.Phone() && g.vouches(from, &f) && !g.sheds(&f) {
		g.arrivals = append(g.arrivals, f)
		g.phones.expected.Want(f.Packet.Source)
	}
}

// sheds reports whether a phone's frame is dropped for want of room. While there is room, a late one is still worth delivering.
func (g *Gateway) sheds(f *frame.Frame) bool {
	g.packets++
	cause, shed := g.links.Triage(f, g.waited)
	if shed && cause == stats.Late {
		g.late++
	}
	return shed && g.links.Level != 0
}

// vouches reports whether a node may send this one a phone's frame: its anchor, or a gateway node that passes on an Ask.
func (g *Gateway) vouches(from session.NodeID, f *frame.Frame) bool {
	t := g.links.Topology
	return t.AnchorOf(f.Packet.Source) == from.Shard() || t.Serves(from, f.Packet.Destination) && f.Packet.Ask() != nil
}

func (g *Gateway) takeArrivals(now mono.Time) {
	g.sendUnheard(now)
	g.phones.prefetch(true)
	for i := range g.arrivals {
		f := &g.arrivals[i]
		p := g.phones.at(now, f.Packet.Source)
		if f.Packet.Note() {
			g.takeNote(p, f)
		} else {
			g.sendOut(now, p, f)
		}
	}
	g.arrivals, g.bytes = g.arrivals[:0], g.bytes[:0]
}

// sendOut delivers the first copy of a packet that is stamped for this node.
func (g *Gateway) sendOut(now mono.Time, p *phone, f *frame.Frame) {
	u := g.phones.uplinkOf(now, p, f)
	if u == nil || g.stop.closed {
		g.answer(p, f, f.Refusal())
		return
	}
	if g.stop.since != 0 {
		g.passOn(p, f)
	}
	if len(p.uplinks) > 1 && p.fences(now, &f.Origin) || u.Judge(f.Origin.Epoch, &f.Packet) != flow.First {
		return
	}
	if !g.mayRisk(p, u) {
		g.keepUnheard(now, f)
		return
	}
	u.Take(now, f.Origin.Epoch, &f.Packet)
	ip := f.Packet.Unpack(&g.unpacked)
	if f.Packet.Class == frame.Voice {
		p.classifier.Heard(ip)
		g.calls.heard(now, &p.call, f.Packet.Number)
	} else {
		ip.Unmark()
	}
	g.deliver(now, f.Origin.Epoch, ip)
	g.count(p, u, f)
}
