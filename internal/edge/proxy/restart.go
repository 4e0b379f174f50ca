package proxy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// An edge keeps three records of each UE on a slate, so that its next process can go on with the UE's session and its bill.
// That process needs no word from any home.

// restoreEvery paces the UEs that are not in calls, so that their core has time for those that are. One that sends a packet goes at once.
const restoreEvery = time.Second / 25_000

// The first UEs to be restored are more than an edge has calls. The rest take a small part of each turn from those.
const restoredFirst, restoredPerTurn = 3072, 128

// part is one of a UE's records.
type part uint8

const (
	statePart part = iota // its phone's checkpoint
	ownPart               // an ownRecord
	booksPart             // its phone's books
	parts
)

// partBits is the low end of a record's key. The rest is the serial number of its UE.
const partBits = 2

// stateRecord is a checkpoint, and when it was taken. Processes of one machine have one clock.
type stateRecord struct {
	takenAt mono.Time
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

// recentCheckpoint returns the one on the slate, unless that is older than a slow link could have made a new one. To take
// one costs as much as the rest of a NAS procedure.
func (p *Proxy) recentCheckpoint(u *ue) []byte {
	var r stateRecord
	if wire.Decode(p.slate.read(u.blocks[statePart]), &r) == nil && p.now.Sub(r.takenAt) < preparePatience {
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

func (p *Proxy) keep(u *ue, which part, record []byte) {
	if !u.unkept && !p.slate.write(&u.blocks[which], u.key(which), record) {
		p.unkeep(u)
	}
}

func (u *ue) key(which part) uint64 { return uint64(u.id>>indexBits)<<partBits | uint64(which) }

// unkeep follows a record for which the slate had no room. The UE's others are of no use alone.
func (p *Proxy) unkeep(u *ue) {
	p.figures[recordsUnkept]++
	p.wipe(&u.blocks)
	u.unkept = true
}

func (p *Proxy) keepOwn(u *ue) {
	if p.slate.memory == nil {
		return
	}
	r := ownRecord{imsi: u.imsi, over: u.phase == departed || u.phase == closing, lent: u.lent, data: u.data}
	if a := u.arrival; a != nil && !a.answered {
		r.source = attempt{a.source, a.move}
	}
	p.record = wire.Append(p.record[:0], &r)
	p.keep(u, ownPart, p.record)
}

// checkpoint returns a UE's, which is valid until the next.
func (p *Proxy) checkpoint(u *ue) []byte {
	p.state = p.beam.Checkpoint(p.state[:0], u.id.index())
	return p.state
}

func (p *Proxy) keepState(u *ue, state []byte) {
	if p.slate.memory == nil {
		return
	}
	p.record = wire.Append(p.record[:0], &stateRecord{p.now, state})
	p.keep(u, statePart, p.record)
}

// left is the records of one UE of an earlier process.
type left struct {
	serial      uint32
	blocks      [parts]block
	version     uint64 // of the latest
	countedUpTo uint64 // the version of its state or its books, whichever is later
	own         ownRecord
}

// KeepUEsIn gives a new Proxy its slate, before any UE, and returns how many UEs an earlier process has left there to be served.
// A Restored event follows for each: at once for some, and for the rest in later calls of Flush. The most lately active go first.
func (p *Proxy) KeepUEsIn(now mono.Time, m Memory) (served int) {
	p.now = now
	p.unrestored = p.readSlate(m)
	for _, l := range p.unrestored {
		if l.isOver() { // these go before all others, since a UE that has come back has the same session as one of them
			l.version = math.MaxUint64
		} else {
			served++
		}
	}
	slices.SortFunc(p.unrestored, func(a, b *left) int {
		return cmp.Or(cmp.Compare(b.version, a.version), cmp.Compare(a.serial, b.serial))
	})
	p.restoreSome(restoredFirst)
	return served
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

// readSlate returns what an earlier process has left. The data of each is still in the slate.
func (p *Proxy) readSlate(m Memory) (all []*left) {
	var bySerial table.Table[uint32, *left]
	for _, r := range p.slate.open(m) {
		serial, which := uint32(r.key>>partBits), part(r.key&(1<<partBits-1))
		if which >= parts {
			p.slate.erase(&r.block)
			continue
		}
		l := bySerial.Get(serial)
		if l == nil {
			l = &left{serial: serial}
			bySerial.Put(serial, l)
			all = append(all, l)
		}
		l.blocks[which], l.version, p.serial = r.block, max(l.version, r.version), max(p.serial, serial)
		if which != ownPart {
			l.countedUpTo = max(l.countedUpTo, r.version)
		}
		if which == ownPart && wire.Decode(p.slate.read(r.block), &l.own) != nil {
			l.own = ownRecord{}
		}
	}
	return slices.DeleteFunc(all, func(l *left) bool {
		gone := l.blocks[statePart] == 0 && l.blocks[ownPart] == 0 // the ring keeps books for a while after their UE
		if gone {
			p.wipe(&l.blocks)
		}
		return gone
	})
}

// restore takes a UE over, with its records, and reports whether it is to be served.
func (p *Proxy) restore(l *left, wait time.Duration) bool {
	from := l.own.source
	if from.target != 0 && !l.own.over && len(l.own.data) == 0 { // it was only staged
		p.sendRejection(from.target, &rejected{told{move: from.move}, session.CauseTargetNotReady})
	}
	var r stateRecord
	var i phone.Index
	err := wire.Decode(p.slate.read(l.blocks[statePart]), &r)
	if err == nil {
		if earlier := p.withSession(phone.SessionOf(r.state).ID); earlier != nil && earlier.phase == closing {
			p.retire(earlier) // the session has come back since that copy ended, so it owes no goodbye
		}
		remains := phone.Remains{State: r.state, TakenAt: min(r.takenAt, p.now), Books: p.slate.read(l.blocks[booksPart]), Frozen: len(l.own.lent) > 0, Reopen: p.reopen}
		i, err = p.beam.Restore(p.now, remains, p.core, wait)
	}
	if err != nil {
		p.wipe(&l.blocks)
		return false
	}
	u := p.addAs(l.serial, i, resident)
	u.blocks, u.imsi, u.data = l.blocks, l.own.imsi, slices.Clone(l.own.data)
	u.lent, u.cancelled = l.own.lent, slices.Clone(l.own.lent)
	p.takeBackUnsent(l, i)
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

func (p *Proxy) wipe(blocks *[parts]block) {
	for which := range blocks {
		p.slate.erase(&blocks[which])
	}
}
