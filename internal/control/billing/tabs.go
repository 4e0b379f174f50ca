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

	// KeepMinutes is how long the tab of an ended session is kept: a week.
	KeepMinutes = 7 * 24 * 60
)

// Tabs turns a home's running counts into ledger records. It is replicated state, and the zero Tabs is empty.
//
// A count is billed by how far it exceeds the greatest reading so far, so it may come any number of times,
// in any order. That needs the tab. A count for a session or a credit version that has no tab is refused,
// so forgetting a tab can never bill anything twice.
type Tabs struct {
	bySession  table.Table[session.ID, *Tab]
	list       []*Tab   // in an order that every replica shares
	ended      []ending // oldest first
	unrecorded []unrecorded
	beat       uint32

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

// Open starts the tab of a session that has none.
func (s *Tabs) Open(t *Tab) {
	s.bySession.Put(t.Session, t)
	t.index, s.list = len(s.list), append(memory.MakeRoom(s.list), t)
}

// End notes that a session with a tab has ended.
func (s *Tabs) End(id session.ID, minute uint64) {
	t := s.Get(id)
	t.ended = true
	s.ended, s.closing = append(s.ended, ending{id, minute}), append(s.closing, t)
}

// Ended returns how many tabs are of ended sessions.
func (s *Tabs) Ended() int { return len(s.ended) }

// Overdue reports whether the oldest tab of an ended session is older than KeepMinutes, or one too many.
func (s *Tabs) Overdue(minute uint64, most int) bool {
	return len(s.ended) > most || len(s.ended) > 0 && minute > s.ended[0].minute+KeepMinutes
}

// ForgetOldest drops the tab of the session that ended first, and returns it.
func (s *Tabs) ForgetOldest() *Tab {
	t, last := s.Get(s.ended[0].session), len(s.list)-1
	s.list[t.index] = s.list[last]
	s.list[t.index].index = t.index
	s.list[last], s.list, s.ended = nil, s.list[:last], s.ended[1:]
	s.bySession.Delete(t.Session)
	return t
}

// Merge takes a reading of one of a tab's counts. It reports false if the source cannot have counted it.
func (s *Tabs) Merge(t *Tab, n session.Count, by Source, charge Charger) bool {
	a := t.account(n.Credit)
	switch {
	case n.Bytes > MaxCount:
		return false
	case n.Kind == session.SentToPhones || n.Kind == session.CarriedToPhones:
		n.Credit = 0
		t.witness(&t.toPhones().sent, n, by)
		s.billReceipts(t, by.Tenure, charge)
	case n.Kind == session.Receipt && a != nil:
		t.receipt(a, n)
		s.billReceipts(t, t.Tenure, charge)
	case n.Kind == session.GatewayReceipt && a != nil && by.Epoch >= a.since:
		return s.claimGateway(t, a, n, by, charge)
	case (n.Kind == session.Received || n.Kind == session.Acknowledged) && a != nil && by.Epoch >= a.since:
		s.bill(t, a, by.Tenure, 0, t.witness(&a.downlink, n, by), charge)
	default:
		return false
	}
	return true
}

// billReceipts bills as much of the receipts as the sender's count covers.
func (s *Tabs) billReceipts(t *Tab, by Tenure, charge Charger) {
	for i := range t.accounts {
		a := &t.accounts[i]
		covered := min(a.overCap, t.Unreceipted())
		a.overCap -= covered
		t.phones.billed += covered
		s.bill(t, a, by, covered, 0, charge)
	}
}

// AddUplink bills bytes that an old log says a gateway has delivered. It reports false if the tab has no such account.
func (s *Tabs) AddUplink(t *Tab, credit session.Version, bytes uint64, charge Charger) bool {
	a := t.account(credit)
	if a == nil || bytes > MaxCount {
		return false
	}
	s.bill(t, a, t.Tenure, bytes, 0, charge)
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
	u.up, u.down, u.last = u.up+up, u.down+down, s.beat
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
		memory.Prefetch(&t.accounts[len(t.accounts)-1], 1)
	}
	return found
}

// Code writes everything, or reads it into an empty Tabs.
func (s *Tabs) Code(c *wire.Codec) {
	wire.Int(c, &s.beat)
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
		t.ended = true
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
