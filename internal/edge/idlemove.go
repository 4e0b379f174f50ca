package edge

import (
	"time"

	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// An idle UE's move to another edge is a handover with no gNB in it, and nothing on the air.
//
//	source                      target
//	moveIdle   -- idleNote -->  incomingIdle
//	sendIdle   <- prepared ---  once its core holds a grant
//	           -- frozen ---->  arrivedIdle: the commit
//	left       <- committed --
//
// Until it has frozen, the source may cancel, and does if the UE shows itself. After that the UE is lent to the target, and the
// source has it back only by the target's word, or by a rescue.

// frozenWait is how long a target that has answered waits for its source to freeze. It ends before moveWait, after which the source pages the UE again.
const frozenWait = prepareWait + 2*time.Second

// moveIdle offers an idle UE to another edge.
func (e *Edge) moveIdle(u *ue, to session.NodeID) {
	e.finish(u)
	e.leaveGNB(u)
	u.departure = &departure{to: to, began: e.now, idle: true}
	e.after(&u.timer, proxy.LongestPreparation, func() { e.idleMoveFailed(u) })
	note := &idleNote{context: u.context, idleFor: e.now.Sub(u.idleSince)}
	note.context.shared = !u.maySeal()
	e.proxy.Prepare(e.now, u.phone, to, notes.Append(nil, note))
	e.proxy.Persist(u.phone)
}

func (u *ue) isMovingIdle() bool { return u.departure != nil && u.departure.idle }

// mayBePaged reports whether a UE is idle, and still this edge's to call.
func (u *ue) mayBePaged() bool {
	return u.conn == nil && (!u.inHandover() || u.isMovingIdle() && !u.departure.commanded && u.departure.askedBy == 0)
}

// isGivenUp reports whether another edge has an idle UE's context by now, or soon will.
func (u *ue) isGivenUp() bool { return u.isMovingIdle() && u.departure.commanded }

func (e *Edge) sendIdle(u *ue) {
	if !e.lend(u) {
		return
	}
	u.departure.commanded = true
	e.freeze(u)
	e.stop(&u.paging) // the target pages it, if packets wait
	e.after(&u.timer, moveWait, func() { e.idleMoveFailed(u) })
}

func (e *Edge) idleMoveFailed(u *ue) {
	e.counters[IdleMovesFailed]++
	u.moveFailed = true
	e.abandonDeparture(u)
	e.wakeOrRest(u, idleRetry)
}

// wakeOrRest follows an idle UE's becoming this edge's, or its becoming so again. A message from it may be waiting.
func (e *Edge) wakeOrRest(u *ue, wait time.Duration) {
	e.fetched(u)
	if u.conn == nil && !u.gone {
		e.rest(u, wait)
	}
}

func (e *Edge) incomingIdle(event *proxy.Event, note *idleNote) {
	u := e.adopt(event, note.context)
	u.arrival, u.cameFrom, u.idleSince = &arrival{}, event.Edge, e.now.Add(-note.idleFor)
	e.proxy.AcceptIdle(e.now, u.phone, frozenWait)
}

func (e *Edge) arrivedIdle(u *ue) {
	if !e.commit(u) {
		return
	}
	e.counters[IdleMovesIn]++
	e.plan.cameAt[u.cameFrom] = e.now
	e.finish(u)
	u.arrival = nil
	e.wakeOrRest(u, 0)
}
