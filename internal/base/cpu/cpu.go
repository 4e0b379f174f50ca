// Package cpu tells the kernel's scheduler what a packet loop needs.
package cpu

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// slice is about as long as a busy turn of a packet loop.
const slice = 300 * time.Microsecond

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

// RunFirst keeps the calling goroutine to one thread, which the kernel then runs before every ordinary one (SCHED_FIFO).
// An ordinary thread waits a tenth to two fifths of a storm behind the network's own work, while another processor idles;
// a lower niceness does not cure that. See journal/running-first.md.
//
// A full loop then takes its whole processor. So it does nothing unless another is left, and the caller must have the machine to itself.
// It is only advice, which the kernel takes from root, or under an RLIMIT_RTPRIO of 1. The thread ends with the goroutine.
func RunFirst() {
	if runtime.GOMAXPROCS(0) < 2 || runtime.NumCPU() < 2 {
		return
	}
	runtime.LockOSThread()
	if unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0) != nil {
		runtime.UnlockOSThread()
		return
	}
	locked.Store(true)
}
