package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func (s scene) requireNoneLost() {
	lost := slices.DeleteFunc(slices.Clone(s.packets), func(p packet) bool { return p.copies > 0 })
	s.require(len(lost) == 0, "%d of %d packets are lost", len(lost), len(s.packets))
}

func TestAGroupCallIsBilledOnce(t *testing.T) {
	stage(t, "four talk to one", 2, usual(), func(s scene) {
		listener, call := s.attached(planeB), &talk{}
		var talkers []*subscriber
		for range 4 {
			talkers = append(talkers, s.attached(planeA))
		}
		for _, talker := range talkers {
			s.stream(call, talker, listener, flow{voice: true, bytes: 200, every: 20 * ms})
		}
		s.run(4 * second)
		s.hush(call)
		s.requireNoneLost()
		s.requireExactBills()
	})
}

func TestDownlinkThatTheRadioLosesIsNotBilled(t *testing.T) {
	for name, lose := range map[string]func(scene, *subscriber){
		"loss": func(s scene, a *subscriber) {
			defer s.afflict([]*link{&a.handset.down}, trouble{lossPct: 20})()
			s.run(2 * second)
		},
		"a mute node": func(s scene, a *subscriber) {
			defer s.afflict([]*link{&s.onPath(s.topology.ServingShard(planeA, a.handset.session), a).toPhones}, trouble{cuts: 1})()
			s.run(2 * second)
		},
	} {
		stage(t, name, 2, usual(), func(s scene) {
			a, download := s.attached(planeA), &talk{}
			s.stream(download, nil, a, flow{bytes: 1200, every: 4 * ms})
			s.run(500 * ms)
			lose(s, a)
			s.run(500 * ms)
			s.hush(download)
			s.requireExactBills()
		})
	}
}

func TestAFastStreamLosesNothingToRecordsThatComeLate(t *testing.T) {
	stage(t, "one in 20, by up to 60 ms", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		both := s.converse(a, nil, flow{bytes: 100, every: 400 * time.Microsecond})
		s.run(200 * ms)
		s.air = weather{late: 0.05, lateBy: 60 * ms}
		s.run(500 * ms)
		s.hush(both)
		s.requireNoneLost()
		s.requireExactBills()
	})
}

func TestRestartsDoNotPutOffAnIdlePhonesBill(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		stage(t, fmt.Sprint("under core ", core), 2, usual(), func(s scene) {
			a := s.attached(core)
			s.prepay(a, 1000)
			s.send(nil, a, dataFlow)
			s.run(second)
			for _, n := range s.nodesOfCore(core) {
				s.interrupt(n, "killed", 200*ms)
				s.run(2 * second)
			}
			s.run(6 * second)
			s.require(s.describe(a).BalanceBytes == 500, "the balance is %d after 13 s", s.describe(a).BalanceBytes)
		})
	}
}

// Only the sender's side can tell the home, so the allowance of 100 ms is all that may go unbilled.
func TestAGatewayThatDiesOutOfItsHomesReachLosesNoBill(t *testing.T) {
	for name, f := range map[string]flow{"voice": voiceFlow, "data": dataFlow} {
		for _, hears := range []bool{true, false} {
			stage(t, fmt.Sprintf("%s/the phone hears-%v", name, hears), 3, usual(), func(s scene) {
				a, g := s.attached(planeA), s.gateways[0]
				s.intercept = func(from, _ session.NodeID, _ []byte) bool { return from == g.id }
				talk := s.converse(a, nil, f)
				s.run(second)
				heal := func() {}
				if !hears {
					heal = s.afflict([]*link{&a.handset.down}, trouble{cuts: 1})
				}
				s.run(s.between(500*ms, second))
				g.kill()
				s.hush(talk)
				s.intercept = nil
				heal()
				g.start()
				s.demandRest()
				s.require(a.up.taken-a.up.billed <= uint64(f.bytes)*uint64(100*ms/f.every), "%d bytes are billed, of %d", a.up.billed, a.up.taken)
			})
		}
	}
}

