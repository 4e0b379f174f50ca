package edge

import (
	"hash/maphash"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/protocol/peer"
)

// All that a successor needs is records, so it can go on from the end of any turn under the same N2 associations.
//
//	memory.go    when they are written
//	kept.go      what they have
//	restore.go   when a successor reads each
//	resume.go    how it goes on with what was unfinished
//
// Invariant: after Flush the records are up to date. Whatever changes a UE or a connection touches it, and Flush codes it once.
// No NAS COUNT may be used twice, so N2 messages wait for Flush too.

// keeper is what the turn has changed, and room to code it.
type keeper struct {
	ues         []*ue
	connections []*connection

	ue, outlined    record
	connection      connectionRecord
	self            selfRecord // as it was last put
	coded, scrubbed []byte

	formerTunnels uint64 // the id of the last such record
}

// outgoing is an N2 message that waits for Flush.
type outgoing struct {
	to      *association
	stream  uint16
	message n2.Message
}

func (e *Edge) records() *records.Store { return e.proxy.Records() }

func (e *Edge) post(to *association, stream uint16, m n2.Message) {
	e.outbox = append(e.outbox, outgoing{to, stream, m})
}

// touch notes that a UE, which may be nil, or one of its connections may have changed.
func (e *Edge) touch(u *ue) {
	if u != nil && !u.touched {
		u.touched = true
		e.keeper.ues = append(e.keeper.ues, u)
	}
}

// touchConn is touch for a connection, which may have no UE.
func (e *Edge) touchConn(c *connection) {
	if c != nil && !c.touched {
		c.touched = true
		e.keeper.connections = append(e.keeper.connections, c)
	}
}

func (e *Edge) hasChanges() bool {
	return len(e.keeper.ues)+len(e.keeper.connections)+len(e.outbox) > 0
}

// keepAndSend keeps the records that have changed, and then sends the N2 messages that wait.
func (e *Edge) keepAndSend() {
	k := &e.keeper
	for _, u := range k.ues {
		u.touched = false
		e.recount(u)
		e.unclaimed.review(u)
		if u.registered {
			e.listNames(u.place)
		}
		e.keep(u)
		e.touchConn(u.conn)
		e.touchConn(u.target())
	}
	for _, c := range k.connections {
		c.touched = false
		e.keepConn(c)
	}
	e.keepOpenings()
	if self := e.selfRecord(); self != k.self {
		k.self = self
		e.put(records.Self, 0, &k.self)
	}
	for _, m := range e.outbox {
		if e.associations[m.to.id] == m.to {
			e.out.N2(m.to.id, m.stream, m.message)
		}
	}
	clear(k.ues)
	clear(k.connections)
	clear(e.outbox)
	k.ues, k.connections, e.outbox = k.ues[:0], k.connections[:0], e.outbox[:0]
}

// code returns a record, which is valid until the next.
func (e *Edge) code(record wire.Coder) []byte {
	e.keeper.coded = wire.Append(e.keeper.coded[:0], record)
	return e.keeper.coded
}

func (e *Edge) put(k records.Kind, id uint64, record wire.Coder) {
	e.records().Put(k, id, e.code(record))
}

// isKeptByProxy reports whether a UE has a session to go on with. Any other is part of its connection's record, if it has a connection.
func (u *ue) isKeptByProxy() bool { return u.hasPhone && u.registration == nil }

// digest stands in for the last version of a record, to tell whether the next differs. Zero is none. Nobody outside the process
// knows the seed, so a change goes unseen once in 2^64.
type digest uint64

var digestSeed = maphash.MakeSeed()

func digestOf(b []byte) digest { return max(digest(maphash.Bytes(digestSeed, b)), 1) }

// digests is those of a UE's record, and of the part of it that another edge is sent.
type digests struct{ whole, shared digest }

func digestsOf(record []byte, sharedBytes int) digests {
	return digests{digestOf(record), digestOf(record[1:sharedBytes])} // see recordHead
}

