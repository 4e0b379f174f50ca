package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// greetingTakes is how long a process that has just started takes a home to be there, though it has yet to hear it.
const greetingTakes = time.Second

// AnyGroundNode draws one that the edge hears, or returns zero.
func (p *Proxy) AnyGroundNode(now mono.Time) session.NodeID {
	homes := p.topology.Homes
	first := p.random.IntN(len(homes))
	for i := range homes {
		home := homes[(first+i)%len(homes)]
		if node := p.mesh.Pick(now, home, p.random.IntN(p.topology.Replicas(home))); p.mesh.Usable(now, node) || now.Sub(p.startedAt) < greetingTakes {
			return node
		}
	}
	return 0
}

// AskRoaming asks a ground node to take a step of a roamer's registration. Roaming follows, unless a message is lost.
func (p *Proxy) AskRoaming(now mono.Time, node session.NodeID, m *peer.AskRoaming) {
	p.mesh.Send(now, node, urgent, peer.EdgeMessage(m))
}
