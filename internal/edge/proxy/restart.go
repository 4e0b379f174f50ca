package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// An edge keeps three records of each UE, so that its successor can go on with the UE's session and its bill. That needs no word
// from any home: see restore.go.

// stateRecord is a checkpoint, and when it was taken.
type stateRecord struct {
	takenAt records.Time
	state   []byte
}

func (r *stateRecord) Code(c *wire.Codec) {
	wire.Int(c, &r.takenAt)
	c.Bytes(&r.state)
}

// ownHead is the start of an ownRecord, which is all that a successor reads of it at first.
type ownHead struct {
	session        session.ID // of its checkpoint, or zero
	served, urgent bool
	data           []byte
}

func (h *ownHead) Code(c *wire.Codec) {
	wire.Int(c, &h.session)
	c.Flags(&h.served, &h.urgent)
	c.Bytes(&h.data)
}

// ownRecord is what the proxy and the edge know of a UE.
type ownRecord struct {
	ownHead
	imsi   session.IMSI
	phase  phase   // if it is closing and has no data, its session is to end too
	copyAt attempt // its standby, if that has been sent a checkpoint
	isDue  bool    // there
	moveRecord
}

func (r *ownRecord) Code(c *wire.Codec) {
	r.ownHead.Code(c)
	c.Fixed(r.imsi[:])
	wire.Int(c, &r.phase)
	r.copyAt.code(c)
	c.Bool(&r.isDue)
	r.moveRecord.code(c)
}

func (a *attempt) code(c *wire.Codec) {
	wire.Int(c, &a.target)
	a.move.Code(c)
}

// Remember keeps what the edge needs to go on with a UE, for its successor and for the UE's standby edge.
// Call it whenever that changes, before the change is used. A UE with nothing remembered is not restored.
func (p *Proxy) Remember(now mono.Time, id UE, data []byte) {
	p.RememberHere(now, id, data)
	if u := p.at(now, id); u != nil && !p.gathers(u) && p.standbyTakes(u) {
		p.sendStandby(u, p.recentCheckpoint(u, preparePatience)) // a slow link could make a new one as old
	}
}

// RememberSoon is Remember for a change that a rescue can do without for a while.
func (p *Proxy) RememberSoon(now mono.Time, id UE, data []byte) {
	if u := p.at(now, id); u == nil || !u.standsBy {
		p.Remember(now, id, data)
	} else if p.RememberHere(now, id, data); u.standbyAt == 0 {
		u.standbyAt = p.wake(u, gatherFor)
	}
}

// recentCheckpoint returns one for another edge. That is the one in the records, if it is no older than that. To take one costs as
// much as the rest of a NAS procedure.
func (p *Proxy) recentCheckpoint(u *ue, age time.Duration) []byte {
	if p.beam.HasUnproven(u.id.index()) {
		return p.beam.ProvenCheckpoint(u.id.index())
	}
	var r stateRecord
	if wire.Decode(p.records.Get(records.Checkpoint, u.id.serial()), &r) == nil && p.now.Sub(p.records.Clock().Recall(r.takenAt)) <= age {
		return r.state
	}
	return p.checkpoint(u)
}

// RememberHere is Remember for a change that is nothing to the standby edge.
func (p *Proxy) RememberHere(now mono.Time, id UE, data []byte) {
	if u := p.at(now, id); u != nil {
		u.data = append(u.data[:0], data...)
		p.keepOwn(u)
	}
}

// keepOwn has a UE's ownRecord written when the turn ends. A handover changes it several times in one.
func (p *Proxy) keepOwn(u *ue) {
	if !u.touched {
		u.touched, p.touched = true, append(p.touched, u)
	}
}

func (p *Proxy) keepTouched() {
	for _, u := range p.touched {
		if u.touched = false; p.find(u.id) != nil {
			r := &p.described
			*r = ownRecord{ownHead{session: u.session, data: u.data}, u.imsi, u.phase, u.copyAt(), u.isDue && u.standsBy, p.describeMove(u)}
			r.served = (u.phase == registering || u.phase == resident || u.phase == committing) && len(u.data) > 0
			r.urgent = !r.served || r.isUnderWay()
			p.record = wire.Append(p.record[:0], r)
			p.records.Put(records.ProxyUE, u.id.serial(), p.record)
		}
	}
	clear(p.touched)
	p.touched = p.touched[:0]
}

// checkpoint returns a UE's, which is valid until the next.
func (p *Proxy) checkpoint(u *ue) []byte {
	p.state = p.beam.Checkpoint(p.state[:0], u.id.index())
	return p.state
}

// forAnotherEdge returns a UE's present checkpoint without the bytes that only this edge can prove.
func (p *Proxy) forAnotherEdge(u *ue, checkpoint []byte) []byte {
	if p.beam.HasUnproven(u.id.index()) {
		return p.beam.ProvenCheckpoint(u.id.index())
	}
	return checkpoint
}

func (p *Proxy) keepState(u *ue, state []byte) {
	if id := phone.SessionOf(state).ID; id != u.session { // so every UE that has any record has an ownRecord
		u.session = id
		p.keepOwn(u)
	}
	p.record = wire.Append(p.record[:0], &stateRecord{p.records.Clock().Keep(p.now), state})
	p.records.Put(records.Checkpoint, u.id.serial(), p.record)
}

// Records returns those of KeepUEsIn. Until then it has some that nobody commits.
func (p *Proxy) Records() *records.Store { return p.records }

// EndTurn is KeepChanges and the commit, for a caller that has no mirror to tell between the two.
func (p *Proxy) EndTurn() {
	p.KeepChanges()
	p.records.Commit()
}

// KeepChanges puts all of the proxy's records that a turn has changed. It must precede each commit.
func (p *Proxy) KeepChanges() {
	p.keepTouched()
	p.keepRequests()
	p.keepChannels()
	p.KeepBooks()
	p.keepJournal()
}

// heldRecord is the downlink for which a UE is being paged. Later packets are not recorded, and are lost like those on their way.
type heldRecord [][]byte

func (r *heldRecord) Code(c *wire.Codec) {
	wire.List(c, (*[][]byte)(r), func(body *[]byte, c *wire.Codec) { c.Bytes(body) })
}

func (p *Proxy) keepHeld(u *ue) {
	u.held = true
	p.record = wire.Append(p.record[:0], new(heldRecord(p.beam.Kept(u.id.index()))))
	p.records.Put(records.Held, u.id.serial(), p.record)
}

// dropHeld follows the delivery of any packet, or its being passed on or dropped.
func (p *Proxy) dropHeld(u *ue) {
	if u.held {
		u.held = false
		p.records.Delete(records.Held, u.id.serial())
	}
}

// wipe deletes a UE's records.
func (p *Proxy) wipe(serial uint64) {
	for _, k := range [...]records.Kind{records.Checkpoint, records.ProxyUE, records.Counters, records.Unsent, records.Verdicts, records.Held} {
		p.records.Delete(k, serial)
	}
}
