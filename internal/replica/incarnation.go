package replica

import (
	"fmt"

	"baton/internal/base/mono"
)

// A replica that is moved may leave a process running at its old place, so two lives can overlap. Each move therefore
// raises the replica's *incarnation*. A peer that knows of one refuses all earlier ones for good: it keeps that on its
// disk, and says it with every answer and every vote. So an empty disk learns it again, and nobody is elected without it.
//
// A *newcomer* is a suspect whose disk has never recovered in its incarnation. It must not vote while a majority could
// still accept an earlier one, so it recovers only from enough peers that every majority has one, and never on a
// partner's word. It asks twice, and counts only lives that answer both times. All of those knew of it at one moment,
// so whichever of them loses its disk later is told by another. spec/incarnations.pml has a failure for each rule left out.

// Incarnations holds the highest incarnation that is known of each replica.
type Incarnations [MaxCount]uint32

// Incarnations returns those of the processes that this replica has met, or heard of.
func (r *Replica) Incarnations() Incarnations { return r.state.Incarnations }

func (r *Replica) newcomer() bool { return r.cfg.Incarnation > r.state.Incarnations[r.cfg.Index] }

func (r *Replica) learnIncarnations(now mono.Time, known *Incarnations) {
	for i := range r.peers {
		r.learnIncarnation(now, i, known[i])
	}
}

// learnIncarnation notes that a replica has reached an incarnation, and drops any earlier life of it.
func (r *Replica) learnIncarnation(now mono.Time, index int, incarnation uint32) {
	switch {
	case index == r.cfg.Index:
		if incarnation > r.cfg.Incarnation {
			r.err = superseded(r.cfg.Incarnation, incarnation)
		}
	case incarnation > r.state.Incarnations[index]:
		r.state.Incarnations[index] = incarnation
		r.persist(now, nil)
		r.peers[index].life = 0
		r.election.candidateSince = now.Add(-candidacyLimit - 1) // a campaign may have counted that life's vote
		if v := r.recovery; v != nil {
			v.answers[index], v.vouchers = nil, v.vouchers&^(1<<index)
		}
	}
}

func superseded(own, known uint32) error {
	return fmt.Errorf("the federation file has moved this node, which now has incarnation %d; this process has %d, from an earlier file", known, own)
}

// outlivesPartner reports whether this replica is bound to an earlier incarnation of that one.
func (r *Replica) outlivesPartner(index int) bool {
	return r.pair.bound() && index == r.pair.partner && r.pair.incarnation != r.state.Incarnations[index]
}

// owes reports whether an earlier incarnation of a peer may still hold a pledge of this replica, on the strength of
// which it forwards and vouches. Until that has ended, neither may help the other to recover.
func (r *Replica) owes(now mono.Time, index int, newcomer bool) bool {
	forgotten := r.cfg.Count == pairedCount && r.recovery != nil && now.Sub(r.started) < bindingTerm
	return newcomer && forgotten || r.outlivesPartner(index)
}
