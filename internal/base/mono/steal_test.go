package mono_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
)

// robbedLoop works and sleeps in turn for 20 s, on a machine that loses a share of its time in pieces of about that length.
func robbedLoop(share float64, piece, work, sleep time.Duration) mono.Steal {
	var meter mono.StealMeter
	random := rand.New(rand.NewPCG(1, 2))
	about := func(d time.Duration) time.Duration { return d/2 + time.Duration(random.Int64N(int64(d))) }
	var now, from, until mono.Time // the next piece
	pass := func(d time.Duration) {
		for now = now.Add(d); now >= from; until = from.Add(about(piece)) {
			now, from = max(now, until), until.Add(about(time.Duration(float64(piece)*(1-share)/share)))
		}
	}
	for now < mono.Time(20*time.Second) {
		pass(work)
		sleptAt := now
		pass(sleep)
		meter.Woke(now, sleptAt, sleptAt.Add(sleep))
	}
	return meter.Steal()
}

func TestStealIsMeasuredAlikeHoweverBusyTheLoopIs(t *testing.T) {
	const ms = time.Millisecond
	for _, percent := range []int{2, 20, 50} {
		for _, piece := range []time.Duration{10 * ms, 60 * ms} {
			for _, loop := range [][2]time.Duration{{ms / 10, 2 * ms}, {2 * ms, ms}, {ms / 10, 20 * ms}} {
				got := int(robbedLoop(float64(percent)/100, piece, loop[0], loop[1]))
				if got < percent*2/3-2 || got > percent*4/3+4 {
					t.Errorf("%d%% in pieces of %v is measured as %d%% by a loop that works and sleeps for %v", percent, piece, got, loop)
				}
			}
		}
	}
}

func TestOnePauseMakesNoMachineSlow(t *testing.T) {
	var meter mono.StealMeter
	meter.Woke(mono.Time(time.Hour), 0, mono.Time(time.Second))
	if steal := meter.Steal(); steal == 0 || steal >= mono.MuchSteal {
		t.Errorf("it counts for %d%%", steal)
	}
}

func TestALoopThatNeverSleepsKeepsItsMeasure(t *testing.T) {
	var meter mono.StealMeter
	var now mono.Time
	for range 100 {
		now = now.Add(40 * time.Millisecond)
		meter.Woke(now, now.Add(-20*time.Millisecond), now.Add(-10*time.Millisecond))
	}
	before := meter.Steal()
	for range 10_000 {
		now = now.Add(5 * time.Millisecond)
		meter.Woke(now, now, now.Add(-time.Millisecond))
	}
	if meter.Steal() != before || before < mono.MuchSteal {
		t.Errorf("it has gone from %d%% to %d%%", before, meter.Steal())
	}
}
