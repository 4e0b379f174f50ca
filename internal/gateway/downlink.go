package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A scan of the pools cannot fill the memory. heldBitsPerS bounds the packets that are held for all phones together,
// in which a new address counts as phoneBytes. An address that nobody answers for is forgotten with its packets.
const (
	heldBitsPerS = 256_000_000
	phoneBytes   = 600
)

// SendPacket sends a packet towards a phone, by two legs if it is voice. It drops one that is not IPv4, exceeds session.MTU or is for no pool.
// It may change the packet.
func (g *Gateway) SendPacket(now mono.Time, packet []byte) {
	if ip := session.Packet(packet); ip.Valid() && g.enters(ip) {
		g.markGranted(now, ip)
		g.sendDown(now, ip)
	}
}

// sendDown is SendPacket for a packet that has entered.
func (g *Gateway) sendDown(now mono.Time, ip session.Packet) {
	a := ip.Destination()
	anchor := g.links.Topology.AnchorOf(a)
	if anchor == 0 {
		return
	}
	g.links.Now = now
	p := g.phones.get(a, g.receivers.Next(downlinkLinks, downlinkLead, (*phone).prefetchDownlink))
	if p == nil {
		if !g.heldRate.Allows(now, flow.Cost(phoneBytes, heldBitsPerS), time.Second) {
			return
		}
		p = g.phones.at(now, a, nil)
		g.asked = append(g.asked, queued{p, now})
	}
	p.usedAt = now
	exemption := g.links.Topology.ExemptionOf(ip.Source())
	if p.standing.Held(now) && ip.Voice() && exemption != session.Emergency {
		return
	}
	to := g.flowTo(p, ip)
	if to == nil {
		return
	}
	var f frame.Frame
	f.Kind, f.Origin.ID, f.Packet.Bytes = frame.Inbound, p.origin, g.packed[:]
	class := p.classifier.Class(now, ip)
	if g.calls.stop.runs(now); class == frame.Voice && g.calls.stop.heldUp(p.call.farUntil, now) {
		to.OmitVoice()
	}
	to.Stamp(now, &f.Packet, class, ip)
	if g.links.Topology.IsSignalling(ip.Tagged(), ip.Voice(), ip.Source()) {
		exemption = session.Signalling
	}
	f.Packet.SetExemption(exemption)
	owed := p.owed
	if f.Packet.Class == frame.Voice {
		f.Origin.Ack, f.Logged = p.owed.ride(now, to.To), g.logged()
		g.passesVoice(now, p, ip.Source())
	}
	if !g.sendLegs(p, g.anchorFor(p, anchor, &f.Packet), &f) {
		p.owed = owed // an Ack is not shed with its frame
	}
}

// flowTo returns the flow to a phone. If it does not know who has the address, it holds the packet, asks, and returns nil.
func (g *Gateway) flowTo(p *phone, ip session.Packet) *flow.Flow {
	now, peer := g.links.Now, federation.PhonePeer(p.address)
	to := p.downlink.FlowTo(now, peer, true)
	if to != nil {
		return to
	}
	sender := p.sender(now)
	if sender != 0 {
		to = p.downlink.Learn(now, peer, p.address, sender)
	}
	if to == nil && g.heldRate.Allows(now, flow.Cost(len(ip), heldBitsPerS), time.Second) && p.downlink.Hold(now, peer, ip) {
		g.asked = append(g.asked, queued{p, now})
		for leg := range session.Leg(session.Legs) {
			g.sendNote(0, p, ip.Source(), leg, &frame.Ask{})
		}
	}
	return to
}

// freeHeld frees the packets that no answer has come for, and returns when to call it again.
func (g *Gateway) freeHeld(now mono.Time) mono.Time {
	const freedAfter = 2 * flow.HeldFor // by when those that came just after the Ask have expired too
	return g.asked.take(now, freedAfter, func(q queued) {
		p := q.p
		if waiting := p.downlink.Unanswered(now); p.address != 0 && len(waiting) == 0 && len(p.uplinks) == 0 && !p.downlink.HasFlows() {
			g.phones.forget(p)
		}
	})
}
