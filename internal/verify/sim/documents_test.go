package sim

import "testing"

const usualPublishingSeeds = 40

func TestPublishingSeeds(t *testing.T) {
	playSeeds(t, RunPublishing, usualPublishingSeeds, []string{"a revision is refused", "a gateway pulls a document", "disk empty", "replica_snapshots_installed"}, nil)
}
