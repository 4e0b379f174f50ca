package driver

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestTurnsLengthenAndCollectionsWaitWithTheLoad(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		bundle, works    time.Duration // in each millisecond
		packets, ofSize  int
		steal            mono.Steal
		turn             time.Duration
		pressed, crowded bool
	}{
		"a few calls":                     {bundle: ms, packets: 2, ofSize: 100, turn: ms},
		"a storm":                         {bundle: ms, works: ms / 4, packets: 150, ofSize: 100, turn: 2 * ms},
		"a storm on a crowded machine":    {bundle: ms, packets: 150, ofSize: 100, steal: 6, turn: 5 * ms / 2},
		"a storm on a robbed machine":     {bundle: 3 * ms, packets: 150, ofSize: 100, steal: 40, turn: 4 * ms},
		"a few calls on a robbed machine": {bundle: ms, packets: 2, ofSize: 100, steal: 40, turn: ms},
		"a survivor":                      {bundle: ms, works: 3 * ms / 4, packets: 450, ofSize: 100, turn: 3 * ms, pressed: true, crowded: true},
		"a slow survivor":                 {bundle: ms, works: 3 * ms / 4, packets: 150, ofSize: 100, turn: 2 * ms, pressed: true},
		"a full download":                 {bundle: ms, works: ms, packets: 512, ofSize: 1024, turn: ms / 8, pressed: true},
		"a short bundle":                  {bundle: ms / 4, packets: 450, ofSize: 100, turn: 3 * ms / 4},
		"a download":                      {bundle: ms, packets: 40, ofSize: 1400, turn: ms},
		"a fast download":                 {bundle: ms, packets: 256, ofSize: 1024, turn: ms / 4},
		"kept from its processors":        {bundle: ms, works: ms, packets: 2, ofSize: 100, turn: ms},
	} {
		p := pace{least: c.bundle, steal: c.steal}
		for i := range 1000 {
			p.count(mono.Time(0).Add(time.Duration(i)*ms), c.packets, c.packets*c.ofSize, c.works)
		}
		if p.turn != c.turn || p.pressed.Load() != c.pressed || p.crowded != c.crowded {
			t.Errorf("%s: a turn of %v, pressed is %v, and crowded %v", name, p.turn, p.pressed.Load(), p.crowded)
		}
	}
}
