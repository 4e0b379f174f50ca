package radio

import (
	"math/bits"
	"unsafe"

	"baton/internal/base/memory"
)

// A Window judges the last narrowWindow counters, and wideWindow once it has been widened.
const (
	narrowWindow = 64
	wideWords    = 16
	wideWindow   = narrowWindow + wideWords*64
)

// Window remembers which of the latest record counters have been seen. The zero Window has seen none.
type Window struct {
	high  uint32
	seen  uint64             // the lowest bit is for high
	older *[wideWords]uint64 // a ring, by counter, of those that have left seen; nil unless it has been widened
}

// High returns the highest counter seen.
func (w *Window) High() uint32 { return w.high }

// Widen suits the window to a stream of data, in which a record that is a little late is far behind.
func (w *Window) Widen() {
	if w.older == nil && w.high >= narrowWindow/2 {
		w.older = new([wideWords]uint64)
		w.closeOlder()
		w.seen |= ^uint64(0) << w.high // there are no counters before one
	}
}

// Prefetch starts bringing into the cache what the next counter needs of a window that has been widened.
func (w *Window) Prefetch() {
	if w.older != nil {
		at := uintptr((w.high-narrowWindow+1)/64%wideWords) * unsafe.Sizeof(w.older[0]) // the word that age writes
		memory.PrefetchPart(w.older, at, at+1)
	}
}

// Fresh records a counter, and reports whether it is certainly new.
func (w *Window) Fresh(counter uint32) bool {
	if counter > w.high {
		if w.older != nil {
			w.age(counter - w.high)
		}
		w.high, w.seen = counter, w.seen<<(counter-w.high)|1
		return true
	}
	word, bit := &w.seen, uint64(1)<<(w.high-counter)
	if w.high-counter >= narrowWindow {
		if w.older == nil || w.high-counter >= wideWindow {
			return false
		}
		word, bit = w.place(counter)
	}
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}

func (w *Window) place(counter uint32) (word *uint64, bit uint64) {
	return &w.older[counter/64%wideWords], 1 << (counter % 64)
}

// age moves to the ring the counters that leave seen when high rises by some.
func (w *Window) age(by uint32) {
	for step := by - min(by, wideWords*64); step < by; step++ {
		word, bit := w.place(w.high - narrowWindow + 1 + step)
		*word &^= bit
		if step < narrowWindow && w.seen>>(narrowWindow-1-step)&1 != 0 {
			*word |= bit
		}
	}
}

// Gaps returns how many counters below the highest would still be fresh. Counters begin at one.
func (w *Window) Gaps() int {
	gaps := bits.OnesCount64(^w.seen << (narrowWindow - min(w.high, narrowWindow)))
	if w.older != nil {
		for _, word := range w.older {
			gaps += bits.OnesCount64(^word)
		}
	}
	return gaps
}

// Close counts every counter up to the highest as seen.
func (w *Window) Close() {
	w.seen = ^uint64(0)
	if w.older != nil {
		w.closeOlder()
	}
}

func (w *Window) closeOlder() {
	for i := range w.older {
		w.older[i] = ^uint64(0)
	}
}
