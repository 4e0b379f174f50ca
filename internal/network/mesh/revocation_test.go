package mesh

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// tellAllBut gives a node's new entry to every other node.
func (n *network) tellAllBut(d *node, serial uint32, revoked bool) {
	file := n.topology.File
	file.SetCredential(federation.Credential{Node: n.topology.NodeName(d.id), Serial: serial, Revoked: revoked})
	told := must(federation.New(file))(n.t)
	for _, other := range n.nodes {
		if other != d {
			other.SetTopology(told)
			other.wakeAt(n.now)
		}
	}
}

func TestEndedCredentialsCannotBeUsed(t *testing.T) {
	t.Parallel()
	for _, revoked := range []bool{true, false} {
		n := newNetwork(t, 1, 1, 2)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		exchange(n, a, b, time.Second)
		n.run(time.Second)
		n.tellAllBut(a, 1, revoked)
		forbidDelivery(t, a, b)
		for range 2 { // under its old keys, and then after a restart
			for range 30 {
				a.send(b, Urgent, []byte("up"))
				b.send(a, Urgent, []byte("down"))
				n.run(100 * ms)
			}
			a.start(true)
		}
		a.kill()
		a.credentials = must(n.authority.Reissue(a.id, 2))(t)
		n.tellAllBut(a, 2, false)
		a.start(true)
		exchange(n, a, b, 10*time.Second)
	}
}

func TestARevokedNodeIsGivenNothingToRelay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 2)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	n.cut(n.planes[:1], n.grounds, true)
	exchange(n, a, b, 5*time.Second)
	relay := n.nodes[a.via(b)[0]]
	n.tellAllBut(relay, 1, true)
	n.intercept = func(to session.NodeID, _ []byte) bool {
		if to == relay.id {
			t.Error("the revoked node was sent a datagram")
		}
		return false
	}
	exchange(n, a, b, 5*time.Second)
}

func TestNothingInARevokedNodesNameIsRelayedOrChecked(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 2)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	exchange(n, a, b, time.Second)
	n.tellAllBut(a, 1, true)
	n.run(100 * ms)
	passedOn := func() int { return n.count(relayed) + n.count(searchDatagramsSent) - int(a.count[searchDatagramsSent]) }
	before := passedOn()
	for range 2 { // under its old keys, and then after a restart
		a.send(b, Urgent, []byte("up"))
		n.run(2 * time.Second)
		a.start(true)
	}
	if passedOn() != before || n.count(forged) != 0 {
		t.Errorf("%d of its datagrams were passed on, and %d of its handshakes checked", passedOn()-before, n.count(forged))
	}
}
