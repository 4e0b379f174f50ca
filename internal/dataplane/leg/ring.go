package leg

import (
	"iter"
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// halfRingBytes is 40,000 frames of voice.
const halfRingBytes = 4 << 20

// Ring keeps copies of the latest frames, for KeepFor or until newer ones need the room.
// It fills two halves in turn, and allocates nothing once those have grown to the load.
type Ring struct {
	KeepFor      time.Duration
	older, newer halfRing
}

type halfRing struct {
	frames []Kept
	bytes  []byte
}

// Kept is what a Ring knows of a frame.
type Kept struct {
	At         mono.Time
	By         [session.Legs]session.NodeID // the replicas that it is kept for
	start, end uint32                       // in the bytes of its half
}

func (h *halfRing) clear() { h.frames, h.bytes = h.frames[:0], h.bytes[:0] }

// Clear forgets all.
func (r *Ring) Clear() {
	r.older.clear()
	r.newer.clear()
}

// Keep copies a frame.
func (r *Ring) Keep(at mono.Time, f *frame.Frame, by [session.Legs]session.NodeID) {
	h := &r.newer
	if len(h.frames) > 0 && (at.Sub(h.frames[0].At) >= r.KeepFor || len(h.bytes) >= halfRingBytes) {
		r.older, r.newer = r.newer, r.older
		h.clear()
	}
	start := len(h.bytes)
	h.bytes = append(f.AppendHeader(h.bytes), f.Packet.Bytes...)
	h.frames = append(h.frames, Kept{at, by, uint32(start), uint32(len(h.bytes))})
	memory.PrefetchBytes(h.bytes[len(h.bytes):min(len(h.bytes)+3*(len(h.bytes)-start), cap(h.bytes))]) // the room of the next few
}

// Latest returns the time of the last frame, or zero.
func (r *Ring) Latest() mono.Time {
	if n := len(r.newer.frames); n > 0 {
		return r.newer.frames[n-1].At
	}
	return 0
}

// All lists the frames that have not expired with their bytes, oldest first. The ring must keep no more meanwhile.
func (r *Ring) All(now mono.Time) iter.Seq2[*Kept, []byte] {
	return func(yield func(*Kept, []byte) bool) {
		for _, h := range [...]*halfRing{&r.older, &r.newer} {
			for i := range h.frames {
				if k := &h.frames[i]; now.Sub(k.At) < r.KeepFor && !yield(k, h.bytes[k.start:k.end]) {
					return
				}
			}
		}
	}
}
