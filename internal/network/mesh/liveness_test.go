package mesh

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestCallsTurnFromADeadOrPausedReplica(t *testing.T) {
	t.Parallel()
	// The round trip, three frames, the wait for a report, a frame's spacing, and ticks and jitter.
	worst(t, 12, 150*ms, func(seed uint64) time.Duration {
		n, c := busyPlane(t, seed, []int{1, 30}[seed/2%2], 3)
		victim := n.node([]session.CoreID{n.grounds[0], n.planes[0]}[seed/4%2], 0)
		if seed%2 == 0 {
			victim.kill()
		} else {
			victim.paused = true
		}
		handshakes := n.count(handshakesDone)
		n.run(time.Second)
		if n.count(handshakesDone) != handshakes {
			t.Errorf("seed %d: failing over took a handshake", seed)
		}
		return c.longestSilence()
	})
}

func TestAPeerThatWasGivenUpIsDoubtedUntilItAnswersOrIsSurelyDown(t *testing.T) {
	t.Parallel()
	n, _ := busyPlane(t, 1, 3, 3)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	expect := func(when string, reachable, doubted bool) {
		t.Helper()
		if a.Reachable(b.id) != reachable || a.Doubts(n.now) != doubted {
			t.Fatalf("%s it is reachable: %v, and doubted: %v", when, a.Reachable(b.id), a.Doubts(n.now))
		}
	}
	b.paused = true
	n.run(300 * ms)
	expect("in a pause", false, true)
	b.resume()
	n.run(150 * ms)
	expect("after it", true, false)
	b.kill()
	n.run(time.Second)
	expect("a second after its death", false, false)
}

// Bug 3063.
func TestAPeerThatWasReadyIsKnownToHaveJoined(t *testing.T) {
	n, _ := busyPlane(t, 1, 3, 3)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	b.SetReady(false)
	n.run(time.Second)
	if s := a.shard(b.id.Shard()); s.reached()&1 != 0 || s.joined&1 == 0 {
		t.Errorf("replicas %03b are reached, and %03b have joined", s.reached(), s.joined)
	}
}

func TestAReturningReplicaIsNotPickedUntilItIsReady(t *testing.T) {
	returns := map[string]func(d *node){
		"restart": func(d *node) { d.kill(); d.net.run(time.Second); d.start(false) },
		"pause": func(d *node) {
			d.paused = true
			d.net.run(time.Second)
			d.resume()
			d.net.after(5*ms, func() { d.SetReady(false) }) // its owner notices only after the first turns
		},
	}
	for name, goAndReturn := range returns {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, _ := busyPlane(t, 1, 3, 3)
			a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
			goAndReturn(b)
			for range 1000 {
				if n.run(ms); a.usable(b) || a.Pick(n.now, b.id.Shard(), 0) == b.id {
					t.Fatal("it was picked")
				}
			}
			if !a.Reachable(b.id) {
				t.Fatal("it is not reachable")
			}
			b.SetReady(true)
			b.wakeAt(n.now)
			n.until(30*ms, "picking it again", func() bool { return a.Pick(n.now, b.id.Shard(), 0) == b.id })
		})
	}
}

func TestARestartedPeerIsSoonUsable(t *testing.T) {
	t.Parallel()
	// It knows nobody, so it first has to be probed. Two round trips follow.
	worst(t, 8, maxLostProbe+110*ms, func(seed uint64) time.Duration {
		n := newNetwork(t, seed, 1, 1)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		a.warm(n.grounds[0])
		n.run(time.Second)
		b.kill()
		n.run(time.Duration(2+seed) * time.Second)
		b.start(true)
		return n.until(5*time.Second, "contact", func() bool { return a.usable(b) })
	})
}

// The sender's frames leave no pause for a probe, and the peer has no sibling to be reached through.
func TestAPeerThatRestartsUnderOneWayTrafficHearsItAgain(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{ms, 20 * ms} {
		n := newNetwork(t, 1, 1, 0)
		a, b := n.node(n.grounds[0], 0), n.nodes[n.gateway]
		n.node(n.grounds[0], 1).kill()
		n.node(n.grounds[0], 2).kill()
		heard := 0
		b.onFrame = func(session.NodeID, []byte) { heard++ }
		n.every(every, func() { a.frame(b.id, make([]byte, MaxFrame)) })
		n.run(time.Second)
		b.kill()
		n.run(5 * time.Second)
		b.start(true)
		heard = 0
		n.until(maxLostProbe+50*ms, "a frame", func() bool { return heard > 0 })
	}
}

