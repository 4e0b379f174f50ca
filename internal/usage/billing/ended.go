package billing

import (
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A session's tab outlives it, for the counts that are still on their way. A home forgets it only when its horizon is
// KeepMinutes past the session's end. The horizon is the latest of the home's minutes before which nothing that a core saved,
// or a gateway node counted, is still on its way: see home/barrier.go. So whatever is saved within a week of a session's
// end is billed, however late it arrives. Meanwhile all but the latest of those tabs wait in the archive.

const (
	// KeepMinutes is how long after the end of a session, or of a balance, a core may save its counts: a week.
	KeepMinutes = 7 * 24 * 60
	// A subscriber with maxEndedEach ended sessions gets no more while its shard is crowded, or its records leave many gaps.
	maxEndedEach = 8192
	// recentTabs ended sessions stay out of the archive: half an hour's at a large shard.
	recentTabs = 1 << 16

	// Below level 4 the horizon is the present minute, and a crowded shard keeps a tab for only v3KeepMinutes.
	v3KeepMinutes  = 24 * 60
	v3MaxEndedEach = 1024
)

// ending is the place of a tab in Tabs.ended. Its minute is never before the session's end, and rises along the list.
// Its session is zero once the tab has been withdrawn.
type ending struct {
	session session.ID
	minute  uint64
}

// Closed reports whether no count is taken any more for a session or a balance that ended in some minute.
func Closed(ended, horizon uint64) bool { return horizon > ended+KeepMinutes }

// Retention is what a home's tabs need to know to archive and to forget.
type Retention struct {
	Minute, Horizon uint64
	// A shard with more ended sessions than Room is crowded.
	Room int
	// Holds is how many tabs the home still reads for prepaid credit, and Held says which. Those stay out of the archive.
	Holds int
	Held  func(session.ID) bool
}

// End notes that a session with a tab has ended.
func (s *Tabs) End(id session.ID, minute uint64) {
	t := s.Get(id)
	s.countEnded(t.Row, id)
	s.listEnded(t, minute)
	s.closing = append(s.closing, t)
}

func (s *Tabs) listEnded(t *Tab, minute uint64) {
	t.ended, t.endedPlace = true, s.endedBefore+len(s.ended)
	s.ended = append(s.ended, ending{t.Session, minute})
}

func (s *Tabs) unlistEnded(t *Tab) {
	if t.ended {
		s.ended[t.endedPlace-s.endedBefore].session = 0
	}
}

// takeOldest takes so many from the front of ended, and returns their tabs.
func (s *Tabs) takeOldest(count int) (tabs []*Tab) {
	for _, e := range s.ended[:count] {
		if e.session != 0 {
			tabs = append(tabs, s.Get(e.session))
		}
	}
	s.ended, s.endedBefore = s.ended[count:], s.endedBefore+count
	return tabs
}

// EndedOf returns a subscriber's ended sessions that have a tab, in an order that replicas do not share.
func (s *Tabs) EndedOf(row uint32) []session.ID { return s.endedOf[row] }

// HasEnded reports whether a session is among those.
func (s *Tabs) HasEnded(row uint32, id session.ID) bool {
	if t := s.Get(id); t != nil {
		return t.ended && t.Row == row
	}
	return slices.Contains(s.endedOf[row], id)
}

func (s *Tabs) countEnded(row uint32, id session.ID) {
	if s.endedOf == nil {
		s.endedOf = map[uint32][]session.ID{}
	}
	s.endedOf[row] = append(s.endedOf[row], id)
}

// Ended returns how many ended sessions have a tab.
func (s *Tabs) Ended() int { return len(s.ended) + s.archive.tabs }

// Crowds reports whether a subscriber must be given no new session for now, where there is room for that many ended ones.
// Each session may leave a gap in its record numbers, so this also keeps an honest phone below maxSpans.
func (s *Tabs) Crowds(row uint32, room int, ledger *Ledger) bool {
	if !s.level.Has(level.V4) {
		return len(s.ended) > room && len(s.endedOf[row]) >= v3MaxEndedEach
	}
	return len(s.endedOf[row]) >= maxEndedEach && (s.Ended() > room || len(ledger.seen.below[row]) >= maxSpans/2)
}

// Untidy reports whether Tidy has anything to do.
func (s *Tabs) Untidy(r Retention) bool {
	return s.archive.overdue(r.Horizon) || s.overdue(r) || s.overflows(r)
}

// Tidy forgets some of the tabs that no count can come for, and archives some that are no longer recent.
func (s *Tabs) Tidy(r Retention, ledger *Ledger) {
	forgotten := 0
	for ; s.archive.overdue(r.Horizon) && forgotten < quota.Rows; forgotten += pageTabs {
		s.archive.dropOldest(func(t archived) { s.forget(t, ledger) })
	}
	// The archive goes first, since a stale copy there would come back to life at a restart.
	for ; !s.archive.overdue(r.Horizon) && s.overdue(r) && (forgotten < quota.Rows || !s.level.Has(level.V4)); forgotten++ {
		for _, t := range s.takeOldest(1) {
			s.remove(t)
			delete(s.marks, t.Session)
			s.forget(archived{session: t.Session, row: t.Row, epoch: t.Ownership.Epoch}, ledger)
		}
	}
	for seen := 0; s.overflows(r) && seen < quota.Rows; seen += pageTabs {
		s.archiveOldest(r, ledger)
	}
}

func (s *Tabs) forget(t archived, ledger *Ledger) {
	s.endedOf[t.row] = slices.DeleteFunc(s.endedOf[t.row], func(id session.ID) bool { return id == t.session })
	if len(s.endedOf[t.row]) == 0 {
		delete(s.endedOf, t.row)
	}
	ledger.Settle(t.row, t.epoch)
}

// overdue reports whether the first tab in ended is to be forgotten.
func (s *Tabs) overdue(r Retention) bool {
	if len(s.ended) == 0 {
		return false
	}
	ended := s.ended[0].minute
	crowdedOut := !s.level.Has(level.V4) && len(s.ended) > r.Room && (r.Minute > ended+v3KeepMinutes || s.old)
	return Closed(ended, r.Horizon) || crowdedOut
}

// overflows reports whether ended has a page more than the recent tabs and all that may have to stay.
func (s *Tabs) overflows(r Retention) bool {
	return s.level.Has(level.V4) && len(s.ended) >= recentTabs+r.Holds+len(s.unrecorded)+pageTabs
}

// archiveOldest takes a page of tabs from the front of ended. One that must stay in memory goes to the back.
func (s *Tabs) archiveOldest(r Retention, ledger *Ledger) {
	minute := s.ended[pageTabs-1].minute
	var leaving []*Tab
	for _, t := range s.takeOldest(pageTabs) {
		if r.Held(t.Session) || t.hasUnrecorded() {
			s.listEnded(t, r.Minute)
			continue
		}
		s.remove(t)
		leaving = append(leaving, t)
	}
	if len(leaving) > 0 {
		ledger.shelve(s.archive.add(leaving, minute, pageFormat(s.level)))
	}
}

// Peek returns a session's tab, or a copy of it from the archive, or nil. It changes nothing, so it may be called outside the log.
func (s *Tabs) Peek(id session.ID) *Tab {
	if t := s.Get(id); t != nil {
		return t
	}
	return s.archive.read(id)
}

// Fetch returns a session's tab, or nil. It brings one back from the archive, as if its session had just ended.
func (s *Tabs) Fetch(id session.ID, minute uint64) *Tab {
	if t := s.Get(id); t != nil {
		return t
	}
	t := s.archive.read(id)
	if t != nil {
		s.archive.unlist(id)
		s.Open(t)
		s.listEnded(t, minute)
	}
	return t
}

func (s *Tabs) codeEnded(c *wire.Codec) {
	place := -1
	wire.List(c, &s.ended, func(e *ending, c *wire.Codec) {
		wire.Int(c, &e.session)
		wire.Int(c, &e.minute)
		place++
		if !c.Reading() || e.session == 0 && c.Since(4) {
			return
		}
		t := s.Get(e.session)
		if t == nil || t.ended {
			c.Fail()
			return
		}
		t.ended, t.endedPlace = true, place
		s.countEnded(t.Row, t.Session)
	})
}
