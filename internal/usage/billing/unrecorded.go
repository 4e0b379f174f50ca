package billing

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/quota"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Bytes that have been billed wait for a few seconds, so that a busy session makes one record in ten seconds.
// A record says where and when its bytes were carried. So bytes of another owner, or of another time, begin the next.

const (
	// BeatEvery is how often Beat is to be called while bytes are unrecorded.
	BeatEvery = 500 * time.Millisecond
	// An account's bytes become a record after recordBeats, or once nothing has been added for quietBeats.
	recordBeats = 20
	quietBeats  = 4
	// A beat makes quota.Looks records at most, and passes over scannedPerRecord times as many accounts.
	scannedPerRecord = 4
	// mostBytes caps the sum of many invented counts.
	mostBytes = 1 << 62

	// The counts of one record are dated within recordSpanMs of its first, and in one quarter of an hour.
	// Every time zone's months begin at such a quarter.
	recordSpanMs = 30_000
	quarterMs    = 15 * 60_000
	dayMs        = 24 * 60 * 60_000
)

// unrecorded is bytes of one account that have been billed, and are not in the ledger yet.
type unrecorded struct {
	session.Account
	ahead        session.Version // its account's
	row          uint32
	address      session.Address
	ownership    Ownership
	unixMs       int64 // the earliest date of its counts; zero below level 4
	lastUnixMs   int64 // by when all its bytes had been carried; zero below level 6
	closed       bool  // later bytes go to another, which its account's place names instead
	up, down     uint64
	seconds      uint32 // of calls: see ims.go
	waits        bool   // it is due, and counts in its tab's imsShare
	opened, last uint32 // beats
}

// takes reports whether bytes of that owner and date belong in the record. While the ledger is full, records wait
// in memory, so an account then makes only one for each day.
func (u *unrecorded) takes(by Source, ledgerFull bool) bool {
	first := by.firstUnixMs()
	if ledgerFull {
		return first/dayMs == u.unixMs/dayMs
	}
	near := max(first-u.unixMs, u.unixMs-first) <= recordSpanMs
	return near && first/quarterMs == u.unixMs/quarterMs && by.Epoch == u.ownership.Epoch
}

func (t *Tab) hasUnrecorded() bool {
	return slices.ContainsFunc(t.accounts, func(a account) bool { return a.place != 0 })
}

// bill adds bytes to an account's bill, and to its next record.
func (s *Tabs) bill(t *Tab, a *account, by Source, up, down uint64, charge Charger) {
	if up+down == 0 {
		return
	}
	u := s.touchRecord(t, a, by)
	u.up, u.down = min(u.up+up, mostBytes), u.down+down
	a.billed = min(a.billed+up+down, mostBytes)
	charge(a.credit, up+down, by.UnixMs)
}

// touchRecord returns an account's next record, for the caller to add to.
func (s *Tabs) touchRecord(t *Tab, a *account, by Source) *unrecorded {
	by.Ownership = cmp.Or(by.Carrier, by.Ownership)
	if by.Epoch == 0 || by.Epoch > t.Ownership.Epoch { // the source has not owned this session
		by.Ownership = t.Ownership
	}
	u := s.nextRecord(t, a, by)
	if by.Epoch > u.ownership.Epoch {
		u.ownership = by.Ownership
	}
	u.last = s.beat
	if t.ended {
		s.closing = append(s.closing, t)
	}
	return u
}

// nextRecord returns the unrecorded bytes that an account's next are to join.
func (s *Tabs) nextRecord(t *Tab, a *account, by Source) *unrecorded {
	dated := s.level.Has(level.V4)
	if a.place != 0 && dated && !s.unrecorded[a.place-1].takes(by, s.ledgerFull) {
		s.unrecorded[a.place-1].closed = true
		a.place = 0
	}
	if a.place == 0 {
		s.unrecorded = append(s.unrecorded, unrecorded{
			Account: session.Account{Session: t.Session, Credit: a.credit}, ahead: a.ahead, row: t.Row, address: t.Address, opened: s.beat,
		})
		a.place = len(s.unrecorded)
	}
	u := &s.unrecorded[a.place-1]
	if dated && (u.unixMs == 0 || by.firstUnixMs() < u.unixMs) {
		u.unixMs = by.firstUnixMs()
	}
	if s.level.Has(level.V6) {
		u.lastUnixMs = max(u.lastUnixMs, by.UnixMs, by.UntilUnixMs)
	}
	return u
}

