package mesh

import (
	"fmt"
	"testing"
	"time"
)

// shedIn returns how many frames of leg 1 are shed in the next span of time.
func (n *network) shedIn(span time.Duration) int {
	before := n.count(framesShed)
	n.run(span)
	return n.count(framesShed) - before
}

// A path that becomes longer has no queue, though its delay is above its least.
func TestFeedersThatGetSlowerKeepLegOne(t *testing.T) {
	for _, extra := range []time.Duration{20 * ms, 40 * ms} {
		for _, lasts := range []time.Duration{300 * ms, 700 * ms} {
			t.Run(fmt.Sprint(extra, " for ", lasts), func(t *testing.T) {
				t.Parallel()
				n, c := callingPlane(t, 1, 5, 90, 2)
				n.degrade(n.planes, n.grounds, func(k *simLink) { k.extra = extra })
				shed := n.shedIn(lasts)
				n.degrade(n.planes, n.grounds, func(k *simLink) { k.extra = 0 })
				shed += n.shedIn(200 * ms)
				n.cut(n.planes[:1], n.grounds, true)
				if o := c.during(time.Second); o.lost > 0 || shed > 0 {
					t.Errorf("%d frames were shed, and then a feeder was cut: %v", shed, o)
				}
			})
		}
	}
}

func TestLegOneIsWholeASecondAfterTheFeedersHaveRoom(t *testing.T) {
	for _, queue := range []time.Duration{10 * ms, 100 * ms} {
		t.Run(fmt.Sprint(queue), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				if err := reopenAfter(t, seed, queue); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// reopenAfter makes all feeders thin for a while, with that queue. It fails unless leg 1 is whole a second after their room has shown.
func reopenAfter(t *testing.T, seed uint64, queue time.Duration) error {
	n, c := callingPlane(t, seed, 3, 90, 2)
	n.degrade(n.planes, n.grounds, func(k *simLink) { k.bitsPerS, k.queue = 3e6, queue })
	if n.shedIn(3*time.Second) == 0 {
		t.Fatal("nothing was shed")
	}
	n.degrade(n.planes, n.grounds, func(k *simLink) { k.bitsPerS = 0 })
	n.run(time.Second + queue + 2*n.feeder)
	shed := n.shedIn(500 * ms)
	n.cut(n.planes[:1], n.grounds, true)
	if o := c.during(time.Second); o.lost > 0 || shed > 0 {
		return fmt.Errorf("%d frames were shed, and then a feeder was cut: %v", shed, o)
	}
	return nil
}

// The gate has shut for all the feeders, and must not keep calls on the one that stays thin.
func TestCallsLeaveTheLastFeederThatIsThin(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 3, 90, 2)
	n.degrade(n.planes, n.grounds, func(k *simLink) { k.bitsPerS, k.queue = 3e6, 10*ms })
	n.run(2 * time.Second)
	n.degrade(n.planes[1:], n.grounds, func(k *simLink) { k.bitsPerS = 0 })
	n.run(4 * time.Second)
	if o := c.during(2 * time.Second); o.lost > 0 {
		t.Error(o)
	}
}

func TestAThinLinkBetweenBusyHostsShedsLegOne(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 3, 90, 2)
	n.jitter = 5 * ms
	n.run(2 * time.Second)
	n.degrade(n.planes[:1], n.grounds, func(k *simLink) { k.bitsPerS, k.queue = 6e6, 100*ms })
	n.cut(n.planes[1:], n.grounds, true)
	if o := c.during(5 * time.Second); o.lost > o.frames/200 || n.count(framesShed) == 0 {
		t.Errorf("%d frames were shed: %v", n.count(framesShed), o)
	}
}

func TestAFeederThatFlapsBesideACleanDetourLosesNoFrame(t *testing.T) {
	for _, period := range []time.Duration{10 * ms, 20 * ms, 30 * ms, 45 * ms, 100 * ms, 250 * ms} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				n, c := callingPlane(t, seed, 2+int(seed), 90, 2)
				c.skew = int(seed / 2)
				n.run(2 * time.Second)
				var flap func(cut bool)
				flap = func(cut bool) {
					n.cut(n.planes[:1], n.grounds, cut)
					n.after(time.Duration(n.rand.Int64N(int64(2*period))), func() { flap(!cut) })
				}
				flap(true)
				if o := c.during(4 * time.Second); o.lost > 0 {
					t.Errorf("seed %d: %v", seed, o)
				}
			}
		})
	}
}

