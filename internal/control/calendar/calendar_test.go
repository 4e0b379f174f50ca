package calendar

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/base/mono"
)

const start = 1_800_000_000_000

func truth(now mono.Time) int64 { return start + now.Sub(0).Milliseconds() }

func TestAStepIsBelievedOnlyOnceItHasHeld(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Second, -2 * time.Second, 3 * time.Hour, -3 * time.Hour} {
		now := mono.Time(0)
		c := New(now, truth(now), 1)
		hold := func(ahead, d time.Duration) time.Duration {
			for end := now.Add(d); now < end; {
				now = now.Add(time.Second)
				c.Observe(now, truth(now)+ahead.Milliseconds())
			}
			return time.Duration(c.Agreed(now)-truth(now)) * time.Millisecond
		}
		for _, ahead := range []time.Duration{by, 0, by, 2 * by} {
			if off := hold(ahead, StepHolds-time.Second); off != 0 {
				t.Fatalf("a short step of %v moves the time by %v", ahead, off)
			}
		}
		if off := hold(by, StepHolds+time.Second); off != by {
			t.Errorf("a lasting step of %v moves the time by %v", by, off)
		}
	}
}

func TestASlewedClockIsFollowed(t *testing.T) {
	c := New(0, start, 1)
	for second := range int64(100) {
		c.Observe(mono.Time(second*1e9), start+second*1080)
	}
	if got, want := c.Own(99e9), int64(start+99*1080); got != want {
		t.Errorf("it reads %d, want %d", got, want)
	}
}

func TestAMinorityOfClocksCannotMoveTheAgreedTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := rapid.IntRange(1, 7).Draw(t, "replicas")
		errors := make([]int64, replicas)
		for i := range (replicas - 1) / 2 {
			errors[i] = rapid.Int64Range(-1e9, 1e9).Draw(t, "error")
		}
		errors = rapid.Permutation(errors).Draw(t, "errors")
		c := New(0, start+errors[0], replicas)
		for i := 1; i < replicas; i++ {
			c.Hear(0, i, start+errors[i])
			if c.HasMajority() != (2*(i+1) > replicas) || c.HasMajority() && c.Agreed(0) > start {
				t.Fatalf("with %v of %d, it agrees on %d", slices.Clone(errors[:i+1]), replicas, c.Agreed(0)-start)
			}
		}
		if later := mono.Time(time.Hour); c.Agreed(later) != truth(later) {
			t.Fatalf("it is %d ms out", c.Agreed(later)-truth(later))
		}
	})
}
