package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
)

// A footprint takes half a second of the loop to restore, and a call cannot wait so long. So a successor begins with only an index,
// and is deaf to nothing. It restores a UE when a packet, a message or the edge names it, and the others in the background.
const (
	// urgentPerTurn of those that the edge wants soon take about 2 ms.
	urgentPerTurn = 128
	// restoreEvery paces the rest, which then take a tenth of the loop, and little of their core's time.
	restoreEvery = time.Second / 8000
	restoreBurst = 2 * time.Millisecond
	// dormantsPerTurn bring a footprint's back well within the seconds for which a stranger is sought at other edges.
	dormantsPerTurn = 64
)

// Serial names a UE in the records. It is the same in every process, and a UE is not.
type Serial uint32

// Serial returns a UE's. That of no UE is zero.
func (u UE) Serial() Serial { return Serial(u.serial()) }

// Heir is the edge, as it takes over the UEs of an earlier process.
type Heir interface {
	// Expect is shown the Data of Remember of each, and reports whether that UE is to be restored soon. It may not call the Proxy.
	Expect(s Serial, data []byte) (urgent bool)
	// Inherit is given each Restored event, before any other about that UE. It may call the Proxy.
	Inherit(now mono.Time, e *Event)
}

// left is a UE that an earlier process has left.
type left struct {
	serial   Serial
	served   bool // it is not over
	restored bool
	session  session.ID
	earlier  *left // a copy of the same session, from before that came back to this edge
	id       UE    // once it is restored, unless that has failed
}

// remains is the index of those.
type remains struct {
	heir           Heir
	bySerial       table.Table[Serial, *left]
	bySession      table.Table[session.ID, *left] // the latest copy of each that is not restored
	urgent, others []*left
	served         int      // how many of those are still to be restored
	dormants       []uint64 // sessions
	turnedAt       mono.Time
	nextAt         mono.Time // of the others
	reader         radio.Reader
}

// KeepUEsIn gives a new Proxy its records, before any UE, and returns how many UEs an earlier process has left there to be served.
func (p *Proxy) KeepUEsIn(now mono.Time, s *records.Store, heir Heir) (served int) {
	p.now, p.startedAt, p.records = now, now, s
	p.uptime.afresh = s.Len(records.Uptime) == 0
	p.resumeSerials()
	p.resumeBeginning()
	p.journal.resume(s)
	p.restoreChannels()
	p.restoreRequests()
	p.resumeChannels()
	r, all := &p.remains, make([]left, 0, s.Len(records.ProxyUE))
	r.heir, r.dormants, r.others = heir, s.IDs(records.Dormant), make([]*left, 0, cap(all))
	r.bySerial.Reserve(cap(all))
	r.bySession.Reserve(cap(all))
	var wanted []*left
	for serial, record := range s.Skim(records.ProxyUE) {
		var head ownHead
		c := wire.Reader(record)
		head.Code(&c)
		all = append(all, left{serial: Serial(serial), served: head.served, session: head.session})
		l := &all[len(all)-1]
		p.index(l)
		switch isWanted := l.served && heir.Expect(l.serial, head.data); {
		case head.urgent:
			r.urgent = append(r.urgent, l)
		case isWanted:
			wanted = append(wanted, l)
		default:
			r.others = append(r.others, l)
		}
		p.noteSerial(l.serial)
	}
	r.urgent = append(r.urgent, wanted...)
	return r.served
}

func (p *Proxy) index(l *left) {
	r := &p.remains
	r.bySerial.Put(l.serial, l)
	if l.served {
		r.served++
	}
	if l.session == 0 {
		return
	}
	next := r.bySession.At(l.session)
	for *next != nil && p.isOlder(l.serial, (*next).serial) {
		next = &(*next).earlier
	}
	l.earlier, *next = *next, l
}

func (p *Proxy) stateOf(serial uint64) (r stateRecord, ok bool) {
	c := wire.Reader(p.records.Get(records.Checkpoint, serial))
	r.Code(&c)
	return r, c.Err() == nil
}

// Restoring reports whether some UEs may have yet to be restored.
func (p *Proxy) Restoring() bool {
	return len(p.remains.urgent)+len(p.remains.others)+len(p.remains.dormants) > 0
}

// Unrestored returns how many UEs that are to be served have yet to be restored.
func (p *Proxy) Unrestored() int { return p.remains.served }

// Restore returns what a UE of an earlier process is called in this one, or zero. It restores that UE, unless it has.
func (p *Proxy) Restore(now mono.Time, s Serial) UE {
	p.now = now
	l := p.remains.bySerial.Get(s)
	if l == nil {
		return 0
	}
	if !l.restored {
		p.restoreWithCopies(l)
	}
	return l.id
}

// RestoreAll leaves no UE for later.
func (p *Proxy) RestoreAll(now mono.Time) {
	p.now = now
	r := &p.remains
	for p.restoreNext(&r.urgent) || p.restoreNext(&r.others) {
	}
	p.restoreDormants(len(r.dormants))
}

// restoreSome does a turn's part of the background, and returns when the next is due.
func (p *Proxy) restoreSome() mono.Time {
	r := &p.remains
	if !p.Restoring() {
		return mono.Never
	}
	if r.turnedAt != p.now {
		r.turnedAt, r.nextAt = p.now, max(r.nextAt, p.now.Add(-restoreBurst))
		for left := urgentPerTurn; left > 0 && p.restoreNext(&r.urgent); left-- {
		}
		for len(r.urgent) == 0 && !p.Yields() && r.nextAt <= p.now && p.restoreNext(&r.others) {
			r.nextAt = r.nextAt.Add(restoreEvery)
		}
		if len(r.urgent) == 0 && !p.Yields() {
			p.restoreDormants(dormantsPerTurn)
		}
	}
	if len(r.urgent) > 0 {
		return p.now + 1
	}
	return p.now.Add(restoreBurst / 2)
}

