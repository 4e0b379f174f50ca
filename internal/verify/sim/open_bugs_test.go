package sim

import (
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
)

// showBug plays a script that is expected to break a promise. Any other failure is the test's own.
func showBug(t *testing.T, number int, promise string, l layout, script func(scene)) {
	showBugWithin(t, number, 1, promise, l, script)
}

// showBugWithin tries so many seeds, until one fails.
func showBugWithin(t *testing.T, number int, seeds uint64, promise string, l layout, script func(scene)) {
	t.Parallel()
	var v *Violation
	for seed := uint64(0); seed < max(seeds, *takes) && v == nil; seed++ {
		w := newWorld(seed, steps())
		v = w.play(func() { w.build(l); script(scene{w}) })
	}
	showViolation(t, number, promise, v)
}

// showViolation puts a violation of that promise down to the bug, and fails on any other.
func showViolation(t *testing.T, number int, promise string, v *Violation) {
	switch {
	case v == nil:
		known.Bug(t, number, nil)
	case v.Promise == promise:
		known.Bug(t, number, v)
	default:
		t.Error(v)
	}
}

func TestALoneGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled(t *testing.T) {
	showBug(t, 218, "usage_exactly_once", usual(), func(s scene) {
		g, a, call := s.gateways[0], s.attached(planeA), &talk{}
		s.afflict(g.linksOut(), trouble{delay: 200 * ms})
		s.stream(call, a, nil, voiceFlow)
		s.run(5 * second)
		heal := s.afflict(g.linksOut(), trouble{cuts: 1})
		s.run(second)
		g.kill()
		s.hush(call)
		heal()
		g.start()
		s.settle()
	})
}

// The call's frames keep the anchor's confirmations advancing, while every Ack of the sparse flow is lost.
func TestALoneGatewayThatIsKilledBehindALossyLinkLeavesLittleUnbilled(t *testing.T) {
	showBugWithin(t, 823, 20, "usage_exactly_once", usual(), func(s scene) {
		g, caller, sender, upload := s.gateways[0], s.attached(planeA), s.attached(planeA), &talk{}
		call := s.converse(caller, nil, voiceFlow)
		s.stream(upload, sender, nil, flow{bytes: 1000, every: 100 * ms})
		s.run(2 * second)
		heal := s.afflict(g.linksOut(), trouble{lossPct: 90})
		s.run(700 * ms)
		g.kill()
		s.hush(call)
		s.hush(upload)
		heal()
		g.start()
		s.settle()
	})
}

// One half of the liar takes the packets unheard, and the other answers that they never came.
func TestALiarCannotHaveItsSenderOverspend(t *testing.T) {
	showBug(t, 218, "overspent", usual(), func(s scene) {
		const balance = 200_000
		a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.stream(upload, a, b, dataFlow)
		s.run(second)
		taker := s.split(b)
		s.afflict([]*link{&taker.up}, trouble{cuts: 1})
		appear := b.handset.fade()
		s.run(800 * ms)
		appear()
		if s.run(20 * second); a.used() > balance {
			s.fail("overspent", "%d bytes bought %d", balance, a.used())
		}
	})
}

// One half of the liar gives its core a receipt, which is slow to reach the home. The other tells the sender that those packets never came.
func TestALiarCannotHaveItsSenderBilledPastItsBalance(t *testing.T) {
	showBug(t, 218, "overdrawn", usual(), func(s scene) {
		const balance = 200_000
		a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.stream(upload, a, b, dataFlow)
		s.run(second)
		taker := s.split(b)
		s.intercept = func(_, _ session.NodeID, msg []byte) bool { return hasCounts(msg) }
		hear := s.afflict([]*link{&a.handset.down}, trouble{cuts: 1})
		appear := b.handset.fade()
		s.run(800 * ms)
		s.hush(upload)
		s.run(2 * second)
		taker.fade()
		appear()
		hear()
		s.stream(&talk{}, a, nil, dataFlow)
		s.run(25 * second)
		s.intercept = nil
		s.run(30 * second)
		s.export(a.home)
		s.run(second)
		if a.prepaid.billed > balance {
			s.fail("overdrawn", "%d bytes are billed to a balance of %d", a.prepaid.billed, balance)
		}
	})
}

func TestAPhoneWithTwoRadiosIsServedByOneCore(t *testing.T) {
	showBug(t, 216, "served twice", usual(), func(s scene) {
		a, neighbour := s.attached(planeA), s.attached(planeA)
		s.isolate(planeA)
		stays := s.split(a)
		s.setCover(a, cover{planeB, never})
		s.converse(a, nil, voiceFlow)
		s.servedBy(a, planeB, 10*second)
		for range 50 {
			s.sendFrom(stays, neighbour, voiceFlow)
			s.run(voiceFlow.every)
		}
		if neighbour.down.taken > 0 {
			s.fail("served twice", "the plane that it has renounced carries %d bytes on board", neighbour.down.taken)
		}
	})
}

func TestAGatewayNodeThatHasStalledSendsOutNoEpochBelowItsStandIns(t *testing.T) {
	showBug(t, 217, "stale_rejected", withSpareGateway(), func(s scene) {
		s.requireEpochsInOrder()
		phones, _ := s.speakers(planeA)
		s.stageGrant(phones[0], planeB)
		s.onChange = func(*life) {
			s.onChange = nil
			s.hold(s.gatewayTo(s.gateways[0], s.nodes), 300*ms)
		}
		s.handOver(planeB, phones[0])
		s.run(second)
	})
}
