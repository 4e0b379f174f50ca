package mesh

import (
	"time"

	"baton/internal/base/mono"
)

const (
	minProbation = 2 * time.Second
	maxProbation = 64 * time.Second
	trialFor     = time.Second
	// A route that fails within relapse of being given load has failed for that load.
	relapse = 1500 * time.Millisecond
)

// probation keeps traffic from flapping to and from a route that looks good only while it is
// not used. A route that has failed is trusted again when it has been the better one for a
// term. The term doubles each time that the route fails as soon as it is given load.
type probation struct {
	on   bool
	thin bool // it has had a queue
	term time.Duration

	worseAt mono.Time // when it was last seen to be no better than the primary
	endedAt mono.Time
}

// begin starts a term, or starts it again.
func (p *probation) begin(now mono.Time, thin, loaded bool) {
	since := now.Sub(p.endedAt)
	switch {
	case loaded && (p.onTrial(now) || !p.on && since < relapse):
		p.term = min(2*p.term, maxProbation)
	case !p.on && since > maxProbation:
		p.term = 0
	}
	p.on, p.thin, p.worseAt, p.term = true, p.thin || thin, now, max(p.term, minProbation)
}

// serve is told from time to time whether the route is the better one. It reports whether the route may be used.
func (p *probation) serve(now mono.Time, better, loaded bool) bool {
	switch {
	case !p.on:
	case !better:
		p.begin(now, false, loaded)
	case now.Sub(p.worseAt) >= p.term:
		p.on, p.thin, p.endedAt = false, false, now
	}
	return !p.on
}

// onTrial reports whether a thin route is near the end of its term. Only load can show whether it is still thin, so it then
// carries as much padding as the primary does voice. Leg 1 would not do: the same call's leg 0 may be on that link, from another replica.
func (p *probation) onTrial(now mono.Time) bool {
	return p.thin && now.Sub(p.worseAt) >= p.term-trialFor
}
