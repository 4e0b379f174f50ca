package mesh

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// edgePair returns the edges of two planes, 15 ms apart.
func edgePair(t *testing.T) (n *network, a, b *node) {
	n = newNetwork(t, 1, 1, 2, 2, 3)
	a, b = n.node(n.edges[0], 0), n.node(n.edges[1], 0)
	for _, way := range [][2]*node{{a, b}, {b, a}} {
		n.link(way[0].id.Core(), way[1].id.Core()).extra = 15*ms - n.delay(way[0].id, way[1].id)
	}
	a.warm(b.id.Core())
	n.run(time.Second)
	return n, a, b
}

// shutGate has an edge's turns wait for a mirror that runs only now and then.
func shutGate(d *node) {
	n := d.net
	n.every(ms, func() {
		if n.now > d.gateShutUntil.Add(2*ms) {
			d.gateShutUntil = n.now.Add(10*ms + time.Duration(n.rand.Int64N(int64(20*ms))))
		}
	})
}

// urgentRate keeps messages waiting at a, and returns how many MB/s reach b once those have set out.
func urgentRate(n *network, a, b *node) float64 {
	const size, span = 1000, 2 * time.Second
	got := collect(b)
	n.every(ms, func() {
		for a.Unsent(b.id, Urgent) < 500 {
			a.send(b, Urgent, numbered(0, size))
		}
	})
	n.run(span)
	before := len(*got)
	n.run(span)
	return float64((len(*got)-before)*size) / 1e6 / span.Seconds()
}

