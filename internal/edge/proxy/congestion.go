package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// All messages for one edge share a queue, and those of a handover have seconds at most to get through it. So what can wait joins it
// only while it is short. That is the move of an idle UE, and a checkpoint for a standby edge, of which only the latest is then sent.
const (
	// shortQueue is a few turns' messages in a storm, and takes 100 ms at the mesh's slowest pace.
	shortQueue = 192
	// Checkpoints that have waited are sent owedPerFlush at a time, and into half the queue, so that they keep neither voice nor moves waiting.
	owedPerFlush = 32
	owedEvery    = 2 * time.Millisecond
)

// owed is the UEs whose checkpoints wait for room, oldest first.
type owed struct {
	to  session.NodeID
	ues []UE
}

// Congested reports whether messages for an edge are waiting for the link.
func (p *Proxy) Congested(edge session.NodeID) bool { return p.mesh.Unsent(edge, urgent) >= shortQueue }

func (p *Proxy) oweCheckpoint(u *ue) {
	if u.owedTo == u.standby.target {
		return
	}
	u.owedTo = u.standby.target
	i := slices.IndexFunc(p.owed, func(o owed) bool { return o.to == u.owedTo })
	if i < 0 {
		i, p.owed = len(p.owed), append(p.owed, owed{to: u.owedTo})
	}
	p.owed[i].ues = append(p.owed[i].ues, u.id)
}

func (p *Proxy) sendOwedCheckpoints() {
	for i := range p.owed {
		o := &p.owed[i]
		for left := owedPerFlush; left > 0 && len(o.ues) > 0 && p.hasRoomForCheckpoint(o.to); left-- {
			u := p.find(o.ues[0])
			o.ues = o.ues[1:]
			if u == nil || u.owedTo != o.to {
				continue
			}
			u.owedTo = 0
			if u.standby.target == o.to {
				p.refreshStandby(u)
			}
		}
	}
	p.owed = slices.DeleteFunc(p.owed, func(o owed) bool { return len(o.ues) == 0 })
}

func (p *Proxy) hasRoomForCheckpoint(edge session.NodeID) bool {
	return p.mesh.Unsent(edge, urgent) < shortQueue/2
}

func (p *Proxy) checkpointsDueAt() mono.Time {
	if len(p.owed) == 0 {
		return mono.Never
	}
	return p.now.Add(owedEvery)
}
