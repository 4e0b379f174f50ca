package proxy

import (
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A successor has its own side of each handover, and channel.go gives it every message that its predecessor had not acted on.
// So it repeats nothing, and fetches nothing that has been fetched. spec/mirroredmoves.pml is the model.
//
//	a source that has not lent the UE   cancels, and the gNB will ask again
//	a source that has                   serves on within its slice of the credit, or stays frozen and passes packets on
//	a source that the UE has left       passes packets on for a while more
//	a target                            keeps the UE staged, with its grant's secret and offer, and the last state if that has come

// moveRecord is the part of a UE's record that is about handovers.
type moveRecord struct {
	departure
	slice       session.Spend // that the target has confirmed, if the UE is lent
	arrival     *arrival
	arrivalEnds records.Time
	readyAt     records.Time
	grant       phone.StagedGrant // if the arrival has been offered one, until the commit
	refuge      session.CoreID
	refugeUntil records.Time
}

func (r *moveRecord) code(c *wire.Codec) {
	r.attempt.code(c)
	c.Flags(&r.frozen, &r.trailed, &r.stated)
	wire.List(c, &r.lent, (*attempt).code)
	if len(r.lent) > 0 {
		r.slice.Code(c)
	}
	wire.List(c, &r.cancelled, (*attempt).code)
	if wire.Optional(c, &r.comeback) {
		wire.Int(c, &r.comeback.from)
		if wire.Optional(c, &r.comeback.prepare) {
			r.comeback.prepare.Code(c)
		}
	}
	wire.Int(c, &r.refuge)
	wire.Int(c, &r.refugeUntil)
	if !wire.Optional(c, &r.arrival) {
		return
	}
	a := r.arrival
	wire.Int(c, &a.source)
	a.move.Code(c)
	c.Flags(&a.offered, &a.accepted, &a.answered, &a.watch.silent, &a.inCall)
	wire.Int(c, &r.arrivalEnds)
	if r.arrivalEnds != 0 {
		return
	}
	wire.Int(c, &r.readyAt)
	if a.offered {
		r.grant.Code(c)
	}
	c.Bytes(&a.data)
	c.Bytes(&a.last)
}

func (p *Proxy) describeMove(u *ue) moveRecord {
	clock := p.records.Clock()
	r := moveRecord{departure: u.departure, arrival: u.arrival, refuge: u.refuge.core, refugeUntil: clock.Keep(u.refuge.until)}
	_, r.slice = p.beam.Slices(u.id.index())
	if a := u.arrival; a != nil {
		r.arrivalEnds, r.readyAt = clock.Keep(a.endsAt), clock.Keep(a.readyAt)
		if a.offered && a.endsAt == 0 {
			r.grant = p.beam.StagedGrant(u.id.index())
		}
	}
	return r
}

// isUnderWay reports whether another edge may be waiting for this one.
func (r *moveRecord) isUnderWay() bool {
	return r.target != 0 || len(r.lent) > 0 || r.arrival != nil && !r.arrival.answered
}

// restage returns nil if a staged UE has no snapshot that can be used.
func (p *Proxy) restage(l *left, own *ownRecord) *ue {
	r, ok := p.stateOf(uint64(l.serial))
	if !ok || len(own.data) == 0 {
		return nil
	}
	p.clearWayFor(l.session)
	var grant *phone.StagedGrant
	if own.arrival.offered {
		grant = &own.grant
	}
	i, err := p.beam.Restage(p.now, r.state, p.core, grant)
	if err != nil {
		return nil
	}
	u := p.addAs(uint32(l.serial), i, own.phase)
	l.id, u.session, u.imsi, u.data = u.id, l.session, own.imsi, own.data
	p.restoreVerdicts(u)
	return u
}

// resumeMove goes on with a restored UE's handovers. Every timer starts afresh.
func (p *Proxy) resumeMove(u *ue, r *moveRecord) {
	clock := p.records.Clock()
	if until := clock.Recall(r.refugeUntil); r.refuge != 0 && until > p.now {
		u.refuge.core, u.refuge.until = r.refuge, p.wake(u, until.Sub(p.now))
		p.setRefuge(u)
	}
	if r.arrival != nil {
		r.arrival.endsAt, r.arrival.readyAt = clock.Recall(r.arrivalEnds), clock.Recall(r.readyAt)
		p.resumeArrival(u, r.arrival)
	}
	u.departure = r.departure
	p.beam.RestoreSlice(u.id.index(), r.slice, u.isCommanded())
	if u.inDoubt() {
		p.beginDoubt(u)
	}
	switch {
	case u.phase == departed:
		p.beam.Freeze(p.now, u.id.index())
		u.leftAt = p.now
		p.setDeadline(u, lingerFor)
		if u.comeback != nil {
			p.setDeadline(u, 0)
		}
	case u.isCommanded():
		u.prepared = true
		p.beam.Lend(p.now, u.id.index())
		if u.frozen {
			p.beam.Freeze(p.now, u.id.index())
		}
		p.refreshAs(p.startedAt, u, p.forAnotherEdge(u, p.checkpoint(u))) // it has skipped numbers, and the answer says that the UE has not come
	default:
		p.cancel(u)
	}
}

func (p *Proxy) resumeArrival(u *ue, a *arrival) {
	u.arrival = a
	if len(a.last) == 0 {
		a.last = nil
	}
	switch u.phase {
	case incoming:
		p.setDeadline(u, stagedPatience)
		if a.offered && a.accepted && a.last == nil {
			a.watch.at = p.wake(u, coreWatchEvery)
		}
	case committing:
		p.awaitLastState(u)
	default:
		p.wake(u, a.endsAt.Sub(p.now))
	}
}
