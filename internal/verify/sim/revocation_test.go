package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// The chaos has a lease of 5 s, so a core that hears nothing stops in time by itself.
// Here the lease is far longer, and only the news of a bar can end a call.

// onBoardCaller returns a phone in a call that passes no anchor, so that only its own core can enforce a bar.
func (s scene) onBoardCaller() *subscriber {
	a, b := s.attached(planeA), s.attached(planeA)
	s.converse(a, b, voiceFlow)
	s.run(second)
	s.require(s.heardBytes(a, b, 0) > 0, "the call has not begun")
	return a
}

func (s scene) barInTime(a *subscriber) {
	s.revocationLimit = 5 * second
	s.edit(a, admin.Change{Action: admin.Bar})
	s.run(s.revocationLimit + second)
	s.require(a.handset.barred, "the phone was not told")
}

// barBeside has one node of a core suffer a fault around the time of a bar, and demands that the bar holds in time.
func barBeside(core session.CoreID, strike func(scene, *node)) func(scene) {
	return func(s scene) {
		a := s.onBoardCaller()
		n := oneOf(s.world, s.nodesOfCore(core)...)
		if s.chance(0.5) {
			n = s.nodeByID[n.id.Shard().Node(n.status().Leader)]
		}
		s.after(s.between(0, 60*ms), func() { strike(s, n) })
		s.run(s.between(0, 30*ms))
		s.barInTime(a)
	}
}

func longLease() layout {
	l := usual()
	l.lease = 10 * time.Minute
	return l
}

func TestABarNeedsNoLeaseToRunOut(t *testing.T) {
	for name, strike := range map[string]func(scene, *node){
		"killed":          func(_ scene, n *node) { n.kill(diskPowerCut) },
		"paused":          func(_ scene, n *node) { n.life.stall(1, 1) },
		"applies nothing": func(_ scene, n *node) { n.life.stall(0, 1) },
		"slow disk":       func(_ scene, n *node) { n.diskWait = 2 * second },
		"mute":            func(s scene, n *node) { s.cut([]*node{n}, s.nodes) },
		"deaf":            func(s scene, n *node) { s.cut(s.nodes, []*node{n}) },
		"only siblings":   func(s scene, n *node) { s.afflict(s.linksBeyond([]*node{n}, n.id.Core()), trouble{cuts: 1}) },
	} {
		stage(t, "home/"+name, 4, longLease(), barBeside(ground, strike))
		stage(t, "owner/"+name, 4, longLease(), barBeside(planeA, strike))
	}
}

// returnsAsAnotherDies votes one of a shard's nodes out, and lets it return as one of the other two dies. The shard then
// has a majority, and yet logs nothing for 20 s, while its survivor forwards. It returns the survivor.
func (s scene) returnsAsAnotherDies(core session.CoreID) *node {
	nodes := slices.Clone(s.nodesOfCore(core))
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	heal := s.sever(nodes[:1], s.nodes)
	s.within(10*second, "a pair", func() bool { return len(nodes[1].status().VotedOut)+len(nodes[2].status().VotedOut) == 2 })
	nodes[1].kill(diskPowerCut)
	s.run(10 * ms)
	heal()
	return nodes[2]
}

func TestABarDoesNotWaitForALogThatStandsStill(t *testing.T) {
	stage(t, "", 6, longLease(), func(s scene) {
		a := s.onBoardCaller()
		survivor := s.returnsAsAnotherDies(planeA)
		s.run(s.between(0, 8*second))
		applied := survivor.status().Applied
		s.barInTime(a)
		s.require(survivor.status().Forwarding && survivor.status().Applied == applied, "the log has not stood still")
		s.edit(a, admin.Change{Action: admin.Unbar})
		s.within(5*second, "the unbar", func() bool { return !a.handset.barred })
		s.within(20*second, "the log", func() bool { return survivor.status().Applied > applied })
		s.run(2 * second) // the feed now brings both changes, and the checker demands that no version goes back
		s.require(!a.handset.barred, "the feed has brought the bar back")
	})
}

// Bug 4010. The plane has never dealt with the new home.
func TestABarReachesASubscriberThatChangesHomesWhileALogStandsStill(t *testing.T) {
	stage(t, "", 3, longLease(), func(s scene) {
		a := s.onBoardCaller()
		s.reshape(func(f *federation.File) { federationtest.AddShard(f, ground, 3) })
		wish := s.topology.Clone()
		homeAt(1, 3)(&wish)
		s.publish(wish)
		step := func() {
			next, _ := s.topology.NextMoveStep()
			s.publish(next)
		}
		step()
		s.run(5 * second)
		survivor := s.returnsAsAnotherDies(planeA)
		applied := survivor.status().Applied
		step()
		s.within(10*second, "the move", func() bool { return s.leaderOf(ground.Shard(1)).status().Sessions == 2 })
		s.barInTime(a)
		s.require(survivor.status().Forwarding && survivor.status().Applied <= applied+1, "the log has not stood still")
	})
}

