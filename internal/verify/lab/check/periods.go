package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"baton/internal/base/mono"
)

// The ends of time, with room to add and subtract.
const (
	dawn    mono.Time = -1 << 61
	forever mono.Time = 1 << 61
)

// period is the time from From up to Until.
type period struct {
	From  mono.Time `json:"from_ns"`
	Until mono.Time `json:"until_ns"`
}

func (p period) length() time.Duration { return p.Until.Sub(p.From) }

func (p period) has(t mono.Time) bool { return p.From <= t && t < p.Until }

// periods is a set of times: periods in order, none empty, and no two touching.
type periods []period

// unite returns the set of all times in any of the lists, which need not be in order.
func unite(lists ...[]period) periods {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b period) int { return cmp.Compare(a.From, b.From) })
	set := periods(all[:0])
	for _, p := range all {
		if last := len(set) - 1; last >= 0 && p.From <= set[last].Until {
			set[last].Until = max(set[last].Until, p.Until)
		} else if p.From < p.Until {
			set = append(set, p)
		}
	}
	return set
}

// overlapping returns the whole periods of s that share time with p.
func (s periods) overlapping(p period) periods {
	if p.From >= p.Until {
		return nil
	}
	s = s[sort.Search(len(s), func(i int) bool { return s[i].Until > p.From }):]
	return s[:sort.Search(len(s), func(i int) bool { return s[i].From >= p.Until })]
}

// at returns the period that holds t.
func (s periods) at(t mono.Time) (period, bool) {
	if found := s.overlapping(period{t, t + 1}); len(found) > 0 {
		return found[0], true
	}
	return period{}, false
}

func (s periods) has(t mono.Time) bool {
	_, ok := s.at(t)
	return ok
}

// spans reports whether all of p is in s.
func (s periods) spans(p period) bool {
	q, ok := s.at(p.From)
	return ok && q.Until >= p.Until
}

// clip appends the parts of s that lie in p.
func (s periods) clip(into periods, p period) periods {
	for _, q := range s.overlapping(p) {
		into = append(into, period{max(p.From, q.From), min(p.Until, q.Until)})
	}
	return into
}

func (s periods) within(p period) periods { return s.clip(nil, p) }

func (s periods) and(other periods) (both periods) {
	for _, p := range s {
		both = other.clip(both, p)
	}
	return both
}

func (s periods) not() periods {
	rest, from := make(periods, 0, len(s)+1), dawn
	for _, p := range s {
		if from < p.From {
			rest = append(rest, period{from, p.From})
		}
		from = p.Until
	}
	if from < forever {
		rest = append(rest, period{from, forever})
	}
	return rest
}

// prolonged returns s with each period lasting d longer.
func (s periods) prolonged(d time.Duration) periods {
	longer := slices.Clone(s)
	for i := range longer {
		longer[i].Until = longer[i].Until.Add(d)
	}
	return unite(longer)
}

// longest returns the longest period, or an empty one.
func (s periods) longest() (found period) {
	for _, p := range s {
		if p.length() > found.length() {
			found = p
		}
	}
	return found
}

func (s periods) total() (sum time.Duration) {
	for _, p := range s {
		sum += p.length()
	}
	return sum
}
