package host

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/peer"
)

// Bug 1833. Each loop has a turn every 100 ms.
func TestHowFullALoopIs(t *testing.T) {
	const ms = time.Millisecond
	type turn struct {
		waits, meantTo, queued time.Duration
		drops                  uint64
	}
	quiet := turn{waits: 90 * ms, meantTo: time.Second}
	always := func(same turn) func(int) turn { return func(int) turn { return same } }
	between := func(first, end int, unusual turn) func(int) turn {
		return func(i int) turn {
			if i >= first && i < end {
				return unusual
			}
			return quiet
		}
	}
	for name, c := range map[string]struct {
		turn func(i int) turn
		want peer.EdgeLoad
	}{
		"quiet":                         {always(quiet), peer.EdgeLoad{BusyPercent: 10}},
		"its packets wait for a batch":  {always(turn{waits: 15 * ms, meantTo: time.Second, queued: ms}), peer.EdgeLoad{BusyPercent: 85}},
		"it never waits":                {always(turn{}), peer.EdgeLoad{BusyPercent: 100, Overloaded: true}},
		"it is starved, and oversleeps": {always(turn{waits: 99 * ms, meantTo: 14 * ms}), peer.EdgeLoad{BusyPercent: 86, Overloaded: true}},
		"it is starved behind a queue":  {always(turn{waits: 99 * ms, meantTo: time.Second, queued: 96 * ms}), peer.EdgeLoad{BusyPercent: 97, Overloaded: true}},
		"it has dropped for a moment":   {between(255, 265, turn{waits: 90 * ms, meantTo: time.Second, drops: 9}), peer.EdgeLoad{BusyPercent: 10}},
		"it keeps dropping":             {between(250, 290, turn{waits: 90 * ms, meantTo: time.Second, drops: 1}), peer.EdgeLoad{BusyPercent: 10, Overloaded: true}},
		"its host stalls each second":   {func(i int) turn { return between(0, 3, turn{waits: 100 * ms})(i % 10) }, peer.EdgeLoad{BusyPercent: 37}},
		"it has recovered":              {between(0, 190, turn{drops: 9}), peer.EdgeLoad{BusyPercent: 10}},
	} {
		var f fullness
		var dropped uint64
		now := mono.Time(time.Hour)
		got := f.load(now, 0)
		for i := range 300 {
			turn := c.turn(i)
			f.waited(now, now.Add(turn.waits), now.Add(turn.meantTo), turn.queued)
			now, dropped = now.Add(100*ms), dropped+turn.drops
			got = f.load(now, dropped)
		}
		if got != c.want {
			t.Errorf("%s: %+v, and not %+v", name, got, c.want)
		}
	}
}
