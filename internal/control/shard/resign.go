package shard

// Resign has a leader that is about to stop log what waits, and pass the leadership on. It reports whether a follower has been asked to lead.
// A shard with no leader prepares no handover, so a move that nobody foresaw could otherwise miss its window.
func (s *Shard) Resign() bool {
	if l := s.lead; l != nil {
		if len(l.entry) > 0 {
			l.seal()
		}
		l.propose()
	}
	return s.replica.Resign(s.now)
}
