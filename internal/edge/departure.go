package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// The source side of an N2 handover (TS 23.502 4.9.1.3). arrival.go is the target side.
//
//	source gNB              source side        target side         target gNB
//	HandoverRequired   ->   depart      -- request -->  prepare       ->  HandoverRequest
//	HandoverCommand    <-   command     <-- ready ----  targetReady   <-  HandoverRequestAcknowledge
//	RANStatusTransfer  ->   freeze      -- status --->                ->  RANStatusTransfer
//	forwarded packets  ->               -- forwarded >                ->  forwarded packets
//	end marker, release <-  left        <-------------  arrived       <-  HandoverNotify
//
// In a conditional handover (TS 38.300 16.14.3.2.2) the UE leaves seconds after its command, and no edge is told which kind this is. So the
// source serves on until its gNB's status transfer, or the target's word of the UE's arrival. spec/departures.pml is the model.
//
// The context that the request carries is final: only a probe changes it while the departure lasts, and whatever else must
// ends the departure first. So a source that dies after its HandoverCommand has left the target all that NAS needs.

// departure is a handover from this edge's gNB.
type departure struct {
	to        session.NodeID // the target's edge
	givesUpAt mono.Time      // on a target that is silent, or zero
	began     mono.Time      // zero while it waits to: see stagger.go
	ready     *readyNote     // once the target is. The UE may then wait for its turn: see turns.go.
	company   company        // in that turn
	askedBy   n2.AMFID       // the target's connection that has last fetched the UE, or zero
	crossed   int            // NAS messages, since its command
	idle      bool           // there is no gNB in it: see idlemove.go
	local     bool           // the target is this edge's too
	direct    bool           // forwarded packets go straight from gNB to gNB
	forwarded bool           // all downlink is, by either way
	commanded bool           // the UE has been told to go
	paused    bool           // see commandPause
	frozen    bool           // it has left. From here its downlink is the target's.
	// unseenUntil is zero unless it had its command before a takeover or a stall, and may have left in that: see unseenFor.
	unseenUntil mono.Time
}

// A target has prepareWait to get ready. The UE has leaveWait to leave, and then moveWait to reach it. All are beyond the gNB's own timers.
const (
	prepareWait = 5 * time.Second
	leaveWait   = 20 * time.Second
	moveWait    = 10 * time.Second
)

// commandPause is how long downlink waits at the command. An ordinary UE is known to have left by then, so nothing is sent after it
// that could be lost, or be held up until its target has gone on. A conditional one's call survives that. briefPause does where the
// gNBs forward all downlink.
const commandPause, briefPause = 100 * time.Millisecond, 40 * time.Millisecond

// A target goes on by itself 100 ms after its UE has come, and nothing under the old epoch may follow that. So a successor holds
// a commanded UE's downlink until it has uplink that is under seenWithin old, or the target says that the UE has not come. Failing both
// it holds that for unseenFor, by when a gNB has repeated its word.
const seenWithin, unseenFor = 40 * time.Millisecond, 500 * time.Millisecond

// depart takes HandoverRequired (TS 38.413 8.4.1).
func (e *Edge) depart(u *ue, m *n2.HandoverRequired) {
	c := u.conn
	var edge session.NodeID
	if m.Target != nil && c.gnb.broadcasts(m.Target.PLMN) {
		edge = e.topology.EdgeOfGNB(uint32(m.Target.ID))
	}
	refuse := func(cause n2.Cause) {
		e.counters[HandoversFailed]++
		e.send(c, &n2.HandoverPreparationFailure{IDs: c.IDs, Cause: cause})
	}
	switch {
	case edge == 0:
		refuse(n2.UnknownTarget)
		return
	case u.inHandover() || u.ending != nil:
		refuse(n2.OtherProcedure)
		return
	case c.tunnels.active() == 0:
		refuse(n2.UnknownSession)
		return
	case c.tunnels.pending() != 0: // the answer will change the context, so the gNB must ask again after it
		refuse(n2.OtherProcedure)
		return
	}
	e.finish(u) // the move comes first. resume starts again whatever is still due.
	u.departure = &departure{to: edge, local: edge == e.self, direct: m.DirectForwarding && edge == e.self}
	if wait := e.staggerOf(u, edge); wait > 0 {
		m.Container = slices.Clone(m.Container)
		e.after(&u.timer, wait, func() { e.askTarget(u, m) })
	} else {
		e.askTarget(u, m)
	}
}

// askTarget begins a departure.
func (e *Edge) askTarget(u *ue, m *n2.HandoverRequired) {
	c, edge := u.conn, u.departure.to
	u.departure.began = e.now
	e.touch(u)
	e.hurryFor(u)
	e.after(&u.timer, prepareWait, func() { e.failDeparture(u, n2.FailureInTarget) })
	u.security.nextHop()
	if u.lentTo == 0 { // or its last target may have it, and has left out no more counts
		u.security.probes = 0
	}
	request := &requestNote{context: u.context, moving: c.tunnels.active(), gnb: m.Target.ID, cause: m.Cause, container: m.Container, direct: u.departure.direct}
	if u.departure.local {
		e.prepare(u, request)
		return
	}
	if e.topology.CoreOfEdge(u.window.to) == e.topology.CoreOfEdge(edge) {
		request.coveredFor = max(e.plan.at(u.window.closesUnixMs).Sub(e.now), 0)
	}
	request.needsPlace = e.needsPlace(u)
	e.proxy.Prepare(e.now, u.phone, edge, notes.Append(nil, request))
}

