package mesh

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// detourLimit is the longest that a cut may silence a call at the default delays.
const detourLimit = 220 * ms

// busyPlane has calls between plane 1 and both ground cores.
func busyPlane(t *testing.T, seed uint64, count, spread int) (*network, *calls) {
	n := newNetwork(t, seed, 2, 5)
	c := newCalls(n)
	for _, ground := range n.grounds {
		c.dial(n.planes[0], ground, count, spread)
	}
	c.settle()
	return n, c
}

func TestCallsSurviveCuts(t *testing.T) {
	cuts := map[string]func(n *network){
		"feeder":     func(n *network) { n.cut(n.planes[:1], n.grounds, true) },
		"two planes": func(n *network) { n.cut(n.planes[:2], n.grounds, true) },
		"uplink":     func(n *network) { n.cutOneWay(n.grounds, n.planes[:2], true) },
		"downlink":   func(n *network) { n.cutOneWay(n.planes[:2], n.grounds, true) },
		"one ground": func(n *network) { n.cut(n.planes[:1], n.grounds[:1], true) },
	}
	loads := map[string][2]int{"one call": {1, 1}, "one busy replica": {10, 1}, "busy": {30, 3}}
	for name, cut := range cuts {
		for load, shape := range loads {
			t.Run(name+"/"+load, func(t *testing.T) {
				t.Parallel()
				worst(t, 4, detourLimit, func(seed uint64) time.Duration {
					n, c := busyPlane(t, seed, shape[0], shape[1])
					cut(n)
					n.run(2 * time.Second)
					return c.longestSilence()
				})
			})
		}
	}
}

func TestCallsSurviveACutOnLossyLinks(t *testing.T) {
	t.Parallel()
	worst(t, 10, 290*ms, func(seed uint64) time.Duration {
		n, c := busyPlane(t, seed, 12, 3)
		n.loss = 0.03
		n.run(time.Second)
		n.cut(n.planes[:2], n.grounds, true)
		n.run(2 * time.Second)
		return c.longestSilence()
	})
}

func TestCallsSurviveACutAndADeadReplicaAtOnce(t *testing.T) {
	t.Parallel()
	worst(t, 9, 290*ms, func(seed uint64) time.Duration {
		n, c := busyPlane(t, seed, 12, 3)
		n.cut(n.planes[:2], n.grounds, true)
		n.node(n.grounds[0], int(seed%3)).kill()
		n.run(2 * time.Second)
		return c.longestSilence()
	})
}

func TestCallsSurviveFlapping(t *testing.T) {
	t.Parallel()
	worst(t, 12, 290*ms, func(seed uint64) time.Duration {
		n, c := busyPlane(t, seed, 6, 3)
		longest := []time.Duration{60 * ms, 200 * ms, time.Second, 3 * time.Second}[seed%4]
		for end, cut := n.now.Add(8*time.Second), true; n.now < end; cut = !cut {
			n.cut(n.planes[:1], n.grounds, cut)
			n.run(time.Duration(n.rand.Int64N(int64(longest))))
		}
		return c.longestSilence()
	})
}

func TestADeadRelayIsReplaced(t *testing.T) {
	t.Parallel()
	worst(t, 8, 270*ms, func(seed uint64) time.Duration {
		n, c := busyPlane(t, seed, 9, 3)
		n.cut(n.planes[:2+seed%3], n.grounds, true) // up to all planes but one
		n.run(time.Second)
		c.longestSilence()
		n.nodes[n.node(n.planes[0], 0).via(n.node(n.grounds[0], 0))[0]].kill()
		n.run(time.Second)
		return c.longestSilence()
	})
}

func TestTheDirectLinkIsTakenAgainAfterAWhile(t *testing.T) {
	t.Parallel()
	n, c := busyPlane(t, 1, 9, 3)
	plane := n.node(n.planes[0], 0)
	n.cut(n.planes[:1], n.grounds, true)
	n.run(3 * time.Second)
	if link := plane.Links(n.now)[0]; link.Core != n.grounds[0] || !link.Up || !slices.Contains(n.planes[1:], link.Via) {
		t.Fatalf("during the cut the link is %+v", link)
	}
	n.cut(n.planes[:1], n.grounds, false)
	c.longestSilence()
	n.run(1500 * ms)
	if plane.Links(n.now)[0].Via == 0 {
		t.Error("it trusted the direct link too soon")
	}
	n.run(1500 * ms)
	n.tap = func(from, _ session.NodeID, data []byte) {
		// Only the probes of standing alternates are left, and they are too short to hold a frame.
		if kindOf(data) > kindHop || kindOf(data) == kindHop && len(data) >= hopHeader+sealedHeader+plainHeader+tagSize+80 {
			t.Fatalf("%v still sends through a relay", from)
		}
	}
	n.run(time.Second)
	if silence := c.longestSilence(); silence > 25*ms {
		t.Errorf("returning silenced a call for %v", silence)
	}
}

