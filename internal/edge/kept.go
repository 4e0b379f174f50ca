package edge

import (
	"net/netip"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// The records of an edge. They leave out timers, which a successor starts afresh, and whatever it can ask for again.

// recordHead is the start of a UE's record. A successor reads that of each, to know what names it and when to restore it.
type recordHead struct {
	urgent, inCall   bool // these have the first byte, since they are nothing to another edge
	name, formerName n2.TMSI
}

func (h *recordHead) Code(c *wire.Codec) {
	c.Flags(&h.urgent, &h.inCall)
	wire.Int(c, &h.name)
	wire.Int(c, &h.formerName)
}

// record is a UE as it is kept.
type record struct {
	recordHead
	context context
	service session.Service // for an edge that rescues it, until that hears from its core
	// leavesByUnixMs is when the window closes by which it must leave, or zero.
	leavesByUnixMs int64
	// sharedBytes is set when it is coded. Another edge has a use for only so much of it.
	sharedBytes int

	conn             n2.AMFID // or zero
	lastGNB          n2.GNBID
	since, hereSince records.Time // since when it has been idle, or else in a call, or zero
	cameFrom         session.NodeID
	knownToLack      session.Networks
	renamed, paged   bool
	ending           *ending
	handover         handoverRecord

	procedure procedure
	about     n2.SessionID
	releasing session.Networks
	releaseAs sessionRelease
	asked     pduSession
	modified  bool
}

// Code implements wire.Coder.
func (r *record) Code(c *wire.Codec) {
	start := len(c.Buffer())
	r.recordHead.Code(c)
	r.context.Code(c)
	r.service.Code(c)
	wire.Int(c, &r.leavesByUnixMs)
	r.sharedBytes = max(len(c.Buffer())-start, start-len(c.Buffer())) // a reader's buffer shrinks
	wire.Int(c, &r.conn)
	wire.Int(c, &r.lastGNB)
	wire.Int(c, &r.since)
	wire.Int(c, &r.hereSince)
	wire.Int(c, &r.cameFrom)
	wire.Int(c, &r.knownToLack)
	c.Flags(&r.renamed, &r.paged, &r.modified)
	if wire.Optional(c, &r.ending) {
		wire.Int(c, &r.ending.cause)
		c.Flags(&r.ending.registerAgain, &r.ending.superseded)
	}
	r.handover.Code(c)
	wire.Int(c, &r.procedure)
	switch r.procedure {
	case modifying:
		wire.Int(c, &r.about)
		r.asked.Code(c)
	case releasingSession:
		wire.Int(c, &r.about)
		wire.Int(c, &r.releasing)
		wire.Int(c, &r.releaseAs.transaction)
		wire.Int(c, &r.releaseAs.cause)
	default:
	}
}

func (e *Edge) describe(r *record, u *ue) {
	clock := e.records().Clock()
	*r = record{
		context: u.context, service: u.service, leavesByUnixMs: u.window.closesUnixMs,
		hereSince: clock.Keep(u.hereSince), cameFrom: u.cameFrom, knownToLack: u.knownToLack, renamed: u.renamed, paged: u.paging.runs(),
		ending: u.ending, handover: e.describeHandover(u),
		procedure: u.procedure, about: u.about, releasing: u.releasing, releaseAs: u.releaseAs, asked: u.voice.asked, modified: u.voice.modified,
	}
	switch {
	case u.conn == nil:
		r.since = clock.Keep(u.idleSince)
	case u.voice.inCall:
		r.conn, r.since = u.conn.AMF, clock.Keep(u.voice.since)
	default:
		r.conn = u.conn.AMF
	}
	if u.lastGNB != nil {
		r.lastGNB = n2.GNBID(u.lastGNB.ID)
	}
	r.recordHead = recordHead{r.isUrgent() || u.barred, r.isInCall(), u.tmsi, u.formerTMSI}
}

// recall is the inverse of describe, but for the connection and the handover.
func (e *Edge) recall(u *ue, r *record) {
	clock := e.records().Clock()
	u.idleSince, u.hereSince = min(clock.Recall(r.since), e.now), min(clock.Recall(r.hereSince), e.now)
	u.lastGNB, u.cameFrom, u.knownToLack, u.renamed, u.ending = e.findGNB(r.lastGNB), r.cameFrom, r.knownToLack, r.renamed, r.ending
	u.procedure, u.about, u.releasing, u.releaseAs, u.voice.asked, u.voice.modified = r.procedure, r.about, r.releasing, r.releaseAs, r.asked, r.modified
}

// connectionHead is the start of a connection's record. A successor reads that of each, to know what names it.
type connectionHead struct {
	gnb      n2.GNBID
	ran      n2.RANID
	hasRANID bool
	owner    proxy.Serial // its UE, if the proxy keeps that
	serves   bool         // that UE is on it
	tunnels  tunnels
	relay    *relay
}

func (h *connectionHead) Code(c *wire.Codec) {
	wire.Int(c, &h.gnb)
	wire.Int(c, &h.ran)
	c.Flags(&h.hasRANID, &h.serves)
	wire.Int(c, &h.owner)
	for n := range h.tunnels {
		h.tunnels[n].Code(c)
	}
	if wire.Optional(c, &h.relay) {
		h.relay.code(c)
	}
}

// connectionRecord is a connection as it is kept.
type connectionRecord struct {
	connectionHead
	conn      *connection // of which it has the fields that point at no other record
	clock     records.Clock
	phone     proxy.Serial
	awaitsGNB bool
	rescued   proxy.Serial // the UE of its rescue

	// Its UE, unless the proxy keeps that.
	ue           *record
	registration *registration
}

// describeConn returns a record that is valid until the next.
func (e *Edge) describeConn(c *connection) *connectionRecord {
	r, u := &e.keeper.connection, c.ue
	*r = connectionRecord{
		connectionHead: connectionHead{gnb: n2.GNBID(c.gnb.ID), ran: c.RAN, hasRANID: c.hasRANID, tunnels: c.tunnels, relay: c.relay},
		conn:           c, clock: e.records().Clock(), phone: c.phone.Serial(), awaitsGNB: u != nil && c.timer.runs(),
	}
	switch {
	case u != nil && u.isKeptByProxy():
		r.owner, r.serves = u.phone.Serial(), u.conn == c
	case u != nil:
		r.ue, r.registration = &e.keeper.ue, u.registration
		e.describe(r.ue, u)
	case c.fetch != nil && c.fetch.rescue != nil && c.fetch.rescue.ue != nil:
		r.rescued = c.fetch.rescue.ue.phone.Serial()
	}
	return r
}

// Code implements wire.Coder. What it reads may be part of its input.
func (r *connectionRecord) Code(c *wire.Codec) {
	conn := r.conn
	r.connectionHead.Code(c)
	wire.Int(c, &r.phone)
	c.Flags(&r.awaitsGNB, &conn.guessedID, &conn.secured, &conn.settling, &conn.released, &conn.onlyUpdates, &conn.inactive, new(bool)) // the last is no longer used
	wire.Int(c, &conn.inContext)
	wire.Int(c, &conn.notAdmitted)
	for n := range conn.establishing {
		if wire.Optional(c, &conn.establishing[n]) {
			conn.establishing[n].Code(c)
		}
	}
	wire.Ints(c, &conn.setups)
	wire.Int(c, &conn.refusals.voiceFlow)
	conn.refusals.change.Code(c)
	codeHandoverOf(c, conn, r.clock)
	if wire.Optional(c, &conn.applicant) {
		codeFirstMessage(c, &conn.applicant.message)
		r.clock.Code(c, &conn.applicant.since)
	}
	if wire.Optional(c, &conn.fetch) {
		conn.fetch.code(c)
		wire.Int(c, &r.rescued)
	}
	if wire.Optional(c, &r.ue) {
		r.ue.Code(c)
	}
	if wire.Optional(c, &r.registration) {
		r.registration.code(c)
	}
}

func codeFirstMessage(c *wire.Codec, message **n2.InitialUEMessage) {
	if c.Reading() {
		*message = new(n2.InitialUEMessage)
	}
	m := *message
	wire.Int(c, &m.RAN)
	c.Bytes(&m.NAS)
	if wire.Optional(c, &m.TMSI) {
		wire.Int(c, m.TMSI)
	}
	wire.Int(c, &m.Cell)
}

func (r *registration) code(c *wire.Codec) {
	c.Fixed(r.challenge.rand[:])
	c.Fixed(r.challenge.autn[:])
	wire.Int(c, &r.challenge.unanswered)
	wire.Int(c, &r.challenge.outdated)
	wire.Int(c, &r.challenge.refusals)
	c.Flags(&r.keyed, &r.secured, &r.rekeying, &r.identity.Emergency)
	wire.Int(c, &r.standIns)
	wire.Int(c, &r.draw.at)
	wire.Int(c, &r.draw.stride)
	wire.Int(c, &r.identity.Scheme)
	c.Bytes(&r.identity.Output)
	c.Fixed(r.identity.IMSI[:])
	wire.Int(c, &r.identity.Home)
	if wire.Optional(c, &r.visit) {
		c.String(&r.visit.partner)
		c.String(&r.visit.suci)
		wire.Int(c, &r.visit.node)
		wire.Int(c, &r.visit.number)
		c.Fixed(r.visit.kamf[:])
	}
}

// code leaves out all that the other edges have answered, and a rescue that awaits a home, a roamer's partner or the key of its copy.
func (f *fetch) code(c *wire.Codec) {
	codeFirstMessage(c, &f.message)
	wire.Int(c, &f.name)
	wire.Int(c, &f.challenger)
	c.Fixed(f.relayed[:])
	wire.Int(c, &f.challenges)
	c.Bytes(&f.answer)
	r := f.rescue
	if r != nil && (r.vector == nil || r.seal != proxy.Unsealed || r.context.roamer && r.ue == nil) {
		r = nil
	}
	if !wire.Optional(c, &r) {
		return
	}
	f.rescue = r
	wire.Int(c, &r.from.Session)
	r.context.Code(c)
	r.service.Code(c)
	wire.Int(c, &r.ksi)
	if wire.Optional(c, &r.vector) {
		r.vector.Code(c)
	}
	c.Fixed(r.kamf[:])
	c.Bool(&r.keyed)
}

type openingRecord struct {
	*opening
	clock records.Clock
}

// Code implements wire.Coder.
func (r *openingRecord) Code(c *wire.Codec) {
	wire.Int(c, &r.from)
	codeFirstMessage(c, &r.message)
	r.clock.Code(c, &r.since)
}

// Code implements wire.Coder.
func (u *untold) Code(c *wire.Codec) {
	u.pageNote.Code(c)
	wire.Int(c, &u.wait)
	c.Bool(&u.answered)
}

type associationRecord struct {
	peer    netip.Addr
	streams uint16
	setUp   bool
	gnb     n2.GNBID
}

// Code implements wire.Coder.
func (r *associationRecord) Code(c *wire.Codec) {
	codeAddress(c, &r.peer)
	wire.Int(c, &r.streams)
	c.Bool(&r.setUp)
	wire.Int(c, &r.gnb)
}

// gnbRecord is what a gNB has said of itself, and the addresses that the federation's file then gave it.
type gnbRecord struct {
	address, n3 netip.Addr
	port        uint16
	name        string
	areas       []n2.Area
}

// Code implements wire.Coder.
func (r *gnbRecord) Code(c *wire.Codec) {
	codeAddress(c, &r.address)
	codeAddress(c, &r.n3)
	wire.Int(c, &r.port)
	c.String(&r.name)
	wire.List(c, &r.areas, func(a *n2.Area, c *wire.Codec) {
		c.Fixed(a.TAI.PLMN[:])
		wire.Int(c, &a.TAI.TAC)
		wire.List(c, &a.Slices, func(s *n2.Slice, c *wire.Codec) {
			wire.Int(c, &s.SST)
			c.Bytes(&s.SD)
		})
	})
}

// selfRecord is what an edge knows of no one UE or gNB.
type selfRecord struct {
	n3                       netip.Addr // to which its gNBs send
	lastSerial, serialsUntil uint64
	guessed, overloaded      bool
	doubtedUntil             records.Time
	relief                   int
	relievedAt, bookedTo     records.Time
	toldUnixMs               int64
	toldAt                   records.Time
}

// Code implements wire.Coder.
func (r *selfRecord) Code(c *wire.Codec) {
	codeAddress(c, &r.n3)
	wire.Int(c, &r.lastSerial)
	wire.Int(c, &r.serialsUntil)
	c.Flags(&r.guessed, &r.overloaded)
	wire.Int(c, &r.doubtedUntil)
	wire.Int(c, &r.relief)
	wire.Int(c, &r.relievedAt)
	wire.Int(c, &r.bookedTo)
	wire.Int(c, &r.toldUnixMs)
	wire.Int(c, &r.toldAt)
}

func (e *Edge) selfRecord() selfRecord {
	clock, q := e.records().Clock(), &e.entrance
	r := selfRecord{
		n3: e.network.n3, overloaded: q.overloaded, relief: q.relief, relievedAt: clock.Keep(q.relievedAt), bookedTo: clock.Keep(q.bookedTo),
		toldUnixMs: e.plan.toldUnixMs, toldAt: clock.Keep(e.plan.toldAt),
	}
	if s := e.serials; !e.isLane() {
		r.lastSerial, r.serialsUntil, r.guessed, r.doubtedUntil = s.last, s.until, s.guessed, clock.Keep(s.doubtedUntil)
	}
	return r
}

// recallSelf is the inverse of selfRecord.
func (e *Edge) recallSelf(r *selfRecord) {
	clock, q := e.records().Clock(), &e.entrance
	if s := e.serials; !e.isLane() {
		s.last, s.until, s.guessed, s.doubtedUntil = r.lastSerial, r.serialsUntil, r.guessed, clock.Recall(r.doubtedUntil)
	}
	q.overloaded, q.relief, q.relievedAt, q.bookedTo = r.overloaded, r.relief, clock.Recall(r.relievedAt), clock.Recall(r.bookedTo)
	e.plan.toldUnixMs, e.plan.toldAt = r.toldUnixMs, clock.Recall(r.toldAt)
}

func codeAddress(c *wire.Codec, a *netip.Addr) {
	var room [16]byte
	b, _ := a.AppendBinary(room[:0]) // it never fails
	c.Bytes(&b)
	if c.Reading() {
		*a, _ = netip.AddrFromSlice(b) // none gives the zero Addr
	}
}

// read decodes a record, which may then be kept. It reports false if there is none, and deletes one that is malformed.
func (e *Edge) read(k records.Kind, id uint64, record wire.Coder) bool {
	coded := e.records().Get(k, id)
	if coded == nil {
		return false
	}
	err := wire.Decode(slices.Clone(coded), record)
	if err != nil {
		e.records().Delete(k, id)
	}
	return err == nil
}
