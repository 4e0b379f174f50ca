package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Credit comes back on a count, and not because time has passed. Each of these keeps a count away for longer than any timer.

func TestAPhoneThatRestartsAsItsOldPlaneIsCutOffDoesNotSpendAgain(t *testing.T) {
	stage(t, "just after the surrender", 3, usual(), func(s scene) {
		const balance = 300_000
		a, download := s.attached(planeA), &talk{}
		s.prepay(a, balance)
		s.stream(download, nil, a, dataFlow)
		s.run(5 * second)
		download.over = true
		s.run(700 * ms) // its replicas have its last report
		old := a.handset.stamp.Node.Shard()
		s.setCover(a, cover{planeB, never})
		s.restartPhone(a)
		s.stepUntil(5*second, "the plane surrenders", func() bool { return s.describe(a).Session.Owner != old })
		s.after(8*second, s.isolate(planeA))
		s.servedBy(a, planeB, 15*second)
		s.spendOn(a, balance, 30*second)
	})
}

func TestUplinkThatAGatewayWhichIsCutOffHasTakenIsNotSpentAgain(t *testing.T) {
	l := withSpareGateway()
	for name, restart := range map[string]func(scene, *subscriber){
		"the phone remembers": func(_ scene, a *subscriber) { a.mayLoseSession = true; a.handset.attach() },
		"it does not":         scene.restartPhone,
	} {
		stage(t, name, 2, l, func(s scene) {
			const balance = 300_000
			a, upload := s.attached(planeA), &talk{}
			s.prepay(a, balance)
			s.stream(upload, a, nil, flow{bytes: 1000, every: 2 * ms})
			s.run(300 * ms)
			g, other := s.gateways[0], s.gateways[1]
			if s.dataTakenBy(a, 0)[g.counter] == 0 {
				g, other = other, g
			}
			var out []*link
			for _, n := range s.nodes {
				out = append(out, &s.links[g.place][n.place])
			}
			s.after(time.Minute, s.afflict(append(out, &s.links[g.place][other.place]), trouble{cuts: 1}))
			s.run(50 * ms)
			upload.over = true
			s.after(time.Minute, s.afflict(s.gatewayTo(g, s.nodes), trouble{cuts: 1}))
			s.run(3 * second)
			restart(s, a)
			s.servedBy(a, planeA, 5*second)
			s.stream(&talk{}, a, nil, dataFlow)
			s.run(80 * second)
			s.useUp(a, balance, second)
		})
	}
}

func TestAPhoneAtADrainedCoreGetsBackWhatAKilledGatewayNeverTook(t *testing.T) {
	stage(t, "it hears no other core", 2, usual(), func(s scene) {
		const balance = 200_000
		a, upload := s.attached(planeA), &talk{}
		s.prepay(a, balance)
		s.tellCore(planeA, admin.Drain{On: true})
		s.stream(upload, a, nil, dataFlow)
		s.run(second)
		s.gateways[0].kill()
		s.run(second)
		s.gateways[0].start()
		s.run(20 * second)
		s.require(a.used() > balance-session.MTU, "%d bytes bought %d", balance, a.used())
	})
}

func TestMarkedPacketsOfAPlanWithNoVoiceShareItsRate(t *testing.T) {
	stage(t, "beside plain ones", 1, usual(), func(s scene) {
		const bitsPerS, seconds = 128_000, 10
		a, download := s.attached(planeA), &talk{}
		s.subscribe(a, session.Service{Data: true, RateBitsPerS: bitsPerS})
		s.stream(download, nil, a, flow{bytes: 1000, every: 33 * ms})
		s.stream(download, nil, a, flow{voice: true, bytes: 200, every: 7 * ms})
		s.run(seconds * second)
		got := a.down.taken * 8 / seconds
		s.require(got > bitsPerS*9/10 && got < bitsPerS*11/10, "it gets %d bit/s", got)
	})
}