func TestASubscriberThatIsDeletedWhileItsPhoneIsUnheardIsBilledToTheLastByte(t *testing.T) {
	for _, returnsTo := range []session.CoreID{planeA, planeB} {
		stage(t, fmt.Sprint("it returns under core ", returnsTo), 3, usual(), func(s scene) {
			a, b := s.attached(planeA), s.attached(planeB)
			talks := []*talk{s.converse(a, nil, dataFlow), s.converse(a, b, voiceFlow)}
			s.run(s.between(second, 2*second))
			heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.run(500 * ms)
			s.edit(a, admin.Change{Action: admin.Delete})
			s.hush(talks...)
			s.run(5 * second)
			s.setCover(a, cover{returnsTo, never})
			heal()
			s.run(20 * second)
			s.requireExactBills()
			s.require(!a.handset.beam.Unsaved(0), "the phone goes on reporting")
		})
	}
}

// useUp demands that a balance buys all but the last packet, and that the phone says that it has run out only then.
func (s scene) useUp(a *subscriber, balance uint64, limit time.Duration) {
	s.within(limit, "the credit runs out", func() bool { return a.handset.noCredit })
	s.run(second)
	s.require(a.handset.noCredit && a.used() <= balance && a.used() > balance-session.MTU, "%d bytes bought %d", balance, a.used())
}

func TestAPhoneAboveItsPlansRateKeepsItsCallAndItsCredit(t *testing.T) {
	stage(t, "4 Mbit/s on 256 kbit/s", 2, usual(), func(s scene) {
		const balance = 150_000
		a := s.attached(planeA)
		s.subscribe(a, session.Service{Voice: true, Data: true, RateBitsPerS: 256_000})
		s.prepay(a, balance)
		began, call := s.now, s.converse(a, nil, voiceFlow)
		s.stream(call, a, nil, flow{bytes: 1000, every: 2 * ms})
		s.useUp(a, balance, 5*second)
		s.hush(call)
		for _, p := range s.packets {
			s.require(p.bytes != voiceFlow.bytes || p.copies == 1 || p.sentAt > began+3500*ms, "the call loses %v", &p)
		}
		s.requireExactBills()
	})
}

func TestWhatIsLostIsGivenBackAtOnce(t *testing.T) {
	for _, toPhone := range []bool{false, true} {
		for name, c := range map[string]struct {
			trouble
			lasts time.Duration
		}{"a fifth is lost": {trouble{lossPct: 20}, time.Minute}, "all of the balance is lost": {trouble{cuts: 1}, 1500 * ms}} {
			stage(t, fmt.Sprintf("%s/to a phone-%v", name, toPhone), 3, usual(), func(s scene) {
				const balance = 50_000
				a, b := s.attached(planeA), s.attached(planeB)
				if !toPhone {
					b = nil
				}
				s.prepay(a, balance)
				upload := &talk{}
				s.stream(upload, a, b, dataFlow)
				s.run(200 * ms)
				heal := sync.OnceFunc(s.afflict([]*link{&a.handset.up}, c.trouble))
				s.after(c.lasts, heal)
				s.within(5*second, "the balance is used", func() bool { return a.used() == balance })
				heal()
				s.useUp(a, balance, second)
				s.hush(upload)
				s.requireExactBills()
			})
		}
	}
}

func TestAPhoneThatIsSwitchedOffLosesOnlyItsLastSecondToLaterDeaths(t *testing.T) {
	for name, apart := range map[string]time.Duration{"one by one": 2 * second, "together": 0} {
		stage(t, name, 3, usual(), func(s scene) {
			a, download := s.attached(planeA), &talk{}
			s.stream(download, nil, a, dataFlow)
			s.run(s.between(2*second, 3*second))
			a.handset.switchOff()
			s.hush(download)
			s.run(2 * second)
			for _, n := range s.nodesOfCore(planeA) {
				s.interrupt(n, "killed", second)
				s.run(apart)
			}
			s.run(2 * second)
			s.demandRest()
			s.require(a.down.taken-a.down.billed <= 100*uint64(dataFlow.bytes), "%d bytes are billed, of %d", a.down.billed, a.down.taken)
		})
	}
}

// The checker allows one second.
func TestAPhoneThatIsNotHeardAndThenSwitchedOffLosesOnlyASecondOfItsBill(t *testing.T) {
	for name, f := range map[string]flow{"voice": voiceFlow, "data": dataFlow} {
		stage(t, name, 3, usual(), func(s scene) {
			a, download := s.attached(planeA), &talk{}
			s.stream(download, nil, a, f)
			s.run(s.between(second, 2*second))
			s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.run(3 * second)
			a.handset.switchOff()
			s.hush(download)
			s.demandRest()
			s.require(a.down.billed > 0, "nothing is billed")
		})
	}
}

