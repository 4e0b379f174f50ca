package memory

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// heapBytes is how much of the heap is looked after.
	heapBytes = 4 << 30
	// Memory is mapped this far ahead of the collector's goal, a huge page at a time.
	aheadBytes    = 8 << 20
	hugePageBytes = 2 << 20
	lookEvery     = 100 * time.Millisecond
)

// PrepareHeap makes the heap fit for a packet loop, until ctx ends. Call it once, early.
//
// It asks for huge pages, which Go does not: it claims address space, advises
// it, and gives it back to the heap, which grows into it. And it maps what the
// heap is about to use in the background, because the first touch of a page
// can stop a virtual machine's thread for many milliseconds. Both are only
// advice, and a kernel that refuses them loses nothing but speed.
func PrepareHeap(ctx context.Context) {
	space := make([]byte, heapBytes)
	_ = unix.Madvise(space, unix.MADV_HUGEPAGE)
	start := uintptr(unsafe.Pointer(unsafe.SliceData(space)))
	debug.FreeOSMemory()
	go mapAhead(ctx, start)
}

func mapAhead(ctx context.Context, start uintptr) {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for mapped := uintptr(0); ; {
		metrics.Read(goal)
		for want := min(uintptr(goal[0].Value.Uint64())+aheadBytes, heapBytes); mapped < want; mapped += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+mapped, hugePageBytes, unix.MADV_POPULATE_WRITE)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
