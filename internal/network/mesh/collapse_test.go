package mesh

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

// requireMessagesFlow sends one message on each lane between every two nodes, and waits for them all.
func (n *network) requireMessagesFlow(nodes []*node) {
	n.t.Helper()
	missing := map[string]bool{}
	for _, to := range nodes {
		to.onMessage = func(_ session.NodeID, msg []byte) { delete(missing, string(msg)) }
		for _, from := range nodes {
			for lane := range lanes {
				if name := fmt.Sprintf("%v to %v on lane %d", from.id, to.id, lane); from != to {
					missing[name] = true
					from.send(to, lane, []byte(name))
				}
			}
		}
	}
	if n.run(time.Second); len(missing) > 0 {
		n.t.Fatalf("no message goes from %v", missing)
	}
}

// In a collapse, nodes stall for long enough to be forgotten, buffers overflow, and
// datagrams are lost or seconds late. Afterwards every stream must carry messages again.
func TestMessagesFlowAfterACollapse(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, seed, 1, 2)
			var nodes []*node
			for _, id := range n.topology.Nodes()[:len(n.cores())*replicas] {
				nodes = append(nodes, n.nodes[id])
			}
			anyNode := func() *node { return nodes[n.rand.IntN(len(nodes))] }
			upTo := func(d time.Duration) time.Duration { return time.Duration(n.rand.Int64N(int64(d))) }
			collapsed, loss, late := true, 0.0, 0.0
			n.intercept = func(to session.NodeID, data []byte) bool {
				if collapsed && n.rand.Float64() < late {
					n.after(upTo(5*time.Second), func() { n.nodes[to].arrive(data) })
					return true
				}
				return collapsed && n.rand.Float64() < loss
			}
			n.every(5*ms, func() {
				if a, b := anyNode(), anyNode(); collapsed && a != b && a.running() {
					a.send(b, Lane(n.rand.IntN(2)), make([]byte, n.rand.IntN(10<<n.rand.IntN(12))))
				}
			})
			for range 30 {
				switch d := anyNode(); n.rand.IntN(4) {
				case 0:
					loss, late = 0.9*n.rand.Float64()*n.rand.Float64(), 0.5*n.rand.Float64()
				case 1:
					d.kill()
					n.after(upTo(100*ms), func() { d.start(true) })
				default:
					d.paused = true
					n.after(upTo(40*time.Second>>n.rand.IntN(6)), d.resume)
				}
				n.run(upTo(2 * time.Second >> n.rand.IntN(4)))
			}
			collapsed = false
			for _, d := range nodes {
				d.resume()
			}
			n.run(10 * time.Second)
			n.requireMessagesFlow(nodes)
		})
	}
}

func TestBothSidesRenewTheirKeysAtOnce(t *testing.T) {
	n := newNetwork(t, 0, 1, 1)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	for range 3 * maxKeys {
		n.requireMessagesFlow([]*node{a, b})
		for _, ends := range [][2]*node{{a, b}, {b, a}} {
			d, p := ends[0], ends[0].peer(ends[1].id)
			p.current.sent += renewAfter
			d.touch(p)
			d.wakeAt(n.now)
		}
		n.run(30 * time.Second)
	}
	if lost := n.count(peersLost); lost > 0 {
		t.Errorf("a peer was lost %d times", lost)
	}
}

func TestLateDatagramOfAnEarlierLifeRestartsNoStream(t *testing.T) {
	n := newNetwork(t, 0, 1, 1)
	a, b := n.node(n.planes[0], 0), n.node(n.planes[0], 1)
	var late []byte
	n.intercept = func(to session.NodeID, data []byte) bool {
		if to == a.id && kindOf(data) == kindSealed {
			late = data
		}
		return late != nil
	}
	b.send(a, Urgent, []byte("first life"))
	n.until(time.Second, "using the keys", func() bool { return late != nil })
	b.kill()
	b.start(true)
	n.intercept = nil
	n.requireMessagesFlow([]*node{b, a})
	a.arrive(late)
	n.run(2 * time.Second)
	n.requireMessagesFlow([]*node{a, b})
}

// On a machine that is short of processors every node is late, and probing late peers would make them all later.
func TestStarvedNodesSendNoMoreThanIdleOnes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0, 6, 0)
	var nodes []*node
	for _, id := range n.topology.Nodes()[:len(n.cores())*replicas] {
		nodes = append(nodes, n.nodes[id])
		for _, core := range n.cores() {
			n.nodes[id].warm(core)
		}
	}
	sentIn := func(d time.Duration) int {
		n.run(d)
		before := n.count(datagramsSent)
		n.run(d)
		return n.count(datagramsSent) - before
	}
	n.every(ms, func() {
		if a, b := nodes[n.rand.IntN(len(nodes))], nodes[n.rand.IntN(len(nodes))]; a != b {
			a.send(b, Urgent, []byte("lease"))
		}
	})
	idle, starved := sentIn(8*time.Second), true
	n.every(5*ms, func() {
		for _, d := range nodes {
			if starved && !d.paused {
				d.paused = true
				wait := 62 * ms
				if n.rand.IntN(25) == 0 {
					wait = 1002 * ms
				}
				n.after(wait, d.resume)
			}
		}
	})
	sent := sentIn(8 * time.Second)
	t.Logf("%d datagrams, against %d when idle", sent, idle)
	if sent > idle {
		t.Error("that is too many")
	}
	starved = false
	n.run(time.Second)
	n.requireMessagesFlow(nodes)
}
