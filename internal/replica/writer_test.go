package replica

import (
	"testing"

	"baton/internal/base/chunk"
)

// Bug 215. A start applies the whole log, so pages that a home keeps for long must add little to it.
func TestPagesLengthenTheLogLessThanTablesDo(t *testing.T) {
	r := &Replica{cfg: Config{LogBytes: 100, Count: 1}}
	r.writer.snapshotted(chunk.List(make([]byte, 1000), make([]byte, 4000), make([]byte, 4000)))
	for logged, want := range map[int]bool{4000: false, 4001: true} {
		r.writer.sinceSnapshot = logged
		if r.diskNeedsSnapshot() != want {
			t.Errorf("after %d bytes a snapshot is due: %v", logged, !want)
		}
	}
}
