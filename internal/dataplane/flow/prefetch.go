package flow

import (
	"unsafe"

	"baton/internal/base/memory"
)

// PrefetchWay brings into the cache the way to the first peer, which for most is the only one.
func (o *Outbound) PrefetchWay() { memory.PrefetchAll(unsafe.SliceData(o.ways)) }

// PrefetchFlow does the same for the flow that takes that way. It waits for the way, so call PrefetchWay well before.
func (o *Outbound) PrefetchFlow() {
	if len(o.ways) > 0 {
		memory.PrefetchAll(o.ways[0].flow)
	}
}