func TestTheOnlyFeederAmongFortyPlanesIsFound(t *testing.T) {
	t.Parallel()
	worst(t, 2, detourLimit, func(seed uint64) time.Duration {
		n := newNetwork(t, seed, 6, 40)
		c := newCalls(n)
		for i, plane := range n.planes {
			c.dial(plane, n.grounds[0], 3, 3)
			c.dial(plane, n.grounds[1+i%5], 1, 1)
		}
		c.settle()
		n.cut(n.planes[:39], n.grounds, true)
		n.run(time.Second)
		return c.longestSilence()
	})
}

// chain leaves only the links between neighbours in a line of cores.
func chain(n *network, line []session.CoreID, both bool) {
	n.cut(n.cores(), n.cores(), true)
	for i := range line[1:] {
		n.link(line[i], line[i+1]).cut = false
		n.link(line[i+1], line[i]).cut = !both
	}
}

// exchange returns how long it takes a big message, repeated as a caller would, to get there and back, with a full frame.
func exchange(n *network, a, b *node, limit time.Duration) time.Duration {
	n.t.Helper()
	msg, frame := bytes.Repeat([]byte("message "), 1000), bytes.Repeat([]byte{7}, MaxFrame)
	var answered, framed bool
	b.onMessage = func(_ session.NodeID, got []byte) { b.frame(a.id, frame); b.send(a, Urgent, got) }
	a.onMessage = func(_ session.NodeID, got []byte) { answered = bytes.Equal(got, msg) }
	a.onFrame = func(_ session.NodeID, got []byte) { framed = bytes.Equal(got, frame) }
	sentAt := n.now.Add(-time.Hour)
	return n.until(limit, "an exchange", func() bool {
		if n.now.Sub(sentAt) > 200*ms && a.Backlog(b.id, Urgent) == 0 {
			sentAt = n.now
			a.send(b, Urgent, msg)
		}
		return answered && framed
	})
}

func TestAnyPathIsFound(t *testing.T) {
	shapes := []struct {
		name   string
		relays int
		ring   bool // every link is one-way, and the line is closed by one more relay
		limit  time.Duration
	}{
		{"two relays", 2, false, 1500 * ms},
		{"six relays", 6, false, 2 * time.Second},
		{"39 relays", 39, false, 8 * time.Second}, // each round trip takes 1.3 s
		{"one-way ring", 2, true, 4 * time.Second},
	}
	for _, s := range shapes {
		for _, acquainted := range []bool{true, false} {
			t.Run(s.name+map[bool]string{false: "/first contact"}[acquainted], func(t *testing.T) {
				t.Parallel()
				worst(t, 3, s.limit, func(seed uint64) time.Duration {
					n := newNetwork(t, seed, 6, 40)
					a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 1)
					if acquainted {
						exchange(n, a, b, time.Second)
					}
					line := append(slices.Clone(n.planes[:s.relays+1]), n.grounds[0])
					if s.ring {
						line = append(line, n.planes[20], n.planes[0])
					}
					chain(n, line, !s.ring)
					return exchange(n, a, b, time.Minute)
				})
			})
		}
	}
}

func TestARestartDuringACut(t *testing.T) {
	t.Parallel()
	worst(t, 4, time.Second, func(seed uint64) time.Duration {
		n, _ := busyPlane(t, seed, 3, 3)
		n.cut(n.planes[:2], n.grounds, true)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		b.kill()
		n.run(time.Second)
		b.start(true)
		return n.until(5*time.Second, "contact", func() bool { return a.usable(b) && b.usable(a) })
	})
}

