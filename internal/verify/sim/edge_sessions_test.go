package sim

import (
	"testing"

	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// Bug 613. The UE answers a challenge under one edge, and goes back to the edge that has its old context before it has the new key.
func TestAUEThatRegistersTwiceKeepsTheSecondSession(t *testing.T) {
	stage(t, "its old core hears of the first late", 2, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		u := a.handset.radio.(*nrUE)
		s.loseMessages(planeA, ground)
		s.after(second, s.cutOff(s.edges[2]))
		u.losePower()
		s.setCover(a, cover{planeB, never})
		s.run(500 * ms)
		s.setCover(a, cover{planeA, never})
		s.run(500 * ms)
		s.intercept = nil
		s.run(10 * second)
		s.require(a.handset.served && u.Sessions == 2, "the UE has had %d sessions", u.Sessions)
	})
}

// Bug 660. The target's rejection is lost with the source's process.
func TestAUEWithLittleCreditKeepsItsSessionThoughItsSourceMissesTheRejection(t *testing.T) {
	stage(t, "a cancel", 2, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
		s.run(second)
		source, u := a.holder, a.handset.radio.(*nrUE)
		source.gnb.HandOver(u.UE, s.edges[2].site.gnb, nr.Cancels)
		s.stepUntil(2*second, "the UE is lent", func() bool { return source.lent() != 0 })
		s.run(5 * ms)
		source.killProcess()
		s.run(200 * ms)
		source.start()
		s.run(second)
		u.Camp(source.gnb)
		s.send(a, nil, pingFlow)
		s.within(5*second, "the UE's packet arrives", func() bool { return a.up.taken > 0 })
		s.require(u.Sessions == 1, "the UE has a new session")
	})
}

// Bug 661. A UE with no PDU session sends no packet, so nothing else would have its edge ask.
func TestAUEThatIsRefusedASessionLearnsOfATopUpThatItsEdgeMissed(t *testing.T) {
	stage(t, "for longer than the core repeats it", 2, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		a.handset.radio.(*nrUE).patient = true
		s.edit(a, admin.Change{Action: admin.SetBalance})
		s.run(2 * second)
		heal := s.afflict([]*link{&a.holder.down}, trouble{cuts: 1})
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
		s.run(12 * second)
		heal()
		s.within(25*second, "it has a session", func() bool { return a.handset.served })
	})
}

// Bug 663. A sender's bill has no branches, so two edges that both count its packet can have it billed twice.
func TestASourceThatHasThawedCountsNoPhonesPacketThatItsTargetMayTake(t *testing.T) {
	stage(t, "the cancel comes too late", 3, withEdges(), func(s scene) {
		a, sender := s.registered(planeA), s.attached(planeA)
		call := s.converse(a, sender, voiceFlow)
		s.run(second)
		s.onPrepared(a, func(source *edgeNode) {
			s.after(ms/10, func() { s.after(2*second, s.cutOff(source)) })
			s.after(ms/2, a.handset.ue.at.cancel)
		})
		s.ran.airTime = 100 * ms
		s.handOverUE(a, planeB)
		s.hush(call)
		s.require(s.marks["a packet is sent to a gNB that the UE has left"] == 0, "the source has counted the sender's packets")
		s.requireExactBills()
	})
}

// Bug 666. The source has kept what it forwarded, and does not know that its target delivered that.
func TestAUEWhoseTargetDiedGetsNoPacketAgainAtAThirdEdge(t *testing.T) {
	stage(t, "data", 3, withWholeEdges(), func(s scene) {
		a, download, target := s.registered(planeA), &talk{}, s.edges[2]
		source, u := a.holder, a.handset.radio.(*nrUE)
		s.stream(download, nil, a, flow{bytes: 100, every: 2 * ms})
		s.move(a, 5*second, planeB)
		s.stepUntil(2*second, "the UE is lent", func() bool { return source.lent() != 0 })
		s.afflict([]*link{&s.links[target.place][source.place]}, trouble{delay: second})
		s.loseMessages(planeB, ground)
		s.stepUntil(second, "the target has committed", func() bool { return a.holder == target.site })
		s.cutOff(target)
		s.run(40 * ms)
		target.kill()
		download.over = true
		s.setCover(a, cover{ground, never})
		s.within(15*second, "the UE is served at the third", func() bool { return u.Registered() && a.holder.core == ground })
		s.run(second)
	})
}

