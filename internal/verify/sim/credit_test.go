package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// The checker demands of every test that no balance is overspent. These bring a balance to its end at the worst moments.

func (s scene) prepay(sub *subscriber, bytes uint64) {
	s.edit(sub, admin.Change{Action: admin.SetBalance, Bytes: bytes})
	s.run(200 * ms)
}

func (s *subscriber) used() uint64 { return s.up.taken + s.down.taken }

// A copy can overtake the first in several ways, each of them a race of a few milliseconds.
func TestPacketThatArrivesAsACopyIsBilledOnce(t *testing.T) {
	for _, stretch := range []float64{0.02, 1} {
		l := usual()
		l.stretch = stretch
		for _, kind := range []string{"far end", "together", "joining", "data"} {
			for _, prepaid := range []bool{false, true} {
				stage(t, fmt.Sprintf("%s/prepaid-%v/stretch-%v", kind, prepaid, stretch), 20, l, func(s scene) {
					s.moveInACall(kind, prepaid)
					s.requireExactBills()
				})
			}
		}
	}
}

// moveInACall hands a phone over. If it is prepaid, its credit runs out about then, and may be topped up.
func (s scene) moveInACall(kind string, prepaid bool) {
	from, to, f := oneOf(s.world, planeA, ground), oneOf(s.world, planeB, otherGround), voiceFlow
	a := s.attached(from)
	var b *subscriber
	switch kind {
	case "together":
		b = s.attached(from)
	case "joining":
		b = s.attached(to)
	case "data":
		b, f.voice = s.attached(oneOf(s.world, ground, otherGround, planeA, planeB)), false
	}
	if prepaid {
		s.prepay(a, 3000+s.random.Uint64N(2000))
	}
	call := s.converse(a, b, f)
	s.run(500 * ms)
	s.move(a, second, to)
	if kind == "together" {
		s.move(b, second, to)
	}
	if prepaid && s.chance(0.5) {
		s.run(s.between(0, 200*ms))
		s.edit(a, admin.Change{Action: admin.TopUp, Bytes: 1 + s.random.Uint64N(600), Key: "k"})
	}
	s.run(2 * second)
	s.hush(call)
}

// A target at the anchor's core raises the fence well before the source's last packets reach the anchor.
func TestUplinkThatWasPaidForArrives(t *testing.T) {
	const size = 100
	stage(t, "credit runs out in a handover", 20, usual(), func(s scene) {
		a, upload, paid := s.attached(planeA), &talk{}, 27_000+s.random.Uint64N(3000)
		anchor := s.topology.AnchorOf(a.handset.address).Core()
		s.stageGrant(a, anchor)
		s.prepay(a, paid)
		s.stream(upload, a, nil, flow{bytes: size, every: 2 * ms})
		s.run(500 * ms)
		s.move(a, second, anchor)
		s.run(2 * second)
		s.hush(upload)
		s.require(s.marks["handed over"] == 1 && a.handset.noCredit, "it was handed over %d times", s.marks["handed over"])
		s.require(a.used() == paid/size*size, "%d bytes bought %d", paid, a.used())
		s.requireExactBills()
	})
}

func TestTopUpAtTheReleaseIsNotOverspent(t *testing.T) {
	stage(t, "in a call", 60, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 8000})
		call := s.converse(a, nil, voiceFlow)
		s.run(500 * ms)
		s.edit(a, admin.Change{Action: admin.TopUp, Bytes: 100, Key: "k"})
		s.run(s.between(100*ms, 250*ms))
		s.move(a, second, planeB)
		s.run(2 * second)
		s.hush(call)
		s.requireExactBills()
		s.require(a.handset.noCredit && s.describe(a).BalanceBytes >= 0, "the balance is %d", s.describe(a).BalanceBytes)
	})
}

