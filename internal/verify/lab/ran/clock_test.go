package ran

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestStepsKeepTheirOwnTimesUnlessTheCrowdIsBehind(t *testing.T) {
	const us = mono.Time(time.Microsecond)
	for name, c := range map[string]struct {
		turns, want []mono.Time
	}{
		"in time": {[]mono.Time{2000 * us, 4000 * us}, []mono.Time{300 * us, 1000 * us, 1200 * us, 1700 * us, 1900 * us, 2400 * us, 2600 * us, 3300 * us}},
		"behind":  {[]mono.Time{9000 * us}, []mono.Time{7000 * us, 7000 * us, 7700 * us, 7700 * us, 8400 * us, 8400 * us}},
	} {
		r := &RAN{inbox: make(chan message, 2)}
		r.SetTurn(2 * time.Millisecond)
		var got []mono.Time
		var steps func(left int)
		steps = func(left int) {
			if got = append(got, r.now); left > 0 {
				r.After(700*time.Microsecond, func() { steps(left - 1) })
			}
		}
		r.inbox <- message{300 * us, func() { steps(3) }}
		r.inbox <- message{1200 * us, func() { steps(3) }}
		for _, r.present = range c.turns {
			r.runUntil(r.present, true)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the steps were at %v", name, got)
		}
	}
}
