package shard

import (
	"slices"
	"strings"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// A shard that goes on from an old log, as after --accept-loss, may lack entries that a peer has acted on. Their streams are then out of
// step, and the two disagree about sessions, epochs and addresses. Only new margins and addresses mend that, which a restore gives.
// So every request for a lease, and every answer, bears witness, and a shard that is shown to lack something has no lease with that peer again.
// It goes on with the others, since a plane that lies must not be able to stop a home.

// outOfStep logs that a peer has seen more of this shard than its leader has. A deposed leader, which only lags, cannot log it.
type outOfStep struct{ peer session.ShardID }

func (m *outOfStep) Code(c *wire.Codec) { wire.Int(c, &m.peer) }

func (m *machine) inStep(peer session.ShardID) bool { return !slices.Contains(m.outOfStep, peer) }

func (m *machine) fallOutOfStep(peer session.ShardID) {
	if m.inStep(peer) {
		m.outOfStep = append(m.outOfStep, peer)
	}
}

// bearsOut reports whether the shard has all that a peer has seen of it. Only a leader can find that it does not.
func (s *Shard) bearsOut(as stream.Role, peer session.ShardID, w stream.Witness) bool {
	if !s.machine.inStep(peer) {
		return false
	}
	if s.lead == nil || !s.machine.streams.Lacks(as, peer, w) {
		return true
	}
	if !s.lead.congested() {
		s.lead.add(&outOfStep{peer}, true)
	}
	return false
}

// witness is for a request for a lease, and reports whether to make one.
func (s *Shard) witness(home session.ShardID) (stream.Witness, bool) {
	return s.machine.streams.Witness(stream.Holder, home), s.machine.inStep(home)
}

// lossWarning says what to do about the peers that a home is out of step with, if there are any.
func (s *Shard) lossWarning() string {
	var names []string
	for _, peer := range s.machine.outOfStep {
		if !s.cfg.Topology.Gone(peer) {
			names = append(names, s.cfg.Topology.ShardName(peer))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "this shard has lost changes that " + strings.Join(names, ", ") + " acted on, and has no lease with them any more: " +
		"take a backup now, and restore it into a new federation"
}
