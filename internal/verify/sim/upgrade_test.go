package sim

import (
	"testing"
)

const usualUpgradeSeeds = 120

func TestUpgradeSeeds(t *testing.T) {
	playSeeds(t, RunUpgrade, usualUpgradeSeeds, []string{"finalised", "handed over", "replica_snapshots_installed"}, nil)
}
