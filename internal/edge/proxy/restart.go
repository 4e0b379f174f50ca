package proxy

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// An edge keeps three records of each UE, so that its next process can go on with the UE's session and its bill.
// That process needs no word from any home.

// restoreEvery paces the UEs that are not in calls, so that their core has time for those that are. One that sends a packet goes at once.
const restoreEvery = time.Second / 25_000

// The first UEs to be restored are more than an edge has calls. The rest take a small part of each turn from those.
const restoredFirst, restoredPerTurn = 3072, 128

// stateRecord is a checkpoint, and when it was taken.
type stateRecord struct {
	takenAt records.Time
	state   []byte
}

func (r *stateRecord) Code(c *wire.Codec) {
	wire.Int(c, &r.takenAt)
	c.Bytes(&r.state)
}

// ownRecord is what the proxy and the edge know of a UE.
type ownRecord struct {
	imsi   session.IMSI
	over   bool      // the edge has let it go. If it has no data then, its session is to end too.
	lent   []attempt // see departure
	source attempt   // the edge that it comes from, and that move, until that edge has let it go
	data   []byte
}

func (r *ownRecord) Code(c *wire.Codec) {
	c.Fixed(r.imsi[:])
	c.Bool(&r.over)
	wire.List(c, &r.lent, (*attempt).code)
	r.source.code(c)
	c.Bytes(&r.data)
}

func (a *attempt) code(c *wire.Codec) {
	wire.Int(c, &a.target)
	a.move.Code(c)
}

// Remember keeps what the edge needs to go on with a UE, for a Restored event and for the UE's standby edge.
// Call it whenever that changes, before the change is used. A UE with nothing remembered is not restored.
func (p *Proxy) Remember(now mono.Time, id UE, data []byte) {
	p.RememberHere(now, id, data)
	if u := p.at(now, id); u != nil && p.standbyTakes(u) {
		p.sendStandby(u, p.recentCheckpoint(u))
	}
}

