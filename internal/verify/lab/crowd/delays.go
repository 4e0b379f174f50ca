package crowd

import (
	"time"

	"baton/internal/verify/lab/history"
)

// delays counts the frames that were heard in one call, in both directions, by their delay in whole milliseconds.
type delays [history.HeardWithin/time.Millisecond + 1]uint32

func (d *delays) add(delay time.Duration) { d[max(delay, 0)/time.Millisecond]++ }

// takeDelayed returns how many frames were over history.DelayedBy later than the median, and starts afresh.
func (d *delays) takeDelayed() (delayed uint64) {
	var all, seen uint64
	for _, n := range d {
		all += uint64(n)
	}
	median := 0
	for rank := history.Rank(0.5, all); seen+uint64(d[median]) < rank; median++ {
		seen += uint64(d[median])
	}
	for _, n := range d[min(median+int(history.DelayedBy/time.Millisecond)+1, len(d)):] {
		delayed += uint64(n)
	}
	clear(d[:])
	return delayed
}

// countDelayed closes the books of a stream's last call.
func (c *Crowd) countDelayed(s *stream) { c.totals.Delayed[s.group] += s.delays.takeDelayed() }
