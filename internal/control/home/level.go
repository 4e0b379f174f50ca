package home

import "baton/internal/model/level"

// SetLevel says which level's rules the entries that follow obey. It converts nothing, so a snapshot may be read after it.
func (s *State) SetLevel(l level.Level) {
	s.level = level.At(l)
	s.books.tabs.SetLevel(s.level)
}

// AtLevel reports whether the log has reached a level.
func (s *State) AtLevel(l level.Level) bool { return s.level.Has(l) }