func TestAPacketAtACrawlDoesNotHoldUpTheNextPlan(t *testing.T) {
	stage(t, "either way", 1, usual(), func(s scene) {
		a, large := s.attached(planeA), flow{bytes: 1200}
		exchange := func() {
			s.run(200 * ms)
			s.send(a, nil, large)
			s.send(nil, a, large)
			s.run(second)
		}
		s.subscribe(a, session.Service{Data: true, RateBitsPerS: 1000})
		exchange()
		s.putPlan("fast", session.Service{Data: true, RateBitsPerS: 20_000_000})
		s.finishCalls()
		s.edit(a, admin.Change{Action: admin.SetPlan, Plan: "fast"})
		exchange()
		s.require(a.up.taken == 2400 && a.down.taken == 2400, "%d bytes have gone up, and %d down", a.up.taken, a.down.taken)
	})
}

func TestAPhoneWhoseRadioHasMendedIsNotSlowed(t *testing.T) {
	stage(t, "after losing 60% of 16 Mbit/s", 1, usual(), func(s scene) {
		a, flood, download := s.attached(planeA), &talk{}, &talk{}
		s.askForDownload(a)
		heal := s.afflict([]*link{&a.handset.down}, trouble{lossPct: 60})
		s.stream(flood, nil, a, flow{bytes: 1250, every: 625 * time.Microsecond})
		s.run(25 * second)
		flood.over = true
		heal()
		s.stream(download, nil, a, flow{bytes: 1250, every: 5 * ms})
		s.run(12 * second)
		before := a.down.taken
		s.run(second)
		s.require(a.down.taken-before > 240_000, "it gets %d bytes of 250,000", a.down.taken-before)
	})
}

func TestACallThatIsBarredJustBeforeItsGatewayDiesIsBilledWhole(t *testing.T) {
	for _, action := range []admin.Action{admin.Bar, admin.Delete} {
		stage(t, fmt.Sprint("action ", action), 4, usual(), func(s scene) {
			phones, call := s.speakers(planeA)
			for _, a := range phones {
				s.stream(call, nil, a, voiceFlow)
			}
			s.run(s.between(second, 2*second))
			for _, a := range phones {
				s.change(a, admin.Change{Action: action})
			}
			s.finishCalls()
			s.run(200 * ms)
			s.gateways[0].kill()
			s.hush(call)
			s.gateways[0].start()
			s.run(5 * second)
			s.requireExactBills()
		})
	}
}

func TestSeveralCallersShareOneAllowanceOfVoice(t *testing.T) {
	stage(t, "on a plan with no data", 2, usual(), func(s scene) {
		a, calls := s.attached(planeA), &talk{}
		s.subscribe(a, session.Service{Voice: true})
		for range 5 {
			s.stream(calls, s.attached(oneOf(s.world, planeA, planeB)), a, flow{voice: true, bytes: 500, every: 20 * ms})
		}
		s.run(3 * second)
		before := a.down.taken
		s.run(4 * second)
		got := (a.down.taken - before) * 8 / 4
		s.require(got > 240_000 && got < 270_000, "it gets %d bit/s", got)
	})
}

// sendToAMutePlane has a phone send half of a balance of 200,000 bytes to another, whose plane's word stops getting out halfway.
func (s scene) sendToAMutePlane() (a, b *subscriber, heal func()) {
	a, b = s.attached(planeA), s.attached(planeB)
	upload := &talk{}
	s.prepay(a, 200_000)
	s.stream(upload, a, b, dataFlow)
	s.run(second)
	heal = s.cut(s.nodesOfCore(planeB), s.nodesWhere(func(n *node) bool { return n.id.Core() != planeB }))
	s.run(second)
	upload.over = true
	return a, b, heal
}

func TestUplinkToAPhoneAtAMutePlaneIsNotSpentAgainInTheNextSession(t *testing.T) {
	stage(t, "the sender remembers", 2, usual(), func(s scene) {
		a, _, heal := s.sendToAMutePlane()
		a.mayLoseSession = true
		a.handset.attach()
		s.servedBy(a, planeA, 5*second)
		s.stream(&talk{}, a, nil, dataFlow)
		s.run(25 * second)
		heal()
		s.run(15 * second)
		s.useUp(a, 200_000, second)
	})
}