// Fault 2790. A footprint's storm takes about 7 MB/s.
func TestEdgesOnBusyMachinesStillPassAStormsMessages(t *testing.T) {
	for name, trouble := range map[string]func(n *network, a *node){
		"the sender's turns wait for its mirror": func(_ *network, a *node) { shutGate(a) },
		"the sender's turns are long": func(n *network, a *node) {
			n.every(12*ms, func() { a.hostStalledUntil = n.now.Add(12*ms - ms/2) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, a, b := edgePair(t)
			link := n.link(a.id.Core(), b.id.Core())
			link.bitsPerS, link.queue = 200e6, 100*ms
			trouble(n, a)
			rate := urgentRate(n, a, b)
			if t.Logf("%.1f MB/s", rate); rate < 7 {
				t.Error("that is too little")
			}
		})
	}
}

func TestEdgesWhoseTurnsWaitStillYieldToARealQueue(t *testing.T) {
	n, a, b := edgePair(t)
	link := n.link(a.id.Core(), b.id.Core())
	link.bitsPerS, link.queue = 20e6, time.Second
	shutGate(a)
	shutGate(b)
	var longest time.Duration
	n.after(time.Second, func() {
		n.every(ms, func() { longest = max(longest, link.busyUntil.Sub(max(n.now, a.gateShutUntil))) })
	})
	rate := urgentRate(n, a, b)
	if t.Logf("%.1f MB/s, and a queue of up to %v", rate, longest); rate < 1 || longest > 100*ms {
		t.Error("it does not keep to the link's rate")
	}
}

// Fault 2794. A busy edge's acks can come long after its reports.
func TestSegmentsThatOnlySeemLostAreNotTakenForAPolicer(t *testing.T) {
	n, a, b := edgePair(t)
	link := n.link(a.id.Core(), b.id.Core())
	link.bitsPerS, link.queue = 50e6, time.Second
	urgentRate(n, a, b)
	pacer, acks := &a.peer(b.id).streams.pacer, &b.peer(a.id).streams.in[Urgent]
	before, resent := pacer.window, a.count[segmentsResent]
	b.onMessage = func(session.NodeID, []byte) { acks.unacked = 0 }
	n.run(time.Second)
	if a.count[segmentsResent] == resent || pacer.window < before/3 {
		t.Errorf("it has resent %d segments, and its window has gone from %d to %d", a.count[segmentsResent]-resent, before, pacer.window)
	}
}

// Bug 4341. A busy host also loses the odd datagram.
func TestOneLostDatagramDoesNotMakeLateAcksAPolicer(t *testing.T) {
	n, a, b := edgePair(t)
	link := n.link(a.id.Core(), b.id.Core())
	link.bitsPerS, link.queue = 200e6, 100*ms
	urgentRate(n, a, b)
	n.drop = func(from, to session.NodeID) (drops bool) {
		if drops = from == a.id && to == b.id; drops {
			n.drop = nil
		}
		return drops
	}
	pacer, acks := &a.peer(b.id).streams.pacer, &b.peer(a.id).streams.in[Urgent]
	least := pacer.window
	n.every(ms, func() { least = min(least, pacer.window) })
	b.onMessage = func(session.NodeID, []byte) { acks.unacked = 0 }
	if n.run(time.Second); least < urgentWindow {
		t.Errorf("its window has fallen to %d", least)
	}
}

// Bug 4341. The window took over 10 s to grow back, and a storm's UEs were stranded.
func TestEdgesPassAStormsMessagesSoonAfterAPolicerHasGone(t *testing.T) {
	n, a, b := edgePair(t)
	link := n.link(a.id.Core(), b.id.Core())
	link.bitsPerS, link.queue, link.policer = 200e6, 100*ms, &bucket{burst: 10_000, perSecond: 200_000}
	urgentRate(n, a, b)
	link.policer = nil
	if rate := urgentRate(n, a, b); rate < 7 {
		t.Errorf("from 2 to 4 s later they pass %.1f MB/s", rate)
	}
}

// Fault 2952.
func TestFramesBetweenEdgesTakeADirectLinkThatIsOnProbation(t *testing.T) {
	n, a, b := edgePair(t)
	sentAt, quickest := []mono.Time{}, map[int]time.Duration{}
	b.onFrame = func(_ session.NodeID, frame []byte) {
		if i := int(frame[0])<<8 | int(frame[1]); quickest[i] == 0 {
			quickest[i] = n.now.Sub(sentAt[i])
		}
	}
	n.every(5*ms, func() {
		a.frame(b.id, []byte{byte(len(sentAt) >> 8), byte(len(sentAt))})
		sentAt = append(sentAt, n.now)
	})
	n.run(time.Second)
	n.cut(n.edges[:1], n.edges[1:], true)
	n.run(300 * ms)
	n.cut(n.edges[:1], n.edges[1:], false)
	healed := len(sentAt)
	n.run(time.Second)
	if len(a.via(b)) == 0 {
		t.Fatal("the link is not on probation")
	}
	for i := healed; i < len(sentAt)-20; i++ {
		if quickest[i] == 0 || quickest[i] > 17*ms {
			t.Fatalf("frame %d after the cut took %v", i-healed, quickest[i])
		}
	}
}

// Fault 3341.
func TestARouteThatWasLeftForAStallKeepsItsWindowUnlessItIsAtFault(t *testing.T) {
	const large = 5 << 20
	leftAt := mono.Time(time.Hour)
	backAt := leftAt.Add(30 * ms)
	for name, c := range map[string]struct {
		meanwhile func(r *route)
		want      int
	}{
		"it has lost one datagram": {func(*route) {}, large},
		"it has been blamed":       {func(r *route) { r.blame(leftAt) }, rushWindow},
		"it has served its term":   {func(r *route) { r.probation.endedAt = backAt }, rushWindow},
		"it has been full":         {func(r *route) { r.fullAt = leftAt }, rushWindow},
	} {
		var direct, detour route
		p := newPacer(false)
		p.window = large
		p.changeRoute(leftAt, &direct, &detour)
		direct.loss.take(leftAt, 0, 0)
		direct.loss.take(backAt, 600, 599)
		c.meanwhile(&direct)
		if p.changeRoute(backAt, &detour, &direct); p.window != c.want {
			t.Errorf("when %s, its window is %d, and not %d", name, p.window, c.want)
		}
	}
}

// rob stops an edge for a share of its time, in pauses of 10 to 40 ms. Some come at the end of a turn, which then leaves late.
func rob(d *node, share float64) {
	n := d.net
	pause := 10*ms + time.Duration(n.rand.Int64N(int64(30*ms)))
	n.after(time.Duration(float64(pause)*(1-share)/share*(0.5+n.rand.Float64())), func() {
		d.gateShutUntil = n.now.Add(pause + 2*ms)
		n.after(time.Duration(n.rand.IntN(3))*ms, func() { d.hostStalledUntil = d.gateShutUntil })
		n.after(pause, func() { rob(d, share) })
	})
}

// Bug 4343. What gNBs had buffered goes as Bulk, whose acks wait for the stalls of both edges.
func TestRobbedEdgesPassAStormsMessagesBesideALittleBulk(t *testing.T) {
	for _, share := range []float64{0.3, 0.6} {
		n, a, b := edgePair(t)
		link := n.link(a.id.Core(), b.id.Core())
		link.bitsPerS, link.queue = 200e6, 100*ms
		rob(a, share)
		rob(b, share)
		n.every(20*ms, func() { a.send(b, Bulk, numbered(0, 100)) })
		rate := urgentRate(n, a, b)
		if t.Logf("%.1f MB/s with %v stolen", rate, share); rate < 7 {
			t.Error("that is too little")
		}
	}
}
