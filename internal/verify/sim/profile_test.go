package sim

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

func TestRevocationReachesEveryState(t *testing.T) {
	for name, action := range map[string]admin.Action{"bar": admin.Bar, "delete": admin.Delete} {
		for _, state := range []string{"active", "idle", "staged", "moving"} {
			stage(t, name+"/"+state, 6, usual(), func(s scene) {
				s.revocationLimit = 200 * ms
				a, b := s.attached(planeA), s.attached(planeA)
				if state != "idle" {
					s.converse(a, nil, voiceFlow)
				}
				if state == "staged" || state == "moving" {
					s.stageGrant(a, planeB)
				}
				if state == "moving" {
					s.move(a, second, planeB)
					s.move(b, second, planeB)
					s.run(s.between(0, 100*ms))
				}
				s.edit(a, admin.Change{Action: action})
				s.within(second, "the phone is told", func() bool { return a.handset.barred || !a.handset.served })
				s.move(a, second, planeB)
				s.move(b, second, planeB)
				since := s.now + s.revocationLimit
				s.converse(a, nil, dataFlow)
				s.converse(a, b, voiceFlow)
				s.run(3 * second)
				s.require(s.heardBytes(a, nil, since)+s.heardBytes(nil, a, since)+s.heardBytes(a, b, since)+s.heardBytes(b, a, since) == 0, "it is still served")
				a.handset.attach()
				s.refused(a, map[admin.Action]session.Cause{admin.Bar: session.CauseBarred, admin.Delete: session.CauseUnknownSubscriber}[action])
			})
		}
	}
}

func TestRevocationOutlivesAnyOneNode(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		for replica := range 3 {
			stage(t, core.Shard(0).Node(replica).String(), 4, usual(), func(s scene) {
				s.revocationLimit = 5 * second
				a, b := s.attached(planeA), s.attached(planeA)
				s.converse(a, b, voiceFlow)
				n := s.nodeByID[core.Shard(0).Node(replica)]
				s.after(s.between(0, 30*ms), func() { s.sever([]*node{n}, s.nodesOfCore(core)) })
				s.edit(a, admin.Change{Action: admin.Bar})
				s.run(7 * second)
				s.require(a.handset.barred, "the phone was not told")
			})
		}
	}
}

func TestAnchorEnforcesABarThatTheOwnerHasMissed(t *testing.T) {
	stage(t, "feed cut", 2, usual(), func(s scene) {
		a := s.provisioned(planeA)
		ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: a.sim.IMSI, KeepKeys: true, Anchor: otherGround}}})
		a.handset.attach()
		s.demandService()
		s.loseMessages(planeA, ground)
		s.converse(a, nil, voiceFlow)
		s.run(second)
		s.edit(a, admin.Change{Action: admin.Bar})
		since := s.now + 100*ms
		s.run(2 * second)
		s.require(!a.handset.barred && s.heardBytes(a, nil, since-second) > 0, "the owner was to go on serving")
		s.require(s.heardBytes(a, nil, since)+s.heardBytes(nil, a, since) == 0, "the anchor carries a barred phone")
	})
}

func (s scene) subscribe(sub *subscriber, service session.Service) {
	s.putPlan(otherPlan, service)
	s.finishCalls()
	s.edit(sub, admin.Change{Action: admin.SetPlan, Plan: otherPlan})
	s.run(200 * ms)
}

func TestOnlyAllowedServicesAreCarried(t *testing.T) {
	for _, service := range []session.Service{{Voice: true}, {Data: true}} {
		stage(t, fmt.Sprintf("%+v", service), 2, usual(), func(s scene) {
			a := s.attached(planeA)
			s.stageGrant(a, planeB)
			s.subscribe(a, service)
			talks := []*talk{s.converse(a, nil, voiceFlow), s.converse(a, nil, dataFlow)}
			s.handOver(planeB, a)
			s.hush(talks...)
			for _, p := range s.packets {
				allowed := service.Data || p.bytes == voiceFlow.bytes // voice that a plan lacks is data
				s.require(allowed == (p.copies == 1), "%d bytes sent at %v were heard %d times", p.bytes, p.sentAt, p.copies)
			}
			s.requireExactBills()
		})
	}
}

func TestRateLimitHoldsAcrossAHandover(t *testing.T) {
	const bytesPerS = 10_000 // a fifth of dataFlow
	stage(t, "data", 4, usual(), func(s scene) {
		a := s.attached(planeA)
		s.subscribe(a, session.Service{Data: true, RateBitsPerS: 8 * bytesPerS})
		download := s.converse(a, nil, dataFlow)
		s.run(4 * second)
		s.handOver(planeB, a)
		s.run(4 * second)
		s.hush(download)
		for _, got := range []uint64{s.heardBytes(a, nil, 0), s.heardBytes(nil, a, 0)} {
			s.require(got >= 10*bytesPerS && got <= 11*bytesPerS, "%d bytes passed in ten seconds", got)
		}
	})
	stage(t, "data marked as voice", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		s.subscribe(a, session.Service{Voice: true})
		cheat := s.converse(a, nil, flow{voice: true, bytes: 1000, every: 5 * ms})
		s.run(10 * second)
		s.hush(cheat)
		s.require(s.heardBytes(a, nil, 0) <= 12*256_000/8, "%d bytes passed in ten seconds", s.heardBytes(a, nil, 0))
	})
}

