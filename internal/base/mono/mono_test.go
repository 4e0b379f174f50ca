package mono

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The two monotonic clocks of a machine part as soon as it has ever been slewed.
func TestNowIsTheClockThatNothingSlews(t *testing.T) {
	raw := func() Time {
		var ts unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
			t.Fatal(err)
		}
		return Time(ts.Nano()).Add(machine.total())
	}
	if before, now, after := raw(), Now(), raw(); now < before || now > after {
		t.Errorf("it reads %d, between %d and %d", now, before, after)
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