// Bug 667. The source's new epoch is above the one that its target has fetched.
func TestAHandoverIsOffIfItsSourceTakesAnEpochAfterItsSnapshot(t *testing.T) {
	stage(t, "and its last state is lost", 3, withWholeEdges(), func(s scene) {
		a, b := s.inWindow(), s.inWindow()
		source, u := a.holder, a.handset.radio.(*nrUE)
		call := s.converse(a, b, voiceFlow)
		s.run(second)
		source.gnb.HandOver(u.UE, s.edges[2].site.gnb, nr.Completes) // it is ready, and waits for the other end
		s.run(300 * ms)
		restart := s.killPlaneA()
		s.run(second)
		s.after(4*second, s.cutOff(source.edgeNode))
		s.move(a, 20*second, planeB)
		s.run(8 * second)
		s.hush(call)
		restart()
		s.require(u.Sessions == 1 && u.Serving() && a.holder.core == planeB, "the UE has lost its session, or has not moved: %v", u)
	})
}

// Bug 669. The old edge, which knows nothing of the rescue, gives the UE a name that the rescuer does not know.
func TestAUEThatGoesBackInTheMiddleOfItsRescueKeepsItsSession(t *testing.T) {
	stage(t, "and registers there", 3, withWholeEdges(), func(s scene) {
		a := s.inWindow()
		old, u, rescuer := a.holder, a.handset.radio.(*nrUE), s.edges[2]
		u.goIdle()
		s.run(100 * ms)
		heal := s.cutOff(old.edgeNode)
		s.setCover(a, cover{planeB, never})
		s.run(100 * ms)
		s.send(a, nil, pingFlow)
		s.stepUntil(3*second, "the rescue has begun", func() bool { return rescuer.proxy.Holds(a.handset.session) })
		s.setCover(a, cover{planeA, never})
		u.Camp(old.gnb)
		s.run(30 * ms)
		u.Update(false)
		s.run(second)
		heal()
		s.run(4 * second)
		since := s.now
		s.stream(&talk{}, a, nil, pingFlow)
		s.within(10*second, "the UE's packets arrive", func() bool { return a.lastUplink > since })
		s.require(u.Sessions == 1, "the UE has a new session")
	})
}

// Bug 670. The holder answers on the mesh, and has no time for other edges' messages.
func TestAUEIsNotSentAwayBecauseItsEdgeIsSecondsBehind(t *testing.T) {
	stage(t, "for 20 s", 2, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		holder := a.holder
		holder.proxy.Yield(true)
		for range 200 { // more than its last turn had room for
			s.edges[2].proxy.Say(s.edges[2].now(), holder.id, nil)
		}
		s.setCover(a, cover{planeB, never})
		s.stream(&talk{}, a, nil, pingFlow)
		s.run(20 * second)
		holder.proxy.Yield(false)
		since := s.now
		s.within(5*second, "the UE is served", func() bool { return a.lastUplink > since })
		s.require(a.handset.radio.(*nrUE).Sessions == 1, "the UE has a new session")
	})
}

// Bug 1051. A home gives an edge the keys before the attach is in its log.
func TestARegistrationOutlivesTheLeaderThatGaveItsKeys(t *testing.T) {
	stage(t, "the attach dies with that leader", 4, withWholeEdges(), func(s scene) {
		s.registered(planeA)
		a := s.provisioned(planeA)
		a.standard = true
		leader := s.leaderOf(a.home)
		s.switchOn(a).attach()
		u := a.handset.radio.(*nrUE)
		s.within(second, "the UE answers its challenge", func() bool { return u.SQN != 0 })
		s.loseMessages(a.home.Core(), a.home.Core())
		s.within(second, "it has its keys", u.HasKeys)
		leader.kill(diskKept)
		s.intercept = nil
		s.servedBy(a, planeA, 8*second)
		s.require(u.MMCause == 0, "it was rejected first: %v", u.UE)
	})
}

// Bug 2233. The plan is wrong, and moves the UE's context while the UE is being challenged under a third edge.
func TestAFetchFollowsAUEThatThePlanMovesMeanwhile(t *testing.T) {
	stage(t, "at once", 12, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		u := a.handset.radio.(*nrUE)
		a.holder.gnb.Release(u.UE)
		s.run(second)
		s.announce(planeA, ground, a.cell, 0, 400*ms)
		s.run(s.between(0, 400*ms))
		s.setCover(a, cover{planeB, never})
		s.run(10 * ms)
		u.Update(false)
		s.within(second, "the UE is served", func() bool { return a.holder.core == planeB && u.Settled() })
	})
}
