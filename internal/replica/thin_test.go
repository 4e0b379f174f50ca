package replica_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/replica/memdisk"
)

// thinLink has the bulk messages to a replica share a link that keeps their order. Every 10 s it carries nothing for a while.
func (w *world) thinLink(to, bitsPerS int, dropout time.Duration) (carried *int) {
	carried = new(int)
	var freeAt time.Duration
	w.intercept = func(m message) bool {
		if m.to != to {
			return false
		}
		at := w.now
		if m.bulk {
			*carried += len(m.data)
			start := max(freeAt, w.now)
			freeAt = start + time.Duration(len(m.data))*8*time.Second/time.Duration(bitsPerS)
			freeAt += dropout * (freeAt/(10*time.Second) - start/(10*time.Second))
			at = freeAt
		}
		w.after(at-w.now+10*ms, func() { w.deliver(m) })
		return true
	}
	return carried
}

func TestAnEmptyReplicaBehindAThinLinkCopiesEachByteOnce(t *testing.T) {
	const megabyte = 1 << 20
	for _, c := range []struct {
		snapshot, log, bitsPerS int
		dropout                 time.Duration
		wiped                   bool
	}{
		{26 * megabyte, 20 * megabyte, 20e6, 700 * ms, true},
		{26 * megabyte, 20 * megabyte, 3e6, 0, true},
		{0, megabyte * 3 / 4, 500e3, 0, true},
		{0, megabyte * 3 / 4, 500e3, 0, false}, // it was only cut off, so Raft brings it up to date
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := running(t, 3, func(w *world) { w.ballast = c.snapshot })
			w.isolate(2, !c.wiped)
			w.commit(t, c.log/(megabyte/4), megabyte/4)
			w.run(time.Minute)
			w.isolate(2, false)
			carried, bytes := w.thinLink(2, c.bitsPerS, c.dropout), max(c.snapshot, c.log)
			if c.wiped {
				w.nodes[2].kill()
				w.nodes[2].replaceDisk(new(memdisk.Disk))
				w.nodes[2].start(false)
			}
			need := time.Duration(bytes) * 8 * time.Second / time.Duration(c.bitsPerS)
			took := w.within(t, 2*need, "recover", func() bool { return w.nodes[2].count == uint64(len(w.history)) && w.nodes[2].forwards() })
			if w.run(need); *carried < bytes || *carried > bytes*21/20 {
				t.Errorf("%d bytes were sent for %d", *carried, bytes)
			}
			t.Logf("it took %v, where the bytes need %v", took, need)
		})
	}
}
