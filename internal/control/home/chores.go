package home

import (
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Chore carries on with the work that earlier commands had no quota for. The state says what is left, so any leader can go on.
type Chore struct {
	Full []session.ShardID // the cores whose feeds have no room for bulk work
	// Waits says that one of those is catching up. Work that may add to any feed waits for it.
	Waits bool
}

// Code implements wire.Coder.
func (m *Chore) Code(c *wire.Codec) {
	wire.Ints(c, &m.Full)
	c.Bool(&m.Waits)
}

// HasChores reports whether that Chore has anything to do.
func (s *State) HasChores(m *Chore) bool {
	switch r := &s.desk.refresh; {
	case !s.AtLevel(level.V4):
		return false
	case r.active() || r.owesBesides(m.Full), s.desk.renewals.next < s.desk.renewals.end, s.desk.bundles.overdue(s.desk.loggedUnixMs):
		return true
	}
	return !m.Waits && (s.mayWalkRoutes(m.Full) || s.parkingIsOverdue() || s.books.holds.round.hasWork() || slices.ContainsFunc(s.holders, s.hasAddressesToFree))
}

// Chore applies the command. Each kind of work has a quota of its own, so that none holds up another.
func (s *State) Chore(m *Chore) {
	s.renewSome()
	s.expireBundles()
	s.refreshProfiles()
	s.feedOwed(m.Full)
	if m.Waits {
		return
	}
	if s.mayWalkRoutes(m.Full) {
		s.walkRoutes()
	}
	s.endOverdueParkings()
	s.tendHolds()
	left := s.quota()
	for _, h := range s.holders {
		s.freeAddresses(h, &left)
	}
}

// quota returns a command's quota. Below level.V4 a command does all that it calls for.
func (s *State) quota() quota.Left {
	if !s.AtLevel(level.V4) {
		return quota.Unlimited()
	}
	return quota.Whole()
}