// recentCheckpoint returns the one in the records, unless that is older than a slow link could have made a new one. To take
// one costs as much as the rest of a NAS procedure.
func (p *Proxy) recentCheckpoint(u *ue) []byte {
	var r stateRecord
	if wire.Decode(p.records.Get(records.Checkpoint, u.id.serial()), &r) == nil && p.now.Sub(p.records.Clock().Recall(r.takenAt)) < preparePatience {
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

func (p *Proxy) keepOwn(u *ue) {
	r := ownRecord{imsi: u.imsi, over: u.phase == departed || u.phase == closing, lent: u.lent, data: u.data}
	if a := u.arrival; a != nil && !a.answered {
		r.source = attempt{a.source, a.move}
	}
	p.record = wire.Append(p.record[:0], &r)
	p.records.Put(records.ProxyUE, u.id.serial(), p.record)
}

// checkpoint returns a UE's, which is valid until the next.
func (p *Proxy) checkpoint(u *ue) []byte {
	p.state = p.beam.Checkpoint(p.state[:0], u.id.index())
	return p.state
}

func (p *Proxy) keepState(u *ue, state []byte) {
	p.record = wire.Append(p.record[:0], &stateRecord{p.records.Clock().Keep(p.now), state})
	p.records.Put(records.Checkpoint, u.id.serial(), p.record)
}

// left is the records of one UE of an earlier process.
type left struct {
	serial uint32
	age    uint32 // of the latest, in turns
	own    ownRecord
}

// KeepUEsIn gives a new Proxy its records, before any UE, and returns how many UEs an earlier process has left there to be served.
// A Restored event follows for each: at once for some, and for the rest in later calls of Flush. The most lately active go first.
func (p *Proxy) KeepUEsIn(now mono.Time, s *records.Store) (served int) {
	p.now, p.records = now, s
	p.restoreChannels()
	p.resumeChannels()
	p.unrestored = p.readRecords()
	for _, l := range p.unrestored {
		if l.isOver() { // these go before all others, since a UE that has come back has the same session as one of them
			l.age = 0
		} else {
			served++
		}
	}
	slices.SortFunc(p.unrestored, func(a, b *left) int {
		return cmp.Or(cmp.Compare(a.age, b.age), cmp.Compare(a.serial, b.serial))
	})
	p.restoreSome(restoredFirst)
	return served
}

// Records returns those of KeepUEsIn. Until then it has some that nobody commits.
func (p *Proxy) Records() *records.Store { return p.records }

// EndTurn commits the records, once all else has put its own.
func (p *Proxy) EndTurn() {
	p.KeepBooks()
	p.records.Commit()
}

// Restoring reports whether some UEs have yet to be restored. Until then the Proxy is deaf on the mesh, so that it denies none of them.
func (p *Proxy) Restoring() bool { return len(p.unrestored) > 0 }

// restoreSome does nothing the second time in one turn.
func (p *Proxy) restoreSome(most int) {
	if p.restoredAt == p.now {
		return
	}
	p.restoredAt = p.now
	for range min(len(p.unrestored), most) {
		p.resumeAt = max(p.resumeAt, p.now)
		if p.restore(p.unrestored[0], p.resumeAt.Sub(p.now)) {
			p.resumeAt = p.resumeAt.Add(restoreEvery)
		}
		p.unrestored[0] = nil
		p.unrestored = p.unrestored[1:]
	}
}

func (l *left) isOver() bool { return l.own.over || len(l.own.data) == 0 }

// readRecords returns what an earlier process has left.
func (p *Proxy) readRecords() (all []*left) {
	serials := slices.Concat(p.records.IDs(records.Checkpoint), p.records.IDs(records.ProxyUE), p.records.IDs(records.Counters))
	slices.Sort(serials)
	for _, serial := range slices.Compact(serials) {
		l := &left{serial: uint32(serial)}
		l.age = min(p.records.Age(records.Checkpoint, serial), p.records.Age(records.ProxyUE, serial), p.records.Age(records.Counters, serial))
		if wire.Decode(slices.Clone(p.records.Get(records.ProxyUE, serial)), &l.own) != nil {
			l.own = ownRecord{}
		}
		all, p.serial = append(all, l), l.serial
	}
	return all
}

// restore takes a UE over, with its records, and reports whether it is to be served.
func (p *Proxy) restore(l *left, wait time.Duration) bool {
	from := l.own.source
	if from.target != 0 && !l.own.over && len(l.own.data) == 0 { // it was only staged
		p.send(from.target, &rejected{told{move: from.move}, session.CauseTargetNotReady})
	}
	var r stateRecord
	var i phone.Index
	err := wire.Decode(p.records.Get(records.Checkpoint, uint64(l.serial)), &r)
	if err == nil {
		if earlier := p.withSession(phone.SessionOf(r.state).ID); earlier != nil && earlier.phase == closing {
			p.retire(earlier) // the session has come back since that copy ended, so it owes no goodbye
		}
		remains := phone.Remains{State: r.state, TakenAt: min(p.records.Clock().Recall(r.takenAt), p.now), Books: p.records.Get(records.Counters, uint64(l.serial)), Frozen: len(l.own.lent) > 0, Reopen: p.reopen}
		i, err = p.beam.Restore(p.now, remains, p.core, wait)
	}
	if err != nil {
		p.wipe(uint64(l.serial))
		return false
	}
	u := p.addAs(l.serial, i, resident)
	u.imsi, u.data = l.own.imsi, slices.Clone(l.own.data)
	u.lent, u.cancelled = l.own.lent, slices.Clone(l.own.lent)
	p.takeBackUnsent(u)
	p.restoreVerdicts(u)
	p.beam.Outdate(i) // it has skipped numbers, and so must the next process
	if l.own.over && len(u.data) == 0 && len(u.lent) == 0 {
		p.letGo(u, session.CauseNone)
		return false
	}
	if l.isOver() {
		p.retire(u)
		return false
	}
	p.figures[restored]++
	for _, lent := range u.lent {
		if lent.move.Number != 0 {
			p.send(lent.target, &cancel{lent.move})
		}
		p.beginDoubt(u)
	}
	if from.target != 0 {
		u.arrival = &arrival{source: from.target, move: from.move}
		p.tellSource(u)
	}
	p.emitStanding(u, Event{Kind: Restored, Data: slices.Clone(u.data)})
	return true
}

// wipe deletes a UE's records.
func (p *Proxy) wipe(serial uint64) {
	for _, k := range [...]records.Kind{records.Checkpoint, records.ProxyUE, records.Counters, records.Unsent, records.Verdicts} {
		p.records.Delete(k, serial)
	}
}
