package home

import (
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

// tab returns the tab of a session, or nil if it was never issued or is forgotten.
// A live session gets its tab when it first needs one, so that an idle one costs nothing. Only a log entry may call it.
func (s *State) tab(id session.ID) *billing.Tab {
	t := s.books.tabs.Fetch(id, s.minute)
	if t != nil || !s.books.open {
		return t
	}
	l := s.sessions.Get(id)
	if l == nil {
		return nil
	}
	t = &billing.Tab{Session: id, Row: uint32(l.row), Address: l.address, Tenure: l.tenure()}
	s.books.tabs.Open(t)
	t.OpenAccount(s.subscribers.at(l.row).creditVersion, 0, s.minute, s.horizon())
	return t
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

// date returns the date for bytes that somebody has dated so, or not at all. None lies in the future.
func (s *State) date(unixMs int64) int64 {
	if unixMs <= 0 {
		return s.books.unixMs
	}
	return min(unixMs, s.books.unixMs)
}

// Counts applies counts that have no date.
func (s *State) Counts(from session.ShardID, c *peer.Counts) { s.countsOf(from, c, 0) }

// DatedCounts applies an entry of a serving shard's counts stream.
func (s *State) DatedCounts(from session.ShardID, c *peer.DatedCounts) {
	s.countsOf(from, &c.Counts, c.UnixMs)
}

func (s *State) countsOf(from session.ShardID, c *peer.Counts, unixMs int64) {
	s.books.open = true
	by := billing.Source{Tenure: billing.Tenure{Shard: from, Epoch: c.Epoch}, UnixMs: s.date(unixMs)}
	row, warranted := s.warranted(from, c.Ref, c.IMSI, c.Warrant)
	if warranted {
		// A warrant covers only a mix of the session and the IMSI, which another pair can share.
		held := s.tab(c.ID)
		warranted = held != nil && Row(held.Row) == row
	}
	if warranted {
		l := s.owned(from, c.Ref)
		if by.Owner = l != nil; by.Owner && !l.unheard.empty() && slices.ContainsFunc(c.Counts, fromReport) {
			l.unheard.stated(l.epoch)
		}
		s.noteSpend(row, c.ID, c.Spent, by)
	}
	for _, n := range c.Counts {
		t := s.tab(n.Session)
		switch {
		case t != nil && n.Kind == session.Receipt:
			s.merge(t, n, billing.Source{UnixMs: by.UnixMs})
		case t != nil && n.Kind == session.KeptReceipt && from == s.grounds.AnchorOf(t.Address):
			s.bill(t, t.Tenure.Epoch, func(charge billing.Charger) bool { return s.books.tabs.AddGateway(t, n, by.UnixMs, charge) })
		case warranted && n.Kind == session.Spent:
			s.oldSpendCount(row, n, by)
		case t != nil && warranted && Row(t.Row) == row && n.Session <= c.ID:
			if n.Session == c.ID && by.Epoch > t.Tenure.Epoch {
				t.Tenure = by.Tenure
			}
			s.merge(t, n, by)
		default:
			s.books.refused++
		}
	}
	if warranted {
		s.judgeDenial(row)
		s.holdOpenBytes(row, c.ID)
	}
	if by.Owner {
		s.correct(row, c.Spent)
	}
}

// fromReport reports whether a count can only have come in a phone's report, which states its spend too.
func fromReport(n session.Count) bool {
	return n.Kind == session.Received || n.Kind == session.TakenByPhones
}

// warranted reports whether the home gave a shard the subscriber to serve under that epoch.
func (s *State) warranted(from session.ShardID, r session.Ref, imsi session.IMSI, w session.Warrant) (Row, bool) {
	row, known := s.subscribers.rowOf(imsi)
	return row, known && w == session.NewWarrant(&s.key, r.ID, imsi, r.Epoch, from)
}

func (s *State) merge(t *billing.Tab, n session.Count, by billing.Source) {
	switch n.Kind {
	case session.SentDown:
		s.noteSent(t, n, by)
		return
	case session.Unreported, session.Unconfirmed:
		t.NoteUnreported(n, by)
		return
	case session.Remembered:
		s.oldSpendCount(Row(t.Row), n, by)
		return
	}
	sub, under := s.subscribers.at(Row(t.Row)), by.Epoch
	if s.books.upgraded && n.Kind == session.Receipt && t.Session == sub.latest { // its phone learns of those from the receiver
		under = sub.epoch
	}
	if t.ReceiptsFull() {
		sent, billed := t.ToPhones()
		defer sub.noteToPhones(t, sent, billed)
	}
	s.bill(t, under, func(charge billing.Charger) bool {
		return s.books.tabs.Merge(t, n, by, func(credit session.Version, bytes uint64) {
			if charge(credit, bytes); by.Shard != 0 && !s.old {
				s.noteArrears(sub, bytes, by)
			}
			if n.Kind == session.Received && credit == sub.creditVersion && s.books.upgraded {
				sub.noteReceived(bytes)
			}
		})
	})
}

// bill has add put a count that was made under an epoch on a tab, and follows that with the balance and the owner.
func (s *State) bill(t *billing.Tab, under session.Epoch, add func(billing.Charger) bool) {
	sub := s.subscribers.at(Row(t.Row))
	before := sub.standing()
	taken := add(func(credit session.Version, bytes uint64) {
		s.charge(Row(t.Row), session.Account{Session: t.Session, Credit: credit}, bytes)
	})
	if !taken {
		s.books.refused++
		return
	}
	s.tellOwner(sub, before, under)
}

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

// Beat records that a leader has seen billing.BeatEvery pass.
type Beat struct{}

// Code implements wire.Coder.
func (*Beat) Code(*wire.Codec) {}

// Beat adds the records that are due to the ledger, and forgets what no count can come for any more.
func (s *State) Beat(ledger *billing.Ledger, unixMs int64) {
	s.books.open = true
	s.books.tabs.Beat(s.recorder(ledger, unixMs))
	s.beatHolds()
	s.oldBeatHolds()
	s.books.tabs.Tidy(s.retention(), ledger)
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

// Unreadable says why the archive could not be read, if so. The replica must then halt.
func (s *State) Unreadable() error { return s.books.tabs.Unreadable() }

// RecordEnded adds to the ledger what a log entry has billed to ended sessions. Call it after each.
func (s *State) RecordEnded(ledger *billing.Ledger, unixMs int64) {
	s.books.tabs.RecordEnded(s.recorder(ledger, unixMs))
}

func (s *State) recorder(ledger *billing.Ledger, unixMs int64) billing.Recorder {
	imsiOf := func(row uint32) session.IMSI { return s.subscribers.at(Row(row)).imsi }
	return billing.Recorder{Ledger: ledger, IMSIOf: imsiOf, UnixMs: unixMs}
}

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
		sub := s.subscribers.at(row)
		c.Bool(&sub.inSession)
		wire.Int(c, &sub.own)
		wire.Int(c, &sub.reported)
		wire.Int(c, &sub.earlier)
		s.codeDoubts(c, row)
	}
}

// codeDoubts codes what suggests that a subscriber's cores or its phone may be lying.
func (s *State) codeDoubts(c *wire.Codec, row Row) {
	sub := s.subscribers.at(row)
	if wire.Int(c, &sub.arrears); c.Since(2) {
		codeSigned(c, &sub.denied)
		c.Bool(&sub.slowed)
	}
	if c.Reading() {
		s.listSlowed(row)
	}
}

// codeSigned keeps a small negative number short.
func codeSigned(c *wire.Codec, v *int64) {
	folded := uint64(*v<<1 ^ *v>>63)
	if wire.Int(c, &folded); c.Reading() {
		*v = int64(folded>>1) ^ -int64(folded&1)
	}
}
