package leg_test

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func ground(replicas int) federationtest.Core {
	return federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: replicas}
}

func TestLegsUseLiveReplicasAndStayApartThroughAnyOneDeath(t *testing.T) {
	for n := 1; n <= federation.MaxReplicas; n++ {
		links, mesh := pathtest.Links(0)
		links.Topology = pathtest.Index(federationtest.File(1000, ground(n)))
		for down := range 1<<n - 1 {
			dead := 0
			for replica := range n {
				mesh.Down[pathtest.Ground.Node(replica)] = down>>replica&1 != 0
				dead += down >> replica & 1
			}
			for a := range session.Address(n) {
				first, second := links.Pick(pathtest.Ground, a, 0, 0), links.Pick(pathtest.Ground, a, 0, 1)
				if mesh.Down[first] || mesh.Down[second] || first == second && dead <= 1 && n-dead > 1 {
					t.Errorf("of %d replicas with %b down, address %d gets %v and %v", n, down, a, first, second)
				}
			}
		}
	}
}

func TestThePhonesChoiceIsFollowedIfItIsSound(t *testing.T) {
	links, _ := pathtest.Links(0)
	a := pathtest.Address(0)
	if links.Pick(pathtest.Plane, a, session.NewReplicas(2, 0), 0) != pathtest.Plane.Node(2) {
		t.Error("the phone's choice is ignored")
	}
	if links.Pick(pathtest.Plane, a, session.NewReplicas(5, 6), 0) != pathtest.Plane.Node(0) {
		t.Error("a replica that does not exist is picked")
	}
}

func TestNoSiteIsOnBothLegsOfAGroundCall(t *testing.T) {
	file := federationtest.File(1000, ground(3), ground(3), ground(3), ground(3))
	file.Spread(4)
	links, _ := pathtest.Links(0)
	links.Topology = pathtest.Index(file)
	site := func(s session.ShardID, a session.Address, l session.Leg) federation.SiteID {
		return links.Topology.Site(links.Pick(s, a, 0, l))
	}
	for _, serving := range links.Topology.GroundShards {
		for _, anchor := range links.Topology.GroundShards {
			for a := range session.Address(3) {
				far := links.Across(serving, anchor, a, 0, 0)
				if links.Across(serving, anchor, a, 0, 1) == far || site(serving, a, 0) == site(anchor, a, 1-far) || site(serving, a, 1) == site(anchor, a, far) {
					t.Errorf("served at %v and anchored at %v, address %d has a site on both legs", serving, anchor, a)
				}
			}
		}
	}
}

// replacements plays a call in which leg 1's copies come one packet late, or not at all.
func replacements(packets int, lost func(packet int) bool) (first, count int) {
	var s leg.Score
	for packet := range packets {
		s.Arrived(0)
		bad, found := s.Taken()
		if found && bad != 1 {
			return -1, -1
		}
		if found && count == 0 {
			first = packet
		}
		if found {
			count++
		}
		if packet > 0 && !lost(packet) {
			s.Arrived(1)
		}
	}
	return first, count
}

func TestOnlyABadLegIsReplaced(t *testing.T) {
	_, count := replacements(10_000, func(packet int) bool { return packet%50 == 0 })
	if count != 0 {
		t.Errorf("a leg that loses 2%% is replaced %d times", count)
	}
	first, _ := replacements(200, func(packet int) bool { return packet >= 100 })
	if first < 103 || first > 107 {
		t.Errorf("a leg that dies at packet 100 is replaced at %d", first)
	}
	first, _ = replacements(200, func(packet int) bool { return packet%3 == 0 })
	if first <= 0 || first > 50 {
		t.Errorf("a leg that loses a third is replaced at %d", first)
	}
}

func TestReplacementsThatDoNotHelpSlowDown(t *testing.T) {
	_, count := replacements(50*60, func(int) bool { return true })
	if count < 5 || count > 15 {
		t.Errorf("a leg that no replica can mend is replaced %d times in a minute", count)
	}
}

func TestTheSecondCopyIsShedFirstAndTheFirstLast(t *testing.T) {
	limit := func(class frame.Class, l session.Leg) (waited time.Duration) {
		for !leg.Late(class, l, waited) {
			waited += time.Millisecond
		}
		return waited
	}
	second, data, first := limit(frame.Voice, 1), limit(frame.Data, 0), limit(frame.Voice, 0)
	if second >= data || data >= first || first > leg.LateAfter+time.Millisecond {
		t.Errorf("a second copy is shed after %v, data after %v, and a first copy after %v", second, data, first)
	}
}

func TestTwoSilentLegsAreNoticedWithinTheirGrace(t *testing.T) {
	var score leg.Score
	for range 200 { // leg 1 is replaced again and again, so its grace grows
		score.Arrived(0)
		score.Taken()
		if score.BothSilent() {
			t.Fatal("a leg that delivers counts as silent")
		}
	}
	for range 3 {
		score.Taken()
	}
	if !score.BothSilent() {
		t.Error("three packets have come by neither leg, unnoticed")
	}
	score.Moved(0)
	score.Taken()
	if score.BothSilent() {
		t.Error("a leg that has just moved counts as silent")
	}
}

func TestReplicaFailsOnlyByUnansweredProbesWhileTheOtherIsHeard(t *testing.T) {
	const start, frameEvery = mono.Time(time.Hour), 20 * time.Millisecond
	for name, c := range map[string]struct{ answers, otherHeard, fails bool }{
		"it is dead":                     {otherHeard: true, fails: true},
		"it brings no copy, but answers": {answers: true, otherHeard: true},
		"the phone hears nobody":         {},
	} {
		var w, other leg.Watch
		w.Heard(start)
		failedAfter := time.Duration(0)
		for now := start; now.Sub(start) < time.Second && failedAfter == 0; now = now.Add(frameEvery) {
			if c.otherHeard {
				other.Heard(now)
			}
			if w.Failed(now, &other) {
				failedAfter = now.Sub(start)
			}
			if w.Probe(now) && c.answers {
				w.Heard(now.Add(frameEvery / 2))
			}
		}
		if (failedAfter != 0) != c.fails || failedAfter > 6*frameEvery {
			t.Errorf("%s: it has failed after %v", name, failedAfter)
		}
	}
}
