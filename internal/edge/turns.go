package edge

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
)

// A gNB does not know which of its UEs are talking to each other, and hands each over in its own time. If one goes just after the
// other, their silences become one of twice the length. If one goes to the ground first, the call's delay leaps by a feeder's.
// So the edge times their HandoverCommands, as a core does the releases of phones.
const (
	// turnLength is how long after one end the other is told to go, unless they go together.
	turnLength = 250 * time.Millisecond
	// peerWait is the longest that one end waits for the other to be ready too. It is well within prepareWait at the target.
	peerWait = 3 * time.Second
	// soundEvery is how often the target of one that waits is looked for.
	soundEvery = 50 * time.Millisecond
)

// turn is when a UE's HandoverCommand may be sent.
type turn struct {
	notBefore   mono.Time
	waitedIn    window // it waits for its peer once in a window, since a gNB that loses patience cancels and asks again
	staggeredIn window // likewise
}

// company is how a UE goes, beside the other end of its call.
type company uint8

const (
	alone    company = iota // that is not at this edge
	together                // they are told to go at one instant
	apart
)

// peerOf returns the other end of a UE's call, if that is in this lane too and has not been told to go.
func (e *Edge) peerOf(u *ue) *ue {
	peer := e.callers[u.voice.peer]
	if !u.voice.inCall || peer == nil || peer == u || peer.voice.peer != u.address || peer.departure != nil && peer.departure.commanded {
		return nil
	}
	return peer
}

// withPeer calls do with that other end, or nil, and its lane. If it may be in another lane, that waits for their meeting.
func (e *Edge) withPeer(u *ue, do func(peer *ue, at *Edge)) {
	if peer := e.peerOf(u); peer != nil || !u.voice.inCall || e.topology.AnchorOf(u.voice.peer) == 0 {
		do(peer, e)
		return
	}
	e.atMeeting(func() {
		at := cmp.Or(e.findLane(func(lane *Edge) bool { return lane.peerOf(u) != nil }), e)
		do(at.peerOf(u), at)
	})
}

// commandInTurn takes a target's word that it is ready for a UE.
func (e *Edge) commandInTurn(u *ue, ready *readyNote) {
	d := u.departure
	if d == nil || d.commanded {
		return
	}
	d.ready = ready
	e.withPeer(u, func(peer *ue, at *Edge) {
		if d == u.departure && !d.commanded && !u.gone {
			e.commandBeside(u, peer, at)
		}
	})
}

// commandBeside times the commands of a UE and of its peer, which may be nil.
func (e *Edge) commandBeside(u, peer *ue, at *Edge) {
	switch d := u.departure; {
	case peer == nil:
		e.commandAt(u, u.turn.notBefore)
	case peer.departure == nil || peer.departure.ready == nil:
		d.company = apart
		e.commandAt(u, e.waitForPeer(u, peer))
	case peer.departure.to == d.to:
		d.company, peer.departure.company = together, together
		at.commandAt(peer, e.now)
		e.commandAt(u, e.now)
	case e.goesToGround(d):
		d.company = apart
		at.commandAt(peer, e.now)
		e.commandAt(u, e.now.Add(turnLength))
	default:
		d.company = apart
		e.commandAt(u, e.now)
		at.commandAt(peer, e.now.Add(turnLength))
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
		u.voice.awaitedBy = nil
		e.proxy.Sound(e.now, u.phone)
		e.after(&u.timer, min(at.Sub(e.now), soundEvery), func() { e.commandAt(u, max(at, u.turn.notBefore)) })
		return
	}
	e.deferPeer(u)
	e.commandOnCue(u)
}

// deferPeer keeps the other end of a UE's call from going soon after it.
func (e *Edge) deferPeer(u *ue) {
	e.withPeer(u, func(peer *ue, _ *Edge) {
		if peer != nil {
			peer.turn.notBefore = e.now.Add(turnLength)
		}
	})
}

// setInCall notes whether a UE is in a call.
func (e *Edge) setInCall(u *ue, inCall bool) {
	if u.voice.inCall != inCall {
		e.touch(u)
	}
	u.voice.inCall = inCall
	e.endPromise(u)
	if inCall {
		e.callers[u.address] = u
	} else if e.callers[u.address] == u {
		delete(e.callers, u.address)
	}
}