func TestNoWayIntoServiceUsesAStaleSpend(t *testing.T) {
	const paid = 300_000 // three seconds of dataFlow both ways
	l := usual()
	l.lease = 5 * second
	for name, leave := range map[string]func(s scene, a *subscriber){
		"a surrender": func(s scene, a *subscriber) {
			s.loseMessages(planeA, planeB)
			s.move(a, second, planeB)
		},
		"a grant that the home wakes, as the radio was lost at the release": func(s scene, a *subscriber) {
			s.onChange = func(*life) {
				s.onChange = nil
				s.after(4*second, a.handset.fade())
			}
			s.move(a, second, planeB)
		},
		"a cut-off plane that is left without a word": func(s scene, a *subscriber) {
			s.after(10*second, s.isolate(planeA))
			s.run(300 * ms)
			s.setCover(a, cover{planeB, never})
		},
		"a new attach": func(s scene, a *subscriber) {
			s.setCover(a, cover{planeB, never})
			a.handset.attach()
		},
	} {
		for _, onBoard := range []bool{false, true} {
			stage(t, fmt.Sprintf("%s/to a phone-%v", name, onBoard), 6, l, func(s scene) {
				s.attached(planeB)
				a, b := s.attached(planeA), s.attached(planeA)
				s.prepay(a, paid)
				s.stageGrant(a, planeB)
				if !onBoard {
					b = nil
				}
				call := s.converse(a, b, dataFlow)
				s.run(s.between(second, 2*second))
				leave(s, a)
				s.within(30*second, "the credit runs out at the target", func() bool {
					return a.handset.noCredit && a.handset.stamp.Node.Core() == planeB
				})
				s.run(8 * second)
				s.hush(call)
				s.require(a.used() <= paid, "%d bytes bought %d", paid, a.used())
				s.demandRest()
			})
		}
	}
}

// The source refuses packets, and the target, which has the change, holds their copies.
func TestServiceRestoredInAHandoverIsBilled(t *testing.T) {
	for name, changes := range map[string][2]admin.Change{
		"top-up": {{Action: admin.SetBalance, Bytes: 1000}, {Action: admin.TopUp, Bytes: 1 << 20, Key: "k"}},
		"unbar":  {{Action: admin.Bar}, {Action: admin.Unbar}},
	} {
		for _, kind := range []string{"far end", "together", "joining", "joined", "leaving", "apart"} {
			for _, voice := range []bool{true, false} {
				stage(t, fmt.Sprintf("%s/%s/voice-%v", name, kind, voice), 10, usual(), func(s scene) {
					s.restoreInAHandover(kind, flow{voice: voice, bytes: 60, every: 20 * ms}, changes[0], changes[1])
				})
			}
		}
	}
}

// restoreInAHandover denies a phone service in a call, and restores it at about the moment of a handover.
func (s scene) restoreInAHandover(kind string, f flow, deny, restore admin.Change) {
	from, to := oneOf(s.world, planeA, ground), oneOf(s.world, planeB, otherGround)
	a := s.attached(from)
	denied, movers := a, []*subscriber{a}
	var b *subscriber
	switch kind {
	case "together":
		b = s.attached(from)
		movers = append(movers, b)
	case "joining":
		b = s.attached(to)
	case "joined":
		b = s.attached(to)
		denied = b
	case "leaving":
		b = s.attached(from)
		denied = oneOf(s.world, a, b)
	case "apart":
		b = s.attached(planeA + ground - from)
		denied = oneOf(s.world, a, b)
	}
	s.edit(denied, deny)
	s.run(500 * ms)
	call := s.converse(a, b, f)
	s.run(500 * ms)
	s.require(denied.handset.barred || denied.handset.noCredit, "the call goes on")
	for _, sub := range movers {
		s.move(sub, 2*second, to)
	}
	s.within(2*second, "a grant is staged", func() bool { return a.tenures[a.handset.stamp.Epoch+1] != nil })
	s.run(s.between(0, oneOf(s.world, 150*ms, 150*ms, 450*ms)))
	s.edit(denied, restore)
	s.run(2 * second)
	s.hush(call)
	s.require(s.marks["handed over"] == len(movers), "%d phones were handed over", s.marks["handed over"])
	partner := map[*subscriber]*subscriber{a: b, b: a}[denied]
	s.require(s.heardBytes(partner, denied, s.now-2*second) > 0, "the call is not restored")
	s.requireExactBills()
}