// command sends the UE to a target that is ready.
func (e *Edge) command(u *ue, ready *readyNote) {
	d, c := u.departure, u.conn
	if d == nil || d.commanded || c == nil {
		return
	}
	if !d.local && (e.awaitsTarget(u, ready) || !e.lend(u)) {
		return
	}
	if ready.noPlace && e.needsPlace(u) {
		e.holdCall(u)
		e.proxy.MoveWithoutCall(u.phone)
	}
	e.hurryFor(u)
	e.proxy.ExpectStragglers(u.phone)
	e.proxy.DropLastPiece(e.now, u.phone)
	command := &n2.HandoverCommand{IDs: c.IDs, Forwarding: e.openRelay(c, u, ready.forwarding), Container: ready.container}
	d.commanded, d.paused, d.forwarded = true, true, forwardsAll(c, u, command.Forwarding)
	e.leavers.add(u)
	e.stop(&u.probing)
	e.awaitMove(u)
	e.steer(u)
	for n := range ready.notAdmitted.All() {
		command.Released = append(command.Released, u.sessions[n].id)
	}
	e.send(c, command)
}

// awaitMove sets the timer of a UE that has been told to go.
func (e *Edge) awaitMove(u *ue) {
	switch d := u.departure; {
	case d.frozen:
		e.after(&u.timer, moveWait, func() { e.neverArrived(u) })
	case d.isUnseen():
		e.promptly(&u.timer, d.unseenUntil.Sub(e.now), func() { e.seen(u) })
	case d.paused:
		pause := commandPause
		if d.forwarded {
			pause = briefPause
		}
		e.promptly(&u.timer, pause, func() {
			d.paused = false
			e.awaitMove(u)
			e.steer(u)
		})
	default:
		e.after(&u.timer, leaveWait, func() { e.neverArrived(u) })
	}
}

// isUnseen reports whether a UE may have left unheard. d may be nil.
func (d *departure) isUnseen() bool { return d != nil && d.unseenUntil != 0 && !d.frozen }

// seen ends the doubt that a UE is still under its old gNB.
func (e *Edge) seen(u *ue) {
	u.departure.unseenUntil, u.departure.paused = 0, false
	e.awaitMove(u)
	e.steer(u)
}

// stillAwaited takes a target's answer to a successor. If the UE comes there later, the target says so long before it goes on by itself.
// The doubt of a stall stays, since the answer may be from before that.
func (e *Edge) stillAwaited(u *ue) {
	switch d := u.departure; {
	case !d.isUnseen():
	case e.leavers.settlesAt > e.now:
		d.unseenUntil = e.leavers.settlesAt
		e.awaitMove(u)
	default:
		e.seen(u)
	}
}

// holdsDownlink reports whether a UE may be between two gNBs. d may be nil.
func (e *Edge) holdsDownlink(d *departure) bool {
	return d != nil && (d.paused || d.frozen || d.isUnseen() || e.leavers.deaf && d.mayLeave())
}

// freeze stops serving a UE that has been told to go, once it has left.
func (e *Edge) freeze(u *ue) {
	d := u.departure
	if d == nil || !d.commanded || d.frozen {
		return
	}
	d.frozen = true
	if !d.local {
		e.proxy.Freeze(e.now, u.phone)
	}
	e.awaitMove(u)
	e.steer(u)
}

// A target that has fallen silent may only have stalled. A UE that is still served waits stallWait for it, and looks every stallPoll.
// By then the mesh knows whether it is cut off.
const stallWait, stallPoll = 800 * time.Millisecond, 20 * time.Millisecond

// awaitsTarget puts off the command of a UE whose target lags, and reports whether it has.
func (e *Edge) awaitsTarget(u *ue, ready *readyNote) bool {
	d := u.departure
	if !e.proxy.TargetLags(u.phone) {
		return false
	}
	d.givesUpAt = cmp.Or(d.givesUpAt, e.now.Add(stallWait))
	if e.now >= d.givesUpAt {
		return false
	}
	e.after(&u.timer, stallPoll, func() { e.command(u, ready) })
	return true
}

// lend lets a departure's target use the UE. This edge seals only probes under its key, unless the target gives it back.
// It reports false if the departure is about to fail.
func (e *Edge) lend(u *ue) bool {
	lent := e.proxy.Lend(e.now, u.phone)
	u.lentTo = e.proxy.LentTo(u.phone)
	return lent
}

// transferStatus passes on the source gNB's PDCP counts (TS 38.413 8.4.6), which it sends when it has stopped serving the UE.
// They may come after the UE has reached the target.
func (e *Edge) transferStatus(c *connection, container []byte) {
	e.noteTarget(c, &statusNote{container})
	switch u := c.ue; {
	case u == nil || u.conn != c:
	case u.departure != nil:
		e.freeze(u)
	case e.deregistrar.isToBeDismissed(u) || u.sessions[session.SOS].exists(): // it has been recalled too late, and must be paged
		e.release(c, n2.FailureInTarget)
	}
}

