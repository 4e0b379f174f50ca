package proxy

import (
	"container/list"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// All messages for one edge share a queue, and those of a handover have seconds at most to get through it. So what can wait joins it
// only while it is short. That is the move of an idle UE, and a checkpoint for a standby edge, of which only the latest is then sent.
const (
	// shortQueue is a few turns' messages in a storm, and takes 100 ms at the mesh's slowest pace.
	shortQueue = 192
	// Checkpoints that have waited are sent owedPerFlush at a time, and into half the queue, so that they keep neither voice nor moves waiting.
	owedPerFlush = 32
	owedEvery    = 2 * time.Millisecond
	// An edge that is behind says so only once in each of its long turns.
	busyLingers = 200 * time.Millisecond
)

// neighbour is another edge, and what is held back for it.
type neighbour struct {
	edge          session.NodeID
	owed          []UE      // whose checkpoints wait for room, oldest first
	busyUntil     mono.Time // by its own word
	toldBusyUntil mono.Time // it need not be told again until then that this edge is
	began         uint64    // the Number of its last afresh
	beganAt       mono.Time
	copies        list.List // of *dormantHead: those that it has sent, oldest first
	channel
	buffered channel // on the mesh's bulk lane, for what gNBs had buffered
}

func (p *Proxy) neighbour(edge session.NodeID) *neighbour {
	i := slices.IndexFunc(p.neighbours, func(n *neighbour) bool { return n.edge == edge })
	if i < 0 {
		i, p.neighbours = len(p.neighbours), append(p.neighbours, &neighbour{edge: edge, channel: channel{to: edge, kind: signalling}, buffered: channel{to: edge, kind: buffers}})
	}
	return p.neighbours[i]
}

func (n *neighbour) wasBusy(now mono.Time) bool {
	return n.busyUntil != 0 && now.Sub(n.busyUntil) < busyLingers
}

// Congested reports whether a move to an edge would have to wait: for the link, for that edge, or for this one to read the answer.
// It also waits for checkpoints, since a UE that is left behind keeps its session only by its latest.
func (p *Proxy) Congested(now mono.Time, edge session.NodeID) bool {
	n := p.neighbour(edge)
	return p.mesh.Unsent(edge, urgent)+len(n.owed) >= shortQueue || now < n.busyUntil || p.inbox.isLate(now)
}

// IsBusy reports whether an edge has lately said that this one's messages wait there.
func (p *Proxy) IsBusy(now mono.Time, edge session.NodeID) bool {
	return p.neighbour(edge).wasBusy(now)
}

// Pressed says that packets leave the loop too little time. Each call then keeps to one replica of the core for a few seconds.
func (p *Proxy) Pressed(now mono.Time) { p.beam.Pressed(now) }

// LeftSteadily is a Beam's.
func (p *Proxy) LeftSteadily(since, until mono.Time) { p.beam.LeftSteadily(since, until) }

// RefuseVoice has the gateway for an address hold back its voice to a UE for about 2 s. It reports false if that cannot be told now.
func (p *Proxy) RefuseVoice(now mono.Time, id UE, far session.Address) bool {
	u := p.at(now, id)
	return u != nil && u.phase == resident && !u.frozen && p.beam.RefuseVoice(now, id.index(), far)
}

// MoveWithoutCall says, at either edge, that the target of a UE's handover has no place for its call. The handover then has none of
// a call's haste and none of its voice, which would be most of its cost there.
func (p *Proxy) MoveWithoutCall(id UE) {
	switch u := p.find(id); {
	case u == nil:
	case u.phase == incoming:
		u.arrival.inCall, u.arrival.refused = false, true
	default:
		u.callRefused = true
	}
}

// SetHaste halves the other edges' messages that a turn acts on, so many times.
func (p *Proxy) SetHaste(haste int) { p.inbox.haste = haste }

// ReceiveStale is Receive for a datagram whose packets are to be dropped unread, unless their UE's Slot is spared. It returns how many those were.
func (p *Proxy) ReceiveStale(now mono.Time, d udp.Datagram, spared phone.Spared) uint64 {
	return p.beam.Shedding(spared, func() { p.Receive(now, d) })
}

func (p *Proxy) oweCheckpoint(u *ue) {
	if u.owedTo == u.standby.target {
		return
	}
	u.owedTo = u.standby.target
	n := p.neighbour(u.owedTo)
	n.owed = append(n.owed, u.id)
}

func (p *Proxy) sendOwedCheckpoints() {
	if p.Yields() {
		return
	}
	for _, n := range p.neighbours {
		for left := owedPerFlush; left > 0 && len(n.owed) > 0 && p.hasRoomForCheckpoint(n.edge); left-- {
			u := p.find(n.owed[0])
			n.owed = n.owed[1:]
			if u == nil || u.owedTo != n.edge {
				continue
			}
			u.owedTo = 0
			if u.standby.target == n.edge {
				p.refreshStandby(u)
			}
		}
	}
}

func (p *Proxy) hasRoomForCheckpoint(edge session.NodeID) bool {
	return p.mesh.Unsent(edge, urgent) < shortQueue/2
}

func (p *Proxy) checkpointsDueAt() mono.Time {
	if !slices.ContainsFunc(p.neighbours, func(n *neighbour) bool { return len(n.owed) > 0 }) {
		return mono.Never
	}
	return p.now.Add(owedEvery)
}
