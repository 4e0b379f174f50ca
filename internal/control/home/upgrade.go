package home

import "baton/internal/base/wire"

// A log entry of an earlier release must do just what it did: see format.go in package shard. Where a rule has
// changed, its function starts by handing such an entry to the old rule, which is in one of the files old_*.go.

// FollowOldRules prepares a new State for a log or a snapshot of an earlier release.
func (s *State) FollowOldRules() {
	s.old, s.booksOpen, s.upgraded = true, false, false
	s.tabs.FollowOldRules()
}

// TakeUpPresentRules converts what the old rules have left.
func (s *State) TakeUpPresentRules() {
	s.Upgrade()
	s.Holds.upgradeSpends()
	s.subscribers.suspectDoubles()
	s.tabs.TakeUpPresentRules(s.minute)
	s.old = false
}

// Upgrade is what a leader proposes while its state follows the old rules, so that the log has an entry of the
// present format. In an old log it marks the place from which that was written for snapshots of format 2.
type Upgrade struct{}

// Code implements wire.Coder.
func (*Upgrade) Code(*wire.Codec) {}

// Upgrade lets the entries that follow touch the fields of format 2.
func (s *State) Upgrade() {
	if s.upgraded {
		return
	}
	s.booksOpen, s.upgraded = true, true
	s.Books.forgetBatches()
	s.Holds.holdOldLosses()
}
