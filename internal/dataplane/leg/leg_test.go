package leg_test

import (
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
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

func TestAPlanesReplicaKeepsItsAnchorReplicaWhenTheLegsChangePlaces(t *testing.T) {
	a := pathtest.Address(0)
	for first := range 3 {
		for _, second := range []int{(first + 1) % 3, (first + 2) % 3} {
			used := session.NewReplicas(first, second)
			for l := range session.Leg(session.Legs) {
				links, _ := pathtest.Links(pathtest.Plane.Node(used.Of(l)))
				if got := links.VoiceAnchor(pathtest.Ground, a, used, l); got != pathtest.Ground.Node(used.Of(l)) {
					t.Errorf("with replicas %d and %d, leg %d goes to %v", first, second, l, got)
				}
			}
		}
	}
}
