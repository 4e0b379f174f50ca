package mono

import "time"

// driftMicrosPerMs is how fast the least delay is let rise. It outruns clocks and orbits.
const driftMicrosPerMs = 2

// Micros returns the low bits of a time in microseconds, as a sender puts it in a datagram.
func (t Time) Micros() uint32 { return uint32(t / Time(time.Microsecond)) }

// Lateness tells how much longer a datagram has taken than the quickest from the same sender.
// The offset between the two clocks is unknown, but is the same in both, and cancels.
type Lateness struct {
	quickest uint32 // this clock at the arrival less the sender's at the departure, in microseconds
	seenAtMs uint32 // zero until there has been one
}

// Of returns the lateness of a datagram that left at sentMicros on its sender's clock.
func (l *Lateness) Of(now Time, sentMicros uint32) time.Duration {
	took, nowMs := now.Micros()-sentMicros, uint32(now/Time(time.Millisecond))|1
	lateMicros := int64(int32(took-l.quickest)) - driftMicrosPerMs*int64(nowMs-l.seenAtMs)
	if l.seenAtMs == 0 || lateMicros < 0 {
		l.quickest, l.seenAtMs = took, nowMs
		return 0
	}
	return time.Duration(lateMicros) * time.Microsecond
}
