package billing

import (
	"cmp"
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Tabs turns a home's running counts into ledger records. It is replicated state, and the zero Tabs is empty.
//
// A count is billed by how far it exceeds the greatest reading so far, so it may come any number of times,
// in any order. That needs the reading, so one is dropped only when its session, its account or its gateway's
// life is closed, and a count for any of those is refused from then on.
type Tabs struct {
	// Withdrawn, unless it is nil, reports whether a row has been given to Withdraw.
	Withdrawn func(row uint32) bool

	bySession   table.Table[session.ID, *Tab]
	list        []*Tab   // in an order that every replica shares
	ended       []ending // oldest first
	endedBefore int      // how many have left that list since this replica read it
	archive     archive  // more that have ended
	unrecorded  []unrecorded
	beat        uint32
	scanFrom    int  // where in unrecorded the next beat goes on
	ledgerFull  bool // at the last beat
	lives       lives
	endedOf     map[uint32][]session.ID // by row, in no order: those that are in ended or the archive
	level       level.Logged

	old   bool                            // see old_rules.go
	marks map[session.ID]oldGatewayCounts // likewise

	closing []*Tab // ended, and billed or ended by the log entry that is being applied
	batch   table.Batch[session.ID, *Tab]
}

// Source says who reports a count.
type Source struct {
	Ownership       // zero for a receipt, which anybody may report
	Owner     bool  // the ownership is the subscriber's present one
	UnixMs    int64 // when the bytes were carried, as nearly as the source knows
	// SinceUnixMs and UntilUnixMs, unless they are zero, say how much earlier and later than that they may have been carried.
	SinceUnixMs, UntilUnixMs int64
	// Carrier, unless it is zero, is the earlier owner that carried them.
	Carrier Ownership
}

// firstUnixMs returns the time at which a record of the source's bytes opens.
func (by *Source) firstUnixMs() int64 { return cmp.Or(by.SinceUnixMs, by.UnixMs) }

// Charger is told of the bytes that a count has added to the bill under a credit version, and of their date.
type Charger func(credit session.Version, bytes uint64, carriedUnixMs int64)

// Get returns a session's tab if that is in memory, or nil.
func (s *Tabs) Get(id session.ID) *Tab { return s.bySession.Get(id) }

// Has reports whether a session has a tab, in memory or in the archive.
func (s *Tabs) Has(id session.ID) bool { return s.Get(id) != nil || s.archive.pageOf(id) != 0 }

// Open starts the tab of a session that has none. The caller opens its first account.
func (s *Tabs) Open(t *Tab) {
	if s.old && t.old == nil {
		t.old = &oldTab{}
	}
	s.bySession.Put(t.Session, t)
	t.index, s.list = len(s.list), append(memory.MakeRoom(s.list), t)
}

// remove takes a tab out of memory.
func (s *Tabs) remove(t *Tab) {
	last := len(s.list) - 1
	s.list[t.index] = s.list[last]
	s.list[t.index].index = t.index
	s.list[last], s.list = nil, s.list[:last]
	s.bySession.Delete(t.Session)
}

// Len returns how many tabs there are, in memory and in the archive.
func (s *Tabs) Len() int { return len(s.list) + s.archive.tabs }

// SetLevel says which level's rules to follow.
func (s *Tabs) SetLevel(l level.Logged) { s.level = l }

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
		return s.mergeTaken(t, a, n, by, charge)
	case n.Kind == session.GatewayReceipt:
		return s.claimGateway(t, a, n, by, charge)
	case n.Kind == session.Received && n.Receiver != 0 && s.level.Has(level.V4):
		return s.mergeBranch(t, a, n, by, charge)
	case n.Kind == session.Received || n.Kind == session.Acknowledged:
		s.bill(t, a, by, 0, t.witness(&a.downlink, n, by), charge)
	default:
		return false
	}
	return true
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
	wire.Int(c, &s.beat)
	if c.Since(3) {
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
	s.codeEnded(c)
	wire.List(c, &s.unrecorded, (*unrecorded).code)
	if c.Reading() {
		for i := range s.unrecorded {
			s.place(&s.unrecorded[i], i+1)
		}
	}
	if c.Since(4) {
		wire.Int(c, &s.scanFrom)
		c.Bool(&s.ledgerFull)
		s.archive.code(c)
	}
}
