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

func TestARoomyHeapPutsACollectionOffByABoundedAmount(t *testing.T) {
	for _, live := range []uint64{0, 4 << 20, 30 << 20, 1 << 30} {
		calm, pressed := roomy.limit(live, mostShare, false), roomy.limit(live, mostShare, true)
		if calm < live+roomyBytes || pressed-calm != putOffBytes {
			t.Errorf("with %d MiB live, it collects at %d MiB, or at %d if pressed", live>>20, calm>>20, pressed>>20)
		}
		if backstop := max(live*uint64(100+roomy.backstop), 4<<20*uint64(roomy.backstop)) / 100; backstop < pressed+roomyBytes {
			t.Errorf("with %d MiB live, the runtime would collect at %d MiB", live>>20, backstop>>20)
		}
	}
}