// The checker allows a phone that is switched off one second, and a dead replica nothing.
func TestPhoneAndOneReplicaMayBeLostTogether(t *testing.T) {
	for replica := range 3 {
		stage(t, fmt.Sprint("replica ", replica), 4, usual(), func(s scene) {
			a := s.attached(planeA)
			download := s.converse(a, nil, dataFlow)
			s.run(s.between(4*second, 9*second))
			a.handset.switchOff()
			s.interrupt(s.nodesOfCore(planeA)[replica], "killed", second)
			s.hush(download)
			s.run(second)
			s.demandRest()
			s.require(a.down.billed > 0 && a.up.billed == a.up.taken, "billed %d up and %d down", a.up.billed, a.down.billed)
		})
	}
}

func TestWholePlaneThatLosesPowerLosesNoByteOfAnyBill(t *testing.T) {
	for _, onBoard := range []bool{false, true} {
		stage(t, fmt.Sprint("on board: ", onBoard), 4, usual(), func(s scene) {
			a, b := s.attached(planeA), s.attached(planeA)
			if !onBoard {
				b = nil
			}
			talks := []*talk{s.converse(a, b, dataFlow), s.converse(a, b, voiceFlow)}
			s.run(s.between(4*second, 9*second))
			for _, n := range s.nodesOfCore(planeA) {
				s.interrupt(n, "killed", 2*second)
			}
			s.run(6 * second)
			s.hush(talks...)
			s.settle()
			s.requireExactBills()
		})
	}
}

func TestDeletedSubscriberIsBilledToTheLastByte(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		stage(t, fmt.Sprint("under core ", core), 4, usual(), func(s scene) {
			a := s.attached(core)
			download := s.converse(a, nil, dataFlow)
			s.run(s.between(second, 2*second))
			s.edit(a, admin.Change{Action: admin.Delete})
			s.hush(download)
			s.requireExactBills()
		})
	}
}

func TestDeletedSubscriberWhoseLastReportIsSlowIsBilledToTheLastByte(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		stage(t, fmt.Sprint("under core ", core), 4, usual(), func(s scene) {
			a := s.attached(core)
			s.afflict([]*link{&a.handset.up}, trouble{delay: 40 * ms})
			s.afflict([]*link{&a.handset.down}, trouble{delay: 300 * ms})
			download := s.converse(a, nil, dataFlow)
			s.run(s.between(second, 2*second))
			s.edit(a, admin.Change{Action: admin.Delete})
			s.hush(download)
			s.requireExactBills()
		})
	}
}

// The second leg's replica sees no data, so its voucher leaves the target with only the phone's own count.
func TestPhoneThatHearsLateOfANewBalanceDoesNotOverspendIt(t *testing.T) {
	for _, late := range []time.Duration{0, 30 * ms} {
		stage(t, fmt.Sprint("late by ", late), 10, usual(), func(s scene) {
			a := s.attached(planeA)
			s.stageGrant(a, planeB)
			call := s.converse(a, nil, voiceFlow)
			s.stream(call, a, nil, flow{bytes: 200, every: 5 * ms})
			s.run(500 * ms)
			heal := s.afflict([]*link{&a.handset.down}, trouble{delay: late})
			s.prepay(a, 150_000)
			heal()
			s.run(200 * ms)
			lost := slices.ContainsFunc(s.packets, func(p packet) bool { return p.from == a && p.copies == 0 && p.sentAt < s.now-100*ms })
			s.require(!lost || late > 0, "uplink is lost")
			s.afflict(s.onPath(s.topology.ServingShard(planeA, a.handset.session), a).radioLinks()[:1], trouble{delay: 10 * ms})
			s.handOver(planeB, a)
			s.within(5*second, "the credit runs out", func() bool { return a.handset.noCredit })
			s.hush(call)
			s.requireExactBills()
			s.require(s.describe(a).BalanceBytes >= 0, "the balance is %d", s.describe(a).BalanceBytes)
		})
	}
}

