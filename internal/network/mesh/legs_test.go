package mesh

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestNoSingleFaultLosesAFrame(t *testing.T) {
	plane := func(n *network) *node { return n.node(n.planes[0], 0) }
	ground := func(n *network) *node { return n.node(n.grounds[0], 0) }
	feeder := func(change func(k *simLink)) func(n *network) {
		return func(n *network) { n.degrade(n.planes[:1], n.grounds, change) }
	}
	faults := map[string]struct {
		strike   func(n *network)
		dataLost time.Duration
	}{
		"feeder cut":            {feeder(func(k *simLink) { k.cut = true }), 100 * ms},
		"uplink cut":            {func(n *network) { n.cutOneWay(n.planes[:1], n.grounds, true) }, 100 * ms},
		"downlink cut":          {func(n *network) { n.cutOneWay(n.grounds, n.planes[:1], true) }, 100 * ms},
		"feeder loses 5%":       {feeder(func(k *simLink) { k.loss = 0.05 }), 100 * ms},
		"feeder loses 30%":      {feeder(func(k *simLink) { k.loss = 0.3 }), 100 * ms},
		"feeder slows":          {feeder(func(k *simLink) { k.extra = 150 * ms }), 0},
		"feeder capped":         {feeder(func(k *simLink) { k.bitsPerS, k.queue = 2e6, 100*ms }), 100 * ms},
		"crosslinks cut":        {func(n *network) { n.cut(n.planes[:1], n.planes, true) }, 0},
		"relay dies":            {func(n *network) { plane(n).relayTo(ground(n)).kill() }, 0},
		"relay's feeder cut":    {func(n *network) { n.cut([]session.CoreID{plane(n).relayTo(ground(n)).id.Core()}, n.grounds, true) }, 0},
		"anchor dies":           {func(n *network) { ground(n).kill() }, 100 * ms},
		"anchor pauses":         {func(n *network) { ground(n).paused = true }, 100 * ms},
		"serving node dies":     {func(n *network) { plane(n).kill() }, 100 * ms},
		"anchor isolated":       {func(n *network) { n.isolate(ground(n), true, true) }, 100 * ms},
		"anchor mute":           {func(n *network) { n.isolate(ground(n), true, false) }, 100 * ms},
		"anchor deaf":           {func(n *network) { n.isolate(ground(n), false, true) }, 100 * ms},
		"serving node isolated": {func(n *network) { n.isolate(plane(n), true, true) }, 100 * ms},
		"site lost": {func(n *network) {
			for _, id := range n.topology.NodesAt(n.topology.Site(ground(n).id)) {
				n.nodes[id].kill()
			}
		}, 100 * ms},
		"feeder off 60 ms in 120": {func(n *network) {
			cut := false
			n.every(60*ms, func() { cut = !cut; n.cut(n.planes[:1], n.grounds, cut) })
		}, 100 * ms},
	}
	for name, fault := range faults {
		for _, shape := range []struct{ planes, skew int }{{2, 0}, {5, 0}, {4, 1}} {
			t.Run(fmt.Sprint(name, "/", shape.planes, " planes"), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(max(*seeds/6, 1)) {
					n, c := callingPlane(t, seed, shape.planes, 90, 2)
					c.skew = shape.skew
					n.run(time.Duration(shape.skew) * 2 * time.Second)
					fault.strike(n)
					o := c.during(4 * time.Second)
					if seed == 0 {
						t.Log(o)
					}
					if o.lost > 0 || o.slowest > 46*ms || o.dataLost > fault.dataLost {
						t.Errorf("seed %d: %v", seed, o)
					}
				}
			})
		}
	}
}

// A link to the gateway stalls, and soon afterwards so does the sibling that had carried its detour.
func TestADetourEndsWithTheStallThatCausedIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 0)
	c := newTraffic(n, 2)
	c.dial(n.grounds[0], n.gateway.Core(), 30)
	n.run(2 * time.Second)
	for _, replica := range []int{1, 2, 0, 2, 1} {
		id, held := n.node(n.grounds[0], replica).id, []func(){}
		var from session.NodeID
		n.tap = func(sender, _ session.NodeID, _ []byte) { from = sender }
		n.intercept = func(to session.NodeID, data []byte) bool {
			stalled := from == id && to == n.gateway || from == n.gateway && to == id
			if stalled {
				held = append(held, func() { n.nodes[to].arrive(data) })
			}
			return stalled
		}
		n.after(600*ms, func() {
			n.intercept = nil
			for _, deliver := range held {
				deliver()
			}
		})
		o := c.during(500 * ms)
		if o.lost > 0 || o.slowest > 5*ms {
			t.Errorf("replica %d: %v", replica, o)
		}
	}
}