func TestPrepaidServiceStopsAtZero(t *testing.T) {
	const balance = 200_000 // two seconds of dataFlow both ways
	for _, how := range []string{"staying", "handed over"} {
		stage(t, how, 6, usual(), func(s scene) {
			a := s.attached(planeA)
			s.stageGrant(a, planeB)
			s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: balance})
			s.run(200 * ms)
			download := s.converse(a, nil, dataFlow)
			if s.run(second); how == "handed over" {
				s.handOver(planeB, a)
			}
			s.run(3 * second)
			used := func() uint64 { return s.heardBytes(a, nil, 0) + s.heardBytes(nil, a, 0) }
			s.require(used() == balance && a.handset.noCredit, "%d bytes passed; the phone was told: %v", used(), a.handset.noCredit)
			s.edit(a, admin.Change{Action: admin.TopUp, Bytes: 5000, Key: "a"})
			s.run(second)
			s.hush(download)
			s.require(used() == balance+5000, "%d bytes passed after the top-up", used())
			s.requireExactBills()
			s.require(s.describe(a).BalanceBytes == 0, "the balance is %d", s.describe(a).BalanceBytes)
		})
	}
}

func TestBillEqualsAnIndependentCount(t *testing.T) {
	for _, how := range []string{"detach", "handover"} {
		stage(t, how+" in a lopsided burst", 5, usual(), func(s scene) {
			a, burst := s.attached(planeA), &talk{}
			s.stream(burst, a, nil, flow{bytes: 100, every: 50 * ms})
			s.stream(burst, nil, a, flow{bytes: 1200, every: 5 * ms})
			if s.run(s.between(500*ms, second)); how == "handover" {
				s.handOver(planeB, a)
				s.hush(burst)
				s.requireExactBills()
				return
			}
			a.handset.detach()
			s.hush(burst)
			s.requireExactBills()
			s.require(a.down.billed > 10*a.up.billed, "billed %d up and %d down", a.up.billed, a.down.billed)
		})
	}
}

func TestUnbilledUsageGrowsWithTimeAndNotWithTraffic(t *testing.T) {
	l := usual()
	l.lease = 60 * second
	stage(t, "billing out of reach", 1, l, func(s scene) {
		a, b := s.attached(planeA), s.attached(planeA)
		heal := s.isolate(planeA)
		flood := s.converse(a, b, flow{bytes: 100, every: 2 * ms})
		s.run(45 * second)
		s.hush(flood)
		// Each phone's bytes are counted by at most two replicas, each of which saves every ten seconds.
		waiting := s.nodesOfCore(planeA)[0].status().OutboxRecords
		s.require(waiting > 0 && waiting <= 2*2*5, "%d records wait for %d packets", waiting, len(s.packets))
		heal()
		s.requireExactBills()
	})
}

func TestBarredPhoneNoticesThatItsSessionHasEnded(t *testing.T) {
	stage(t, "deleted unheard", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		s.edit(a, admin.Change{Action: admin.Bar})
		s.run(second)
		a.handset.down.cuts++
		s.edit(a, admin.Change{Action: admin.Delete})
		s.run(second)
		a.handset.down.cuts--
		s.provision(a)
		s.settle()
	})
}

func TestProfileChangeLosesNoFrame(t *testing.T) {
	stage(t, "in a call", 6, usual(), func(s scene) {
		a := s.attached(planeA)
		call := s.converse(a, nil, voiceFlow)
		for range 10 {
			s.run(s.between(300*ms, 400*ms))
			s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
		}
		s.hush(call)
		s.requireEachPacketOnce()
	})
}

// Each top-up makes the phone echo a version, far more often than it may ask anything of the log.
func TestEchoesDoNotCrowdOutOtherSignals(t *testing.T) {
	stage(t, "a flood of top-ups", 4, usual(), func(s scene) {
		a, topUps := s.attached(ground), 0
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1000})
		s.every(5*ms, func() bool {
			if topUps++; !a.busy {
				s.change(a, admin.Change{Action: admin.TopUp, Bytes: 1, Key: fmt.Sprint(topUps)})
			}
			return topUps < 1200
		})
		s.run(5 * second)
		for range 8 {
			a.handset.submit()
		}
		s.within(500*ms, "the records are saved", func() bool { return a.handset.count(phone.Saved) == 8 })
	})
}