func TestAOneWayCutCountsOnBothSides(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 1)
	c := newCalls(n)
	c.dial(n.planes[0], n.grounds[0], 10, 1)
	c.settle()
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	n.cutOneWay(n.planes, n.grounds, true)
	n.until(120*ms, "noticing", func() bool { return !a.usable(b) && !b.usable(a) })
	n.run(5 * time.Second)
	if a.usable(b) || b.usable(a) || a.Links(n.now)[0].Up {
		t.Fatal("it came back by itself")
	}
	n.cutOneWay(n.planes, n.grounds, false)
	n.until(400*ms, "recovering", func() bool { return a.usable(b) && b.usable(a) })
}

func TestLossAndLongDelaysAreNotFailures(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 2, 3)
	n.feeder, n.loss = 100*ms, 0.03
	c := newCalls(n)
	c.dial(n.planes[0], n.grounds[0], 30, 3)
	c.settle()
	n.run(20 * time.Second)
	if silence := c.longestSilence(); silence > 130*ms || n.count(peersLost) > 2 {
		t.Errorf("%d peers were lost, and a call was silent for %v", n.count(peersLost), silence)
	}
}

func TestALinkThatSuddenlySlowsStaysInUse(t *testing.T) {
	t.Parallel()
	n, c := busyPlane(t, 1, 9, 3)
	n.feeder = 125 * ms
	n.run(3 * time.Second)
	lost := n.count(peersLost)
	n.run(5 * time.Second)
	if silence := c.longestSilence(); silence > 160*ms || n.count(peersLost) > lost || len(n.node(n.planes[0], 0).via(n.node(n.grounds[0], 0))) > 0 {
		t.Errorf("silence %v, %d peers lost after it settled", silence, n.count(peersLost)-lost)
	}
}

func TestABusyLinkNeedsNoProbes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 1)
	c := newCalls(n)
	c.dial(n.planes[0], n.grounds[0], 20, 1)
	c.settle()
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	sent, before := 0, a.count[frameDatagramsSent]
	n.tap = func(from, to session.NodeID, _ []byte) {
		if from == a.id && to == b.id {
			sent++
		}
	}
	n.run(5 * time.Second)
	if withFrames := int(a.count[frameDatagramsSent] - before); sent != withFrames || sent == 0 {
		t.Errorf("%d datagrams, %d of them with frames", sent, withFrames)
	}
}

func TestQuietLinksAreProbedSlowlyAndThenForgotten(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 2, 2)
	a := n.node(n.planes[0], 0)
	a.warm(n.grounds[0])
	n.run(time.Second)
	datagrams, turns := n.datagrams, a.turns
	n.run(time.Minute)
	if sent := n.datagrams - datagrams; sent < 3*2*60 || sent > 3*2*120 || a.turns-turns > 6*60 {
		t.Errorf("three quiet links took %d datagrams and %d turns in a minute", sent, a.turns-turns)
	}
	if len(a.peers) != 3 || len(n.node(n.grounds[0], 0).peers) != 1 || len(n.node(n.planes[1], 0).peers) != 0 {
		t.Error("there is state for peers that are not talked to")
	}
	b := n.node(n.grounds[0], 2)
	b.kill()
	n.until(time.Second, "noticing a quiet peer's death", func() bool { return !a.usable(b) })
	n.run(wantedFor)
	for _, d := range n.nodes {
		if d.Mesh != nil && (len(d.peers) > 0 || len(d.Links(n.now)) > 0 || len(d.sought) > 0) {
			t.Errorf("%v still keeps %d peers", d.id, len(d.peers))
		}
	}
	if len(n.events) > 0 {
		t.Error("somebody still has a timer")
	}
	exchange(n, a, n.node(n.grounds[0], 0), 200*ms)
}

