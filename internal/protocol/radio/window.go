package radio

const windowSize = 64

// Window remembers which of the last 64 record counters have been seen. The zero Window has seen none.
type Window struct {
	high uint32
	seen uint64
}

// High returns the highest counter seen.
func (w *Window) High() uint32 { return w.high }

// Fresh records a counter, and reports whether it is certainly new.
func (w *Window) Fresh(counter uint32) bool {
	if counter > w.high {
		w.high, w.seen = counter, w.seen<<(counter-w.high)|1
		return true
	}
	behind := w.high - counter
	bit := uint64(1) << behind
	fresh := behind < windowSize && w.seen&bit == 0
	w.seen |= bit
	return fresh
}

// Close counts every counter up to the highest as seen.
func (w *Window) Close() { w.seen = ^uint64(0) }
