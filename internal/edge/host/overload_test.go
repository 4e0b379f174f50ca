package host

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestOnlyALoopWhosePacketsKeepCrowdingOutOtherWorkIsPressed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		packets, rest, pause time.Duration // of each turn, and in the packets of one
		workWaits, pressed   bool
	}{
		"a storm that fits":           {packets: 2 * ms, rest: ms, workWaits: true},
		"packets alone":               {packets: 9 * ms, rest: ms},
		"one pause of a second":       {packets: ms / 10, rest: ms, pause: time.Second, workWaits: true},
		"signalling with little time": {packets: 9 * ms, rest: ms, workWaits: true, pressed: true},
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
		}
		if pressed != c.pressed {
			t.Errorf("%s: pressed is %v", name, pressed)
		}
	}
}
