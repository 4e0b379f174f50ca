package sim

import (
	"fmt"
	"io"
	"testing"

	"baton/internal/model/level"
)

const usualUpgradeSeeds = 120

func TestUpgradeSeeds(t *testing.T) {
	for from := level.Oldest; from < level.Newest; from++ {
		t.Run(fmt.Sprint("from level ", from), func(t *testing.T) {
			run := func(seed uint64, trace io.Writer) Result { return RunUpgrade(from, seed, trace) }
			playSeeds(t, run, usualUpgradeSeeds, []string{"finalised", "handed over", "replica_snapshots_installed"}, nil)
		})
	}
}
