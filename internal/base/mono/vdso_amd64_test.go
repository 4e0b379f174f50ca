package mono

import (
	"io"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheClockIsReadWithNoSystemCall(t *testing.T) {
	if !readQuickly(unix.CLOCK_MONOTONIC_RAW, new(unix.Timespec)) {
		t.Error("the vDSO was not found, or has failed")
	}
	if findInVDSO("no such function") != 0 {
		t.Error("a function was found that the vDSO lacks")
	}
}

// New goroutines must grow their stacks for it, and the profiler and the collector interrupt it.
func TestTheClockIsReadAmidSignalsAndCollections(t *testing.T) {
	if pprof.StartCPUProfile(io.Discard) == nil {
		defer pprof.StopCPUProfile()
	}
	for range 20 {
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for last, i := Now(), 0; i < 20_000; i++ {
					now := Now()
					if now < last {
						t.Errorf("it read %d after %d", now, last)
						return
					}
					last = now
				}
			})
		}
		runtime.GC()
		readers.Wait()
	}
}
