package meter

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/model/session"
)

// PrefetchCounts starts fetching what Report needs beyond the Meter itself.
func (m *Meter) PrefetchCounts() {
	if len(m.counts) > 0 {
		memory.PrefetchPart(unsafe.SliceData(m.counts), 0, uintptr(len(m.counts))*unsafe.Sizeof(session.Count{}))
	}
}
