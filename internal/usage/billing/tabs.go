package billing

import (
	"time"
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// BeatEvery is how often Beat is to be called while bytes are unrecorded.
	BeatEvery = 500 * time.Millisecond
	// An account's bytes become a record after recordBeats, or once nothing has been added for quietBeats.
	recordBeats = 20
	quietBeats  = 4
	// recordsPerBeat bounds how long one log entry takes to apply.
	recordsPerBeat = 1 << 16
	// mostBytes caps the sum of many invented counts.
	mostBytes = 1 << 62

	// KeepMinutes is how long counts are taken after their session has ended, or their balance has been replaced: a week.
	KeepMinutes = 7 * 24 * 60
	// While too many sessions have ended, a tab is kept for only LeastKeepMinutes: a day.
	// If that is still too many, a subscriber who has had maxEndedEach of them gets no more.
	LeastKeepMinutes = 24 * 60
	maxEndedEach     = 1024
)

// Tabs turns a home's running counts into ledger records. It is replicated state, and the zero Tabs is empty.
//
// A count is billed by how far it exceeds the greatest reading so far, so it may come any number of times,
// in any order. That needs the reading, so one is dropped only when its session, its account or its gateway's
// life is closed, and a count for any of those is refused from then on.
type Tabs struct {
	bySession  table.Table[session.ID, *Tab]
	list       []*Tab   // in an order that every replica shares
	ended      []ending // oldest first
	unrecorded []unrecorded
	beat       uint32
	lives      lives
	endedOf    map[uint32]int // by row: how many are in ended

	old   bool                            // see old_rules.go
	marks map[session.ID]oldGatewayCounts // likewise

	closing []*Tab // ended, and billed or ended by the log entry that is being applied
	batch   table.Batch[session.ID, *Tab]
}

type ending struct {
	session session.ID
	minute  uint64
}

// unrecorded is bytes of one account that have been billed, and are not in the ledger yet.
type unrecorded struct {
	session.Account
	row          uint32
	address      session.Address
	tenure       Tenure
	up, down     uint64
	opened, last uint32 // beats
}

// Source says who reports a count.
type Source struct {
	Tenure      // zero for a receipt, which anybody may report
	Owner  bool // the tenure is the subscriber's present one
}

// Charger is told of the bytes that a count has added to the bill under a credit version.
type Charger func(credit session.Version, bytes uint64)

// Get returns a session's tab, or nil.
func (s *Tabs) Get(id session.ID) *Tab { return s.bySession.Get(id) }

// Open starts the tab of a session that has none. The caller opens its first account.
func (s *Tabs) Open(t *Tab) {
	if s.old && t.old == nil {
		t.old = &oldTab{}
	}
	s.bySession.Put(t.Session, t)
	t.index, s.list = len(s.list), append(memory.MakeRoom(s.list), t)
}

// End notes that a session with a tab has ended.
func (s *Tabs) End(id session.ID, minute uint64) {
	t := s.Get(id)
	s.markEnded(t)
	s.ended, s.closing = append(s.ended, ending{id, minute}), append(s.closing, t)
}

func (s *Tabs) markEnded(t *Tab) {
	if s.endedOf == nil {
		s.endedOf = map[uint32]int{}
	}
	t.ended = true
	s.endedOf[t.Row]++
}

// Len returns how many tabs there are.
func (s *Tabs) Len() int { return len(s.list) }

// Overdue reports whether the tab of the session that ended first is to be forgotten, where there is room for that many.
func (s *Tabs) Overdue(minute uint64, room int) bool {
	if len(s.ended) == 0 {
		return false
	}
	age := minute - s.ended[0].minute
	return age > KeepMinutes || len(s.ended) > room && (age > LeastKeepMinutes || s.old)
}

// Crowds reports whether a subscriber must be given no new session for now, where there is room for that many ended ones.
func (s *Tabs) Crowds(row uint32, room int) bool {
	return len(s.ended) > room && s.endedOf[row] >= maxEndedEach
}

// ForgetOldest drops the tab of the session that ended first, and returns it.
func (s *Tabs) ForgetOldest() *Tab {
	t, last := s.Get(s.ended[0].session), len(s.list)-1
	s.list[t.index] = s.list[last]
	s.list[t.index].index = t.index
	s.list[last], s.list, s.ended = nil, s.list[:last], s.ended[1:]
	s.bySession.Delete(t.Session)
	delete(s.marks, t.Session)
	if s.endedOf[t.Row]--; s.endedOf[t.Row] == 0 {
		delete(s.endedOf, t.Row)
	}
	return t
}

// Merge takes a reading of one of a tab's counts. It reports false if the source cannot have counted it, or there is no place for it.
func (s *Tabs) Merge(t *Tab, n session.Count, by Source, charge Charger) bool {
	if s.old {
		return s.oldMerge(t, n, by, charge)
	}
	switch a := t.account(n.Credit); {
	case n.Bytes > MaxCount:
		return false
	case n.Kind == session.SentToPhones || n.Kind == session.CarriedToPhones:
		s.mergeSent(t, n, by, charge)
	case a == nil || n.Kind != session.Receipt && by.Epoch < a.since:
		return false
	case n.Kind == session.Receipt || n.Kind == session.TakenByPhones:
		return s.mergeTaken(t, a, n, charge)
	case n.Kind == session.GatewayReceipt:
		return s.claimGateway(t, a, n, by, charge)
	case n.Kind == session.Received || n.Kind == session.Acknowledged:
		s.bill(t, a, by.Tenure, 0, t.witness(&a.downlink, n, by), charge)
	default:
		return false
	}
	return true
}

