package crowd

import (
	"time"

	"baton/internal/base/mono"
)

// behindBy is how much longer than the crowd's pace a datagram may wait before the phones' clock is held back.
const behindBy = 5 * time.Millisecond

// phoneClock is the time as the phones are told it. A crowd that is behind goes on sending, because the cores must
// still be given their load. But answers are waiting unread, and phones that went by the true time would repeat what
// has been answered, and leave cores that are well. So their clock stands where the reading has got to.
// The record is kept in true time.
type phoneClock struct {
	unread time.Duration // how far the reading is behind
	last   mono.Time
	slowBy time.Duration // last, against the true time
}

// at returns the phones' time, which never runs backwards.
func (k *phoneClock) at(now mono.Time) mono.Time {
	k.last = min(max(k.last, now.Add(-k.unread)), now)
	k.slowBy = now.Sub(k.last)
	return k.last
}

// actual returns the true time of what a phone reports.
func (k *phoneClock) actual(told mono.Time) mono.Time { return told.Add(k.slowBy) }
