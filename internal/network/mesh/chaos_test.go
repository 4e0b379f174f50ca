package mesh

import (
	"encoding/binary"
	"flag"
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

var seeds = flag.Int("seeds", 12, "how many seeds the random tests play")

func (n *network) anyCores() (set []session.CoreID) {
	for _, c := range n.cores() {
		if n.rand.IntN(3) == 0 {
			set = append(set, c)
		}
	}
	return set
}

// connected reports whether links lead from one core to the other.
func (n *network) connected(from, to session.CoreID) bool {
	reached := map[session.CoreID]bool{from: true}
	for range n.cores() {
		for _, a := range n.cores() {
			for _, b := range n.cores() {
				reached[b] = reached[b] || reached[a] && !n.link(a, b).cut
			}
		}
	}
	return reached[to]
}

// Under any faults, messages keep their order. When the faults stop, whatever can
// be reached is. When they heal, every link is direct, empty and quiet again.
func TestChaos(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, seed, 2, 3)
			var nodes []*node
			for _, id := range n.topology.Nodes()[:len(n.cores())*replicas] {
				d, last := n.nodes[id], map[[2]uint32]uint32{}
				d.onMessage = func(from session.NodeID, msg []byte) {
					number, key := binary.BigEndian.Uint32(msg), [2]uint32{uint32(from), uint32(len(msg) % 2)}
					if number <= last[key] {
						t.Fatalf("message %d came after %d", number, last[key])
					}
					last[key] = number
					copy(d.Frame(n.now, from, 0, 4), msg)
				}
				nodes = append(nodes, d)
			}
			anyNode := func() *node { return nodes[n.rand.IntN(len(nodes))] }
			number, talking := 0, true
			n.every(2*ms, func() {
				if a, b := anyNode(), anyNode(); talking && a != b && a.running() {
					number++
					size := 4 + n.rand.IntN(5000)
					a.send(b, Lane(size%2), numbered(number, size))
				}
			})
			for range 25 {
				switch d := anyNode(); n.rand.IntN(8) {
				case 0, 1:
					n.cut(n.anyCores(), n.anyCores(), n.rand.IntN(3) > 0)
				case 2, 3:
					n.cutOneWay(n.anyCores(), n.anyCores(), n.rand.IntN(3) > 0)
				case 4:
					d.kill()
					n.after(time.Duration(n.rand.IntN(2000))*ms, func() { d.start(true) })
				case 5:
					d.paused = true
					n.after(time.Duration(n.rand.IntN(2000))*ms, d.resume)
				case 6:
					n.loss = 0.2 * n.rand.Float64() * n.rand.Float64()
				case 7:
					n.feeder = time.Duration(10+n.rand.IntN(100)) * ms
				}
				n.run(time.Duration(n.rand.IntN(400)) * ms)
			}
			n.run(2 * time.Second)
			n.loss, n.feeder, talking = 0, 25*ms, false
			for _, d := range nodes {
				for _, c := range n.cores() {
					d.warm(c)
				}
			}
			everyPair := func(holds func(a, b *node) bool) func() bool {
				return func() bool {
					for _, a := range nodes {
						for _, b := range nodes {
							if !holds(a, b) {
								return false
							}
						}
					}
					return true
				}
			}
			inReach := map[[2]session.CoreID]bool{}
			for _, a := range n.cores() {
				for _, b := range n.cores() {
					inReach[[2]session.CoreID{a, b}] = n.connected(a, b) && n.connected(b, a)
				}
			}
			n.until(5*time.Second, "reaching all that can be", everyPair(func(a, b *node) bool {
				return a.usable(b) == inReach[[2]session.CoreID{a.id.Core(), b.id.Core()}]
			}))

			n.cut(n.cores(), n.cores(), false)
			n.until(time.Second, "healing", everyPair((*node).usable))
			n.until(4*time.Second, "settling", everyPair(func(a, _ *node) bool { return a.settled() }))
			n.run(time.Second)
			turns := nodes[0].turns
			if n.run(2 * time.Second); nodes[0].turns-turns > 200 {
				t.Errorf("an idle node took %d turns in two seconds", nodes[0].turns-turns)
			}
		})
	}
}

// One fault at a time, of any kind that leaves a way through, never drops a call.
func TestNoSingleFaultDropsACall(t *testing.T) {
	t.Parallel()
	rare := []uint64{122, 164, 242} // the first round of a search misses, while the peer is still heard
	worst(t, *seeds+len(rare), 290*ms, func(seed uint64) (longest time.Duration) {
		if seed >= uint64(*seeds) {
			seed = rare[int(seed)-*seeds]
		}
		n, c := busyPlane(t, seed, 1+int(seed%7), 1+int(seed%3))
		for range 4 {
			planes := n.planes[:1+n.rand.IntN(4)]
			switch n.rand.IntN(4) {
			case 0:
				n.cut(planes, n.grounds, true)
			case 1:
				n.cutOneWay(planes, n.grounds, true)
			case 2:
				n.cutOneWay(n.grounds, planes, true)
			}
			n.run(time.Second)
			victim := n.node(n.cores()[n.rand.IntN(len(n.cores()))], n.rand.IntN(replicas))
			victim.kill()
			n.run(time.Second)
			victim.start(true)
			n.cut(n.cores(), n.cores(), false)
			n.run(time.Second + time.Duration(n.rand.IntN(2000))*ms)
			longest = max(longest, c.longestSilence())
		}
		return longest
	})
}
