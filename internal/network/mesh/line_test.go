package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/known"
)

// silenceOnALine leaves a plane one line of links to the ground, through so many others.
func silenceOnALine(t *testing.T, seed uint64, relays int) time.Duration {
	n := newNetwork(t, seed, 2, 5)
	c := newCalls(n)
	c.dial(n.planes[0], n.grounds[0], 30, 3)
	c.settle()
	chain(n, append(slices.Clone(n.planes[:1+relays]), n.grounds[0]), true)
	n.run(time.Second)
	silence := c.longestSilence()
	if n.run(time.Second); c.longestSilence() > detourLimit {
		t.Fatal("the calls have not come back")
	}
	return silence
}

func TestCallsSurviveACutThatNeedsTwoRelays(t *testing.T) {
	t.Parallel()
	worst(t, 8, 300*ms, func(seed uint64) time.Duration { return silenceOnALine(t, seed, 2) })
}

func TestCallsSurviveACutThatNeedsThreeRelays(t *testing.T) {
	t.Parallel()
	var wrong error
	if silence := silenceOnALine(t, 1, 3); silence > 300*ms {
		wrong = fmt.Errorf("they are silent for %v", silence.Round(ms))
	}
	known.Bug(t, 221, wrong)
}