// Unrecorded returns how many records have yet to be made of bytes that are billed.
func (s *Tabs) Unrecorded() int { return len(s.unrecorded) }

// Recorder is where records go.
type Recorder struct {
	Ledger *Ledger
	IMSIOf func(row uint32) session.IMSI
	UnixMs int64 // dates the bytes that have no date of their own
}

// Beat counts a beat, and makes the records that are due. While the ledger is full, bytes go on merging here.
func (s *Tabs) Beat(to Recorder) {
	s.beat++
	i, dated := s.scanFrom, s.level.Has(level.V4)
	for made, passed := 0, 0; i < len(s.unrecorded) && made < quota.Looks() && (passed < scannedPerRecord*quota.Looks() || !dated) && !to.Ledger.Full(); {
		u := &s.unrecorded[i]
		if !u.closed && s.beat-u.opened < recordBeats && s.beat-u.last < quietBeats || s.awaitsIMSCounts(u) {
			i, passed = i+1, passed+1
			continue
		}
		s.record(i, to)
		made++
	}
	s.scanFrom = 0
	if dated && i < len(s.unrecorded) {
		s.scanFrom = i
	}
	s.ledgerFull = dated && to.Ledger.Full()
}

// RecordEnded makes the records of ended sessions, which have no later bytes to wait for. Call it after each log entry.
func (s *Tabs) RecordEnded(to Recorder) {
	for _, t := range s.closing {
		for i := range t.accounts {
			if at := t.accounts[i].place - 1; at >= 0 && s.Get(t.Session) != nil && !to.Ledger.Full() && !s.awaitsIMSCounts(&s.unrecorded[at]) {
				s.record(at, to)
			}
		}
	}
	s.closing = nil
}

// record moves the unrecorded bytes at an index into the ledger, and the last of the others to that index.
func (s *Tabs) record(i int, to Recorder) {
	u, last := &s.unrecorded[i], len(s.unrecorded)-1
	unixMs := u.unixMs
	if unixMs == 0 {
		unixMs = to.UnixMs
	}
	add := func(kind session.UsageKind, up, down uint64, units uint32) {
		to.Ledger.Append(u.ownership.Shard, &session.Usage{
			IMSI: to.IMSIOf(u.row), Session: u.Session, Epoch: u.ownership.Epoch, Address: u.address, Kind: kind,
			UplinkBytes: up, DownlinkBytes: down, CreditVersion: u.Credit - u.ahead, SavedUnixMs: unixMs, Units: units,
		})
	}
	var imsUp, imsDown uint64
	if t := s.Get(u.Session); t != nil && t.ims != nil {
		imsUp, imsDown = t.ims.move(u, s.unsorted(t))
	}
	span := uint32(max(u.lastUnixMs-unixMs+999, 0) / 1000)
	if u.up > imsUp || u.down > imsDown {
		add(session.UsageMetered, u.up-imsUp, u.down-imsDown, span)
	}
	if imsUp+imsDown > 0 {
		add(session.UsageIMS, imsUp, imsDown, span)
	}
	if u.seconds > 0 {
		add(session.UsageCall, 0, 0, u.seconds)
	}
	s.place(&s.unrecorded[last], i+1)
	s.place(u, 0)
	s.unrecorded[i], s.unrecorded = s.unrecorded[last], s.unrecorded[:last]
}

// place tells the account of a record that is still open, unless it has been forgotten, where that record is.
func (s *Tabs) place(u *unrecorded, place int) {
	t := s.Get(u.Session)
	if t != nil && !u.closed && t.account(u.Credit) != nil {
		t.account(u.Credit).place = place
	}
}

func (u *unrecorded) code(c *wire.Codec) {
	u.Account.Code(c)
	wire.Int(c, &u.row)
	wire.Int(c, &u.address)
	u.ownership.code(c)
	wire.Int(c, &u.up)
	wire.Int(c, &u.down)
	wire.Int(c, &u.opened)
	wire.Int(c, &u.last)
	if c.Since(4) {
		wire.Int(c, &u.unixMs)
		c.Bool(&u.closed)
	}
	if c.Since(6) {
		wire.Int(c, &u.ahead)
		wire.Int(c, &u.lastUnixMs)
		wire.Int(c, &u.seconds)
		c.Bool(&u.waits)
	}
}
