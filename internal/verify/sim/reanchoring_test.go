package sim

import (
	"io"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

const usualReanchoringSeeds = 40

func TestReanchoringSeeds(t *testing.T) {
	playSeeds(t, RunReanchoring, usualReanchoringSeeds, []string{
		"a range leaves its anchor", "a move of anchors is called off", "a round of rehoming is finished", "a home is removed", "a shard is removed", "replica_snapshots_installed",
	}, nil)
}

func TestReanchoringSeedsWithEdges(t *testing.T) {
	run := func(seed uint64, trace io.Writer) Result {
		return (&chaos{world: newWorld(seed, trace), growing: true, reanchoring: true, standard: true}).result()
	}
	playSeeds(t, run, usualReanchoringSeeds/4, []string{"a range leaves its anchor"}, nil)
}

// anchorAtNewCore adds a ground core, and has the others' addresses go there.
func anchorAtNewCore(f *federation.File) {
	added := federationtest.AddCore(f, coreOf(federation.Ground, 1, 3), 1)
	anchorAt(f, f.Cores[added-1].Name)
}

func anchorAt(f *federation.File, names ...string) {
	f.Cores[ground-1].AddressesAt, f.Cores[otherGround-1].AddressesAt = names, names
}

func (s scene) lastGroundShard() session.ShardID {
	return s.topology.GroundShards[len(s.topology.GroundShards)-1]
}

func (s scene) requireAnchored(shard session.ShardID, sessions int) {
	anchored := s.leaderOf(shard).status().Anchored
	s.require(anchored == sessions, "%v anchors %d sessions, and not %d", shard, anchored, sessions)
}

// beginReshape applies an edit of the federation file, until its ranges are at a step.
func (s scene) beginReshape(edit func(*federation.File), step federation.Reanchoring) {
	wish := s.topology.Clone()
	edit(&wish)
	s.apply(wish)
	s.awaitStep(step)
}

func (s scene) awaitStep(step federation.Reanchoring) {
	s.within(20*second, "the ranges come to their next step", func() bool { return s.topology.Reanchoring() == step })
}

func TestCallsOutliveTheMoveOfTheirAnchor(t *testing.T) {
	stage(t, "there and back, with a handover at each step and revisions that come late", 3, usual(), func(s scene) {
		phones, requireNoDrop := s.callers()
		s.toNodes = 2 * second
		s.beginReshape(anchorAtNewCore, federation.Joining)
		s.handOver(planeB, phones...)
		s.awaitStep(federation.Switched)
		s.handOver(planeA, phones...)
		s.finishReshaping()
		s.requireAnchored(otherGround.Shard(0), 0)
		s.requireAnchored(s.lastGroundShard(), len(phones))

		added := s.lastGroundShard()
		s.reshape(func(f *federation.File) {
			anchorAt(f, f.Cores[otherGround-1].Name)
			f.Cores[added.Core()-1].Retire = true
		})
		s.require(s.topology.Gone(added), "the core is still there")
		s.requireAnchored(otherGround.Shard(0), len(phones))
		s.handOver(planeB, phones...)
		requireNoDrop()
	})
	stage(t, "the move is called off", 2, usual(), func(s scene) {
		phones, requireNoDrop := s.callers()
		s.callsOff = func() bool { return true }
		s.reshape(anchorAtNewCore)
		s.requireAnchored(otherGround.Shard(0), len(phones))
		s.requireAnchored(s.lastGroundShard(), 0)
		requireNoDrop()
	})
	stage(t, "every shard is replaced by one of five replicas", 2, usual(), func(s scene) {
		phones, requireNoDrop := s.callers()
		s.handOver(ground, phones[0])
		s.toPhones = 5 * second
		s.reshape(func(f *federation.File) {
			for _, core := range []session.CoreID{ground, otherGround, planeA, planeB} {
				replaceShards(f, core, 5)
			}
		})
		s.requireAnchored(otherGround.Shard(1), len(phones))
		s.require(servedAt(phones, ground.Shard(1)) == 1 && s.topology.Gone(planeA.Shard(0)), "an old shard still serves")
		s.handOver(planeB, phones...)
		requireNoDrop()
	})
}

// Bug 2011. Each of its polls goes to another home, and one that is not answered costs it 250 ms.
func TestAGatewayThatMissedAMoveOfAnchorsDrawsNoDownlinkUntilItHasCaughtUp(t *testing.T) {
	l := withSpareGateway()
	l.routed = true
	stage(t, "its first polls are lost", 1, l, func(s scene) {
		s.gossipFromNowOn()
		g := s.gateways[0]
		s.restartGateway(g, true)
		g.kill()
		s.reshapeWithout(g, anchorAtNewCore)
		_, requireNoDrop := s.callers()
		s.run(second)
		s.intercept = func(from, _ session.NodeID, msg []byte) bool { return from == g.id && signed.IsMessage(msg) }
		g.start()
		s.run(400 * ms)
		s.intercept = nil
		s.within(second, "it draws the downlink", func() bool { return len(g.withdrawn) == 0 })
		s.run(second)
		requireNoDrop()
	})
}

// cutPlanesFromHome loses every message between the planes and the first ground core. Frames still pass.
func (s scene) cutPlanesFromHome() {
	s.intercept = func(from, to session.NodeID, _ []byte) bool {
		return from.Core() == ground && s.topology.Is(to.Core(), federation.Plane) || to.Core() == ground && s.topology.Is(from.Core(), federation.Plane)
	}
}

func TestANewAnchorKnowsWhatTheOldOneDid(t *testing.T) {
	stage(t, "a handover that the home has not heard of", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		s.cutPlanesFromHome()
		s.handOver(planeB, a)
		s.run(3 * second)
		s.reshape(anchorAtNewCore)
		download, since := &talk{}, s.now
		s.stream(download, nil, a, voiceFlow)
		s.run(500 * ms)
		s.require(s.heardBytes(nil, a, since) > 0, "the phone cannot be reached")
		s.intercept = nil
		s.hush(download)
		s.settle()
	})
	for name, step := range map[string]federation.Reanchoring{"a bar from before the move": federation.Anchored, "a bar that comes after the copy": federation.Joining} {
		stage(t, name, 1, usual(), func(s scene) {
			a := s.attached(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.cutPlanesFromHome()
			if step == federation.Anchored {
				s.edit(a, admin.Change{Action: admin.Bar})
			}
			s.beginReshape(anchorAtNewCore, federation.Joining)
			s.run(2 * second)
			if step == federation.Joining {
				s.edit(a, admin.Change{Action: admin.Bar})
			}
			since := s.now + second
			s.finishReshaping()
			s.require(s.heardBytes(a, nil, since)+s.heardBytes(nil, a, since) == 0, "a barred phone is carried")
			s.intercept = nil
			s.hush(call)
		})
	}
}

func TestAMoveWaitsForTheNewAnchor(t *testing.T) {
	stage(t, "which the gateways do not reach", 1, usual(), func(s scene) {
		_, requireNoDrop := s.callers()
		s.beginReshape(anchorAtNewCore, federation.Joining)
		var links []*link
		for _, n := range s.nodesOfShard(s.lastGroundShard()) {
			links = append(links, n.gatewayLinks()...)
		}
		heal := s.afflict(links, trouble{cuts: 1})
		s.run(10 * second)
		heal()
		s.finishReshaping()
		requireNoDrop()
	})
	stage(t, "to drop an address", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		s.beginReshape(anchorAtNewCore, federation.Joining)
		s.run(second)
		s.loseMessages(ground, s.lastGroundShard().Core())
		a.handset.detach()
		s.run(5 * second)
		s.require(s.leaderOf(ground.Shard(0)).status().AddressesHeld == 1, "the address is free while an anchor has its route")
		s.intercept = nil
		s.finishReshaping()
		s.within(5*second, "the address is free", func() bool { return s.leaderOf(ground.Shard(0)).status().AddressesHeld == 0 })
	})
}

// playReanchoring moves the routes of full tables.
func (s scene) playReanchoring(phones []*subscriber) {
	s.reshape(func(f *federation.File) {
		federationtest.AddShard(f, ground, 1)
		for _, id := range s.topology.Grounds {
			f.Cores[id-1].AddressesAt = []string{f.Cores[ground-1].Name + ".1"}
		}
	})
	s.require(s.leaderOf(ground.Shard(1)).status().Anchored >= len(phones), "the routes have not moved")
}
