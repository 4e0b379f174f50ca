package edge

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// A successor finishes each handover whose UE has been told to go, and fails any other that it is the source of: the gNB asks again.
// It keeps every UE that another edge has asked it to take, since only that edge knows which have been told. proxy/resumemoves.go has the rest.

// handoverRecord is a UE's part in a handover.
type handoverRecord struct {
	departs, idle, local, commanded bool
	paused, frozen                  bool
	to                              session.NodeID

	arrives bool
	target  n2.AMFID // its connection there, unless it is idle
	crossed []byte
}

// Code implements wire.Coder.
func (r *handoverRecord) Code(c *wire.Codec) {
	c.Flags(&r.departs, &r.idle, &r.local, &r.commanded, &r.arrives, &r.paused, &r.frozen)
	if r.departs {
		wire.Int(c, &r.to)
	}
	if r.arrives {
		wire.Int(c, &r.target)
		c.Bytes(&r.crossed)
	}
}

func (r *handoverRecord) isUnderWay() bool { return r.departs || r.arrives }

// isIncoming reports whether the UE is still another edge's.
func (r *handoverRecord) isIncoming() bool { return r.arrives && !r.departs }

func (e *Edge) describeHandover(u *ue) (r handoverRecord) {
	if d := u.departure; d != nil {
		r.departs, r.idle, r.local, r.commanded, r.to = true, d.idle, d.local, d.commanded, d.to
		r.paused, r.frozen = d.paused, d.frozen
	}
	if a := u.arrival; a != nil {
		r.arrives, r.crossed = true, a.crossed
		if a.conn != nil {
			r.target = a.conn.AMF
		}
	}
	return r
}

// recallHandover precedes all else that is done for a restored UE, so that its downlink stays held.
func (e *Edge) recallHandover(u *ue, r *handoverRecord) {
	if r.departs {
		u.departure = &departure{to: r.to, began: e.now, idle: r.idle, local: r.local, commanded: r.commanded, paused: r.paused, frozen: r.frozen}
		if u.departure.mayLeave() {
			u.departure.unseenUntil = e.now.Add(unseenFor)
			e.leavers.add(u)
		}
	}
	if !r.arrives {
		return
	}
	u.arrival = &arrival{crossed: slices.Clone(r.crossed)} // the record's bytes are written over
	if kept := e.restoreConn(r.target); kept != nil {
		u.arrival.conn, kept.conn.ue = kept.conn, u
	}
}

// lostCommandWait replaces moveWait if the source gNB's association has ended with the last process. The command may have been lost with it.
const lostCommandWait = 500 * time.Millisecond

// resumeHandover follows all else.
func (e *Edge) resumeHandover(u *ue, r *handoverRecord) {
	switch d := u.departure; {
	case d == nil:
		if u.lentTo != 0 {
			u.cameFrom, u.hereSince = u.lentTo, e.now
			e.probe(u)
		}
	case d.commanded && d.idle:
		e.after(&u.timer, moveWait, func() { e.idleMoveFailed(u) })
	case d.commanded && u.conn == nil:
		e.freeze(u)
		e.after(&u.timer, lostCommandWait, func() { e.neverArrived(u) })
	case d.commanded:
		e.awaitMove(u)
	case d.idle:
		e.abandonDeparture(u) // the plan or a fetch moves it again
	default:
		e.failDeparture(u, n2.FailureInTarget)
	}
	switch a := u.arrival; {
	case a == nil:
	case r.target == 0:
		e.after(&u.timer, frozenWait, func() { e.forget(u) })
	case a.conn == nil:
		e.targetLost(u)
	default:
		e.awaitArrival(u)
		e.checkConn(a.conn)
	}
}

// resumeIncoming goes on with a UE that another edge has asked this one to take.
func (e *Edge) resumeIncoming(u *ue, r *record) {
	e.recall(u, r)
	e.recallHandover(u, &r.handover)
	e.resumeHandover(u, &r.handover)
}

func (r *relay) code(c *wire.Codec) {
	c.Flags(&r.forwards, &r.isLocal)
	wire.List(c, &r.tunnels, func(t *relayed, c *wire.Codec) {
		wire.Int(c, &t.here)
		wire.Int(c, &t.there)
		wire.Int(c, &t.network)
		c.Flags(&t.ended, &t.voiceApart)
	})
}

// codeHandoverOf codes what a connection has of one, but for its relay. The uplink that waits for a path switch is lost, like any on its way.
func codeHandoverOf(c *wire.Codec, conn *connection, clock records.Clock) {
	wire.List(c, &conn.forwards, func(t *n2.Tunnel, c *wire.Codec) { codeTunnel(c, t) })
	switched := conn.xn != nil && conn.xn.switched != 0
	c.Flags(&conn.handedOver, &switched)
	if !switched {
		return
	}
	if c.Reading() {
		conn.xn = &xnSwitch{}
	}
	x := conn.xn
	codeAddress(c, &x.former)
	clock.Code(c, &x.switched)
	wire.Int(c, &x.source.gnb)
	wire.Int(c, &x.source.AMF)
	wire.Int(c, &x.source.RAN)
	for n := range x.left {
		wire.Int(c, &x.left[n])
	}
}

// markedAgainWithin is longer than a takeover. After it, the source of a path switch may have given its tunnels to another UE.
const markedAgainWithin = 500 * time.Millisecond

// resumeForwarding follows the restoring of a connection. An end marker may have been lost, and its target gNB would wait for it.
func (e *Edge) resumeForwarding(c *connection) {
	if r := c.relay; r != nil {
		for i, t := range r.tunnels {
			e.tunnels.Put(t.here, c)
			r.tunnels[i].queued = true
		}
	}
	if e.missedN3 {
		e.writeOffLeaver(c)
	}
	if c.handedOver && !c.released {
		e.markEnd(c)
	}
	if x := c.xn; x != nil && e.now.Sub(x.switched) < markedAgainWithin {
		for _, teid := range x.left {
			if g := e.findGNB(x.source.gnb); g != nil && teid != 0 {
				e.sendN3(g.tunnel, gtpu.AppendEndMarker(e.datagram[:0], uint32(teid)))
			}
		}
	}
}
