package mono

import "time"

const (
	// mostLateness is the most that is remembered. Anything longer is an outage.
	mostLateness = 300 * time.Millisecond
	// Lateness is forgotten in so many times its own length.
	forgottenIn = 8
)

// Lateness is the most by which something has lately been late. Its zero value is none.
type Lateness struct {
	by time.Duration
	at Time
}

// Take notes that it is late by so much now.
func (l *Lateness) Take(now Time, by time.Duration) {
	if by > l.Lately(now) {
		l.by, l.at = min(by, mostLateness), now
	}
}

// Lately returns what has not been forgotten.
func (l *Lateness) Lately(now Time) time.Duration {
	return max(l.by-now.Sub(l.at)/forgottenIn, 0)
}
