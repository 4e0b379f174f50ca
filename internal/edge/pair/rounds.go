package pair

import (
	"math"
	"math/bits"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
)

// A member asks all its witnesses at once, in a round. It judges its link by the gaps in each one's answers, which no delay causes.
const (
	// A link that loses half of its datagrams hardly ever has wholeRun rounds in a row answered.
	wholeRun = 4
	// One that loses a fifth hardly ever has soundRun. So a mirror whose link is as bad as the active member's takes nothing over.
	soundRun = 16
	// One that loses a twentieth has about manyGaps in the rounds that are kept.
	manyGaps = 4
)

// rounds has the latest, newest first.
type rounds struct {
	askedAt  [64]mono.Time
	answered [federation.MaxReplicas]uint64 // a bit for each
}

func (r *rounds) begin(now mono.Time) {
	copy(r.askedAt[1:], r.askedAt[:])
	r.askedAt[0] = now
	for i := range r.answered {
		r.answered[i] <<= 1
	}
}

// note takes an answer. The rounds before a witness's first one were spent on certificates, and count as answered.
func (r *rounds) note(replica int, askedAt mono.Time, isFirst bool) {
	for i, at := range r.askedAt {
		if at == askedAt && isFirst {
			r.answered[replica] |= math.MaxUint64 << i
		} else if at == askedAt {
			r.answered[replica] |= 1 << i
		}
	}
}

// isWhole reports whether an answer ends a run, or is too late for that to be known.
func (r *rounds) isWhole(replica int, askedAt mono.Time) bool {
	return r.run(replica, 0) >= wholeRun || askedAt < r.askedAt[len(r.askedAt)-1]
}

// run counts the rounds in a row, up to the last that a witness has answered, that it has answered and that were asked since some time.
func (r *rounds) run(replica int, since mono.Time) int {
	last := bits.TrailingZeros64(r.answered[replica])
	run := r.askedAt[last:][:bits.TrailingZeros64(^(r.answered[replica] >> last))]
	if since == 0 {
		return len(run)
	}
	if early := slices.IndexFunc(run, func(at mono.Time) bool { return at < since }); early >= 0 {
		return early
	}
	return len(run)
}

// gaps counts those in the answers of the witness that has fewest. A cut is one gap, however long.
func (p *panel) gaps(now mono.Time) uint8 {
	fewest := len(p.rounds.askedAt)
	for r := range p.answers {
		if answered := p.rounds.answered[r]; p.hears(now, r) {
			fewest = min(fewest, max(bits.OnesCount64(answered&^(answered<<1))-1, 0))
		}
	}
	return uint8(fewest)
}

// couldClaim reports whether most of a pairing's witnesses have given one since a time.
func (p *panel) couldClaim(t terms, since mono.Time) bool {
	found := 0
	for _, v := range t.witnesses {
		if p.rounds.run(v.node.Replica(), since) >= wholeRun {
			found++
		}
	}
	return 2*found > len(t.witnesses)
}

// hasSoundLink reports whether most of a shard's nodes have given a long run, which has gone on after a time.
func (p *panel) hasSoundLink(now mono.Time, nodes int, after mono.Time) bool {
	found := 0
	for r := range nodes {
		if p.hears(now, r) && p.answers[r].At >= after && p.rounds.run(r, 0) >= soundRun {
			found++
		}
	}
	return 2*found > nodes
}
