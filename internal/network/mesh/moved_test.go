package mesh

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/model/federation"
)

// Release 0.4.0's repair raised no incarnation. Datagrams still find the old process, as they would through a relay.
func TestAProcessThatARepairLeftBehindIsRefused(t *testing.T) {
	t.Parallel()
	for _, change := range []struct {
		moved       bool
		incarnation uint32
	}{{true, 0}, {true, 1}, {false, 1}, {false, 0}} {
		n := newNetwork(t, 1, 1, 2)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		file := n.topology.Clone()
		place := &file.Cores[a.id.Core()-1].Shards[0].Nodes[0]
		file.Revision, place.Incarnation = file.Revision+1, change.incarnation
		if change.moved {
			address := netip.MustParseAddrPort("192.0.2.1:1")
			place.Address, n.at[address] = address, a.id
		}
		for _, other := range n.nodes {
			if other != a {
				other.SetTopology(must(federation.New(file))(t))
			}
		}
		if !change.moved && change.incarnation == 0 { // its file is only out of date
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

// moveGateway tells all but the gateway node's old process that it has moved.
// That process gets what is sent to the new address, as it would through a relay that has the old file.
func (n *network) moveGateway(t *testing.T) (old *node) {
	old = n.nodes[n.gateway]
	file, address := n.topology.Clone(), netip.MustParseAddrPort("192.0.2.1:1")
	file.Revision++
	file.Cores[n.gateway.Core()-1].Shards[0].Nodes[0].Address, n.at[address] = address, n.gateway
	for _, other := range n.nodes {
		if other != old {
			other.SetTopology(must(federation.New(file))(t))
		}
	}
	return old
}

// Bug 375.
func TestAGatewayProcessThatAMoveLeftBehindIsRefused(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 2)
	old, b := n.moveGateway(t), n.node(n.grounds[0], 0)
	forbidDelivery(t, old, b)
	for range 30 {
		old.send(b, Urgent, []byte("up"))
		b.send(old, Urgent, []byte("down"))
		n.run(100 * ms)
	}
}

// No file tells the two processes apart, as when a node has been moved by hand. Only one end of the link sees the intruder.
func TestALinkMendsAfterAnotherProcessHasSpokenInItsPeersName(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := newNetwork(t, seed, 1, 2)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		exchange(n, a, b, 2*time.Second)
		standIn := a.Mesh
		for range 1 + seed%3 {
			a.start(true)
			exchange(n, a, b, 2*time.Second)
		}
		a.Mesh = standIn
		a.wakeAt(n.now)
		exchange(n, a, b, 5*time.Second)
		exchange(n, b, a, 2*time.Second)
	}
}
