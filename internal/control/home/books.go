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

// books bills usage: it puts counts on tabs, takes their rise from balances, and adds records to the ledger. counts.go follows a count through it.
//
// Invariant: a tab has the greatest reading of each count, and only a rise above that is billed. So no byte is billed twice.
type books struct {
	*env
	subscribers *subscribers
	sessions    *sessions
	tabs        *billing.Tabs
	feeds       *feeds
	addresses   *addresses
	directory   *directory
	profiles    *profiles
	notices     *notices
	allowances  *allowances
	barriers    *barriers
	holds       *holds
	assignments *assignments

	gateways []incarnation // see old_entries.go; the least recently heard first

	// These are not replicated.
	slowed    []Row // in order; some may no longer be
	refused   uint64
	inArrears inArrears
}

func (l *liveSession) ownership() billing.Ownership {
	return billing.Ownership{Shard: l.owner, Epoch: l.epoch}
}

// noteOwner has a session's tab name the owner that is about to lose it, since counts may follow its parking.
func (bk *books) noteOwner(l *liveSession) {
	t := bk.tab(l.id)
	if t != nil {
		t.Ownership = l.ownership()
	}
}

// endTab keeps an ended session's tab for the counts that are still on their way, and holds what they may come to.
func (bk *books) endTab(l *liveSession, how ending) {
	if t := bk.tab(l.id); t != nil {
		t.Late = bk.LateKey(l.id)
		bk.tabs.End(l.id, bk.minute)
	}
	if !bk.old {
		bk.holds.holdEnded(l.row, how, bk.feeds.silentCores(l, how))
	}
}

// PrefetchCounts brings into the cache what Counts will need for these. It changes nothing.
func (bk *books) PrefetchCounts(entries []wire.Coder) {
	for _, entry := range entries {
		switch c := entry.(type) {
		case *peer.Counts:
			bk.tabs.Want(c.ID)
		case *peer.DatedCounts:
			bk.tabs.Want(c.ID)
		}
	}
	bk.prefetchTabs()
}

func (bk *books) prefetchTabs() {
	for _, t := range bk.tabs.Prefetch() {
		bk.subscribers.prefetch(Row(t.Row))
	}
}

func (bk *books) retention() billing.Retention {
	holds := bk.holds
	held := func(id session.ID) bool { return holds.bySession[id] != nil || holds.byRescue[id] != nil }
	return billing.Retention{Minute: bk.minute, Horizon: bk.barriers.safeMinute(), Room: bk.endedTabsKept(), Holds: len(holds.bySession), Held: held}
}

// ArchivePages returns the archive of ended sessions, for a snapshot.
func (bk *books) ArchivePages() []*chunk.Chunk { return bk.tabs.Pages() }

// SetArchivePages follows CodeBooks. It takes the archive from the front of a snapshot's pages, and returns the rest.
func (bk *books) SetArchivePages(pages []*chunk.Chunk) ([]*chunk.Chunk, error) {
	return bk.tabs.SetPages(pages)
}

// Unreadable says why the archive or another home's message could not be read, if so. The replica must then halt.
func (s *State) Unreadable() error { return cmp.Or(s.tabs.Unreadable(), s.Rehoming.unreadable) }

func (bk *books) endedTabsKept() int { return leastEndedTabs + endedTabsEach*bk.subscribers.rows }

// crowdsTabs reports whether a subscriber has ended so many sessions that it must wait for its next.
func (bk *books) crowdsTabs(row Row) bool {
	return bk.tabs.Crowds(uint32(row), bk.endedTabsKept(), bk.ledger)
}

// branchesCrowd reports whether a session has so many recent branches that it must end.
func (bk *books) branchesCrowd(id session.ID) bool {
	t := bk.tabs.Get(id)
	t.AgeBranches(bk.minute, bk.barriers.safeMinute())
	return t.BranchesCrowd()
}

func (bk *books) needsBeat() bool {
	return bk.tabs.Unrecorded() > 0 || bk.tabs.Untidy(bk.retention()) ||
		slices.ContainsFunc(bk.holds.list, bk.holds.running)
}

// Code writes or reads what Code leaves out, once Code has done the rest.
func (bk *books) Code(c *wire.Codec) {
	if !c.Since(3) {
		bk.codeOldBooks(c)
		return
	}
	bk.holds.code(c)
	bk.tabs.Code(c)
	if c.Since(4) {
		bk.barriers.code(c)
	}
	for row := range Row(bk.subscribers.rows) {
		c.MakeRoom()
		bk.subscribers.at(row).codeSpend(c)
		if c.Reading() {
			bk.listSlowed(row)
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
	if c.Since(5) {
		wire.Int(c, &sub.grace)
	}
	if c.Since(6) {
		wire.Int(c, &sub.rating)
		c.Bool(&sub.rated)
	}
}

// codeDoubts codes what suggests that a subscriber's cores or its phone may be lying.
func (sub *subscriber) codeDoubts(c *wire.Codec) {
	wire.Int(c, &sub.arrears)
	if c.Since(2) {
		codeSigned(c, &sub.denied)
		c.Bool(&sub.slowed)
	}
}

// codeSigned keeps a small negative number short.
func codeSigned(c *wire.Codec, v *int64) {
	folded := uint64(*v<<1 ^ *v>>63)
	wire.Int(c, &folded)
	if c.Reading() {
		*v = int64(folded>>1) ^ -int64(folded&1)
	}
}
