package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Turned follows a turn of the gateway's loop: how much longer than it should its oldest datagram had waited,
// and how long the loop will now sleep at least. A gateway that is never told sheds only for its anchors.
func (g *Gateway) Turned(now mono.Time, queue, spare time.Duration) {
	g.gauge.Turned(&g.governor, now, triage.Turn{Queue: queue, Spare: spare, Packets: g.packets, Late: g.late})
	g.packets, g.late, g.links.Level = 0, 0, g.governor.Level()
	g.mesh.SetLevel(uint8(g.links.Level))
}

// sendLegs sends a packet to its anchor, by both legs if it is voice, as far as they and this node have room.
func (g *Gateway) sendLegs(p *phone, anchor session.ShardID, f *frame.Frame) {
	var to [session.Legs]session.NodeID
	send := func() bool {
		to[f.Leg] = g.links.Pick(anchor, p.address, 0, f.Leg)
		return !g.links.Level.Sheds(&f.Packet, f.Leg) && g.links.Send(to[f.Leg], f)
	}
	if f.Packet.Class != frame.Voice {
		send()
		return
	}
	p.standing.Speak(g.links.Now, &f.Packet)
	first := send()
	f.Leg = 1
	if second := send(); !first && !second {
		g.refused(p)
		return
	}
	g.resender.keep(g.links.Now, f, to)
}

// refused follows word that there is no room for the voice to a phone.
func (g *Gateway) refused(p *phone) {
	p.standing.Refused(g.links.Now, triage.RedialAfter/2+time.Duration(g.phones.random.Int64N(int64(triage.RedialAfter))))
}
