package mono

import "time"

// Steal is the percentage of its time for which a process wants a processor and has none: its hypervisor or its neighbours have taken that.
type Steal uint8

// MuchSteal is the least that makes a machine slow.
const MuchSteal Steal = 12

// FarAbove reports whether a machine is plainly slower than another. Noise does not make it so, however much both lose.
func (s Steal) FarAbove(other Steal) bool { return int(s) >= 2*int(other)+int(MuchSteal) }

// StillAbove is FarAbove with half the margin. Work that has left a machine for being far slower stays away while this holds.
func (s Steal) StillAbove(other Steal) bool { return 2*int(s) >= 3*int(other)+int(MuchSteal) }

const (
	stealRemembered = 4 * time.Second
	// A wake-up is late after wakeSlack.
	wakeSlack = 2 * time.Millisecond
	// One wake-up tells of no more than the last sleepWeight of its sleep, and counts for at most stallWeight of lateness.
	// The share is of at least leastWatched, so a single pause of any length stays under MuchSteal.
	sleepWeight, stallWeight = 15 * time.Millisecond, 100 * time.Millisecond
	leastWatched             = time.Second
)

// StealMeter measures Steal by how late a loop wakes. The loop's own work is no part of that, so a busy
// loop can be compared with an idle one. One that never sleeps keeps its last measure.
type StealMeter struct {
	lost, watched time.Duration // fading sums
	at            Time
}

// Woke takes a loop's sleep, which was to end at due.
func (m *StealMeter) Woke(now, sleptAt, due Time) {
	if due <= sleptAt {
		return
	}
	passed := min(now.Sub(m.at), sleepWeight+stallWeight)
	m.lost, m.watched, m.at = m.lost-m.lost*passed/stealRemembered, m.watched-m.watched*passed/stealRemembered, now
	late := max(now.Sub(due), 0)
	weight := min(min(now, due).Sub(sleptAt), sleepWeight) + min(late, stallWeight)
	m.watched += weight
	if late > wakeSlack {
		m.lost += weight
	}
}

// Steal returns the measure of the last few seconds.
func (m *StealMeter) Steal() Steal { return Steal(100 * m.lost / max(m.watched, leastWatched)) }