func TestPick(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 1)
	a, ground := n.node(n.planes[0], 1), n.grounds[0].Shard(0)
	picks := func(shard session.ShardID, want ...int) {
		t.Helper()
		for preferred, replica := range want {
			if got := a.Pick(n.now, shard, preferred); got != shard.Node(replica) {
				t.Errorf("preferring %d gave %v, want replica %d", preferred, got, replica)
			}
		}
		a.wakeAt(n.now)
	}
	picks(ground, 0, 1, 2, 0) // nothing is known yet
	picks(a.id.Shard(), 1, 1, 1)
	n.run(time.Second)
	picks(ground, 0, 1, 2)
	a.SetReady(false)
	picks(a.id.Shard(), 0, 2, 2)
	n.node(n.grounds[0], 2).kill()
	n.run(2 * time.Second)
	picks(ground, 0, 1, 0)
	n.cut(n.planes, n.grounds, true)
	n.run(2 * time.Second)
	picks(ground, 0, 1, 0) // the best guess is not the one that was dead before
	if nowhere := session.CoreID(99).Shard(0); a.Pick(n.now, nowhere, 1) != nowhere.Node(0) {
		t.Error("a shard that does not exist has a replica 1")
	}
}

func TestANewTopologyAddsAndRemovesPeers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 3)
	a, b := n.node(n.grounds[0], 0), n.node(n.planes[2], 2)
	a.warm(n.planes[0])
	exchange(n, a, b, time.Second)
	a.SetTopology(testTopology(t, 1, 1))
	a.frame(b.id, []byte("gone"))
	n.run(time.Second)
	if a.usable(b) || len(a.peers) != 3 || !a.usable(n.node(n.planes[0], 0)) {
		t.Errorf("after shrinking there are %d peers", len(a.peers))
	}
	a.SetTopology(n.topology)
	exchange(n, a, b, time.Second)
}

// A call has no second leg to a gateway, so it hears every moment that the verdict waits.
func TestANodeThatHasJustStalledStillSoonFindsAPeerDead(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{40 * ms, 250 * ms} {
		n := newNetwork(t, 1, 1, 0)
		a, gateway := n.node(n.grounds[0], 0), n.nodes[n.gateway]
		newTraffic(n, 2).dial(n.grounds[0], gateway.id.Core(), 30)
		n.run(2 * time.Second)
		for range starvedStalls {
			a.paused = true
			n.run(stall)
			a.resume()
			n.run(30 * ms)
		}
		gateway.kill()
		n.until(165*ms, "the verdict", func() bool { return !a.usable(gateway) })
	}
}

func TestANodeThatFallsBehindWithItsSocketTakesNoPeerForSilent(t *testing.T) {
	t.Parallel()
	n, _ := busyPlane(t, 1, 30, 3)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	for a.behind < 200*ms {
		a.behind += ms
		if n.run(ms); !a.usable(b) {
			t.Fatalf("it gives up a sound peer when it is %v behind", a.behind)
		}
	}
	b.kill()
	n.until(time.Second, "the verdict on a dead peer", func() bool { return !a.usable(b) })
}

// Bug 89. No message goes to a peer that counts as down, so a shard elected again and again while its replicas were busy.
func TestASiblingThatFallsBehindAtOnceIsSoonUsableAgain(t *testing.T) {
	n := newNetwork(t, 1, 1, 1)
	a, b := n.node(n.planes[0], 0), n.node(n.planes[0], 1)
	n.every(10*ms, func() {
		a.send(b, Urgent, []byte{1})
		b.send(a, Urgent, []byte{1})
	})
	n.node(n.planes[0], 2).kill()
	n.cut(n.planes, n.grounds, true) // so that there is no detour
	n.run(time.Second)
	if !a.usable(b) {
		t.Fatal("it is not usable to begin with")
	}
	b.behind = 120 * ms
	var unusable time.Duration
	for range 300 {
		n.run(10 * ms)
		if !a.usable(b) {
			unusable += 10 * ms
		}
	}
	if unusable > b.behind {
		t.Errorf("it counted as down for %v", unusable)
	}
}
