package memory

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// How much of a heap gets huge pages, on a large machine. The runtime spends a thousandth of that on keeping track of it.
const (
	SmallHeap = 512 << 20
	LargeHeap = 4 << 30
)

const (
	// Memory is mapped as far as the next collection, a huge page at a time.
	hugePageBytes = 2 << 20
	lookEvery     = 100 * time.Millisecond

	// A collection starts when the garbage is from leastShare to mostShare of
	// what is live, or of leastLive. The share is drawn each time,
	// so that processes with the same load do not all collect at once.
	leastShare, mostShare = 0.2, 0.3
	leastLive             = 32 << 20
	// The share is of at least leastBase in all. Half that saves a small node 14 MiB, and costs a storm 5% more time.
	leastBase = 64 << 20
	// A process that is pressed for time, or was within pressedFor, allows at least this much garbage. A footprint's storm makes that in under 2 s.
	pressedBytes = 192 << 20
	pressedFor   = time.Second
	// A roomy heap always allows roomyBytes, and putOffBytes more than it otherwise would while it is pressed.
	roomyBytes  = 64 << 20
	putOffBytes = 160 << 20
	// backstopPercent is the runtime's own limit, which is never near. A roomy heap may have only 4 MB live when it is pressed.
	backstopPercent, roomyBackstopPercent = 400, 8000
)

// PrepareHeap makes the heap fit for a packet loop, until ctx ends. Call it once, early.
//
// It asks for huge pages, which Go does not: it claims address space, advises
// it, and gives it back to the heap, which grows into it. It maps what the
// heap is about to use in the background, because the first touch of a page
// can stop a virtual machine's thread for many milliseconds. Both are only
// advice, and a kernel that refuses them loses nothing but speed.
//
// It also starts the collections itself, long before the runtime would. The
// runtime starts one as late as it can, and makes up any shortfall by stopping
// each goroutine that allocates, for the whole collection if a snapshot has
// just taken the room. It starts fewer while pressed, which it calls from another goroutine, reports true.
func PrepareHeap(ctx context.Context, hugeBytes int, pressed func() bool) {
	prepareHeap(ctx, hugeBytes, policy{times: 1, leastIfPressed: pressedBytes, backstop: backstopPercent}, pressed, func() int { return 0 })
}

// PrepareRoomyHeap is PrepareHeap with four times the garbage, for a process that makes much. It also keeps as much mapped as
// reserve says that the process may need at any moment, up to what it could allocate with no collection.
func PrepareRoomyHeap(ctx context.Context, hugeBytes int, pressed func() bool, reserve func() int) {
	prepareHeap(ctx, hugeBytes, roomy, pressed, reserve)
}

// policy is how far a heap may grow between two collections.
type policy struct {
	times                                float64 // the usual share
	least, leastIfPressed, moreIfPressed float64 // bytes, at mostShare
	backstop                             int
}

var roomy = policy{times: 4, least: roomyBytes, moreIfPressed: putOffBytes, backstop: roomyBackstopPercent}

// limit returns the size at which a collection starts.
func (p policy) limit(live uint64, share float64, pressed bool) uint64 {
	garbage := max(share*max(p.times*max(float64(live), leastLive), leastBase), share/mostShare*p.least)
	if pressed {
		garbage = max(garbage, share/mostShare*p.leastIfPressed) + p.moreIfPressed
	}
	return live + uint64(garbage)
}

func prepareHeap(ctx context.Context, hugeBytes int, p policy, pressed func() bool, reserve func() int) {
	space := claim(hugeBytes)
	_ = unix.Madvise(space, unix.MADV_HUGEPAGE)
	start, size := uintptr(unsafe.Pointer(unsafe.SliceData(space))), uintptr(len(space))
	debug.FreeOSMemory()
	debug.SetGCPercent(p.backstop)
	go keepHeap(ctx, start, size, p, pressed, reserve)
}

func keepHeap(ctx context.Context, start, size uintptr, p policy, pressed func() bool, reserve func() int) {
	var pressedAt time.Time
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for mapped, share := uintptr(0), mostShare; ; {
		metrics.Read(heap)
		live, held := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		if pressed() {
			pressedAt = time.Now()
		}
		calm := time.Since(pressedAt) > pressedFor
		if held >= p.limit(live, share, !calm) {
			runtime.GC()
			share = leastShare + rand.Float64()*(mostShare-leastShare)
		}
		ahead := uint64(leastLive) // more than is allocated until the next look
		if calm && p.least == 0 {
			ahead /= 4
		}
		ahead = max(ahead, uint64(min(reserve(), putOffBytes)))
		overshoot := uint64(p.times-1) * min(live, leastLive) // what a process that makes much garbage allocates until the collection has ended
		for want := min(uintptr(max(p.limit(live, mostShare, false), held+ahead)+overshoot), size); mapped < want; mapped += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+mapped, hugePageBytes, unix.MADV_POPULATE_WRITE)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
