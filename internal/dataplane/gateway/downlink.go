package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// heldBitsPerS bounds the packets that are held for all phones together, so that a scan of the pools cannot fill the memory.
const heldBitsPerS = 256_000_000

// held is the phones whose packets wait for their anchors to say who they are.
type held struct {
	rate  flow.Rate
	asked []asked // oldest first
}

type asked struct {
	p  *phone
	at mono.Time
}

// SendPacket sends a packet towards a phone, by two legs if it is voice. It drops one that is not IPv4, exceeds session.MTU or is for no pool.
func (g *Gateway) SendPacket(now mono.Time, packet []byte) {
	ip := session.Packet(packet)
	if !ip.Valid() {
		return
	}
	a := ip.Destination()
	anchor := g.links.Topology.AnchorOf(a)
	if anchor == 0 {
		return
	}
	g.links.Now = now
	g.packets++
	p := g.phones.at(now, a)
	if p.standing.Held(now) && ip.Voice() {
		return
	}
	to := g.flowTo(p, ip)
	if to == nil {
		return
	}
	f := frame.Frame{Kind: frame.Inbound, Origin: frame.Origin{ID: p.origin}, Packet: to.Stamp(now, g.packed[:], p.classifier.Class(now, ip), ip)}
	if f.Packet.Class == frame.Voice {
		f.Origin.Ack = p.owed.ride(now, to.To)
		g.calls.sent(now, &p.call)
	}
	g.sendLegs(p, anchor, &f)
}

// flowTo returns the flow to a phone. If it does not know who has the address, it holds the packet, asks, and returns nil.
func (g *Gateway) flowTo(p *phone, ip session.Packet) *flow.Flow {
	now, peer := g.links.Now, federation.PhonePeer(p.address)
	to := p.downlink.FlowTo(now, peer)
	if to != nil {
		return to
	}
	sender := p.sender(now)
	if sender != 0 {
		to = p.downlink.Learn(now, peer, p.address, sender)
	}
	if to == nil && g.held.rate.Allows(now, flow.Cost(len(ip), heldBitsPerS), time.Second) && p.downlink.Hold(now, peer, ip) {
		g.held.asked = append(g.held.asked, asked{p, now})
		for leg := range session.Leg(session.Legs) {
			g.sendNote(p, ip.Source(), leg, &frame.Ask{})
		}
	}
	return to
}

// flush frees the packets that no answer has come for, and returns when to call it again.
func (h *held) flush(now mono.Time) mono.Time {
	const freedAfter = 2 * flow.HeldFor // by when those that came just after the Ask have expired too
	for len(h.asked) > 0 && now.Sub(h.asked[0].at) >= freedAfter {
		h.asked[0].p.downlink.Unanswered(now)
		h.asked[0], h.asked = asked{}, h.asked[1:]
	}
	if len(h.asked) == 0 {
		return mono.Never
	}
	return h.asked[0].at.Add(freedAfter + flow.HeldFor)
}

// PrefetchReceivers brings into the cache what SendPacket will need for these addresses. It changes nothing.
func (g *Gateway) PrefetchReceivers(addresses []session.Address) {
	for _, a := range addresses {
		g.phones.expected.Want(a)
	}
	g.phones.prefetch(false)
}
