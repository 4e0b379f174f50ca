// Package mono is the monotonic time that every protocol decision uses.
// State machines are handed a Time; only the loops that drive them call Now.
package mono

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Time is nanoseconds on the machine's monotonic clock. Processes on one
// machine agree on it; times from different machines are unrelated.
type Time int64

// Never is later than every other Time.
const Never Time = math.MaxInt64

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

var started, startedAt = origin()

func origin() (time.Time, Time) {
	var ts unix.Timespec
	now := time.Now()
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts); err != nil {
		panic("mono: no monotonic clock: " + err.Error())
	}
	return now, Time(ts.Nano())
}

// Now reads the clock.
func Now() Time { return startedAt.Add(time.Since(started)) }
