package memory

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"baton/internal/base/known"
)

var garbage []byte

func TestABusyHeapHoldsAtMost70MBOfGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, 64<<20)
	PrepareHeap(t.Context(), hugePageBytes, func() bool { return true })
	var stats runtime.MemStats
	var most uint64
	for range 250 {
		garbage = make([]byte, 1<<20)
		time.Sleep(4 * time.Millisecond)
		runtime.ReadMemStats(&stats)
		most = max(most, stats.HeapAlloc-uint64(len(live)+len(garbage)))
	}
	runtime.KeepAlive(live)
	var wrong error
	if most > 70e6 {
		wrong = fmt.Errorf("it held %d MB", most/1e6)
	}
	known.Bug(t, 1312, wrong)
}
