package mesh

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// retire stops a plane, and tells the other nodes that it is gone for good.
func (n *network) retire(plane session.CoreID) {
	file := n.topology.File
	file.Cores = slices.Clone(file.Cores)
	file.Cores[plane-1].Kind, file.Cores[plane-1].Shards = federation.Retired, nil
	told := must(federation.New(file))(n.t)
	for _, id := range n.topology.Nodes() {
		if d := n.nodes[id]; id.Core() == plane {
			d.kill()
		} else {
			d.SetTopology(told)
			d.wakeAt(n.now)
		}
	}
}

// Bug 293.
func TestAPlaneThatHasRelayedMayBeRetired(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		n := newNetwork(t, seed, 2, 2+int(seed%2))
		relay := n.planes[len(n.planes)-1]
		for _, id := range n.topology.Nodes() {
			for _, core := range n.cores() {
				n.nodes[id].warm(core)
			}
		}
		n.run(time.Second)
		n.cut(n.planes[:1], n.grounds, true)
		n.run(3 * time.Second)
		n.nodes[relay.Shard(0).Node(int(seed%replicas))].kill() // so that some pairs take another pair's relay
		n.run(time.Second)
		n.cut(n.planes[:1], n.grounds, seed%4 >= 2)
		n.run(time.Duration(seed) * 100 * ms)
		n.retire(relay)
		n.run(3 * time.Second)
		n.cut(n.planes[:1], n.grounds, false)
		exchange(n, n.node(n.planes[0], 0), n.node(n.grounds[0], 0), 5*time.Second)
	}
}
