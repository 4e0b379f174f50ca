package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestGroundCoresKeepAnAlternateThroughAThird(t *testing.T) {
	for _, spread := range []bool{false, true} {
		n := newNetwork(t, 1, 3, 1)
		if spread {
			n.spread()
		}
		c := newTraffic(n, 2)
		c.dial(n.grounds[0], n.grounds[1], 30)
		n.run(2 * time.Second)
		n.cut(n.grounds[:1], n.grounds[1:2], true)
		o := c.during(time.Second)
		if o.lost > 0 || o.slowest > 25*ms || o.dataLost > 100*ms {
			t.Errorf("spread %v: %v", spread, o)
		}
	}
}

// With no third core of their own kind, two cores keep an alternate through one of the other kind.
func TestTwoCoresOfAKindKeepAnAlternateThroughTheOtherKind(t *testing.T) {
	for name, ends := range map[string]func(n *network) []session.CoreID{
		"ground cores": func(n *network) []session.CoreID { return n.grounds },
		"planes":       func(n *network) []session.CoreID { return n.planes },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1, 2, 2)
			c, cores := newTraffic(n, 2), ends(n)
			c.dial(cores[0], cores[1], 30)
			n.run(2 * time.Second)
			sent, taken := c.sent, c.taken
			n.run(time.Second)
			if sent, taken = c.sent-sent, c.taken-taken; taken > sent+sent/20 {
				t.Errorf("%d frames were sent, and %d taken", sent, taken)
			}
			victim := n.node(cores[1], 0)
			victim.kill()
			if o := c.during(time.Second); o.lost > 0 || o.slowest > 20*ms {
				t.Errorf("a node dies: %v", o)
			}
			victim.start(true)
			n.run(3 * time.Second)
			n.cut(cores[:1], cores[1:], true)
			if o := c.during(time.Second); o.lost > 0 {
				t.Errorf("the link is cut: %v", o)
			}
		})
	}
}

// The plane has had no feeder for a while, or ever, so both legs are relayed.
func TestLegsThatAreBothRelayedShareNoRelay(t *testing.T) {
	faults := map[string]func(n *network, seed uint64){
		"a relay dies": func(n *network, seed uint64) { n.node(n.planes[len(n.planes)-1], int(seed%replicas)).kill() },
		"a relay's feeder is cut": func(n *network, seed uint64) {
			n.cut(n.planes[1+seed%2:][:1], n.grounds, true)
		},
	}
	for name, strike := range faults {
		for _, planes := range []int{2, 3} {
			if planes == 2 && name != "a relay dies" {
				continue
			}
			t.Run(fmt.Sprint(name, "/", planes, " planes"), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(*seeds) {
					n := newNetwork(t, seed, 2, planes)
					c := newTraffic(n, 2)
					c.skew = int(seed / 6 % 2)
					c.dial(n.planes[0], n.grounds[0], 6)
					n.run(time.Duration(seed/3%2) * 2 * time.Second)
					n.cut(n.planes[:1], n.grounds, true)
					n.run(5 * time.Second)
					strike(n, seed)
					if o := c.during(time.Second); o.lost > 0 {
						t.Errorf("seed %d: %v", seed, o)
					}
				}
			})
		}
	}
}

// A relay that stalls sends its pair of nodes to another's. They must be back before the next fault.
func TestARelayThatHasStalledIsSoonTakenAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		n := newNetwork(t, seed, 2, 2)
		c := newTraffic(n, 2)
		c.dial(n.planes[0], n.grounds[0], 6)
		n.cut(n.planes[:1], n.grounds, true)
		n.run(10 * time.Second)
		stalled := n.node(n.planes[1], int(seed%replicas))
		stalled.paused = true
		n.after(time.Duration(100+seed/3%4*100)*ms, stalled.resume)
		n.run(1500 * ms)
		n.node(n.planes[1], int(seed+1+seed/6%2)%replicas).kill()
		if o := c.during(time.Second); o.lost > 0 {
			t.Errorf("seed %d: %v", seed, o)
		}
	}
}

func TestANodeCutFromAllOtherCoresIsReachedThroughItsSiblings(t *testing.T) {
	for _, acquainted := range []bool{true, false} {
		for _, flies := range []bool{true, false} {
			n := newNetwork(t, 1, 2, 3)
			leader, others := n.node(n.grounds[0], 0), []*node{n.node(n.planes[0], 1), n.node(n.grounds[1], 2), n.nodes[n.gateway]}
			if flies {
				leader, others = n.node(n.planes[1], 2), others[:2]
			}
			for _, other := range others {
				if acquainted {
					exchange(n, leader, other, time.Second)
				}
			}
			n.isolate(leader, true, true)
			for i, other := range others {
				ends := [2]*node{leader, other}
				exchange(n, ends[i%2], ends[1-i%2], time.Second)
				for _, via := range []path{leader.via(other), other.via(leader)} {
					if !via.crosses(leader.id.Core()) {
						t.Errorf("the way between %v and %v is %v", leader.id, other.id, via)
					}
				}
			}
		}
	}
}

func TestReplicasAtDifferentSitesGetDetours(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 3, 1)
	n.spread()
	a, b := n.node(n.grounds[0], 0), n.node(n.grounds[0], 1)
	exchange(n, a, b, time.Second)
	n.drop = func(from, to session.NodeID) bool { return from == a.id && to == b.id || from == b.id && to == a.id }
	exchange(n, a, b, 400*ms)
	n.drop = func(from, to session.NodeID) bool { // only the plane joins a's site to the others
		return from.Core() != n.planes[0] && to.Core() != n.planes[0] && n.topology.Site(from) != n.topology.Site(to)
	}
	exchange(n, a, b, 2*time.Second)
}

func TestRelayingIsSpreadEvenly(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 2, 6)
	c := newTraffic(n, 2)
	for _, plane := range n.planes {
		c.dial(plane, n.grounds[0], 30)
	}
	n.run(3 * time.Second)
	var loads []uint64
	for _, plane := range n.planes {
		for r := range replicas {
			loads = append(loads, n.node(plane, r).count[relayed])
		}
	}
	if 2*slices.Min(loads) < slices.Max(loads) || slices.Min(loads) < 1000 {
		t.Errorf("the planes' nodes relayed %v datagrams", loads)
	}
}