// Bug 4014.
func TestATextIsReportedAsDeliveredWhileALogStandsStill(t *testing.T) {
	stage(t, "", 3, longLease(), func(s scene) {
		a, _ := s.correspondents()
		s.openApplication()
		survivor := s.returnsAsAnotherDies(planeA)
		s.run(second)
		applied := survivor.status().Applied
		code := s.sendText(conversation{nil, a, s.numberOf(a)}, "1234", text.Terms{Validity: 3 * second, WantsReport: true})
		s.within(18*second, "a report", func() bool { return code.outcome != 0 })
		s.require(code.outcome == text.Delivered, "it is reported as %v", code.outcome)
		s.require(survivor.status().Applied == applied, "the log has not stood still")
	})
}

func (s scene) replaceKeysInTime(a, b *subscriber, survivor *node) {
	s.stopsInTime(a, b, survivor, func() {
		ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: a.sim.IMSI, K: [16]byte{9}, Terms: admin.ReplaceKeys}}})
	})
}

// stopsInTime demands that a change stops a caller, though the survivor's log stands still.
func (s scene) stopsInTime(a, b *subscriber, survivor *node, change func()) {
	a.mayLoseSession = true
	applied, before := survivor.status().Applied, s.now
	s.run(second)
	s.require(s.heardBytes(a, b, before) > 0, "the call has not gone on")
	change()
	s.run(5 * second)
	due := s.now
	s.run(2 * second)
	s.require(survivor.status().Forwarding && survivor.status().Applied == applied, "the log has not stood still")
	s.run(20 * second)
	s.require(survivor.status().Applied > applied, "the log has not gone on")
	s.require(s.heardBytes(a, b, due) == 0, "it has sent %d bytes more", s.heardBytes(a, b, due))
}

func TestNewKeysDoNotWaitForALogThatStandsStill(t *testing.T) { // bug 2700
	stage(t, "", 6, longLease(), func(s scene) {
		a, b := s.attached(planeA), s.attached(planeA)
		s.converse(a, b, voiceFlow)
		s.run(second)
		survivor := s.returnsAsAnotherDies(planeA)
		s.run(s.between(second, 8*second))
		s.replaceKeysInTime(a, b, survivor)
	})
}

// wakesItsGrantInAStall has a caller renounce its core for planeA, whose log stands still, so that the home hears nothing of that.
// Its move was to open after a while. It returns once that has passed, if it is soon.
func (s scene) wakesItsGrantInAStall(opensIn time.Duration) (a, b *subscriber, survivor *node) {
	a, b = s.attached(planeB), s.attached(planeA)
	s.converse(a, b, voiceFlow)
	s.run(second)
	s.stageGrantFor(a, planeA, opensIn)
	survivor = s.returnsAsAnotherDies(planeA)
	s.run(second)
	s.move(a, 0, planeA)
	s.run(9 * second)
	return a, b, survivor
}

// Bugs 2910 and 2912. The home takes the core that the phone has left for its owner, and withdraws the grant once the move has passed.
func TestAPhoneIsStoppedThatHasWokenItsGrantWhereTheLogStandsStill(t *testing.T) {
	for name, opensIn := range map[string]time.Duration{"open": time.Minute, "withdrawn": 8 * second} {
		stage(t, "new keys/"+name, 2, longLease(), func(s scene) { s.replaceKeysInTime(s.wakesItsGrantInAStall(opensIn)) })
		stage(t, "bar/"+name, 2, longLease(), func(s scene) {
			a, b, survivor := s.wakesItsGrantInAStall(opensIn)
			s.stopsInTime(a, b, survivor, func() { s.edit(a, admin.Change{Action: admin.Bar}) })
		})
	}
}

func TestALongLeaseShowsABarThatNeverArrives(t *testing.T) {
	s := scene{newWorld(1, nil)}
	v := s.play(func() {
		s.build(longLease())
		a := s.onBoardCaller()
		s.loseMessages(ground, planeA)
		s.barInTime(a)
	})
	if v == nil || v.Promise != "revocation" {
		t.Errorf("the checker says %v", v)
	}
}