func TestAPhoneThatGaveUpDetachingReportsThroughTheNextCoreThatItMeets(t *testing.T) {
	stage(t, "out of cover", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		s.send(nil, a, dataFlow)
		s.run(100 * ms)
		s.setCover(a)
		a.handset.detach()
		s.run(5 * second)
		s.setCover(a, cover{planeB, never})
		s.within(5*second, "its count is saved", func() bool { return !a.handset.beam.Unsaved(0) })
	})
}

// Downlink is lost and uplink is open, at the gateway and at the other phone, when a session ends.
func TestAPhoneUsesItsWholeBalanceAfterAnAttach(t *testing.T) {
	for _, own := range []bool{true, false} {
		stage(t, fmt.Sprint("its own-", own), 4, usual(), func(s scene) {
			const balance = 250_000
			a, b := s.attached(planeA), s.attached(planeB)
			s.prepay(a, balance)
			talks := []*talk{s.converse(a, b, voiceFlow), s.converse(a, nil, flow{bytes: 500, every: 50 * ms})}
			s.run(second)
			s.after(400*ms, a.handset.fade())
			s.run(s.between(500*ms, 900*ms))
			again := map[bool]*subscriber{true: a, false: b}[own]
			again.mayLoseSession = true
			again.handset.attach()
			s.within(20*second, "the balance is used", func() bool { return a.used() > balance-500 })
			s.useUp(a, balance, second)
			s.hush(talks...)
			s.requireExactBills()
		})
	}
}

// The checker allows one second for each.
func TestAPhoneAndItsWholeShardMayBeLostTogether(t *testing.T) {
	stage(t, "in a download", 4, usual(), func(s scene) {
		a, download := s.attached(planeA), &talk{}
		s.stream(download, nil, a, dataFlow)
		s.run(s.between(5*second, 9*second))
		a.handset.switchOff()
		for _, n := range s.nodesOfCore(planeA) {
			s.interrupt(n, "killed", second)
		}
		s.hush(download)
		s.run(2 * second)
		s.demandRest()
		s.require(a.down.billed > 0, "nothing is billed")
	})
}

// The sender asks its home before the receipt is there, and is given back what was in fact taken.
func TestAReceiptThatComesLateIsSpentAfterAll(t *testing.T) {
	for name, busy := range map[string]bool{"busy": true, "idle": false} {
		stage(t, name, 4, usual(), func(s scene) {
			const balance = 300_000
			a, b := s.attached(planeA), s.attached(planeB)
			s.prepay(a, balance)
			call := s.converse(a, b, voiceFlow)
			s.run(s.between(400*ms, 550*ms))
			s.after(22*second, b.handset.fade())
			a.mayLoseSession = true
			a.handset.attach()
			s.hush(call)
			if !busy {
				s.run(time.Minute)
			}
			upload := s.converse(a, nil, flow{bytes: 120, every: 40 * ms})
			s.within(90*second, "the balance is used", func() bool { return a.used() > balance-500 })
			s.useUp(a, balance, second)
			s.hush(upload)
			s.requireExactBills()
		})
	}
}

func TestCreditThatWentToAPhoneWhichHadDetachedComesBack(t *testing.T) {
	for _, core := range []session.CoreID{planeA, planeB} {
		stage(t, fmt.Sprint("under core ", core), 3, usual(), func(s scene) {
			const balance = 150_000
			a, b, call := s.attached(planeA), s.attached(core), &talk{}
			s.prepay(a, balance)
			dialled := &subscriber{handset: &handset{view: view{address: b.handset.address}}} // it keeps that address
			s.stream(call, a, dialled, flow{voice: true, bytes: 200, every: 20 * ms})
			s.run(2 * second)
			b.handset.detach()
			s.run(12 * second)
			s.hush(call)
			upload := &talk{}
			s.stream(upload, a, nil, dataFlow)
			s.within(10*second, "the balance is used", func() bool { return a.used() > balance-500 })
			s.hush(upload)
			s.requireExactBills()
		})
	}
}
