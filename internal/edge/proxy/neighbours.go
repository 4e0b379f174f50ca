package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

// What an edge needs to move its idle UEs: a word with other edges, and the coverage plan.

const (
	formatNeighbour = 0x45
	formatAtOnce    = 0x48
	// planEvery is how often the core is asked for its coverage plan.
	planEvery = time.Second
	// maxSayBacklogBytes keeps what is said from piling up for an edge that is away, ahead of the handovers to it.
	maxSayBacklogBytes = 256 << 10
)

// Say sends another edge some bytes, which it is given as Heard. They overtake nothing. If too much waits they are dropped.
func (p *Proxy) Say(now mono.Time, edge session.NodeID, data []byte) {
	p.say(now, edge, formatNeighbour, data)
}

// SayAtOnce is Say for what a bar waits for. It passes all that waits in the other edge's inbox.
func (p *Proxy) SayAtOnce(now mono.Time, edge session.NodeID, data []byte) {
	p.say(now, edge, formatAtOnce, data)
}

func (p *Proxy) say(now mono.Time, edge session.NodeID, format byte, data []byte) {
	limit := maxSayBacklogBytes
	if p.mesh.Reachable(edge) {
		limit = maxBacklogBytes // a storm has more than the other on its way
	}
	if p.topology.CoreOfEdge(edge) != 0 && edge != p.self && p.mesh.Backlog(edge, urgent) <= limit {
		p.mesh.sendCopy(now, edge, []byte{format}, data)
	}
}

// AskForPlan has a node of the edge's core send the moves that are near, which come as Planned. It returns when to ask again.
func (p *Proxy) AskForPlan(now mono.Time) (next mono.Time) {
	if p.lane == 0 {
		p.mesh.Send(now, p.mesh.Pick(now, p.core.Shard(0), 0), mesh.Bulk, peer.EdgeMessage(&peer.AskCoverage{}))
	}
	return now.Add(planEvery)
}

// AskSerials asks the edge's core for a block of serials, which comes as Serials.
func (p *Proxy) AskSerials(now mono.Time, m *peer.AskSerials) {
	if to := p.mesh.Pick(now, p.core.Shard(0), 0); p.mesh.Backlog(to, urgent) == 0 {
		p.mesh.Send(now, to, urgent, peer.EdgeMessage(m))
	}
}
