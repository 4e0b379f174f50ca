package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/protocol/frame"
)

// A phone that is slowed still runs up a debt at its home if its radio loses over a fifth. A packet that is sent again is worth nothing to
// a liar, who has it, and is another chance for a bad radio. So a slowed flood sends each packet several times, in place of those
// that follow it, and counts it once. The number follows the share that the phone admits.

const (
	maxCopies = 32
	// That share is judged on so many packets.
	judgedOn = 24
	// A packet after so long a pause is of no flood, and does not make way for a repeat.
	floodGap = 100 * time.Millisecond
)

// repeater decides how often each data packet goes to a slowed phone. A Meter has one from when its phone has denied much of the
// downlink, until the phone has since taken as much.
//
// Invariant: copies is at most maxCopies, and a packet is counted as sent once, however many copies go.
type repeater struct {
	copies, owed   int    // of each packet, or zero while it is not slowed; and those that the last has yet to have
	arrears        uint64 // the most that it has to work off
	size           int
	sentAt         mono.Time
	packets        int    // since the last judgement
	sent, received uint64 // at that judgement
	kept           frame.Frame
	wasShort       bool
}

func (r *repeater) active() bool { return r != nil && r.copies > 0 }

// due reports whether the last packet goes again in place of one that has come now.
func (r *repeater) due(now mono.Time) bool {
	return r != nil && r.owed > 0 && now.Sub(r.sentAt) < floodGap
}

// send notes a packet of data, or a repeat in its place.
func (r *repeater) send(now mono.Time, size int) {
	if r.due(now) {
		r.owed--
	} else {
		r.owed, r.size = r.copies-1, size
		r.packets++
	}
	r.sentAt = now
}

// judge follows a report, with all the bytes that have been sent and admitted.
func (r *repeater) judge(sent, received uint64) {
	if r.packets < judgedOn {
		return
	}
	offered, taken := sent-r.sent, received-min(r.received, received)
	short := taken+taken/deniedOneIn < offered
	switch {
	case taken == 0: // no number would help
		r.copies = 1
	case short && r.wasShort: // once may be the end of a fade
		r.copies = min(r.copies+r.copies/2+1, maxCopies)
	case taken+offered/20 >= offered:
		r.copies = max(r.copies/2, 1)
	}
	r.packets, r.sent, r.received, r.wasShort = 0, sent, received, r.wasShort || short && taken > 0
}

// admitsRepeat takes a repeat out of the slowed rate, and out of nothing that the phone pays for.
func (m *Meter) admitsRepeat(now mono.Time) bool {
	return !m.Dry() && !m.profile.Barred && m.policy.slowed.Allows(now, flow.Cost(m.repeater.size, slowedBitsPerS), dataBurst)
}

// Keep follows a frame that Downlink has carried.
func (m *Meter) Keep(f *frame.Frame) {
	if r := m.repeater; r != nil && r.owed > 0 && f.Packet.Class == frame.Data {
		room := r.kept.Packet.Bytes[:0]
		r.kept = frame.Frame{Origin: f.Origin, Packet: f.Packet}
		r.kept.Packet.Bytes = append(room, f.Packet.Bytes...)
	}
}

// Kept returns the frame to send when the outcome is Repeated.
func (m *Meter) Kept() *frame.Frame { return &m.repeater.kept }
