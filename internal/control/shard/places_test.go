package shard

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Bug 375. One replica is away while the file changes, and comes back with the old one.
func TestAReplicaWhoseFileHasAMovedGatewaysOldPlaceForwardsNothing(t *testing.T) {
	for name, c := range map[string]struct{ moves, restarts bool }{
		"it boots":              {true, true},
		"it was cut off":        {true, false},
		"no gateway node moved": {false, true},
	} {
		w := newWorld(t, 1, threeOnGround)
		file := w.topology.Clone()
		file.Revision++
		if c.moves {
			file.Cores[len(file.Cores)-1].Shards[0].Nodes[0].Address = netip.MustParseAddrPort("192.0.2.1:1")
		}
		next, err := federation.New(file)
		succeed(t, err)
		leader := w.leader(firstHome)
		away, late := w.nodes[(leader.id.Replica()+1)%3], w.nodes[(leader.id.Replica()+2)%3]
		w.lost = func(from, to session.NodeID) bool { return from == away.id || to == away.id }
		leader.SetTopology(next)
		if w.run(5 * time.Second); !late.Status().Forwarding {
			t.Errorf("%s: a replica that has its lease stops forwarding while the file is on its way", name)
		}

		if w.heal(); c.restarts {
			away.start(false)
		}
		forwarded := false
		for range 10 * time.Second / step {
			w.run(step)
			forwarded = forwarded || away.Status().Forwarding
		}
		if forwarded == c.moves {
			t.Errorf("%s: with the old file it forwards: %v", name, forwarded)
		}
		away.SetTopology(next)
		if w.run(time.Second); !away.Status().Forwarding {
			t.Errorf("%s: it does not forward with the new file", name)
		}
	}
}
