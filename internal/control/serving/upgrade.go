package serving

// A log entry of an earlier release must do just what it did: see format.go in package shard.

// FollowOldRules prepares a new State for a log or a snapshot of an earlier release.
func (s *State) FollowOldRules() { s.old = true }

// TakeUpPresentRules converts what the old rules have left.
func (s *State) TakeUpPresentRules() { s.old = false }