func TestASecondFaultFindsANewAlternateStanding(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 5, 30, 2)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	n.cut(n.planes[:1], n.grounds, true)
	c.during(100 * ms)
	for range 3 {
		first, second := a.via(b)[0].Core(), a.relayTo(b).id.Core()
		if first == second {
			t.Fatalf("both routes go through core %v", first)
		}
		n.cut([]session.CoreID{first}, n.grounds, true)
		o := c.during(time.Second)
		if o.lost > 0 {
			t.Fatal(o)
		}
		n.cut([]session.CoreID{first}, n.grounds, false)
	}
}

func TestTwoFaultsSilenceNoCallForLong(t *testing.T) {
	t.Parallel()
	worst(t, *seeds, 180*ms, func(seed uint64) time.Duration {
		n, c := callingPlane(t, seed, 5, 30, 2)
		relay := n.node(n.planes[0], 0).relayTo(n.node(n.grounds[0], 0))
		n.cut(n.planes[:1], n.grounds, true)
		n.after(time.Duration(seed%2)*100*ms, []func(){
			relay.kill,
			n.node(n.grounds[0], 1).kill,
			func() { n.cut([]session.CoreID{relay.id.Core()}, n.grounds, true) },
		}[seed/2%3])
		return c.during(2 * time.Second).silence
	})
}

func TestAPoorFeederCausesNoFlapping(t *testing.T) {
	faults := map[string]struct {
		change   func(k *simLink)
		switches int // of each route in 20 s
	}{
		"5% loss":  {func(k *simLink) { k.loss = 0.05 }, 1},
		"30% loss": {func(k *simLink) { k.loss = 0.3 }, 1},
		"capped":   {func(k *simLink) { k.bitsPerS, k.queue = 1e6, 100*ms }, 1},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, c := callingPlane(t, 1, 3, 90, 2)
			switches := n.switches()
			n.run(10 * ms)
			n.degrade(n.planes[:1], n.grounds, fault.change)
			o := c.during(20 * time.Second)
			t.Logf("%d switches; %v", *switches, o)
			if o.lost > 0 || *switches > 2*replicas*fault.switches {
				t.Error("that is too much")
			}
		})
	}
}

func TestLossEverywhereMovesNoRoute(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 3, 90, 2)
	n.loss = 0.03
	n.run(2 * time.Second)
	before := n.count(detoursTaken)
	o := c.during(10 * time.Second)
	t.Logf("%d detours; %v", n.count(detoursTaken)-before, o)
	if o.lost > o.frames/300 || n.count(detoursTaken)-before > 3 {
		t.Error("that is too much")
	}
}

// beginOnThinFeeders starts 90 calls at each plane in one instant, and plays their first second.
func beginOnThinFeeders(t *testing.T, seed uint64, planes, legs, bitsPerS int, queue time.Duration) *traffic {
	n := newNetwork(t, seed, 1, planes)
	c := newTraffic(n, legs)
	for _, plane := range n.planes {
		c.dial(plane, n.grounds[0], 90)
	}
	n.degrade(n.planes, n.grounds, func(k *simLink) { k.bitsPerS, k.queue = bitsPerS, queue })
	n.run(time.Second)
	return c
}

// Every plane has calls, and no feeder has room for both legs.
func TestTheSecondLegCausesNoOverload(t *testing.T) {
	for _, planes := range []int{1, 3} {
		for _, queue := range []time.Duration{10 * ms, 100 * ms} {
			for _, bitsPerS := range []int{4e6, 6e6, 8e6} { // one leg takes about 5 Mbit/s
				t.Run(fmt.Sprint(planes, " planes/", queue, "/", bitsPerS), func(t *testing.T) {
					t.Parallel()
					play := func(legs int) outcome {
						return beginOnThinFeeders(t, 1, planes, legs, bitsPerS, queue).during(10 * time.Second)
					}
					one, two := play(1), play(2)
					t.Logf("one leg: %v\ntwo legs: %v", one, two)
					if two.lost > one.lost+one.lost/10+one.frames/200 || one.lost == 0 && two.silence > 100*ms {
						t.Error("two legs fare worse")
					}
				})
			}
		}
	}
}