// noteTarget sends a note from a connection whose UE has been told to go, and reports whether it could.
func (e *Edge) noteTarget(c *connection, note wire.Coder) bool {
	switch r := c.relay; {
	case r == nil:
	case r.isLocal:
		if u := e.byPhone[c.phone]; u != nil {
			e.noted(u, note)
			return true
		}
	default:
		return e.proxy.Tell(e.now, c.phone, notes.Append(nil, note))
	}
	return false
}

// left follows a UE's arrival at another edge. That can come after a cancel, if the UE got there first.
func (e *Edge) left(u *ue) {
	if u.isMovingIdle() {
		e.counters[IdleMovesOut]++
	} else {
		e.counters[HandoversOut]++
	}
	if u.departure == nil {
		e.searchIfRenamed(u)
	}
	e.tellAskers(u)
	e.unsetPhone(u)
	u.departure = nil
	e.leaveSource(u)
	e.forget(u)
}

// leaveSource takes a UE from the connection that it has been handed over from. That is released once it has forwarded all.
func (e *Edge) leaveSource(u *ue) {
	c := u.conn
	if c == nil {
		return
	}
	u.conn, c.ue = nil, nil
	e.drain(c)
}

// cancelled takes HandoverCancel (TS 38.413 8.4.5). It is acknowledged whatever has happened meanwhile.
func (e *Edge) cancelled(c *connection) {
	e.send(c, &n2.HandoverCancelAcknowledge{IDs: c.IDs})
	if u := c.ue; u != nil && u.conn == c && u.departure != nil {
		e.counters[HandoversCancelled]++
		e.abandonDeparture(u)
		e.stay(u)
	}
}

// targetFailed takes the proxy's word that the other edge, or the core behind it, will not have the UE.
func (e *Edge) targetFailed(u *ue, event *proxy.Event) {
	if u.isMovingIdle() {
		e.idleMoveFailed(u) // also once frozen: the target has not committed
		return
	}
	cause := n2.FailureInTarget
	if failure, ok := notes.Decode(event.Data).(*failureNote); ok {
		cause = failure.cause
	}
	e.targetGaveUp(u, cause)
}

// targetGaveUp ends a handover whose target will not have the UE, though that may be on its way there.
func (e *Edge) targetGaveUp(u *ue, cause n2.Cause) {
	if u.departure != nil && u.departure.commanded {
		e.neverArrived(u)
	} else {
		e.failDeparture(u, cause)
	}
}

// failDeparture ends a handover that the UE has not yet been told of, and tells its gNB. After that only the gNB's cancel, the target's
// refusal or a timer ends one, since NGAP has no way to call a UE back.
func (e *Edge) failDeparture(u *ue, cause n2.Cause) {
	if u.departure == nil || u.departure.commanded {
		return
	}
	if u.isMovingIdle() {
		e.abandonDeparture(u)
		return
	}
	e.counters[HandoversFailed]++
	e.abandonDeparture(u)
	e.send(u.conn, &n2.HandoverPreparationFailure{IDs: u.conn.IDs, Cause: cause})
	e.after(&u.timer, 0, func() { e.resume(u) }) // after whatever ended the handover has had its turn
}

// neverArrived takes back a UE that was told to go, and that neither gNB has reported. It is idle here, with its session,
// and is paged at both.
func (e *Edge) neverArrived(u *ue) {
	e.takeBack(u)
	if u.conn != nil {
		e.release(u.conn, n2.FailureInTarget)
		return
	}
	e.idle(u)
}

// recallAfter is ample for an ordinary UE to follow its command.
const recallAfter = 500 * time.Millisecond

// recallBarred ends the handover of a barred UE that has its command and has not left. It is deregistered once its target has given it back.
func (e *Edge) recallBarred(u *ue, d *departure) {
	if u.departure == d && !d.frozen && e.isShutOut(u) {
		e.takeBack(u)
		e.stay(u)
	}
}

// takeBack ends a handover that the UE has been told of.
func (e *Edge) takeBack(u *ue) {
	e.counters[HandoversFailed]++
	if u.departure.local {
		u.lastGNB = nil
	} else {
		u.cameFrom, u.hereSince = u.departure.to, e.now
	}
	e.abandonDeparture(u)
}

// stay serves a UE again on the connection that it has.
func (e *Edge) stay(u *ue) {
	e.steer(u)
	e.resume(u)
}

// abandonDeparture ends a UE's departure, if it has one, and has the target side let go.
func (e *Edge) abandonDeparture(u *ue) {
	d := u.departure
	if d == nil {
		return
	}
	e.steer(u) // it may just have lost its tunnel, and the proxy is about to deliver what it has kept
	u.departure = nil
	e.touch(u)
	e.finish(u)
	if u.conn != nil {
		e.closeRelay(u.conn)
	}
	if d.local {
		e.abandonArrival(u)
		return
	}
	e.proxy.Cancel(e.now, u.phone)
}
