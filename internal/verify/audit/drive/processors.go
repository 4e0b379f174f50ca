package drive

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/verify/audit/record"
)

// Processors that are idle for under one part in crowdedBelow of a second have no time to spare.
const crowdedBelow = 20

// watchProcessors notes each such second, until the roll call has ended.
func (r *run) watchProcessors(ctx context.Context) error {
	var mine unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mine); err != nil {
		return err
	}
	var since time.Duration
	for lastIdle, lastAll := int64(0), int64(0); r.clock() < r.length()+rollCall && pause(ctx, time.Second); {
		idle, all, err := processorTime(&mine)
		if err != nil {
			return err
		}
		if lastAll != 0 && (idle-lastIdle)*crowdedBelow < all-lastAll {
			r.log.Add(record.Event{Kind: record.Crowded, Since: since, At: r.clock()})
		}
		since, lastIdle, lastAll = r.clock(), idle, all
	}
	return nil
}

// processorTime returns the kernel's counts of time for some processors.
func processorTime(set *unix.CPUSet) (idle, all int64, err error) {
	text, err := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		var cpu int
		var user, nice, system, free, waiting, hard, soft, stolen int64
		_, unread := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &cpu, &user, &nice, &system, &free, &waiting, &hard, &soft, &stolen)
		if unread == nil && !strings.HasPrefix(line, "cpu ") && set.IsSet(cpu) {
			idle, all = idle+free+waiting, all+user+nice+system+free+waiting+hard+soft+stolen
		}
	}
	return idle, all, err
}
