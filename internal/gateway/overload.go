package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/protocol/frame"
)

// Turned follows a turn of the gateway's loop: how much longer than it should its oldest datagram had waited,
// and how long the loop will now sleep at least. A gateway that is never told sheds only for its anchors.
func (g *Gateway) Turned(now mono.Time, queue, spare time.Duration) {
	g.links.Turn.Queue, g.links.Turn.Spare = queue, spare
	g.gauge.Turned(&g.governor, now, g.links.Turn)
	if t, self := g.links.Topology, g.links.Self; t.Core(self.Core()) != nil {
		g.mesh.SetFull(g.links.Transit.Full(now, t.Core(self.Core()).Capacity.TransitCalls, t.Replicas(self.Shard())))
	}
	g.links.Turn, g.links.Level = triage.Turn{}, g.governor.Level()
	g.mesh.SetLevel(uint8(g.links.Level))
}

// SetPacketWeight says how many packets each counts for. Only the simulation calls it.
func (g *Gateway) SetPacketWeight(weight int) { g.gauge.Weight = weight }

// sendLegs sends a packet to its anchor, by both legs if it is voice, as far as they and this node have room. It reports whether any had.
func (g *Gateway) sendLegs(p *phone, anchor session.ShardID, f *frame.Frame) bool {
	var to [session.Legs]session.NodeID
	send := func() bool {
		to[f.Leg] = g.links.Pick(anchor, p.address, 0, f.Leg)
		if g.links.Level.Sheds(&f.Packet, f.Leg) {
			return false
		}
		g.links.Turn.Packets++
		return g.links.Send(to[f.Leg], f)
	}
	if f.Packet.Class != frame.Voice {
		return send()
	}
	p.standing.Speak(g.links.Now, &f.Packet)
	first := send()
	f.Leg = 1
	if second := send(); !first && !second {
		g.refused(p)
		return false
	}
	g.resender.voice.Keep(g.links.Now, f, to)
	f.Leg = 0
	g.countTransit(p, f) // last, since a note takes the place of f's bytes
	return true
}

func (g *Gateway) countTransit(p *phone, f *frame.Frame) {
	if !g.links.InTransit(p.address, f) {
		g.sendNote(0, p, frame.AnyFarEnd, 0, &frame.Full{})
	}
}

// refused follows word that there is no room for the voice to a phone.
func (g *Gateway) refused(p *phone) {
	held := p.standing.Refused(g.links.Now, triage.RedialAfter/2+time.Duration(g.phones.random.Int64N(int64(triage.RedialAfter))))
	if held {
		g.recorder.Tally(flight.Event{At: g.links.Now, Kind: flight.Refusal, Reason: flight.NoRoom})
	}
}

// refusedByEdge holds a call's downlink back until after its edge's next try. The edge then refuses it again, or
// sends a frame that ends the hold. So a full edge is sent nothing of a call whose UE keeps talking.
func (g *Gateway) refusedByEdge(p *phone) {
	p.standing.Hold(g.links.Now, triage.RedialAfter*3/2+time.Duration(g.phones.random.Int64N(int64(triage.RedialAfter/2))))
	g.recorder.Tally(flight.Event{At: g.links.Now, Kind: flight.Refusal, Reason: flight.NoRoom})
}
