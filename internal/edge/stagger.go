package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// gNBs ask for all their handovers early in a window, and each costs both edges and three shards as much as a second of its call.
// So a storm can overload edges that have room for all its calls. A UE is served while its handover waits to begin. So while either edge
// is behind, those that the plan foresees begin at an even pace, in their share of the window. The rest of that is the idle UEs'.
const (
	// behindLasts keeps the pace from ending as soon as it has helped.
	behindLasts = time.Second
	// mostStagger is the longest that a request waits. A gNB must bear with as much from a slow target.
	mostStagger = 4 * time.Second
)

// stagger spaces out the beginnings of handovers.
type stagger struct {
	until  mono.Time // while an edge is behind
	nextAt mono.Time
}

// staggerOf returns how long a UE's handover to an edge waits to begin.
func (e *Edge) staggerOf(u *ue, to session.NodeID) time.Duration {
	if !e.mayBeStaggered(u, to) {
		return 0
	}
	s := &e.stagger
	if e.proxy.IsBusy(e.now, to) {
		s.until = e.now.Add(behindLasts)
	}
	connected := time.Duration(max(e.census.connected, 1))
	share := idleMovesFrom + (idleMovesUntil-idleMovesFrom)*connected/max(time.Duration(len(e.residents)), connected)
	left := e.plan.partWay(u.window, share).Sub(e.now)
	if e.now >= s.until || left <= 0 {
		return 0
	}
	wait := min(max(s.nextAt.Sub(e.now), 0), left, mostStagger)
	s.nextAt, u.turn.staggeredIn = e.now.Add(wait+left/connected), u.window
	return wait
}

// mayBeStaggered leaves out a UE whose gNB has lost patience once, an emergency, and a call whose two ends should move together.
func (e *Edge) mayBeStaggered(u *ue, to session.NodeID) bool {
	planned := e.topology.CoreOfEdge(u.window.to) == e.topology.CoreOfEdge(to) && e.plan.at(u.window.opensUnixMs) <= e.now
	inEmergency := u.sessions[session.SOS].exists() || u.voice.inCall && e.isEmergencyCall(u, u.voice.peer)
	return planned && u.turn.staggeredIn != u.window && !inEmergency && (!u.voice.inCall || e.topology.AnchorOf(u.voice.peer) == 0)
}
