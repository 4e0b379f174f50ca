package ran

import (
	"fmt"
	"slices"

	"github.com/free5gc/nas/ie"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/nr"
)

// A UE's record has the events of any phone's. The UE decides when its session begins and ends, its address, and when it leaves
// a cell; a gNB decides when a packet came. The edges' notes add cores, epochs, versions and commits.

// ue is a UE, and what the RAN knows of it.
type ue struct {
	*nr.UE
	index phone.Index

	cell                   *cell
	beacons                []phone.Beacon
	handOverAt, reselectAt mono.Time // when it is to leave that cell, if it is connected and if it is idle
	activeAt               mono.Time

	attached bool          // the Observer has been told of its session, and not of the end of that
	offAir   bool          // it has left a cell that served it, and no core has answered for it since
	lapsed   bool          // its core has stopped serving it, with no successor
	denied   bool          // it has been refused a PDU session for want of credit, and has none yet
	standing phone.Event   // what its core has last said
	fence    session.Epoch // the highest that an edge has committed. What another hears under a lower one is no news of the UE's.
}

// causes gives the nearest to each 5GMM cause.
var causes = map[uint8]session.Cause{
	ie.Cause5GMM_5GSSvcNotAllowed: session.CauseBarred, ie.Cause5GMM_IllegalUE: session.CauseAuthentication,
	ie.Cause5GMM_TrackingAreaNotAllowed: session.CauseBarred, // where there is an emergency service
	ie.Cause5GMM_Congestion:             session.CauseHomeBusy, ie.Cause5GMM_UEIdCannotBeDerivedByTheNw: session.CauseSessionGone,
}

// saw takes what a UE has seen.
func (r *RAN) saw(u *ue, e nr.Event) {
	u.activeAt = r.now
	switch e {
	case nr.SessionAccepted, nr.SessionDenied:
		r.sessionAnswered(u)
	case nr.Rejected, nr.Dismissed:
		r.observer.Event(r.now, u.index, phone.Event{Kind: phone.Refused, Cause: causes[u.MMCause]})
		r.end(u, causes[u.MMCause])
	case nr.Accepted:
		if u.offAir && !u.lapsed && u.standing.Stamp.Epoch == u.fence && u.standing.Stamp.Node.Core() == u.cell.core {
			r.tell(u, phone.Arrived)
		}
	case nr.PageAnswered:
		r.observer.Paged(r.now, u.index, u.cell.core)
	case nr.Commanded:
		r.leave(u)
	case nr.HandedOver:
		r.enter(u, r.cells[slices.IndexFunc(r.cells, func(c *cell) bool { return c.gnb == u.Cell() })])
		r.observer.HandedOver(r.now, u.index, u.cell.core)
	}
}

func (r *RAN) sessionAnswered(u *ue) {
	u.denied = !u.Address.IsValid() && u.SMCause == ie.Cause5GSM_InsufRsrc
	kind := phone.Told
	if u.Address.IsValid() && session.AddressOf(u.Address) != u.standing.Address {
		kind, u.standing.Address = phone.Arrived, session.AddressOf(u.Address) // which the checker will not let pass
	}
	if !u.attached {
		kind, u.attached = phone.Attached, true
	}
	if kind == phone.Told && u.standing.Stamp.Epoch < u.fence {
		return // its new edge has answered it, and no core has: the arrival will say so, under its own stamp
	}
	r.tell(u, kind)
}

// tell passes on a UE's standing.
func (r *RAN) tell(u *ue, kind phone.EventKind) {
	e := u.standing
	e.Kind, e.NoCredit = kind, e.NoCredit || u.denied
	if kind != phone.Told {
		e.Resumed = u.lapsed
		u.offAir, u.lapsed = false, false
	}
	r.pass(u, e)
}

func (r *RAN) pass(u *ue, e phone.Event) {
	if u.attached {
		r.observer.Event(r.now, u.index, e)
	}
}

func (r *RAN) leave(u *ue) {
	u.offAir = true
	r.pass(u, phone.Event{Kind: phone.Left})
}

func (r *RAN) end(u *ue, cause session.Cause) {
	r.pass(u, phone.Event{Kind: phone.Ended, Cause: cause})
	u.attached = false
}

func (r *RAN) received(u *ue, ip []byte) {
	u.activeAt = r.now
	if u.Address.IsValid() {
		from, carried := u.cell.stamp(u.index)
		r.observer.Packet(r.now, u.index, from, carried, ip)
	}
}

// stamp returns what the last packet that the gNB took for a UE came under.
func (c *cell) stamp(p phone.Index) (phone.Stamp, session.Epoch) {
	s := c.packets[p]
	if s.from.Node == 0 {
		s.from.Node = c.core.Shard(0).Node(0)
	}
	return s.from, s.carried
}

// noted takes a note from a cell's edge.
func (r *RAN) noted(c *cell, coded []byte) {
	var n note
	err := wire.Decode(coded, &n)
	u := r.byIMSI[n.imsi]
	if err != nil || u == nil {
		r.observer.Fault(fmt.Errorf("gNB %d: %x is neither GTP-U nor a note", c.gnb.ID, coded))
		return
	}
	news, lost := c.notes.take(&n)
	if lost > 0 {
		r.observer.Fault(fmt.Errorf("gNB %d: N3 has lost %d of its edge's notes, so the record has gaps", c.gnb.ID, lost))
	}
	// The packets of a member that wakes are taken, and their UE may have had no stamp from its successor yet.
	if !news && (n.Kind != 0 || n.Stamp.Epoch <= c.packets[u.index].from.Epoch) {
		return
	}
	switch n.Kind {
	case 0:
		c.packets[u.index] = packetStamp{n.Stamp, n.NextEpoch}
	case phone.Attached, phone.Arrived, phone.Told:
		r.answered(u, n.Event)
	case phone.Left:
		if n.NextEpoch > u.fence || n.Target == 0 && c.core == u.standing.Stamp.Node.Core() && u.fence == u.standing.Stamp.Epoch {
			u.fence, u.lapsed = max(u.fence, n.NextEpoch), u.lapsed || n.Target == 0 && !u.offAir
			r.pass(u, n.Event)
		}
	case phone.Refused, phone.Stale:
		r.pass(u, n.Event)
	default: // a session has ended when its UE says so
	}
}

// answered takes a core's word on a UE.
func (r *RAN) answered(u *ue, e phone.Event) {
	if e.Stamp.Epoch < u.fence {
		return
	}
	kind := phone.Arrived
	if e.Kind == phone.Told {
		kind, e.Session, e.Address = phone.Told, u.standing.Session, u.standing.Address
	}
	u.standing, u.fence = e, e.Stamp.Epoch
	r.tell(u, kind)
}
