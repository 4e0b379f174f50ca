package home

import (
	"cmp"
	"slices"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

const (
	// A shard is crowded when it has the tabs of leastEndedTabs ended sessions, and endedTabsEach more for each subscriber.
	leastEndedTabs = 1 << 18
	endedTabsEach  = 4
)

// books is what a home keeps to bill running counts.
type books struct {
	// open is false until the log has a command that the first release did not have. Older entries must not
	// touch the books, because a replica that has those entries in its snapshot would then differ.
	open     bool
	upgraded bool // see Upgrade
	tabs     billing.Tabs
	holds    holds
	barriers barriers
	oldHolds oldHolds
	gateways []incarnation // see old_entries.go; the least recently heard first

	// These are not replicated.
	ledger    *billing.Ledger
	unixMs    int64 // of the log entry that is being applied
	slowed    []Row // in order; some may no longer be
	refused   uint64
	inArrears inArrears
}

func (l *live) tenure() billing.Tenure { return billing.Tenure{Shard: l.owner, Epoch: l.epoch} }

// noteOwner has a session's tab name the owner that is about to lose it, since counts may follow its parking.
func (s *State) noteOwner(l *live) {
	t := s.tab(l.id)
	if t != nil {
		t.Tenure = l.tenure()
	}
}

// endTab keeps an ended session's tab for the counts that are still on their way, and holds what they may come to.
func (s *State) endTab(l *live, how ending) {
	if t := s.tab(l.id); t != nil {
		t.Late = s.LateKey(l.id)
		s.books.tabs.End(l.id, s.minute)
	}
	if !s.old {
		s.holdEnded(l.row, how, s.silentCores(l, how))
	}
}

// SetLedger gives the ledger that the shard keeps beside its home.
func (s *State) SetLedger(ledger *billing.Ledger) { s.books.ledger = ledger }

// BeginEntry gives the time of the log entry that is about to be applied.
func (s *State) BeginEntry(unixMs int64) { s.books.unixMs = unixMs }

// PrefetchCounts brings into the cache what Counts will need for these. It changes nothing.
func (s *State) PrefetchCounts(entries []wire.Coder) {
	for _, entry := range entries {
		switch c := entry.(type) {
		case *peer.Counts:
			s.books.tabs.Want(c.ID)
		case *peer.DatedCounts:
			s.books.tabs.Want(c.ID)
		}
	}
	s.prefetchTabs()
}

func (s *State) prefetchTabs() {
	for _, t := range s.books.tabs.Prefetch() {
		s.subscribers.prefetch(Row(t.Row))
	}
}

func (s *State) retention() billing.Retention {
	holds := &s.books.holds
	held := func(id session.ID) bool { return holds.bySession[id] != nil }
	return billing.Retention{Minute: s.minute, Horizon: s.horizon(), Room: s.endedTabsKept(), Holds: len(holds.bySession), Held: held}
}

// ArchivePages returns the archive of ended sessions, for a snapshot.
func (s *State) ArchivePages() []*chunk.Chunk { return s.books.tabs.Pages() }

// SetArchivePages follows CodeBooks. It takes the archive from the front of a snapshot's pages, and returns the rest.
func (s *State) SetArchivePages(pages []*chunk.Chunk) ([]*chunk.Chunk, error) {
	return s.books.tabs.SetPages(pages)
}

// Unreadable says why the archive or another home's message could not be read, if so. The replica must then halt.
func (s *State) Unreadable() error { return cmp.Or(s.books.tabs.Unreadable(), s.rehoming.unreadable) }

func (s *State) endedTabsKept() int { return leastEndedTabs + endedTabsEach*s.subscribers.rows }

// crowdsTabs reports whether a subscriber has ended so many sessions that it must wait for its next.
func (s *State) crowdsTabs(row Row) bool {
	return s.books.tabs.Crowds(uint32(row), s.endedTabsKept(), s.books.ledger)
}

func (s *State) needsBeat() bool {
	return s.books.tabs.Unrecorded() > 0 || s.books.tabs.Untidy(s.retention()) ||
		slices.ContainsFunc(s.books.holds.list, s.running)
}

// CodeBooks writes or reads what Code leaves out, once Code has done the rest.
func (s *State) CodeBooks(c *wire.Codec) {
	if !c.Since(3) {
		s.codeOldBooks(c)
		return
	}
	s.books.holds.code(c)
	s.books.tabs.Code(c)
	if c.Since(4) {
		s.books.barriers.code(c)
	}
	for row := range Row(s.subscribers.rows) {
		c.MakeRoom()
		s.subscribers.at(row).codeSpend(c)
		if c.Reading() {
			s.listSlowed(row)
		}
	}
}

// codeSpend codes what code leaves out.
func (sub *subscriber) codeSpend(c *wire.Codec) {
	c.Bool(&sub.inSession)
	wire.Int(c, &sub.own)
	wire.Int(c, &sub.reported)
	wire.Int(c, &sub.earlier)
	sub.codeDoubts(c)
}

// codeDoubts codes what suggests that a subscriber's cores or its phone may be lying.
func (sub *subscriber) codeDoubts(c *wire.Codec) {
	if wire.Int(c, &sub.arrears); c.Since(2) {
		codeSigned(c, &sub.denied)
		c.Bool(&sub.slowed)
	}
}

// codeSigned keeps a small negative number short.
func codeSigned(c *wire.Codec, v *int64) {
	folded := uint64(*v<<1 ^ *v>>63)
	if wire.Int(c, &folded); c.Reading() {
		*v = int64(folded>>1) ^ -int64(folded&1)
	}
}
