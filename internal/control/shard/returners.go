package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// An edge asks a draining core for a UE in the same words, whether or not its gNB has a choice. So the core refuses at first,
// and the gNB tries any other that it has. A UE that is asked for again has found none.
const (
	// returnsAfter outlasts the repeats of one request.
	returnsAfter = 200 * time.Millisecond
	// All refusals are forgotten after refusalsKept, or when there are maxRefusals. A UE is then refused once more.
	refusalsKept = 20 * time.Second
	maxRefusals  = 1 << 16
)

// returners has the time at which each standard UE was first refused.
type returners struct {
	refusedAt map[session.ID]mono.Time
	forgetAt  mono.Time
}

// hasReturned notes a request, and reports whether an earlier one was refused.
func (r *returners) hasReturned(now mono.Time, id session.ID) bool {
	if r.refusedAt == nil || now >= r.forgetAt || len(r.refusedAt) == maxRefusals {
		*r = returners{map[session.ID]mono.Time{}, now.Add(refusalsKept)}
	}
	first, refused := r.refusedAt[id]
	if !refused {
		r.refusedAt[id] = now
	}
	return refused && now.Sub(first) >= returnsAfter
}
