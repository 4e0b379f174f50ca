package crowd

import (
	"maps"
	"math"
	"slices"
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
	s := stream{live: true, answered: true, last: began, unsentUntil: began.Add((pauseEvery - 1) * history.FrameSpacing)}
	next := began.Add(pauseEvery*history.FrameSpacing + late)
	s.hearUnsent(next, nil)
	s.hear(next, nil)
	if s.longest != history.FrameSpacing+late {
		t.Errorf("the silence is %v", s.longest)
	}
}

func TestAPauseCountsTowardsASilenceThatDropsTheCall(t *testing.T) {
	began := mono.Time(time.Hour)
	s := stream{live: true, answered: true, last: began, unsentUntil: began.Add((pauseEvery - 1) * history.FrameSpacing)}
	s.hearUnsent(began.Add(history.DropSilence+time.Millisecond), nil)
	if s.last != began {
		t.Errorf("%v of the silence count as heard", s.last.Sub(began))
	}
}

// longestSilence plays a stream's frames to a crowd, from the first turn after which the next few frames are so many turns apart.
// Each comes so late, or with a negative delay never.
func longestSilence(apart []uint64, delays ...time.Duration) (longest time.Duration) {
	talker, first := newTalk(0.48, 12345), uint64(1000)
	turns := func() (turns []uint64) {
		turns = append(turns, first)
		for i, step := range apart {
			if talker.bytesAt(first) == 0 || uint64(talker.unsentAfter(turns[i]))+1 != step {
				return nil
			}
			turns = append(turns, turns[i]+step)
		}
		return turns
	}
	for turns() == nil {
		first++
	}
	dueAt := func(turn uint64) mono.Time { return mono.Time(time.Duration(turn) * history.FrameSpacing) }
	arrivals := map[mono.Time]*packet{}
	for i, turn := range turns() {
		if delays[i] >= 0 {
			arrivals[dueAt(turn).Add(delays[i])] = &packet{note: note{due: dueAt(turn)}}
		}
	}
	c := &Crowd{log: new(history.Log), streams: []stream{{talk: talker, live: true, answered: true, last: dueAt(first).Add(delays[0])}}}
	for _, at := range slices.Sorted(maps.Keys(arrivals)) {
		c.arriveVoice(at, arrivals[at])
	}
	heard := c.streams[0].times[1 : c.streams[0].newest+1]
	for i := range heard[1:] {
		longest = max(longest, heard[i+1].Sub(heard[i]))
	}
	return longest
}

// Bug 4380. A call's path gets shorter at a handover, so a frame can overtake the one before it.
func TestOnlyTheNewestFrameSaysWhichTurnsHadNone(t *testing.T) {
	const ms, never = time.Millisecond, -1
	for name, c := range map[string]struct {
		apart  []uint64
		delays []time.Duration
		want   time.Duration
	}{
		"a spurt's last frame overtakes, and the next is on time": {[]uint64{1, 1, 5}, []time.Duration{70 * ms, 73 * ms, 41 * ms, 41 * ms}, 20 * ms},
		"and the next is 10 ms late":                              {[]uint64{1, 1, 5}, []time.Duration{70 * ms, 73 * ms, 41 * ms, 51 * ms}, 30 * ms},
		"a spurt's last frame is lost":                            {[]uint64{1, 3}, []time.Duration{41 * ms, never, 41 * ms}, 80 * ms},
		"a pause's last frame is overtaken, and the spurt stalls": {[]uint64{8, 2, 1}, []time.Duration{70 * ms, 85 * ms, 41 * ms, 111 * ms}, 86 * ms},
	} {
		if got := longestSilence(c.apart, c.delays...); got != c.want {
			t.Errorf("%s: the silence is %v, and should be %v", name, got, c.want)
		}
	}
}
