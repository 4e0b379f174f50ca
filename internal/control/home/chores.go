package home

import (
	"slices"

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
	switch r := &s.profiles.refresh; {
	case !s.AtLevel(level.V4):
		return false
	case r.active() || r.owesBesides(m.Full), s.Allowances.renewals.next < s.Allowances.renewals.end, s.bundles.overdue(s.loggedUnixMs):
		return true
	}
	return !m.Waits && (s.reanchoring.mayWalkRoutes(m.Full) || s.sessions.parkingIsOverdue() || s.Holds.round.hasWork() || slices.ContainsFunc(s.Feeds.holders, s.Addresses.hasAddressesToFree))
}

// Chore applies the command. Each kind of work has a quota of its own, so that none holds up another.
func (s *State) Chore(m *Chore) {
	s.Allowances.renewSome()
	s.Allowances.expireBundles()
	s.profiles.refreshProfiles()
	s.profiles.feedOwed(m.Full)
	if m.Waits {
		return
	}
	if s.reanchoring.mayWalkRoutes(m.Full) {
		s.reanchoring.walkRoutes()
	}
	s.Mobility.endOverdueParkings()
	s.Holds.tendHolds()
	left := s.quota()
	for _, h := range s.Feeds.holders {
		s.Addresses.freeAddresses(h, &left)
	}
}
