package shard

import "baton/internal/texts/text"

// Below level 6 a core logs a phone's part, acknowledges it, and passes it home in the counts stream.

// maxStowedBytes is the room for parts that the core could not check. Only a leader of 0.7.0 logs those.
const maxStowedBytes = 128 << 20

func (s *Shard) applyHanded(m *text.Handed, unixMs int64) {
	home := s.machine.serving.HomeOf(m.Proof.ID)
	m.UnixMs = s.machine.serving.DateFor(home, unixMs)
	answer := &text.Saved{ID: m.Part.ID, CutOff: !s.leases.Recent(s.now, home)}
	if !s.machine.keepText(home, m, maxTextBytes) {
		answer.Refusal = text.Congested
	}
	if int(m.Carrier) == s.cfg.Self.Replica() {
		s.cfg.Edge.Tell(m.Proof.ID, answer)
	}
}

func (s *Shard) applyStowed(m *text.Stowed, unixMs int64) {
	home := s.machine.serving.HomeOf(m.Sealed.Session)
	m.UnixMs = s.machine.serving.DateFor(home, unixMs)
	s.machine.keepText(home, m, maxStowedBytes)
}
