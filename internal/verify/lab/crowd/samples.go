package crowd

import (
	"time"

	"baton/internal/verify/lab/history"
)

// samples is the way into a histogram that every frame adds to. The frames of a turn would
// each miss the cache at a bucket of their own, so they wait here until there are more of them than buckets.
type samples struct {
	counted history.Histogram // less those that wait
	waiting []time.Duration
}

func (s *samples) add(d time.Duration) {
	const most = 4096
	s.waiting = append(s.waiting, d)
	if len(s.waiting) == most {
		s.all()
	}
}

// all returns the histogram of every sample so far.
func (s *samples) all() *history.Histogram {
	for _, d := range s.waiting {
		s.counted.Add(d)
	}
	s.waiting = s.waiting[:0]
	return &s.counted
}
