package mesh

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/model/federation"
)

// The others' file is as a repair by release 0.4.0 leaves it. Datagrams still find the old process, as they would through a relay.
func TestAProcessThatAnOldRepairLeftBehindIsRefused(t *testing.T) {
	t.Parallel()
	for _, moved := range []bool{true, false} {
		n := newNetwork(t, 1, 1, 2)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		file := n.topology.Clone()
		if file.Revision++; moved {
			address := netip.MustParseAddrPort("192.0.2.1:1")
			file.Cores[a.id.Core()-1].Shards[0].Nodes[0].Address, n.at[address] = address, a.id
		}
		for _, other := range n.nodes {
			if other != a {
				other.SetTopology(must(federation.New(file))(t))
			}
		}
		if !moved { // its file is only out of date
			exchange(n, a, b, 10*time.Second)
			continue
		}
		forbidDelivery(t, a, b)
		for range 30 {
			a.send(b, Urgent, []byte("up"))
			b.send(a, Urgent, []byte("down"))
			n.run(100 * ms)
		}
	}
}
