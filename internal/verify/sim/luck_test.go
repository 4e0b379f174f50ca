package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
)

func TestADownloadLosesLittleToADeadRadioOnFurtherSeeds(t *testing.T) {
	t.Parallel()
	var wrong error
	for seed := uint64(6); seed < 10; seed++ {
		playSeed(t, seed, withRelay(), func(s scene) {
			a := s.attached(planeA)
			download := s.converse(a, nil, dataFlow)
			s.run(s.between(second, 2*second))
			s.after(3*second, s.onPath(planeA.Shard(0), a).losePhones(1))
			s.run(6 * second)
			s.hush(download)
			var lost time.Duration
			for _, p := range s.packets {
				lost += time.Duration(1-p.copies) * dataFlow.every
			}
			if lost > 100*ms {
				wrong = errors.Join(wrong, fmt.Errorf("seed %d loses %v", seed, lost))
			}
		})
	}
	known.Bug(t, 245, wrong)
}
