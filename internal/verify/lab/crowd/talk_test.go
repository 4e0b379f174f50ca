package crowd

import (
	"math"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/history"
)

func TestATalkerSpeaksForItsShareAndIsNeverQuietForLong(t *testing.T) {
	const turns = 100_000
	for _, share := range []float64{0.05, 0.48, 0.99, 1} {
		talker, spoken := newTalk(share, 12345), 0
		for turn := range uint64(turns) {
			if talker.bytesAt(turn) == voiceBytes {
				spoken++
			}
			if unsent := talker.unsentAfter(turn); unsent >= pauseEvery {
				t.Fatalf("%d turns in a row have no frame", unsent)
			}
		}
		if got := float64(spoken) / turns; math.Abs(got-share) > 0.01 {
			t.Errorf("it speaks for %.3f of the time, and should for %v", got, share)
		}
	}
}

func TestAPauseIsNoSilenceButALateFrameAfterItIs(t *testing.T) {
	const late = 7 * time.Millisecond
	began := mono.Time(time.Hour)
	s := stream{live: true, answered: true, last: began, unsent: pauseEvery - 1}
	next := began.Add(pauseEvery*history.FrameSpacing + late)
	s.hearUnsent(next, nil)
	s.hear(next, nil)
	if s.longest != history.FrameSpacing+late {
		t.Errorf("the silence is %v", s.longest)
	}
}

func TestAPauseCountsTowardsASilenceThatDropsTheCall(t *testing.T) {
	began := mono.Time(time.Hour)
	s := stream{live: true, answered: true, last: began, unsent: pauseEvery - 1}
	s.hearUnsent(began.Add(history.DropSilence+time.Millisecond), nil)
	if s.last != began {
		t.Errorf("%v of the silence count as heard", s.last.Sub(began))
	}
}