// A gateway's own link is full, whichever ground node is at the other end.
func TestAFullGatewayLinkShedsTheSecondLegAndTakesNoDetour(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 0)
	c := newTraffic(n, 2)
	gateway := []session.CoreID{n.gateway.Core()}
	c.dial(n.grounds[0], gateway[0], 300)
	n.run(2 * time.Second)
	n.degrade(n.grounds, gateway, func(k *simLink) { k.bitsPerS, k.queue = 17e6, 100*ms }) // one leg takes about 13 Mbit/s
	before := n.count(relayed)
	o := c.during(5 * time.Second)
	t.Logf("%v; %d frames shed, %d datagrams relayed", o, n.count(framesShed), n.count(relayed)-before)
	if o.lost > 0 || o.dataLost > 0 || n.count(framesShed) == 0 || n.count(relayed)-before > 300 {
		t.Error("that is too much")
	}
}

func TestAFrameCostsLittleMoreThanItsSize(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 2, 1250, 2)
	feeders := func() (bytes int) {
		n.degrade(n.planes, n.grounds, func(k *simLink) { bytes += k.bytes })
		return bytes
	}
	bytes, frames := feeders(), n.count(framesSent)
	c.during(100 * ms)
	each := float64(feeders()-bytes) / float64(n.count(framesSent)-frames)
	t.Logf("a frame of %d bytes takes %.1f of a feeder", voiceFrame, each)
	if each > voiceFrame+5.5 {
		t.Error("that is too much")
	}
}

// Each plane talks to a home and to its neighbours, whatever the size of the federation.
func TestBackgroundTrafficFollowsThePeers(t *testing.T) {
	t.Parallel()
	perPeer := func(grounds, planes int) float64 {
		n := newNetwork(t, 1, grounds, planes)
		for i, plane := range n.planes {
			for _, core := range []session.CoreID{n.grounds[i%grounds], n.planes[(i+1)%planes]} {
				n.node(plane, 0).warm(core)
				n.node(core, 0).warm(plane)
			}
		}
		n.run(2 * time.Second)
		before, peers := n.datagrams, 0
		n.run(6500 * ms)
		for _, d := range n.nodes {
			peers += len(d.peers)
		}
		rate := float64(n.datagrams-before) / 6.5
		t.Logf("%d cores: %.0f datagrams a second per node, %.2f per peer", grounds+planes, rate/float64(len(n.nodes)), rate/float64(peers))
		return rate / float64(peers)
	}
	small, large := perPeer(6, 40), perPeer(39, 261)
	if small > 4 || large > 1.05*small {
		t.Error("that is too much")
	}
}

// Jitter makes peaks of delay on every route, and the links lose a little besides. None of that is a queue.
func TestJitterIsNotTakenForAThinLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(*seeds/6, 1)) {
		n := newNetwork(t, seed, 1, 3)
		n.jitter, n.loss = 5*ms, 0.02
		c := newTraffic(n, 2)
		c.dial(n.planes[0], n.grounds[0], 60)
		n.run(3 * time.Second)
		o := c.during(5 * time.Second)
		t.Log(o)
		if o.lost > o.frames/200 {
			t.Errorf("seed %d: %v", seed, o)
		}
		n.loss = 0.01
		n.degrade(n.planes[:1], n.grounds, func(k *simLink) { k.loss = 0.3 })
		o = c.during(5 * time.Second)
		t.Log(o)
		if o.lost > o.frames/100 { // each copy that takes the feeder has a second, which loses 2%
			t.Errorf("seed %d: leg 1 does not make good a feeder's loss: %v", seed, o)
		}
	}
}

// A machine that turns busy delays what it sends by every route. If a feeder then loses, leg 1 must make that good.
func TestSlowTurnsAreNotTakenForAThinLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(*seeds/6, 1)) {
		n := newNetwork(t, seed, 1, 3)
		c := newTraffic(n, 2)
		c.dial(n.planes[0], n.grounds[0], 60)
		n.run(3 * time.Second)
		n.slowTurn = 10 * ms
		n.degrade(n.planes[:1], n.grounds, func(k *simLink) { k.loss = 0.3 })
		o := c.during(5 * time.Second)
		t.Log(o)
		if o.lost > o.frames/100 {
			t.Errorf("seed %d: %v", seed, o)
		}
	}
}
