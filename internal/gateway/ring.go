package gateway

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

// ring keeps copies of the latest frames, for keepFor or until newer ones need the room.
// It fills two halves in turn, and allocates nothing once those have grown to the load.
type ring struct {
	keepFor      time.Duration
	older, newer halfRing
}

type halfRing struct {
	frames []keptFrame
	bytes  []byte
}

type keptFrame struct {
	at         mono.Time
	by         [session.Legs]session.NodeID // the anchor replicas that it is kept for
	start, end uint32                       // in the bytes of its half
}

func (h *halfRing) clear() { h.frames, h.bytes = h.frames[:0], h.bytes[:0] }

func (r *ring) clear() {
	r.older.clear()
	r.newer.clear()
}

func (r *ring) keep(at mono.Time, f *frame.Frame, by [session.Legs]session.NodeID) {
	h := &r.newer
	if len(h.frames) > 0 && (at.Sub(h.frames[0].at) >= r.keepFor || len(h.bytes) >= halfRingBytes) {
		r.older, r.newer = r.newer, r.older
		h.clear()
	}
	start := len(h.bytes)
	h.bytes = append(f.AppendHeader(h.bytes), f.Packet.Bytes...)
	h.frames = append(h.frames, keptFrame{at, by, uint32(start), uint32(len(h.bytes))})
	memory.PrefetchBytes(h.bytes[len(h.bytes):min(len(h.bytes)+3*(len(h.bytes)-start), cap(h.bytes))]) // the room of the next few
}

// latest returns the time of the last frame, or zero.
func (r *ring) latest() mono.Time {
	if n := len(r.newer.frames); n > 0 {
		return r.newer.frames[n-1].at
	}
	return 0
}

// all lists the frames that have not expired with their bytes, oldest first. The ring must keep no more meanwhile.
func (r *ring) all(now mono.Time) iter.Seq2[*keptFrame, []byte] {
	return func(yield func(*keptFrame, []byte) bool) {
		for _, h := range [...]*halfRing{&r.older, &r.newer} {
			for i := range h.frames {
				if k := &h.frames[i]; now.Sub(k.at) < r.keepFor && !yield(k, h.bytes[k.start:k.end]) {
					return
				}
			}
		}
	}
}
