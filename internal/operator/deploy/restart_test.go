package deploy

import (
	"context"
	"strings"
	"testing"

	"baton/internal/model/session"
)

// ancient is a shard whose nodes are of a release from before levels.
type ancient struct{ stalledShard }

func (ancient) PredatesLevels(context.Context, session.NodeID) bool { return true }

// Bug 420.
func TestRestartNamesAReleaseThatItCannotRunBeside(t *testing.T) {
	dir, topology := create(t, DefaultLayout())
	m := &Machine{Dir: dir, Topology: topology, Prober: ancient{}}
	err := m.Restart(t.Context(), topology.Nodes()[:3], nil)
	if err == nil || !strings.Contains(err.Error(), "from before levels") || !strings.Contains(err.Error(), "of level 6") {
		t.Errorf("got %v", err)
	}
}
