package mesh

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const voiceFrame = 83

// traffic plays what the data plane sends between two cores: each voice frame by two
// legs, between different replicas, and beside it a data packet by leg 0 alone.
type traffic struct {
	net         *network
	legs        int
	skew        int // how far the sending replicas are from the receiving ones: if at all, no two nodes send frames both ways
	streams     []*stream
	sent, taken int // frames, copies included
}

// stream is one direction of a call.
type stream struct {
	voice, data []time.Duration // the delay of each frame's first copy, or zero
}

const (
	isVoice = iota
	isData
)

func newTraffic(n *network, legs int) *traffic {
	c := &traffic{net: n, legs: legs}
	for _, d := range n.nodes {
		d.onFrame = func(_ session.NodeID, frame []byte) {
			c.taken++
			s := c.streams[binary.BigEndian.Uint32(frame)]
			delays, number := [...][]time.Duration{s.voice, s.data}[frame[16]], binary.BigEndian.Uint32(frame[4:])
			if delays[number] == 0 {
				delays[number] = 1 + n.now.Sub(mono.Time(binary.BigEndian.Uint64(frame[8:])))
			}
		}
	}
	return c
}

// dial starts calls between two cores. The first three carry data too.
func (c *traffic) dial(a, b session.CoreID, count int) {
	for i := range count {
		c.speak(a, b, i)
		c.speak(b, a, i)
	}
}

// choose returns the first fit replica of a shard in a leg's order, which is a, a+2, a+1 for leg 0, and a+1, a+2, a for leg 1.
func (c *traffic) choose(core session.CoreID, call int, leg session.Leg, fit func(*node) bool) *node {
	order := [...][replicas]int{{0, 2, 1}, {1, 2, 0}}[leg]
	count := c.net.topology.Replicas(core.Shard(0))
	for _, step := range order {
		d := c.net.node(core, (call+step)%count)
		if fit(d) {
			return d
		}
	}
	return c.net.node(core, (call+order[0])%count)
}

func (c *traffic) speak(from, to session.CoreID, call int) {
	n, s, index := c.net, &stream{}, len(c.streams)
	c.streams = append(c.streams, s)
	for r := range n.topology.Replicas(from.Shard(0)) {
		n.node(from, r).warm(to)
	}
	send := func(leg session.Leg, class byte, number int) {
		d := c.choose(from, call+c.skew, leg, (*node).running)
		if !d.running() {
			return
		}
		frame := d.Frame(n.now, c.choose(to, call, leg, d.usable).id, leg, voiceFrame)
		binary.BigEndian.PutUint64(frame, uint64(index)<<32|uint64(number))
		binary.BigEndian.PutUint64(frame[8:], uint64(n.now))
		frame[16] = class
		c.sent++
		d.wakeAt(n.now)
	}
	n.after(time.Second+time.Duration(n.rand.Int64N(int64(20*ms))), func() {
		n.every(20*ms, func() {
			s.voice = append(s.voice, 0)
			for leg := range session.Leg(c.legs) {
				send(leg, isVoice, len(s.voice)-1)
			}
		})
		if call < replicas {
			n.every(5*ms, func() {
				s.data = append(s.data, 0)
				send(0, isData, len(s.data)-1)
			})
		}
	})
}

// outcome is what became of the traffic.
type outcome struct {
	frames, lost int
	slowest      time.Duration // of the frames
	silence      time.Duration // the longest run of frames that a call lost
	dataLost     time.Duration // by the stream that lost most
}

func (o outcome) String() string {
	return fmt.Sprintf("%d of %d frames lost, at most %v in a row; the slowest took %v; %v of data lost", o.lost, o.frames, o.silence, o.slowest.Round(ms), o.dataLost)
}

// during returns what becomes of the traffic that is sent in the next span of time.
func (c *traffic) during(span time.Duration) (o outcome) {
	counts := func() (list [][2]int) {
		for _, s := range c.streams {
			list = append(list, [2]int{len(s.voice), len(s.data)})
		}
		return list
	}
	first := counts()
	c.net.run(span)
	last := counts()
	c.net.run(400 * ms)
	for i, s := range c.streams {
		var silence, dataLost time.Duration
		// Those that were already under way count too.
		for _, delay := range s.voice[max(first[i][0]-3, 0):last[i][0]] {
			o.frames++
			if delay == 0 || delay > 400*ms {
				o.lost++
				silence += 20 * ms
			} else {
				silence, o.slowest = 0, max(o.slowest, delay)
			}
			o.silence = max(o.silence, silence)
		}
		for _, delay := range s.data[max(first[i][1]-12, 0):last[i][1]] {
			if delay == 0 {
				dataLost += 5 * ms
			}
		}
		o.dataLost = max(o.dataLost, dataLost)
	}
	return o
}

// callingPlane has calls between the first of some planes and the first ground core.
func callingPlane(t *testing.T, seed uint64, planes, count, legs int) (*network, *traffic) {
	n := newNetwork(t, seed, 3, planes)
	n.spread()
	c := newTraffic(n, legs)
	c.dial(n.planes[0], n.grounds[0], count)
	n.run(2*time.Second + time.Duration(n.rand.Int64N(int64(probeTick))))
	return n, c
}

func (n *network) degrade(a, b []session.CoreID, change func(k *simLink)) {
	for _, from := range a {
		for _, to := range b {
			change(n.link(from, to))
			change(n.link(to, from))
		}
	}
}

// isolate drops what one node sends to other cores, what it gets from them, or both.
func (n *network) isolate(d *node, out, in bool) {
	n.drop = func(from, to session.NodeID) bool {
		return from.Core() != to.Core() && (out && from == d.id || in && to == d.id)
	}
}

func (d *node) relayTo(to *node) *node { return d.net.nodes[d.peer(to.id).table.alternate.via[0]] }

// switches counts, from now on, the changes of the primary routes that calls use.
func (n *network) switches() *int {
	count, last := 0, map[[2]session.NodeID]string{}
	n.every(5*ms, func() {
		for _, d := range n.nodes {
			for i := 0; d.Mesh != nil && i < len(d.peers); i++ {
				key, via := [2]session.NodeID{d.id, d.peers[i].id}, fmt.Sprint(d.peers[i].table.primary.via)
				if d.id.Replica() == d.peers[i].id.Replica() && last[key] != "" && last[key] != via {
					count++
				}
				last[key] = via
			}
		}
	})
	return &count
}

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

// Every plane has calls, and no feeder has room for both legs.
func TestTheSecondLegCausesNoOverload(t *testing.T) {
	for _, planes := range []int{1, 3} {
		for _, queue := range []time.Duration{10 * ms, 100 * ms} {
			for _, bitsPerS := range []int{4e6, 6e6, 8e6} { // one leg takes about 5 Mbit/s
				t.Run(fmt.Sprint(planes, " planes/", queue, "/", bitsPerS), func(t *testing.T) {
					t.Parallel()
					play := func(legs int) outcome {
						n := newNetwork(t, 1, 1, planes)
						c := newTraffic(n, legs)
						for _, plane := range n.planes {
							c.dial(plane, n.grounds[0], 90)
						}
						n.degrade(n.planes, n.grounds, func(k *simLink) { k.bitsPerS, k.queue = bitsPerS, queue })
						n.run(time.Second)
						return c.during(10 * time.Second)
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