func (s *Tabs) bill(t *Tab, a *account, by Tenure, up, down uint64, charge Charger) {
	if up+down == 0 {
		return
	}
	if a.place == 0 {
		s.unrecorded = append(s.unrecorded, unrecorded{
			Account: session.Account{Session: t.Session, Credit: a.credit}, row: t.Row, address: t.Address, opened: s.beat,
		})
		a.place = len(s.unrecorded)
	}
	// A record names the latest owner of its own session that carried any of its bytes.
	if by.Epoch == 0 || by.Epoch > t.Tenure.Epoch {
		by = t.Tenure
	}
	u := &s.unrecorded[a.place-1]
	if by.Epoch > u.tenure.Epoch {
		u.tenure = by
	}
	u.up, u.down, u.last = min(u.up+up, mostBytes), u.down+down, s.beat
	a.billed = min(a.billed+up+down, mostBytes)
	if t.ended {
		s.closing = append(s.closing, t)
	}
	charge(a.credit, up+down)
}

// Unrecorded returns how many accounts have bytes that are not in the ledger yet.
func (s *Tabs) Unrecorded() int { return len(s.unrecorded) }

// Recorder is where records go.
type Recorder struct {
	Ledger *Ledger
	IMSIOf func(row uint32) session.IMSI
	UnixMs int64
}

// Beat counts a beat, and makes the records that are due. While the ledger is full, bytes go on merging here.
func (s *Tabs) Beat(to Recorder) {
	s.beat++
	for i, made := 0, 0; i < len(s.unrecorded) && made < recordsPerBeat && !to.Ledger.Full(); {
		u := &s.unrecorded[i]
		if s.beat-u.opened < recordBeats && s.beat-u.last < quietBeats {
			i++
			continue
		}
		s.record(i, to)
		made++
	}
}

// RecordEnded makes the records of ended sessions, which have nothing to wait for. Call it after each log entry.
func (s *Tabs) RecordEnded(to Recorder) {
	for _, t := range s.closing {
		for i := range t.accounts {
			if t.accounts[i].place != 0 && s.Get(t.Session) != nil && !to.Ledger.Full() {
				s.record(t.accounts[i].place-1, to)
			}
		}
	}
	s.closing = nil
}

// record moves the unrecorded bytes at an index into the ledger, and the last of the others to that index.
func (s *Tabs) record(i int, to Recorder) {
	u, last := &s.unrecorded[i], len(s.unrecorded)-1
	to.Ledger.Add(u.row, u.tenure.Shard, &session.Usage{
		IMSI: to.IMSIOf(u.row), Session: u.Session, Epoch: u.tenure.Epoch, Address: u.address, Kind: session.UsageMetered,
		UplinkBytes: u.up, DownlinkBytes: u.down, CreditVersion: u.Credit, SavedUnixMs: to.UnixMs,
	})
	s.place(s.unrecorded[last].Account, i+1)
	s.place(u.Account, 0)
	s.unrecorded[i], s.unrecorded = s.unrecorded[last], s.unrecorded[:last]
}

// place tells an account, unless it has been forgotten, where its unrecorded bytes are.
func (s *Tabs) place(name session.Account, place int) {
	t := s.Get(name.Session)
	if t != nil && t.account(name.Credit) != nil {
		t.account(name.Credit).place = place
	}
}

// Want adds a session to the next Prefetch.
func (s *Tabs) Want(id session.ID) { s.batch.Want(id) }

// Prefetch brings the wanted tabs into the cache, and returns those that exist. It changes nothing.
func (s *Tabs) Prefetch() []*Tab {
	found := table.FetchBehind(&s.batch, &s.bySession, unsafe.Sizeof(Tab{}))
	for _, t := range found {
		memory.PrefetchAll(&t.accounts[len(t.accounts)-1])
	}
	for _, t := range found {
		memory.PrefetchAll(unsafe.SliceData(t.accounts[len(t.accounts)-1].gateways))
	}
	return found
}

// Code writes everything, or reads it into an empty Tabs.
func (s *Tabs) Code(c *wire.Codec) {
	if wire.Int(c, &s.beat); c.Since(3) {
		s.lives.code(c)
		s.codeMarks(c)
	}
	for i := range c.Count(len(s.list)) {
		c.MakeRoom()
		if !c.Reading() {
			s.list[i].code(c)
			continue
		}
		t := &Tab{}
		t.code(c)
		if t.Session == 0 || len(t.accounts) == 0 || s.Get(t.Session) != nil {
			c.Fail()
			return
		}
		s.Open(t)
	}
	wire.List(c, &s.ended, func(e *ending, c *wire.Codec) {
		wire.Int(c, &e.session)
		wire.Int(c, &e.minute)
		if !c.Reading() {
			return
		}
		t := s.Get(e.session)
		if t == nil || t.ended {
			c.Fail()
			return
		}
		s.markEnded(t)
	})
	wire.List(c, &s.unrecorded, (*unrecorded).code)
	if c.Reading() {
		for i := range s.unrecorded {
			s.place(s.unrecorded[i].Account, i+1)
		}
	}
}

func (u *unrecorded) code(c *wire.Codec) {
	u.Account.Code(c)
	wire.Int(c, &u.row)
	wire.Int(c, &u.address)
	u.tenure.code(c)
	wire.Int(c, &u.up)
	wire.Int(c, &u.down)
	wire.Int(c, &u.opened)
	wire.Int(c, &u.last)
}