func TestADeadNodeCausesNoSearchWhileItsCoreAnswers(t *testing.T) {
	t.Parallel()
	n, _ := busyPlane(t, 1, 30, 3)
	before := n.count(searchDatagramsSent)
	n.node(n.grounds[0], 0).kill()
	n.run(5 * time.Second)
	if sent := n.count(searchDatagramsSent) - before; sent > 100 || n.count(detoursTaken) > 0 {
		t.Errorf("%d search datagrams and %d detours", sent, n.count(detoursTaken))
	}
}

func TestSearchesForWhatCannotBeReachedAreLimited(t *testing.T) {
	faults := map[string]func(n *network){
		"dead core": func(n *network) {
			for r := range replicas {
				n.node(n.grounds[0], r).kill()
			}
		},
		"halves": func(n *network) { n.cut(n.cores()[:23], n.cores()[23:], true) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1, 6, 40)
			for _, plane := range n.planes {
				for _, ground := range n.grounds[:3] {
					n.node(plane, 0).warm(ground)
					n.node(ground, 0).warm(plane)
				}
			}
			n.run(2 * time.Second)
			fault(n)
			n.run(5 * time.Second)
			before := n.count(searchDatagramsSent)
			n.run(4 * time.Second)
			perNode := (n.count(searchDatagramsSent) - before) / 4 / 43
			t.Logf("%d search datagrams a second for each node that searches", perNode)
			if perNode == 0 || perNode > 700 {
				t.Error("that is not between 1 and 700")
			}
		})
	}
}

func TestStallsCauseNoDetours(t *testing.T) {
	t.Parallel()
	n, _ := busyPlane(t, 1, 30, 3)
	ids := n.topology.Nodes()
	for i := range 20 {
		stalled := ids // the whole machine, or one process
		if i%2 == 1 {
			stalled = ids[n.rand.IntN(9):][:1]
		}
		for _, id := range stalled {
			n.nodes[id].paused = true
		}
		n.run(time.Duration(30+n.rand.IntN(170)) * ms)
		for _, id := range stalled {
			n.nodes[id].resume()
		}
		n.run(300 * ms)
	}
	if n.count(detoursTaken) > 0 || n.count(searches) > 20 {
		t.Errorf("%d searches and %d detours", n.count(searches), n.count(detoursTaken))
	}
}

func TestOneCoreAndGatewaysNeverDetour(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 2, 2)
	a, gateway := n.node(n.grounds[0], 0), n.nodes[n.gateway]
	a.warm(n.gateway.Core())
	a.warm(n.grounds[0])
	gateway.warm(n.grounds[0])
	n.run(time.Second)
	if !a.usable(gateway) || !gateway.usable(a) {
		t.Fatal("no link to begin with")
	}
	n.cut(n.grounds[:1], []session.CoreID{n.gateway.Core()}, true)
	n.link(n.grounds[0], n.grounds[0]).cut = true
	n.run(3 * time.Second)
	if a.usable(gateway) || gateway.usable(a) || a.usable(n.node(n.grounds[0], 1)) || n.count(searches) > 0 {
		t.Errorf("a cut link is still usable, or there were searches (%d)", n.count(searches))
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	play := func() uint64 {
		n, _ := busyPlane(t, 5, 3, 3)
		n.loss = 0.05
		n.cut(n.planes[:4], n.grounds, true)
		n.node(n.planes[0], 1).send(n.node(n.grounds[1], 2), Bulk, make([]byte, 100_000))
		n.run(2 * time.Second)
		return n.trace
	}
	if a, b := play(), play(); a != b {
		t.Errorf("two runs sent different datagrams: %x and %x", a, b)
	}
}

// On an overloaded machine every process waits tens of milliseconds for a processor, again and again.
func TestOverloadCausesNoStormOfSearches(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 3, 12)
	c := newCalls(n)
	for _, plane := range n.planes {
		for _, ground := range n.grounds {
			c.dial(plane, ground, 3, 3)
		}
	}
	c.settle()
	n.starve(25 * ms)
	n.run(10 * time.Second) // uses up what was saved for a burst
	all, searching, relaying := n.datagrams, n.count(searchDatagramsSent), n.count(relayed)
	n.run(5 * time.Second)
	all, searching, relaying = n.datagrams-all, n.count(searchDatagramsSent)-searching, n.count(relayed)-relaying
	t.Logf("of %d datagrams, %d were for searches and %d were relayed", all, searching, relaying)
	if searching+relaying > all/5 {
		t.Error("that is more than a fifth")
	}
}

