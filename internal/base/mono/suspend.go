package mono

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The raw clock stops while the machine is suspended, and a lease would then outlast its time. CLOCK_BOOTTIME goes on,
// so its lead over CLOCK_MONOTONIC is the time to add. Reading that well takes several tries. But the wall clock gains on
// the monotonic one only in a suspend or when it is set, and Go reads those two at once.

// grain is the least suspend that counts. It also makes the processes of a machine agree.
const grain = time.Millisecond

// suspends keeps the time for which the machine has been suspended.
type suspends struct {
	// wallLead and bootLead read how far those clocks are ahead of the monotonic one.
	wallLead, bootLead func() time.Duration
	last               atomic.Pointer[leads]
}

type leads struct{ wall, boot time.Duration }

var (
	began   = time.Now()
	machine = suspends{wallLead: wallLead, bootLead: bootLead}
)

// total never falls.
func (s *suspends) total() time.Duration {
	for {
		wall, last := s.wallLead(), s.last.Load()
		if last != nil && (wall-last.wall).Abs() < grain {
			return last.boot
		}
		next := &leads{wall, max(s.bootLead().Round(grain), 0)}
		if last != nil {
			next.boot = max(next.boot, last.boot)
		}
		if s.last.CompareAndSwap(last, next) {
			return next.boot
		}
	}
}

func wallLead() time.Duration {
	now := time.Now()
	return time.Duration(now.UnixNano()) - now.Sub(began)
}

// bootLead takes the best of a few readings, since a pause between the two clocks makes one too low.
func bootLead() (lead time.Duration) {
	for range 3 {
		boot := read(unix.CLOCK_BOOTTIME)
		lead = max(lead, boot.Sub(read(unix.CLOCK_MONOTONIC)))
	}
	return lead
}
