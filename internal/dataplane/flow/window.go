// Package flow makes copies of a packet harmless. A flow is the packets of one
// class from one origin to one incarnation of a last receiver. The origin numbers each packet
// once, and the receiver takes the first copy of each number and no other. So
// any hop may copy a packet, and the receiver's count is what was delivered.
//
// Its types are pure, and allocate only when a flow begins.
package flow

import (
	"baton/internal/base/replay"
	"baton/internal/protocol/frame"
)

// The words of a window's ring. A call has few packets in flight, and its window lies in one cache line.
const (
	shortWords = 4
	longWords  = 16
)

// Window remembers which of a flow's latest numbers have been taken. The zero Window is a short one.
type Window struct {
	high  frame.Number
	short [shortWords]uint64
	long  *[longWords]uint64 // used in its place, if it is not nil
}

// NewLongWindow returns a window that is fit for data.
func NewLongWindow() Window { return Window{long: new([longWords]uint64)} }

// Packets returns how far behind the highest number a packet may still be taken.
func (w *Window) Packets() frame.Number { return frame.Number(w.ring().Reach()) }

// Reach returns the Packets of an Inbound's window for a class.
func Reach(class frame.Class) frame.Number {
	words := frame.Number(shortWords)
	if class == frame.Data {
		words = longWords
	}
	return (words - 1) * 64
}

func (w *Window) ring() replay.Ring {
	if w.long != nil {
		return w.long[:]
	}
	return w.short[:]
}

func (w *Window) tooOld(n frame.Number) bool { return n <= w.high && w.high-n >= w.Packets() }

// Has reports whether a number counts as taken.
func (w *Window) Has(n frame.Number) bool { return w.ring().Has(uint64(w.high), uint64(n)) }

// Take records a number that Has denies.
func (w *Window) Take(n frame.Number) {
	w.ring().Take(uint64(w.high), uint64(n))
	w.high = max(w.high, n)
}

// Latest returns the highest number taken, and a bit for it and each of the 63 before it.
func (w *Window) Latest() (high frame.Number, taken uint64) {
	for behind := range min(w.high, 64) {
		if w.Has(w.high - behind) {
			taken |= 1 << behind
		}
	}
	return w.high, taken
}

// Merge records what another window's Latest returned.
func (w *Window) Merge(high frame.Number, taken uint64) {
	for behind := range min(high, 64) {
		if taken>>behind&1 != 0 && !w.Has(high-behind) {
			w.Take(high - behind)
		}
	}
}