// copied is what a rescue takes from a UE's record. That makes new keys, so it has no use for those of gNBs.
type copied struct {
	needed digest
	trail  trail
}

// trail changes with each step of a procedure. A rescue works as well if it is a little old.
type trail struct {
	uplink, downlink uint32
	formerTMSI       n2.TMSI
}

// copiedOf changes the record.
func (e *Edge) copiedOf(r *record) copied {
	x, s := &r.context, &r.context.security
	t := trail{s.uplink, s.downlink, x.formerTMSI}
	s.uplink, s.downlink, x.formerTMSI, r.formerName = 0, 0, 0, 0
	s.hop, s.hopsAhead, s.hopsAheadOfXn, s.skipped, s.probes = n2.NextHop{}, 0, 0, 0, 0
	e.keeper.scrubbed = wire.Append(e.keeper.scrubbed[:0], r)
	return copied{digestOf(e.keeper.scrubbed[1:r.sharedBytes]), t}
}

// remember has the proxy keep a UE's new record, and send it to the standby edge as soon as that needs it.
func (e *Edge) remember(u *ue, r *record, coded []byte, isShared bool) {
	last := u.copied
	if isShared {
		u.copied = e.copiedOf(r)
	}
	switch {
	case u.copied == last:
		e.proxy.RememberHere(e.now, u.phone, coded)
	case u.copied.needed == last.needed:
		e.proxy.RememberSoon(e.now, u.phone, coded)
	default:
		e.proxy.Remember(e.now, u.phone, coded)
	}
}

func (e *Edge) keep(u *ue) {
	if u.keptAs != 0 {
		e.records().Delete(records.Dismissed, uint64(u.keptAs))
		u.keptAs = 0
	}
	r := &e.keeper.ue
	switch {
	case u.gone:
	case u.isKeptByProxy():
		e.describe(r, u)
		coded, last := e.code(r), u.kept
		if u.kept = digestsOf(coded, r.sharedBytes); u.kept != last {
			e.remember(u, r, coded, u.kept.shared != last.shared)
		}
	case u.conn == nil && u.ending != nil:
		e.describe(r, u)
		u.keptAs = u.tmsi
		e.put(records.Dismissed, uint64(u.keptAs), r)
	}
}

func (e *Edge) keepConn(c *connection) {
	if c.closed {
		return
	}
	coded, last := e.code(e.describeConn(c)), c.kept
	if c.kept = digestOf(coded); c.kept != last {
		e.records().Put(records.Connection, uint64(c.AMF), coded)
	}
}

func (e *Edge) unkeepConn(c *connection) {
	if !c.closed && c.kept != 0 {
		e.records().Delete(records.Connection, uint64(c.AMF))
	}
	c.closed = true
}

// keepOpenings records only the first messages that outlast their turn.
func (e *Edge) keepOpenings() {
	q := &e.openings
	for _, o := range q.unkept {
		if o.message != nil {
			q.lastID++
			o.id = q.lastID
			e.put(records.Opening, o.id, &openingRecord{o, e.records().Clock()})
		}
	}
	clear(q.unkept)
	q.unkept = q.unkept[:0]
}

func (e *Edge) unkeepOpening(o *opening) {
	if o.id != 0 {
		e.records().Delete(records.Opening, o.id)
	}
}

func (e *Edge) keepAssociation(a *association) {
	r := associationRecord{peer: a.peer, streams: a.streams, setUp: a.gnb != nil}
	if r.setUp {
		r.gnb = n2.GNBID(a.gnb.ID)
	}
	e.put(records.Association, uint64(a.id), &r)
}

func (e *Edge) keepGNB(g *gnb) {
	e.put(records.GNB, uint64(g.ID), &gnbRecord{g.Address, g.tunnel.Addr(), g.tunnel.Port(), g.name, g.areas})
}

func (e *Edge) keepUntold(u *untold) { e.put(records.Untold, uint64(u.name), u) }

func (e *Edge) keepPlan(told *peer.Coverage) { e.put(records.Plan, 0, told) }
