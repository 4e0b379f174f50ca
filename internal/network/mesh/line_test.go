package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/known"
)

func TestCallsSurviveACutThatNeedsTwoRelays(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 2, 5)
	c := newCalls(n)
	c.dial(n.planes[0], n.grounds[0], 30, 3)
	c.settle()
	chain(n, append(slices.Clone(n.planes[:3]), n.grounds[0]), true)
	n.run(time.Second)
	silence := c.longestSilence()
	if n.run(time.Second); c.longestSilence() > detourLimit {
		t.Fatal("the calls have not come back")
	}
	var wrong error
	if silence > 300*ms {
		wrong = fmt.Errorf("they are silent for %v", silence.Round(ms))
	}
	known.Bug(t, 221, wrong)
}
