// Package triage decides what is shed when a process has more packets than it can carry.
//
// Every copy of a packet has a rank, which each hop works out alike from the packet alone (rank.go). A process that
// is behind drops what has waited too long, the low ranks first, and remembers nothing of it. One that is offered more packets than
// it can carry (gauge.go) raises its level (governor.go). It tells its neighbours, and they then do not send what ranks below that.
// A call's origin holds it back once it is refused (call.go).
//
// Its types are pure: they are told the time.
package triage

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Level is the lowest rank that a process carries. It fits in seven bits.
type Level uint8

// The bands of ranks. Each ends where the next begins.
const (
	Data        Level = 0
	SecondLegs  Level = 16
	NewCalls    Level = session.FirstLegs
	Established Level = 56
	// unshed is the rank of notes, of emergency traffic, and of frames with no packet.
	unshed Level = session.NeverShed
	// highest leaves a few calls, whose count shows when there is room again.
	highest = unshed - 2
)

// String says what is shed at a level above zero.
func (l Level) String() string {
	switch {
	case l > Established:
		return "established calls, new calls, second legs and data"
	case l > NewCalls:
		return "new calls, second legs and data"
	case l > SecondLegs:
		return "second legs and data"
	}
	return "data"
}

const golden = 0x9e3779b1

// lotOf is the same for both directions of a call.
func lotOf(a, b session.Address) uint32 { return uint32(a^b) * golden }

// among returns the rank that a lot draws in a band.
func among(lot uint32, first, end Level) Level {
	return first + Level(uint64(lot)*uint64(end-first)>>32)
}

// RankOf returns the rank of the copy of a packet that takes one leg.
func RankOf(p *frame.Packet, leg session.Leg) Level {
	switch lot := lotOf(p.Source, p.Destination); {
	case p.Number == 0 || p.Emergency():
		return unshed
	case p.Class == frame.Data: // each packet draws anew, so that every stream slows a little
		return among(lot+uint32(p.Number)*golden, Data, SecondLegs)
	case leg == 0 && p.Unproved():
		return among(lot, NewCalls, Established)
	default:
		return RankOfCall(p.Source, p.Destination, leg)
	}
}

// RankOfCall returns the rank of one leg of an established call.
func RankOfCall(a, b session.Address, leg session.Leg) Level {
	if leg != 0 {
		return among(lotOf(a, b), SecondLegs, NewCalls)
	}
	return among(lotOf(a, b), Established, unshed)
}

// Sheds reports whether the copy of a packet that takes one leg is shed at this level.
func (l Level) Sheds(p *frame.Packet, leg session.Leg) bool { return l != 0 && RankOf(p, leg) < l }

// A packet that has waited too long for a process is dropped: first the second copies of voice, then data.
const (
	// Prompt is a wait for which nothing is dropped.
	Prompt = 60 * time.Millisecond
	// YieldAfter is the longest that data may wait, or a call that has come to a full shard.
	YieldAfter = 100 * time.Millisecond
	// LateAfter is the longest that an ordinary packet may wait. It rides out a stall.
	LateAfter = 150 * time.Millisecond
	// An emergency's may wait until it is of no use. A process that is far behind keeps its queue near LateAfter.
	emergencyLateAfter = 2 * LateAfter
)

// Hopeless reports whether any ordinary packet that has waited so long is dropped, so that it need not be read.
func Hopeless(waited time.Duration) bool { return waited > LateAfter }

// Late reports whether the copy of a packet that has waited so long is dropped. A note never is.
func Late(p *frame.Packet, leg session.Leg, waited time.Duration) bool {
	if waited <= Prompt || p.Number == 0 {
		return false
	}
	if p.Emergency() {
		return waited > emergencyLateAfter
	}
	return leg != 0 || Hopeless(waited) || p.Class == frame.Data && waited > YieldAfter
}