func TestSIMInAnotherPhoneDoesNotSpendItsCreditAgain(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		for _, leaderDies := range []bool{false, true} {
			stage(t, fmt.Sprintf("from core %d/the home's leader dies-%v", core, leaderDies), 6, usual(), func(s scene) {
				a := s.attached(core)
				s.prepay(a, 20_000)
				call := s.converse(a, nil, voiceFlow)
				s.run(s.between(300*ms, 800*ms))
				a.mayLoseSession = true
				a.handset.switchOff()
				s.switchOn(a).attach()
				if leaderDies {
					s.run(500 * ms)
					s.interrupt(s.nodeByID[a.home.Node(s.nodeByID[a.home.Node(0)].status().Leader)], "killed", second)
				}
				s.servedBy(a, core, 4*second)
				s.within(10*second, "the credit runs out", func() bool { return a.handset.noCredit })
				s.hush(call)
				s.demandRest()
				s.require(a.used() <= 20_000, "20,000 bytes bought %d", a.used())
			})
		}
	}
}

func TestPhoneReportsAsSoonAsItHasACoreAgain(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	for _, outage := range []time.Duration{8 * second, 12 * second} {
		stage(t, fmt.Sprintf("after %v, and both are then lost", outage), 4, l, func(s scene) {
			a, download := s.attached(planeA), &talk{}
			s.stream(download, nil, a, dataFlow)
			s.run(500 * ms)
			download.over = true
			s.run(100 * ms)
			heal := a.handset.fade()
			s.run(second)
			s.setCover(a)
			s.run(outage - second)
			heal()
			s.setCover(a, cover{planeB, never})
			s.servedBy(a, planeB, 5*second)
			s.run(100 * ms)
			a.handset.switchOff()
			for _, n := range s.nodesOfCore(planeB) {
				s.interrupt(n, "killed", second)
			}
			s.run(2 * second)
			s.requireExactBills()
		})
	}
}

func TestIdlePhoneWhoseCountsAreNotSavedLooksForAnotherCore(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	stage(t, "its plane stays cut off", 4, l, func(s scene) {
		a := s.attached(planeA)
		s.send(nil, a, dataFlow)
		s.run(100 * ms)
		heal := s.isolate(planeA)
		s.after(l.lease, s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})) // or its count would be saved while the lease lasts
		s.setCover(a, cover{planeA, never}, cover{planeB, never})
		s.servedBy(a, planeB, 25*second)
		heal()
		s.settle()
		s.requireExactBills()
	})
}

func TestPacketsThatHadNoCreditUseUpNoRate(t *testing.T) {
	stage(t, "a call on a slow plan without voice, and then a top-up", 2, usual(), func(s scene) {
		a, call := s.attached(planeA), &talk{}
		s.subscribe(a, session.Service{Data: true, RateBitsPerS: 1000})
		s.edit(a, admin.Change{Action: admin.SetBalance})
		s.run(second)
		s.stream(call, a, nil, voiceFlow)
		s.run(100 * ms)
		call.over = true
		s.edit(a, admin.Change{Action: admin.TopUp, Bytes: 5000, Key: "a"})
		s.within(second, "the phone has credit", func() bool { return !a.handset.noCredit })
		s.send(a, nil, flow{bytes: 100})
		s.run(second)
		s.require(a.up.taken == 100, "%d bytes have gone up", a.up.taken)
	})
}
