package home

import (
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
)

// Chore carries on with the work that earlier commands had no quota for. The state says what is left, so any leader can go on.
type Chore struct{}

// Code implements wire.Coder.
func (*Chore) Code(*wire.Codec) {}

// HasChores reports whether a Chore has anything to do.
func (s *State) HasChores() bool {
	return s.AtLevel(level.V4) &&
		(s.desk.refresh.active() || s.parkingIsOverdue() || s.books.holds.round.hasWork() || slices.ContainsFunc(s.holders, s.hasAddressesToFree))
}

// Chore applies the command. Each kind of work has a quota of its own, so that none holds up another.
func (s *State) Chore() {
	s.refreshProfiles()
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