// restoreNext reports false if all of a queue had been restored.
func (p *Proxy) restoreNext(queue *[]*left) bool {
	for len(*queue) > 0 {
		l := (*queue)[0]
		*queue = (*queue)[1:]
		if !l.restored {
			p.restoreWithCopies(l)
			return true
		}
	}
	*queue = nil
	return false
}

// restoreReceivers precedes the reading of a radio datagram. A packet that is to be shed restores nobody.
func (p *Proxy) restoreReceivers(datagram []byte) {
	if r := &p.remains.reader; p.Restoring() && r.Reset(datagram) {
		for r.Next() {
			if r.Kind != radio.KindPacket || !p.beam.Sheds() {
				p.restoreSession(r.Session)
			}
		}
	}
}

func (p *Proxy) restoreSession(id session.ID) {
	if id == 0 {
		return
	}
	if l := p.remains.bySession.Get(id); l != nil {
		p.remains.bySession.Delete(id)
		p.restoreOldestFirst(l)
	}
}

// restoreWithCopies restores all copies of a session together, since an earlier one would otherwise end it.
func (p *Proxy) restoreWithCopies(l *left) {
	p.restoreSession(l.session)
	p.restoreOldestFirst(l)
}

func (p *Proxy) restoreOldestFirst(l *left) {
	if l == nil || l.restored {
		return
	}
	l.restored = true
	if l.served {
		p.remains.served--
	}
	p.restoreOldestFirst(l.earlier)
	p.restore(l)
}

// restore takes a UE over, with its records.
func (p *Proxy) restore(l *left) {
	serial := uint64(l.serial)
	var own ownRecord
	if wire.Decode(slices.Clone(p.records.Get(records.ProxyUE, serial)), &own) != nil {
		own = ownRecord{}
	}
	staged, restore := own.phase == incoming || own.phase == committing, p.restorePhone
	if staged {
		restore = p.restage
	}
	u := restore(l, &own)
	if u != nil {
		u.standby, u.standsBy, u.isDue = own.copyAt, own.copyAt.target != 0, own.isDue
	}
	switch {
	case u == nil:
		p.withdraw(own.copyAt)
		p.wipe(serial)
		if staged {
			p.send(own.arrival.source, &rejected{told{move: own.arrival.move}, session.CauseTargetNotReady})
		}
		if l.served {
			p.remains.heir.Inherit(p.now, &Event{Kind: Restored, Data: own.data})
		}
		return
	case len(u.data) == 0 && len(own.lent) == 0 && (own.phase == closing || own.arrival == nil): // it was let go, or was still registering
		p.letGo(u, session.CauseNone)
		return
	case own.phase == closing || len(u.data) == 0:
		p.retire(u)
		return
	}
	event := Event{Kind: Restored, UE: u.id, Data: slices.Clone(u.data)}
	if own.phase == incoming {
		event.Edge = own.arrival.source
	}
	if own.phase == departed {
		u.phase = departed
	}
	p.resumeMove(u, &own.moveRecord)
	p.restoreHeld(u)
	if u.phase != departed {
		p.figures[restored]++
		p.remains.heir.Inherit(p.now, new(p.withStanding(u, event)))
	}
}

// clearWayFor precedes the restoring of a session that may have come back since an earlier copy ended. That then owes no goodbye.
func (p *Proxy) clearWayFor(id session.ID) {
	if earlier := p.withSession(id); earlier != nil && earlier.phase == closing {
		p.retire(earlier)
	}
}

// restorePhone returns nil if the UE has no checkpoint that can be used.
func (p *Proxy) restorePhone(l *left, own *ownRecord) *ue {
	r, ok := p.stateOf(uint64(l.serial))
	if !ok {
		return nil
	}
	p.clearWayFor(l.session)
	books, steps := p.booksOf(l.serial)
	i, err := p.beam.Restore(p.now, phone.Remains{
		State: r.state, TakenAt: min(p.records.Clock().Recall(r.takenAt), p.now), Books: books, Steps: steps,
		Frozen: len(own.lent) > 0 && own.stated || own.frozen, Reopen: p.reopen,
	}, p.core)
	if err != nil {
		return nil
	}
	u := p.addAs(uint32(l.serial), i, resident)
	l.id, u.session, u.imsi, u.data = u.id, l.session, own.imsi, own.data
	p.takeBackUnsent(u, own.phase == resident && len(own.lent) == 0)
	p.beam.WriteOff(p.now, i, LostPath, 1)
	p.restoreVerdicts(u)
	p.beam.Outdate(i) // it has skipped numbers, and so must the next process
	return u
}

func (p *Proxy) restoreHeld(u *ue) {
	var held heldRecord
	if record := p.records.Get(records.Held, u.id.serial()); record != nil && wire.Decode(slices.Clone(record), &held) == nil {
		u.held = true
		for _, body := range held {
			p.beam.TakeForwarded(p.now, u.id.index(), body)
		}
	}
}

func (p *Proxy) restoreDormants(most int) {
	for r := &p.remains; most > 0 && len(r.dormants) > 0; most, r.dormants = most-1, r.dormants[1:] {
		p.restoreDormant(session.ID(r.dormants[0]))
	}
}

func (p *Proxy) restoreDormant(id session.ID) {
	if len(p.remains.dormants) == 0 || p.dormants.bySession[id] != nil {
		return
	}
	for _, d := range p.readDormants(id) {
		p.addDormant(d)
	}
}
