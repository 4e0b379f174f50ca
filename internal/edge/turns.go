package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
)

// A gNB does not know which of its UEs are talking to each other, and hands each over in its own time. If one goes just after the
// other, their silences become one of twice the length. If one goes to the ground first, the call's delay leaps by a feeder's.
// So the edge times their HandoverCommands, as a core does the releases of phones.
//
// Any call's command also waits for its next uplink frame. The first frame that the handover holds up is then as late as it
// can be, which takes up to one frame's time off the other end's silence.
const (
	// frameWait is how long after a frame the next is waited for.
	frameWait = 30 * time.Millisecond
	// turnLength is how long after one end the other is told to go, unless they go together.
	turnLength = 250 * time.Millisecond
	// peerWait is the longest that one end waits for the other to be ready too. It is well within prepareWait at the target.
	peerWait = 3 * time.Second
	// soundEvery is how often the target of one that waits is looked for.
	soundEvery = 50 * time.Millisecond
)

// turn is when a UE's HandoverCommand may be sent.
type turn struct {
	notBefore mono.Time
	waitedIn  window // it waits for its peer once in a window, since a gNB that loses patience cancels and asks again
}

// peerOf returns the other end of a UE's call, if that is at this edge too and has not been told to go.
func (e *Edge) peerOf(u *ue) *ue {
	peer := e.callers[u.voice.peer]
	if !u.voice.inCall || peer == nil || peer == u || peer.voice.peer != u.address || peer.departure != nil && peer.departure.commanded {
		return nil
	}
	return peer
}

// commandInTurn takes a target's word that it is ready for a UE.
func (e *Edge) commandInTurn(u *ue, ready *readyNote) {
	d := u.departure
	if d == nil || d.commanded {
		return
	}
	d.ready = ready
	switch peer := e.peerOf(u); {
	case peer == nil:
		e.commandAt(u, u.turn.notBefore)
	case peer.departure == nil || peer.departure.ready == nil:
		e.commandAt(u, e.waitForPeer(u, peer))
	case peer.departure.to == d.to:
		e.commandAt(peer, e.now)
		e.commandAt(u, e.now)
	case e.topology.Is(e.topology.CoreOfEdge(d.to), federation.Ground):
		e.commandAt(peer, e.now)
		e.commandAt(u, e.now.Add(turnLength))
	default:
		e.commandAt(u, e.now)
		e.commandAt(peer, e.now.Add(turnLength))
	}
}

// waitForPeer returns until when a UE does. That is only while the plan has both leaving, and within the calls' part of its window.
func (e *Edge) waitForPeer(u, peer *ue) mono.Time {
	if u.window.to == 0 || peer.window.to == 0 || e.plan.at(peer.window.opensUnixMs) > e.now || u.turn.waitedIn == u.window {
		return e.now
	}
	u.turn.waitedIn = u.window
	return min(e.now.Add(peerWait), e.plan.partWay(u.window, idleMovesFrom))
}

func (e *Edge) commandAt(u *ue, at mono.Time) {
	if at > e.now {
		e.proxy.Sound(e.now, u.phone)
		e.after(&u.timer, min(at.Sub(e.now), soundEvery), func() { e.commandAt(u, at) })
		return
	}
	if peer := e.peerOf(u); peer != nil {
		peer.turn.notBefore = e.now.Add(turnLength)
	}
	d, wait := u.departure, u.voice.spoke.Add(frameWait).Sub(e.now)
	if u.voice.spoke == 0 || wait <= 0 {
		e.command(u, d.ready)
		return
	}
	u.voice.awaitedBy = d
	e.after(&u.timer, wait, func() { e.command(u, d.ready) })
}

// spoke follows an uplink frame of voice. A command that waits for it goes at once, even if the loop has no time for timers.
func (e *Edge) spoke(u *ue) {
	d := u.voice.awaitedBy
	u.voice.spoke = e.now
	if d == nil {
		return
	}
	u.voice.awaitedBy = nil
	e.hearCore() // the handover may have failed
	if d == u.departure && !u.gone {
		e.command(u, d.ready)
	}
}

// setInCall notes whether a UE is in a call.
func (e *Edge) setInCall(u *ue, inCall bool) {
	u.voice.inCall = inCall
	if inCall {
		e.callers[u.address] = u
	} else if e.callers[u.address] == u {
		delete(e.callers, u.address)
	}
}
