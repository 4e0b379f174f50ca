// Package mono is the monotonic time that every protocol decision uses.
// State machines are handed a Time; only the loops that drive them call Now.
package mono

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Time is nanoseconds on the machine's raw monotonic clock, and of its suspends. Processes on one
// machine agree on it; times from different machines are unrelated.
type Time int64

// Never is later than every other Time.
const Never Time = math.MaxInt64

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Now reads the clock. It is the oscillator's own, since leases need clocks whose rates agree to 0.1%,
// and NTP may slew the ordinary monotonic clock, which Go's is, by 8%.
func Now() Time { return read(unix.CLOCK_MONOTONIC_RAW).Add(machine.total()) }

func read(clock uintptr) Time {
	var ts unix.Timespec
	if readQuickly(clock, &ts) {
		return Time(ts.Nano())
	}
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&ts)), 0)
	if errno != 0 {
		panic("mono: a clock cannot be read: " + errno.Error())
	}
	return Time(ts.Nano())
}