func TestUplinkToAPhoneThatRestartsAndLeavesItsCountAtAMutePlaneIsNotSpentAgain(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	for _, fault := range []string{"none", "killed", "paused"} {
		stage(t, "the home's leader: "+fault, 2, l, func(s scene) {
			a, b, heal := s.sendToAMutePlane()
			s.run(2 * second)
			s.setCover(b, cover{planeA, never})
			s.restartPhone(b)
			s.servedBy(b, planeA, 20*second)
			s.stream(&talk{}, a, nil, dataFlow)
			if s.run(s.between(12*second, 25*second)); fault != "none" {
				s.interrupt(s.leaderOf(a.home), fault, 2*second)
			}
			s.run(25 * second)
			heal()
			s.run(15 * second)
			s.checkBalances(a)
			s.useUp(a, 200_000, second)
		})
	}
}

func TestUplinkThatAKilledGatewayLeavesWithASilentAnchorIsNotSpentAgain(t *testing.T) {
	for name, next := range map[string]func(scene, *subscriber){
		"in the same session": func(scene, *subscriber) {},
		"in the next":         func(_ scene, a *subscriber) { a.mayLoseSession = true; a.handset.attach() },
	} {
		stage(t, name, 4, usual(), func(s scene) {
			const balance = 200_000
			a, upload, g := s.provisioned(planeA), &talk{}, s.gateways[0]
			ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: a.sim.IMSI, KeepKeys: true, Anchor: otherGround}}})
			a.handset.attach()
			s.servedBy(a, planeA, 5*second)
			s.prepay(a, balance)
			s.stream(upload, a, nil, dataFlow)
			s.run(s.between(second, 2*second))
			s.loseMessages(ground, otherGround)
			heal := s.afflict([]*link{&a.handset.down}, trouble{cuts: 1})
			mend := s.cut(s.nodesOfCore(otherGround), s.nodesWhere(func(n *node) bool { return n.id.Core() != otherGround }))
			s.run(450 * ms)
			g.kill()
			upload.over = true
			s.run(100 * ms)
			heal()
			mend()
			g.start()
			next(s, a)
			s.stream(&talk{}, a, nil, dataFlow)
			s.run(25 * second)
			s.intercept = nil
			s.run(25 * second)
			s.checkBalances(a)
			s.require(a.used() > balance-session.MTU, "%d bytes bought %d", balance, a.used())
		})
	}
}

func TestLossesThatAPhoneHasConfirmedAreNotHeldAtARestart(t *testing.T) {
	const balance = 400_000
	for _, prepaid := range []bool{false, true} {
		for _, pause := range []time.Duration{4 * second, 14 * second} {
			stage(t, fmt.Sprint("they were prepaid: ", prepaid, "/", pause), 2, usual(), func(s scene) {
				a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
				if s.subscribe(b, session.Service{Data: true, RateBitsPerS: 64_000}); prepaid {
					s.prepay(a, balance)
				}
				s.stream(upload, a, b, flow{bytes: 1000, every: 10 * ms})
				s.run(6 * second)
				upload.over = true
				s.run(pause)
				paid := uint64(balance)
				if !prepaid {
					paid += a.used()
					s.prepay(a, balance)
				}
				s.restartPhone(a)
				s.servedBy(a, planeA, 5*second)
				s.stream(&talk{}, a, nil, flow{bytes: 1000, every: 5 * ms})
				s.run(4 * second)
				s.useUp(a, paid, second)
			})
		}
	}
}

func TestWhatIsOpenAtAReceiverThatIsDeletedComesBack(t *testing.T) {
	for name, core := range map[string]session.CoreID{"on board": planeA, "at another plane": planeB} {
		stage(t, name, 2, usual(), func(s scene) {
			const balance = 200_000
			a, b, upload := s.attached(planeA), s.attached(core), &talk{}
			s.prepay(a, balance)
			s.stream(upload, a, b, dataFlow)
			s.run(second)
			b.mayLoseSession = true
			s.edit(b, admin.Change{Action: admin.Delete})
			s.run(2 * second)
			upload.over = true
			s.stream(&talk{}, a, nil, dataFlow)
			s.run(15 * second)
			s.useUp(a, balance, second)
		})
	}
}
