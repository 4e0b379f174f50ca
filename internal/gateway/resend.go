package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// The frames that go to an anchor replica between its failure and the verdict on it have one leg left. If a second
// fault has that leg, they are lost. So the gateway keeps its latest voice, and sends those copies again by another replica.
//
// It repeats only what the replica has not confirmed, once, and only if a sibling has confirmed something later.
// A gateway that is late itself hears all the replicas late, and so repeats nothing.
const (
	// resendFor is how long a frame is kept: longer than a verdict takes on a replica that has lately been late.
	resendFor = 200 * time.Millisecond
	// verdictsEvery is how often the gateway looks for replicas that have become unusable.
	verdictsEvery = resendFor / 50
)

type resender struct {
	voice    leg.Ring
	repeated map[session.NodeID]mono.Time // how far each replica had confirmed when its frames were last repeated
	lookAt   mono.Time
}

// resendVoice sends again the copies that went to replicas which have just failed.
func (g *Gateway) resendVoice(now mono.Time) {
	r, t := &g.resender, g.links.Topology
	if now < r.lookAt || now.Sub(r.voice.Latest()) >= resendFor {
		return
	}
	r.lookAt = now.Add(verdictsEvery)
	for _, anchor := range t.GroundShards {
		for replica := range t.Replicas(anchor) {
			node := anchor.Node(replica)
			if g.links.Usable(node) {
				continue
			}
			c := g.mesh.Confirmations(node)
			if c.Latest != r.repeated[node] && g.confirmedBy(anchor).Sub(c.Awaited) >= unheardAfter {
				r.repeated[node] = c.Latest
				g.resendPast(node, c.Latest)
			}
		}
	}
}

// resendPast repeats the copies that went to a replica since a time.
func (g *Gateway) resendPast(failed session.NodeID, since mono.Time) {
	var f frame.Frame
	for kept, b := range g.resender.voice.All(g.links.Now) {
		for leg := range session.Leg(session.Legs) {
			if kept.By[leg] != failed || kept.At < since || !f.Parse(b) {
				continue
			}
			f.Leg, kept.By[leg] = leg, 0
			to := g.links.Pick(failed.Shard(), f.Packet.Destination, 0, leg)
			if to == kept.By[1-leg] { // the legs have changed places since, and the other copy has gone that way
				to = g.links.Pick(failed.Shard(), f.Packet.Destination, 0, 1-leg)
			}
			if to != failed {
				g.figures.resent++
				g.links.Send(to, &f)
			}
		}
	}
}
