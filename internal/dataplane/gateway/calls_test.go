package gateway

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// stretch is some frames of a call: whether the phone speaks, whether that arrives, and whether the far end speaks.
type stretch struct {
	frames                int
	phone, arrives, other bool
}

func play(stretches ...stretch) (last peer.Calls) {
	var (
		cs     calls
		c      call
		number frame.Number
	)
	now := mono.Time(time.Hour)
	for _, s := range stretches {
		for range s.frames {
			now = now.Add(20 * time.Millisecond)
			if s.phone {
				number++
			}
			if s.arrives {
				cs.heard(now, &c, number)
			}
			if s.other {
				cs.sent(now, &c)
			}
			report, _ := cs.report(now)
			if report != nil {
				last = *report
			}
		}
	}
	return last
}

func TestAGatewayTellsADropFromAPause(t *testing.T) {
	talk := stretch{100, true, true, true}
	for name, c := range map[string]struct {
		middle      []stretch
		lost, drops uint64
	}{
		"a clean call":                  {},
		"a loss too short to drop it":   {[]stretch{{14, true, false, true}}, 14, 0},
		"a long loss":                   {[]stretch{{20, true, false, true}}, 20, 1},
		"a long loss both ways":         {[]stretch{{20, true, false, false}}, 20, 1},
		"a phone that cannot send":      {[]stretch{{20, false, false, true}}, 0, 1},
		"both ends pause":               {[]stretch{{100, false, false, false}}, 0, 0},
		"the far end calls back, first": {[]stretch{{100, false, false, false}, {50, false, false, true}}, 0, 0},
	} {
		got := play(append(append([]stretch{talk}, c.middle...), talk)...)
		if got.Talking != 1 || got.Lately.Sent-got.Lately.Heard != c.lost || got.Lately.Drops != c.drops || got.Lately != got.Total {
			t.Errorf("%s: got %+v, want %d lost and %d drops", name, got, c.lost, c.drops)
		}
	}
}

func TestAnOutageShowsWhileItLastsAndThenPasses(t *testing.T) {
	talk, outage := stretch{100, true, true, true}, stretch{150, true, false, true}
	if got := play(talk, outage); got.Talking != 0 || got.Silent != 1 {
		t.Errorf("during the outage: %+v", got)
	}
	if got := play(talk, outage, stretch{1000, true, true, true}); got.Silent != 0 || got.Lately != (peer.Voice{Sent: 500, Heard: 500, Drops: 1}) {
		t.Errorf("20 s after it: %+v", got)
	}
	if got := play(talk, outage, stretch{3100, true, true, true}); got.Lately.Drops != 0 || got.Total.Drops != 1 || got.Total.Sent-got.Total.Heard != 150 {
		t.Errorf("a minute after it: %+v", got)
	}
}