// A host that stalls holds back what it sends and what it is sent, before the kernel has noted any time of arrival.
func TestHostsThatStallAreNotTakenForThinLinks(t *testing.T) {
	for _, longest := range []time.Duration{30 * ms, 60 * ms} {
		t.Run(fmt.Sprint(longest), func(t *testing.T) {
			t.Parallel()
			n, c := callingPlane(t, 1, 3, 90, 2)
			n.card = 300 * time.Microsecond
			n.stallHosts(longest, 300*ms)
			sent, datagrams := c.sent, n.datagrams
			o := c.during(5 * time.Second)
			t.Logf("%d of %d shed, %d datagrams: %v", n.count(framesShed), c.sent-sent, n.datagrams-datagrams, o)
			if n.count(framesShed) > 0 || o.lost > 0 {
				t.Error("that is too many")
			}
		})
	}
}

// Leg 1 must be on a route of its own at the instant of the cut, whoever has just been late.
func TestAFeederCutAmongHostsThatStallLosesNoFrame(t *testing.T) {
	for longest, every := range map[time.Duration]time.Duration{30 * ms: 200 * ms, 60 * ms: 300 * ms, 100 * ms: 500 * ms, 200 * ms: 2 * time.Second} {
		t.Run(fmt.Sprint(longest), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seeds / 2) {
				if o := cutAmongStalls(t, seed, longest, every); o.lost > 0 {
					t.Errorf("seed %d: %v", seed, o)
				}
			}
		})
	}
}

// A host sends each mark's datagrams in a run of their own, so a report may come between two that have changed places.
func TestReorderingIsNotTakenForLoss(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 3, 90, 2)
	n.after(time.Second, func() { n.jitter = 8 * ms })
	n.overtaken = 0.01
	strayed := n.strayings()
	if o := c.during(5 * time.Second); o.lost > 0 || n.count(framesShed) > 0 || *strayed > 0 {
		t.Errorf("%d frames were shed, and leg 1 was seen off its route %d times: %v", n.count(framesShed), *strayed, o)
	}
}

// Busy hosts add jitter and stalls, and lose a datagram now and then.
func TestBusyHostsThatLoseALittleKeepLegOne(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 3, 90, 2)
	n.card, n.jitter = 300*time.Microsecond, 4*ms
	n.stallHosts(25*ms, 60*ms)
	n.run(2 * time.Second)
	n.loss = 0.001
	strayed := n.strayings()
	if o := c.during(8 * time.Second); n.count(framesShed) > 0 || *strayed > 0 {
		t.Errorf("%d frames were shed, and leg 1 was seen off its route %d times: %v", n.count(framesShed), *strayed, o)
	}
}

// strayings counts, from now on, how often an alternate of the first plane is seen to be taken for full.
func (n *network) strayings() *int {
	var count int
	n.every(10*ms, func() {
		for r := range replicas {
			if t := &n.node(n.planes[0], r).peer(n.node(n.grounds[0], r).id).table; t.alternate != nil && t.alternate.wasFull(n.now) {
				count++
			}
		}
	})
	return &count
}

// stallHosts has each host stall for up to longest, about once in every so long.
func (n *network) stallHosts(longest, every time.Duration) {
	for _, id := range n.topology.Nodes() {
		d := n.nodes[id]
		var stall func()
		stall = func() {
			length := time.Duration(n.rand.Int64N(int64(longest)))
			d.hostStalledUntil = n.now.Add(length)
			n.after(length+time.Duration(n.rand.Int64N(int64(2*every))), stall)
		}
		n.after(time.Duration(n.rand.Int64N(int64(every))), stall)
	}
}

// Delay and loss that begin together look like a thin link at first. They stay when leg 1 has gone, so it must come back.
func TestJitterThatComesWithLossDoesNotKeepTheGateShut(t *testing.T) {
	for _, jitter := range []time.Duration{5 * ms, 10 * ms, 20 * ms} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				n, c := callingPlane(t, seed, 3, 60, 2)
				n.jitter, n.loss = jitter, 0.02
				n.run(10 * time.Second)
				sent := c.sent
				if shed := n.shedIn(3 * time.Second); shed > (c.sent-sent)/2/4 {
					t.Errorf("seed %d: %d of %d frames were shed", seed, shed, c.sent-sent)
				}
			}
		})
	}
}

// cutAmongStalls cuts a plane's feeder while hosts stall as in stallHosts, and plays the next second.
func cutAmongStalls(t *testing.T, seed uint64, longest, every time.Duration) outcome {
	n, c := callingPlane(t, seed, 4, 30, 2)
	n.card = 200 * time.Microsecond
	n.stallHosts(longest, every)
	n.run(3 * time.Second)
	n.cut(n.planes[:1], n.grounds, true)
	return c.during(time.Second)
}
