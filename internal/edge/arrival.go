package edge

import (
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
)

// arrival is a handover to this edge's gNB. departure.go shows the whole procedure.
type arrival struct {
	conn    *connection // nil if the UE is idle
	crossed []byte      // see crossedNote
	direct  bool        // no forwarded packet passes an edge
}

// target returns the connection that a UE is being handed over to, or failing that the one it is on. It may return nil.
func (u *ue) target() *connection {
	if u.arrival != nil {
		return u.arrival.conn
	}
	return u.conn
}

// incoming takes a UE that another edge wants to hand over. Until it has arrived it is not registered here, and has no name.
func (e *Edge) incoming(event *proxy.Event) {
	switch note := notes.Decode(event.Data).(type) {
	case *requestNote:
		e.proxy.KeepWayBack(e.now, event.UE, e.now.Add(note.coveredFor))
		u := e.adopt(event, note.context)
		if note.needsPlace && e.defersArrival(u, note.coveredFor) {
			e.refuseArrival(u, n2.FailureInTarget)
			return
		}
		if note.needsPlace {
			e.promisePlace(u)
		}
		e.prepare(u, note)
	case *idleNote:
		e.incomingIdle(event, note)
	default:
		e.counters[BadMessages]++
		e.proxy.Reject(e.now, event.UE, nil)
	}
}

func (e *Edge) adopt(event *proxy.Event, x context) *ue {
	u := &ue{context: x, sessionID: event.Session, service: event.Service, noCredit: event.NoCredit}
	e.setPhone(u, event.UE)
	return u
}

// commit makes a UE that has come from another edge this one's, and its session this edge's core's. It reports whether it could.
func (e *Edge) commit(u *ue) bool {
	committed := e.proxy.Commit(e.now, u.phone)
	if committed {
		e.enrol(u)
	}
	return committed
}

// prepare sends HandoverRequest (TS 38.413 8.4.2).
func (e *Edge) prepare(u *ue, request *requestNote) {
	g := e.findGNB(request.gnb)
	if g == nil || g.association == nil {
		e.refuseArrival(u, n2.UnknownTarget)
		return
	}
	c := e.newConnection(g, u)
	c.secured = true
	u.arrival = &arrival{conn: c, direct: request.direct}
	e.hurryFor(u)
	e.awaitArrival(u)
	e.send(c, &n2.HandoverRequest{
		AMF: c.AMF, Admission: e.admission(u), Cause: request.cause, NextHop: u.security.hop,
		Sessions: e.openTunnels(c, u, request.moving&u.sessions.existing()), Container: request.container,
	})
}

func (e *Edge) awaitArrival(u *ue) {
	e.after(&u.arrival.conn.timer, prepareWait+leaveWait, func() { e.refuseArrival(u, n2.FailureInTarget) }) // the source has died
}

// targetReady takes HandoverRequestAcknowledge.
func (e *Edge) targetReady(u *ue, m *n2.HandoverRequestAcknowledge) {
	c := u.arrival.conn
	e.name(c, m.RAN)
	if u.arrival == nil {
		return // the gNB gave it the ID of the source's connection, which is therefore lost
	}
	found, taken := e.admitted(c.gnb, u, m.Ready, c.tunnels.open())
	if taken == 0 {
		e.refuseArrival(u, n2.FailureInTarget)
		return
	}
	c.notAdmitted = c.tunnels.open() &^ taken
	e.closeTunnels(c, c.notAdmitted)
	ready := &readyNote{notAdmitted: c.notAdmitted, container: m.Container, noPlace: e.isRefused(u) && u.departure == nil}
	for n := range taken.All() {
		e.setDownlink(c, n, found[n].Downlink, found[n].Flows)
		if f := e.takeForwarding(c, found[n].Forwarding); f.Tunnel.Exists() || len(f.DRBs) > 0 {
			ready.forwarding = append(ready.forwarding, n2.SessionForwarding{ID: found[n].ID, Forwarding: f})
		}
	}
	if u.arrival.direct {
		c.forwards = nil
	}
	if u.departure != nil {
		e.commandInTurn(u, ready)
		return
	}
	e.proxy.Accept(e.now, u.phone, notes.Append(nil, ready))
}

// targetRefused takes HandoverFailure, after which the gNB has no connection to release.
func (e *Edge) targetRefused(c *connection, cause n2.Cause) {
	u := c.ue
	c.ue = nil
	e.closed(c)
	if u != nil {
		u.arrival = nil
		e.refuseArrival(u, cause)
	}
}

// targetLost follows the loss of the connection that a UE was to arrive on.
func (e *Edge) targetLost(u *ue) {
	u.arrival = nil
	e.refuseArrival(u, n2.FailureInTarget)
}

// refuseArrival tells the source side that the UE cannot come.
func (e *Edge) refuseArrival(u *ue, cause n2.Cause) {
	if u.departure != nil {
		e.abandonArrival(u)
		e.targetGaveUp(u, cause)
		return
	}
	e.proxy.Reject(e.now, u.phone, notes.Append(nil, &failureNote{cause}))
	e.unsetPhone(u)
	e.forget(u)
}

// abandonArrival releases the connection that was prepared for a UE, if there is one.
func (e *Edge) abandonArrival(u *ue) {
	if u.arrival == nil {
		return
	}
	c := u.arrival.conn
	u.arrival = nil
	e.touch(u)
	if c != nil {
		c.ue = nil
		e.release(c, n2.HandoverCancelled)
	}
}

// arrived takes HandoverNotify (TS 38.413 8.4.3). From here the UE is this connection's.
func (e *Edge) arrived(u *ue, at n2.Location) {
	e.relocate(u, at) // before the commit sends the uplink that has waited
	c, crossed := u.arrival.conn, u.arrival.crossed
	u.arrival = nil
	e.stop(&c.timer)
	c.arrivedAt = e.now
	u.security.hopped()
	local := u.departure != nil
	if local {
		e.counters[HandoversWithin]++
		u.departure = nil
		e.finish(u)
		e.leaveSource(u)
	} else {
		e.counters[HandoversIn]++
		e.commit(u) // N2 has taken every event first, so the handover is not off
	}
	e.connect(u, c)
	if !local {
		e.leaveProbeCounts(u)
	}
	e.keepCall(u)
	e.endPromise(u)
	e.hurryFor(u)
	e.stay(u)
	e.takeCrossed(u, crossed)
}

// takeCrossed takes a crossedNote's request once its UE has arrived, as if it had been sent here.
func (e *Edge) takeCrossed(u *ue, pdu []byte) {
	switch {
	case u.arrival != nil:
		u.arrival.crossed = append(u.arrival.crossed[:0], pdu...)
		e.touch(u)
	case len(pdu) > 0 && !u.gone && u.conn != nil && u.departure == nil:
		e.uplinkMessage(u, pdu)
	}
}
