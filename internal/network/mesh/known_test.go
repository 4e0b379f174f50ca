package mesh

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
)

// firstFailure plays seeds until one fails. Each of these bugs shows under about one seed in twenty, or more.
func firstFailure(play func(seed uint64) error) error {
	for seed := range uint64(200) {
		if err := play(seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

func TestLegOneIsAlwaysWholeASecondAfterAShortQueue(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1043, firstFailure(func(seed uint64) error { return reopenAfter(t, seed, 10*ms) }))
}

func TestCallsThatBeginTogetherLoseLittleBehindAShortQueue(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1043, firstFailure(func(seed uint64) error {
		if o := beginOnThinFeeders(t, seed, 3, 2, 6e6, 10*ms).during(time.Second); o.silence > 100*ms {
			return fmt.Errorf("%v", o)
		}
		return nil
	}))
}

func TestAFeederCutAmongLongStallsNeverLosesAFrame(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1324, firstFailure(func(seed uint64) error {
		if o := cutAmongStalls(t, seed, 100*ms, 500*ms); o.lost > 0 {
			return fmt.Errorf("%v", o)
		}
		return nil
	}))
}
