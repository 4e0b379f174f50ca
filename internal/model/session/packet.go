package session

import (
	"encoding/binary"

	"baton/internal/base/wire"
)

// Packet is an IPv4 packet.
type Packet []byte

const (
	ipv4HeaderBytes     = 20
	expeditedForwarding = 46
)

// Valid reports whether p is IPv4 and fits the MTU. The other methods need that.
func (p Packet) Valid() bool { return len(p) >= ipv4HeaderBytes && len(p) <= MTU && p[0]>>4 == 4 }

// Voice reports whether p is marked Expedited Forwarding (RFC 3246).
func (p Packet) Voice() bool { return p[1]>>2 == expeditedForwarding }

// Source returns the sender's address.
func (p Packet) Source() Address { return Address(binary.BigEndian.Uint32(p[12:])) }

// Destination returns the receiver's address.
func (p Packet) Destination() Address { return Address(binary.BigEndian.Uint32(p[16:])) }

// Number is a packet's place in its origin's sequence, by which copies are
// recognised. Origins start at random. Zero marks a packet that is never copied.
type Number uint32

// Next returns the following number, skipping zero.
func (n Number) Next() Number { return max(n+1, 1) }

// After reports whether n follows m, allowing for wrap-around.
func (n Number) After(m Number) bool { return int32(n-m) > 0 }

// Window remembers which of the last 64 values of a counter have been seen.
type Window struct {
	high uint32
	seen uint64
}

const (
	windowSize = 64
	// A number this far behind the window comes from another origin.
	otherOrigin = 1 << 16
)

// WindowUpTo returns a window in which n and all before it have been seen.
func WindowUpTo(n Number) Window { return Window{uint32(n), ^uint64(0)} }

// High returns the highest number seen.
func (w *Window) High() Number { return Number(w.high) }

// Fresh records a message counter and reports whether it is certainly new.
func (w *Window) Fresh(counter uint32) bool {
	if counter > w.high {
		w.high, w.seen = counter, w.seen<<(counter-w.high)|1
		return true
	}
	return w.mark(w.high - counter)
}

// First records a packet's number and reports whether no copy of it is known.
func (w *Window) First(n Number) bool {
	behind := w.high - uint32(n)
	switch {
	case n == 0:
		return true
	case w.seen == 0:
		*w = Window{uint32(n), 1}
	case behind < windowSize:
		return w.mark(behind)
	case behind >= otherOrigin:
		w.high, w.seen = uint32(n), w.seen<<-behind|1
	}
	return true
}

// Lacks reports whether a number has certainly not been seen.
func (w *Window) Lacks(n Number) bool {
	if behind := w.high - uint32(n); behind < windowSize {
		return w.seen>>behind&1 == 0
	}
	return *w == Window{} || n.After(w.High())
}

// Has reports whether a number has certainly been seen.
func (w *Window) Has(n Number) bool { return w.seen>>(w.high-uint32(n))&1 != 0 }

// Merge records the numbers that another window has, oldest first.
func (w *Window) Merge(other Window) {
	for behind := windowSize - 1; behind >= 0; behind-- {
		if n := other.High() - Number(behind); other.Has(n) {
			w.First(n)
		}
	}
}

// Take forgets a number, and reports whether it was remembered.
func (w *Window) Take(n Number) bool {
	bit := uint64(1) << (w.high - uint32(n))
	had := w.seen&bit != 0
	w.seen &^= bit
	return had
}

// Code implements wire.Coder.
func (w *Window) Code(c *wire.Codec) {
	wire.Int(c, &w.high)
	wire.Int(c, &w.seen)
}

func (w *Window) mark(behind uint32) bool {
	bit := uint64(1) << behind
	fresh := behind < windowSize && w.seen&bit == 0
	w.seen |= bit
	return fresh
}
