package host

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestOnlyALoopWhosePacketsKeepCrowdingOutOtherWorkIsPressed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		packets, rest, pause     time.Duration // of each turn, and in the packets of one
		workWaits, lags, pressed bool
	}{
		"a storm that fits":              {packets: 2 * ms, rest: ms, workWaits: true},
		"signalling that lags behind it": {packets: ms, rest: ms, workWaits: true, lags: true, pressed: true},
		"signalling that lags by itself": {packets: ms, rest: 9 * ms, workWaits: true, lags: true},
		"packets alone":                  {packets: 9 * ms, rest: ms},
		"one pause of a second":          {packets: ms / 10, rest: ms, pause: time.Second, workWaits: true},
		"signalling with little time":    {packets: 9 * ms, rest: ms, workWaits: true, pressed: true},
		"turns that are all long":        {packets: 120 * ms, rest: 10 * ms, workWaits: true, pressed: true}, // bug 1500
	} {
		now, pressed := mono.Time(time.Hour), false
		p := pressure{since: now}
		for turn := range 1000 {
			ended := now.Add(c.packets)
			if turn == 500 {
				ended = ended.Add(c.pause)
			}
			pressed = p.note(now, ended, c.workWaits) || pressed
			now = ended.Add(c.rest)
			p.signalled(ended, now, c.lags)
		}
		if pressed != c.pressed {
			t.Errorf("%s: pressed is %v", name, pressed)
		}
	}
}

// Each turn's packets are those that came during the last. Signalling always has more to do, in pieces that are too long.
func TestSignallingNeitherStarvesPacketsNorIsStarved(t *testing.T) {
	const piece = 3 * time.Millisecond
	for _, percent := range []time.Duration{50, 70, 80, 120} { // of the loop that packets need
		var p pressure
		var backlog, worst, signalled time.Duration
		now := mono.Time(0)
		for now.Sub(0) < 10*time.Second {
			began, packets := now, min(backlog, 2*packetsFor)
			now = now.Add(packets)
			if !p.yields(began, now) {
				p.signalled(now, now.Add(piece), true)
				now, signalled = now.Add(piece), signalled+piece
			}
			backlog += now.Sub(began)*percent/100 - packets
			if now.Sub(0) < starvedAfter || percent < 75 {
				worst = max(worst, backlog)
			}
		}
		if signalled < 2*time.Second || percent < 100 && worst > 10*time.Millisecond {
			t.Errorf("with packets at %d%%, %v of them wait, and signalling has %v in 10 s", percent, worst, signalled)
		}
	}
}

func TestALoopThatIsFarBehindReachesFreshPacketsInEachTurn(t *testing.T) {
	const batch = time.Millisecond
	for stale, wanted := range map[int]int{0: 5, 20: 25, 1000: 45} {
		now, batches := mono.Time(time.Hour), 0
		for v, more := beginVisit(now), true; more; batches++ {
			now = now.Add(batch)
			more = v.goesOn(now, batches < stale)
		}
		if batches != wanted {
			t.Errorf("behind %d stale batches it reads %d", stale, batches)
		}
	}
}

func TestALoopThatHasBeenPausedDropsWhatHasWaited(t *testing.T) {
	if patience := new(pressure).patience(mono.Time(time.Hour)); patience < 300*time.Millisecond || patience >= 2*time.Second {
		t.Errorf("a loop with time to spare carries packets that have waited %v", patience)
	}
}
