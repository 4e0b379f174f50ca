package crowd

import (
	"time"

	"baton/internal/verify/lab/history"
)

// callDelays counts the frames that were heard in one call, in both directions, by their delay in whole milliseconds.
type callDelays [history.HeardWithin/time.Millisecond + 1]uint32

// delays is one direction's way into them. It adds frames in batches, since each visit is a cache miss.
type delays struct {
	call    *callDelays
	waiting uint16
	batch   [27]uint16
}

func (d *delays) add(delay time.Duration) {
	d.batch[d.waiting] = uint16(max(delay, 0) / time.Millisecond)
	d.waiting++
	if int(d.waiting) == len(d.batch) {
		d.flush()
	}
}

func (d *delays) flush() {
	for _, ms := range d.batch[:d.waiting] {
		d.call[ms]++
	}
	d.waiting = 0
}

// takeDelayed returns how many frames were over history.DelayedBy later than the median, and starts afresh.
func (d *callDelays) takeDelayed() (delayed uint64) {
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
func (c *Crowd) countDelayed(s *stream) {
	s.delays.flush()
	c.opposite(s).delays.flush()
	c.totals.Delayed[s.group] += s.delays.call.takeDelayed()
}