func TestCallsSurviveACutOfALongFeeder(t *testing.T) {
	t.Parallel()
	worst(t, 4, 250*ms, func(seed uint64) time.Duration {
		n := newNetwork(t, seed, 2, 5)
		n.feeder = 100 * ms
		c := newCalls(n)
		c.dial(n.planes[0], n.grounds[0], 30, 3)
		c.settle()
		n.cut(n.planes[:2], n.grounds, true)
		n.run(2 * time.Second)
		return c.longestSilence()
	})
}

// Every plane has a quiet link to every home, so all of them notice the same stall.
func TestAStalledHomeNodeCausesNoSearchByIdlePlanes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 80)
	for _, plane := range n.planes {
		n.node(plane, 0).warm(n.grounds[0])
	}
	n.run(3 * time.Second)
	before, home := n.count(searchDatagramsSent), n.node(n.grounds[0], 0)
	for range 5 { // at different moments between the probes
		home.paused = true
		for _, plane := range n.planes {
			n.node(plane, 0).send(home, Urgent, []byte("usage"))
		}
		n.run(300 * ms)
		home.resume()
		n.run(1100 * ms)
	}
	if sent := n.count(searchDatagramsSent) - before; sent > 100 || n.count(peersLost) == 0 {
		t.Errorf("%d search datagrams for %d lost peers", sent, n.count(peersLost))
	}
}

func TestAStarvedMachineSendsNoMoreThanACalmOne(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 3, 12)
	c := newCalls(n)
	c.doubled = true
	for _, plane := range n.planes {
		c.dial(plane, n.grounds[0], 3, 3)
		for replica := range 3 {
			for _, ground := range n.grounds {
				n.node(plane, replica).warm(ground)
			}
		}
	}
	c.settle()
	sent := func() int {
		n.run(5 * time.Second)
		before := n.datagrams
		n.run(5 * time.Second)
		return n.datagrams - before
	}
	calm := sent()
	n.starve(50 * ms)
	starved := sent()
	t.Logf("%d datagrams when calm, and %d when starved", calm, starved)
	if starved > calm {
		t.Error("the mesh adds to the overload")
	}
}

// starve has every node stall again and again, for that long on average.
func (n *network) starve(mean time.Duration) {
	for _, id := range n.topology.Nodes() {
		d := n.nodes[id]
		var stall func()
		stall = func() {
			d.paused = true
			n.after(time.Duration(n.rand.ExpFloat64()*float64(mean)), func() {
				d.resume()
				n.after(time.Duration(n.rand.IntN(100))*ms, stall)
			})
		}
		n.after(time.Duration(n.rand.IntN(100))*ms, stall)
	}
}

func TestALongDetourDisplacesAGuessButNotAnotherThatAwaitsItsAnswer(t *testing.T) {
	var routes table
	routes.reset(1)
	ways := []path{{1}, {2, 3}, {4, 5}, {6, 7}, {8, 9}}
	for i, via := range ways {
		routes.try(mono.Time(2+i), via, standing{})
	}
	for i, want := range []bool{false, true, true, true, false} {
		if (routes.find(ways[i]) != nil) != want {
			t.Errorf("%v is being tried: %v", ways[i], !want)
		}
	}
}

// One replica is dead, and a survivor stalls for long enough to be taken for silent. Its frames must be late, and not lost.
func TestNoDetourIsGuessedThroughADeadSibling(t *testing.T) {
	t.Parallel()
	for dead := 1; dead < replicas; dead++ {
		n := newNetwork(t, 1, 1, 0)
		c := newTraffic(n, 1)
		c.dial(n.grounds[0], n.gateway.Core(), 30)
		n.run(2 * time.Second)
		gateway, corpse, late := n.nodes[n.gateway], n.node(n.grounds[0], dead), n.node(n.grounds[0], 0)
		corpse.kill()
		n.run(time.Second)
		n.tap = func(from, to session.NodeID, data []byte) {
			if from == gateway.id && to == corpse.id && (kindOf(data) == kindHop || slices.Contains(gateway.via(late), to)) {
				t.Fatalf("the gateway sends through %v, which is dead", to)
			}
		}
		n.node(n.grounds[0], replicas-dead).paused, late.paused = true, true
		n.run(600 * ms)
	}
}
