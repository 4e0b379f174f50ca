// Package cpu tells the kernel's scheduler what a packet loop needs, and asks what it has had.
package cpu

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// slice is about as long as a busy turn of a packet loop.
const slice = 300 * time.Microsecond

// ThreadTime returns how long the calling thread has run. It leaves out time spent waiting for a processor.
func ThreadTime() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // every Linux has that clock
	return time.Duration(ts.Nano())
}

// AskForShortSlices makes this process's threads run soon after they wake, and
// for a short time, where the kernel would let each run for 3 ms. The share of
// processor time stays the same, so it needs no privilege. Call it once, early:
// later threads inherit it. It is only advice, which Linux before 6.12 ignores.
func AskForShortSlices() {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if attr, err := unix.SchedGetAttr(thread.PID, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(thread.PID, attr, 0)
		}
	}
}
