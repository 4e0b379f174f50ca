package home

import "baton/internal/base/wire"

// Upgrade marks the place in a log from which it was written for snapshots of format 2. Replicas replay a log from
// snapshots of different ages, so the entries before it must do just what they did, and touch no field of that format.
type Upgrade struct{}

// Code implements wire.Coder.
func (*Upgrade) Code(*wire.Codec) {}

// Upgrade lets the entries that follow do what earlier releases did not.
func (s *State) Upgrade() {
	if s.books.upgraded {
		return
	}
	s.books.open, s.books.upgraded, s.books.gateways = true, true, nil
	s.holdOldLosses()
}
