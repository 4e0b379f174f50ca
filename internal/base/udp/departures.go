package udp

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
)

const (
	// rememberedTurns last for longer than a round trip.
	rememberedTurns = 1024
	// steadyGap is one and a half times that between two frames of a call.
	steadyGap = 30 * time.Millisecond
)

// Departures is when a loop's last turns have left.
type Departures struct {
	turns       []departure
	steadySince mono.Time
}

type departure struct{ endedAt, leftAt mono.Time }

// Note takes each turn that has datagrams, in order.
func (d *Departures) Note(endedAt, leftAt mono.Time) {
	if _, last := d.Steady(); leftAt.Sub(last) > steadyGap {
		d.steadySince = leftAt
	}
	if len(d.turns) == 2*rememberedTurns {
		d.turns = slices.Delete(d.turns, 0, rememberedTurns)
	}
	d.turns = append(d.turns, departure{endedAt, leftAt})
}

// HeldFor returns how long a datagram that was queued at some time has waited to leave, or zero if that is not known.
func (d *Departures) HeldFor(queuedAt mono.Time) time.Duration {
	i, _ := slices.BinarySearchFunc(d.turns, queuedAt, func(turn departure, at mono.Time) int { return cmp.Compare(turn.endedAt, at) })
	if i == 0 || i == len(d.turns) { // the first may follow its turn
		return 0
	}
	return d.turns[i].leftAt.Sub(queuedAt)
}

// Steady returns the latest time in which turns have left without a break.
func (d *Departures) Steady() (since, until mono.Time) {
	if len(d.turns) == 0 {
		return 0, 0
	}
	return d.steadySince, d.turns[len(d.turns)-1].leftAt
}
