package mesh

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A link has one queue, so frames that overfill it also delay and lose the messages: votes, leases, bars and handovers.
// Messages slow down for a queue, and calls cannot. So when the primary is full even without leg 1, the throttle
// limits leg 0 to less than the route delivers, and sheds the lowest ranks. The queue then empties, and the messages have room.
//
// overflow.go decides when to cut the limit. This file applies it.
const (
	// throttleStep is the span over which rates are measured: three frames of every call.
	throttleStep = 60 * time.Millisecond
	// A limit ends this long after the last queue, at most. It lets more through meanwhile, slowly at first, which finds any new room.
	throttleFor = 2 * time.Second
	// bulkShare is the most of the limit that Bulk may add while voice is shed. It would otherwise gain at every cut.
	bulkShare = 1.0 / 16
	// urgentShare is what Urgent may always add to the frames that pass.
	urgentShare = 1.0 / 8
	// thinWindow is the least that Bulk has on a link that frames have lately overfilled.
	thinWindow = minWindow / 4

	ranks = 128
)

// throttle limits the frames of leg 0 to one peer. It exists only while the primary may be short of room.
type throttle struct {
	overflow overflow

	// The present step: the bytes offered by rank, those that have passed, and those of leg 1 that have taken the primary too.
	stepAt        mono.Time
	bytes         [ranks]float32
	passed, mixed int

	bytesPerS float64        // that passed in the last step
	offered   [ranks]float32 // bytes a second, over the last few steps
	voiceFrom uint8          // the lowest rank that voice has had

	// Frames below level are shed. Of the data at level a part passes, and owed is the fraction of a frame that has yet to.
	level      uint8
	part, owed float32
}

// tendThrottle keeps a throttle on the primary for as long as that may be short of room.
// A limit passes to a new primary only behind a gate that is not open, which has found no route with room.
func (t *table) tendThrottle(now mono.Time) {
	h, crowded := t.throttle, t.gate.state != open
	switch {
	case !crowded && !t.primary.wasFull(now) && !t.primary.mayQueue(now) && (!h.limits(now) && !h.cutsVoice(now) || h.overflow.route != t.primary):
		t.throttle = nil
		return
	case h == nil, !crowded && h.overflow.route != t.primary:
		t.throttle = &throttle{stepAt: now, voiceFrom: ranks - 1, part: 1}
	}
	t.throttle.overflow.watch(t.primary)
}

// throttled reports whether r has been limited since leg 1 found room. It then has no queue to show that it is full.
func (t *table) throttled(now mono.Time, r *route) bool {
	h := t.throttle
	return h.sheds(now) && h.overflow.route == r && h.overflow.cutAt > t.gate.since.Add(reopening)
}

// cutsVoice reports whether a limit would apply to voice. h may be nil.
func (h *throttle) cutsVoice(now mono.Time) bool { return h != nil && h.overflow.cutsVoice(now) }

// limits reports whether there is a limit. h may be nil.
func (h *throttle) limits(now mono.Time) bool { return h != nil && h.overflow.limits(now) }

// sheds reports whether the limit leaves no room for some frames. h may be nil.
func (h *throttle) sheds(now mono.Time) bool { return h.limits(now) && (h.level > 0 || h.part < 1) }

// callsShedBelow returns the throttle's level if some calls have neither leg, or else zero. The peer is told,
// and sheds the same calls: half a call is of no use, and would take the place of a whole one.
func (t *table) callsShedBelow(now mono.Time) uint8 {
	if h := t.throttle; h.limits(now) && h.level > h.voiceFrom && t.gate.state != open {
		return h.level
	}
	return 0
}

// bulkWindow returns the most that Bulk may have in flight, for a pacer with that floor. h may be nil.
func (h *throttle) bulkWindow(now mono.Time, floor int) int {
	switch {
	case h.limits(now) && h.cutsVoice(now):
		return max(int(h.overflow.bytesPerS*bulkShare*h.overflow.route.roundTrip.Seconds()), floor)
	case h != nil && floor == minWindow && within(now, h.overflow.spilledAt, rebaseLossy):
		// Admission fills a thin link nearly to its limit. A burst would overflow it before its own round trip showed a queue.
		return max(int(h.bytesPerS*urgentShare*h.overflow.route.roundTrip.Seconds()), thinWindow)
	}
	return math.MaxInt
}

// urgentWindow returns what Urgent may have in flight, however long the queue is. The frames make that queue, and do not yield to it at once. h may be nil.
func (h *throttle) urgentWindow() int {
	if h == nil {
		return urgentWindow
	}
	return max(urgentWindow, int(h.bytesPerS*urgentShare*h.overflow.route.roundTrip.Seconds()))
}

// admit reports whether a frame may pass. All the frames of a call have one rank, so it passes whole or not at all.
// No frames are offered below the peer's level.
func (h *throttle) admit(now mono.Time, c session.Carriage, size int, peerLevel uint8) bool {
	if now.Sub(h.stepAt) >= throttleStep {
		h.step(now, peerLevel)
	}
	rank := min(c.Rank, ranks-1)
	h.bytes[rank] += float32(size)
	if c.Voice {
		h.voiceFrom = min(h.voiceFrom, rank)
	}
	switch {
	case rank < h.level:
		return false
	case rank == h.level && !c.Voice:
		h.owed += h.part
		if h.owed < 1 {
			return false
		}
		h.owed--
	}
	h.passed += size
	return true
}

// step ends a step, and sets the level for the next.
func (h *throttle) step(now mono.Time, peerLevel uint8) {
	seconds := now.Sub(h.stepAt).Seconds()
	h.bytesPerS = float64(h.passed) / seconds
	h.overflow.sent(span{h.stepAt, now, h.bytesPerS, float64(h.mixed) / seconds})
	for rank := peerLevel; rank < ranks; rank++ { // the others will be back when the peer has room
		h.offered[rank] += (h.bytes[rank]/float32(seconds) - h.offered[rank]) / 2
	}
	h.stepAt, h.bytes, h.passed, h.mixed = now, [ranks]float32{}, 0, 0
	h.setLevel(now)
}

// take learns from one entry of a report.
func (h *throttle) take(now mono.Time, r *route, e entry) {
	if r == h.overflow.route && h.overflow.take(now, e) {
		h.setLevel(now)
	}
}

// setLevel keeps the highest ranks that fit. The limit grows by a share of what is offered, and is cut
// by a share of what passes, so the senders that have one link come to keep like shares of their calls.
func (h *throttle) setLevel(now mono.Time) {
	h.level, h.part = 0, 1
	if !h.limits(now) {
		return
	}
	var all float32
	for _, rate := range h.offered {
		all += rate
	}
	age := float32(now.Sub(h.overflow.queuedAt)) / float32(h.overflow.lasting())
	room := float32(h.overflow.bytesPerS) + all*age*age*age
	spared := uint8(session.NeverShed)
	if !h.overflow.cutsVoice(now) {
		spared = min(spared, h.voiceFrom)
	}
	for i := range uint8(ranks) {
		rank := ranks - 1 - i
		switch rate := h.offered[rank]; {
		case rank >= spared || rate <= max(room, 0):
			room -= rate
		case rank >= h.voiceFrom:
			h.level = rank + 1
			return
		default:
			h.level, h.part = rank, max(room, 0)/max(rate, 1)
			return
		}
	}
}
