package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

func TestFaultFreeHandoverLosesAndDoublesNothing(t *testing.T) {
	routes := [][2]session.CoreID{{planeA, planeB}, {planeA, ground}, {ground, planeA}, {ground, otherGround}, {otherGround, ground}, {otherGround, planeB}}
	for _, route := range routes {
		for _, retune := range []time.Duration{0, 30 * ms} {
			for _, kind := range []string{"voice", "data", "on-board", "on-board-sharded", "on-board-parting", "on-board-joining"} {
				l := usual()
				if l.retune = retune; kind == "on-board-sharded" {
					l.cores[planeA-1].Shards, l.cores[planeB-1].Shards = 2, 3
				}
				stage(t, fmt.Sprintf("%s/%d-to-%d/retune-%v", kind, route[0], route[1], retune), 4, l, func(s scene) {
					s.faultFreeHandover(kind, route[0], route[1])
				})
			}
		}
	}
}

func (s scene) faultFreeHandover(kind string, from, to session.CoreID) {
	a, f := s.attached(from), voiceFlow
	var b *subscriber
	movers := []*subscriber{a}
	switch kind {
	case "data":
		f = dataFlow
	case "on-board", "on-board-sharded":
		b = s.attached(from)
		movers = append(movers, b)
	case "on-board-parting":
		b = s.attached(from)
	case "on-board-joining":
		b = s.attached(to)
		s.send(a, b, f) // the first packet to a phone under another core waits to be told who that is
		s.run(200 * ms)
		s.requireEachPacketOnce()
		s.packets = nil
	}
	if s.chance(0.5) {
		s.stageGrant(a, to)
	}
	call := s.converse(a, b, f)
	s.run(500 * ms)
	s.handOver(to, movers...)
	s.hush(call)
	s.requireEachPacketOnce()
	s.requireNoSilence(a, b, 120*ms+s.layout.retune)
	s.requireExactBills()
}

func TestPacketsOfEverySizeCrossAHandover(t *testing.T) {
	stage(t, "sweep", 2, usual(), func(s scene) {
		a, size := s.attached(planeA), smallestPacket
		s.every(ms*3/2, func() bool {
			for _, bytes := range []int{size, session.MTU} {
				s.send(a, nil, flow{bytes: bytes})
				s.send(nil, a, flow{bytes: bytes})
			}
			size++
			return size <= session.MTU
		})
		s.handOver(planeB, a)
		s.hush()
		s.requireEachPacketOnce()
	})
}

func TestIdlePhoneIsReachedAfterItMoves(t *testing.T) {
	stage(t, "with a ticket", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.handOver(planeB, a)
		s.send(nil, a, dataFlow)
		s.run(50 * ms)
		s.requireEachPacketOnce()
	})
	stage(t, "without one", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.setCover(a, cover{planeB, never})
		s.run(second)
		s.send(nil, a, dataFlow)
		s.run(50 * ms)
		s.requireEachPacketOnce()
	})
}

func TestAbsentPhoneIsParkedAndKeepsItsAddress(t *testing.T) {
	stage(t, "back in time", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		address := a.handset.address
		s.setCover(a)
		s.announce(planeA, planeB, a.cell, second, second)
		s.within(10*second, "it is parked", func() bool { return s.describe(a).Session.Owner == 0 })
		s.run(second)
		sent := s.marks["radio datagram"]
		s.run(3 * second)
		s.require(sent > 0 && s.marks["radio datagram"] == sent, "a parked phone is still being paged")
		flood := s.converse(nil, a, dataFlow)
		s.run(2 * second)
		s.hush(flood)
		const mostPages = 2 * 2 * 4 // two anchor replicas, by two legs, twice a second
		s.require(s.marks["radio datagram"] <= sent+mostPages, "200 packets for it have cost %d datagrams", s.marks["radio datagram"]-sent)
		sent = s.marks["radio datagram"]
		s.run(3 * second)
		s.require(s.marks["radio datagram"] == sent, "it is paged though nobody sends to it")
		s.setCover(a, cover{planeB, never})
		s.settle()
		s.require(a.handset.address == address, "its address has changed")
	})
	small := usual()
	small.cores = small.cores[:1]
	small.cores[0].Replicas = 1
	stage(t, "gone for good", 1, small, func(s scene) {
		a := s.attached(ground)
		s.setCover(a)
		a.mayLoseSession = true
		s.run(session.AddressLifetime + second)
		s.require(a.handset.address == 0 && s.describe(a).Session.ID != 0, "the phone must give up its address before the home does")
		s.run(20 * time.Minute)
		s.require(s.describe(a).Session.ID == 0, "the session is still parked")
		s.checkAddresses()
	})
}

func TestCallSurvivesAnyOneNode(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA, planeB} {
		for replica := range 3 {
			for _, fault := range []string{"killed", "emptied", "paused"} {
				stage(t, fmt.Sprintf("%v/%s", core.Shard(0).Node(replica), fault), 4, usual(), func(s scene) {
					a, n := s.attached(planeA), s.nodeByID[core.Shard(0).Node(replica)]
					s.stageGrant(a, planeB)
					call := s.converse(a, nil, voiceFlow)
					s.after(s.between(0, 2*second), func() { s.interrupt(n, fault, s.between(second, 4*second)) })
					s.move(a, 5*second, planeB)
					s.run(10 * second)
					s.hush(call)
					s.requireNoSilence(a, nil, dropLimit)
					s.settle()
				})
			}
		}
	}
}

func (s scene) interrupt(n *node, fault string, d time.Duration) {
	switch fault {
	case "paused":
		s.after(d, n.life.stall(1, 1))
		return
	case "emptied":
		n.kill(diskEmpty)
	default:
		n.kill(diskPowerCut)
	}
	s.after(d, n.start)
}

func TestEachRoleCarriesPacketsAfterAWholeRestart(t *testing.T) {
	for role, core := range map[string]session.CoreID{"home": ground, "anchor": otherGround, "serving": planeA} {
		stage(t, role, 3, usual(), func(s scene) {
			a := s.provisioned(planeA)
			put := admin.Subscriber{IMSI: a.sim.IMSI, KeepKeys: true, Anchor: otherGround}
			ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{put}})
			a.handset.attach()
			s.demandService()
			a.handset.submit()
			s.within(second, "the record is saved", func() bool { return a.records[0].saved })
			for _, n := range s.nodesOfCore(core) {
				s.interrupt(n, "killed", s.between(second, 2*second))
			}
			s.run(2 * second)
			s.settle()
			s.require(a.handset.count(phone.Attached) == 1, "it had to attach again")
		})
	}
}

func TestCutOffCoreServesUntilItsLeaseEnds(t *testing.T) {
	l := usual()
	l.lease = 10 * second
	stage(t, "isolated", 3, l, func(s scene) {
		a, b, newcomer := s.attached(planeA), s.attached(planeA), s.provisioned(planeA)
		s.stageGrant(a, planeB)
		heal, cutAt := s.isolate(planeA), s.now
		call := s.converse(a, b, voiceFlow)
		s.run(2 * second)
		newcomer.handset.attach()
		s.refused(newcomer, session.CauseHomeUnreachable)
		s.move(a, 4*second, planeB)
		s.refused(a, session.CauseHomeUnreachable)
		s.setCover(a, cover{planeA, never})
		a.handset.submit()
		s.run(cutAt + l.lease - 2*second - s.now)
		s.hush(call)
		s.requireEachPacketOnce()
		s.require(a.records[0].saved && a.handset.count(phone.Left) == 0, "a record was not acknowledged, or the phone was let go")

		s.run(second)
		endedAt, call := s.now, s.converse(a, b, voiceFlow)
		s.refused(a, session.CauseLeaseExpired)
		s.hush(call)
		s.require(s.heardBytes(a, b, endedAt) == 0, "it serves past its lease")
		heal()
		s.settle()
	})
	stage(t, "left by surrender", 3, l, func(s scene) {
		a := s.attached(planeA)
		heal := s.isolate(planeA)
		s.run(2 * second)
		s.move(a, 2*second, planeB)
		s.servedBy(a, planeB, 2500*ms)
		heal()
		s.settle()
	})
	stage(t, "gone without a word", 3, l, func(s scene) {
		a := s.attached(planeA)
		heal := s.isolate(planeA)
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 500*ms)
		s.require(s.marks["renounced"] == 1, "the session was taken from an owner that has a lease, and was not renounced")
		a.handset.detach()
		s.run(l.lease - 2*second)
		held := func() int { return s.leaderOf(a.home).status().AddressesHeld }
		s.require(s.describe(a).Session.ID == 0 && held() == 1, "the address was freed while its old owner had a lease")
		s.within(4*second, "the address is freed", func() bool { return held() == 0 })
		heal()
		s.settle()
	})
}

func TestTicketAloneFinishesAHandover(t *testing.T) {
	stage(t, "every link cut", 5, usual(), func(s scene) {
		a := s.attached(planeA)
		s.move(a, 2*second, planeB)
		for end := s.now + 2*second; a.handset.served && s.now < end; {
			s.run(ms)
		}
		heals := []func(){s.isolate(planeA), s.isolate(planeB)}
		s.servedBy(a, planeB, 50*ms)
		for _, heal := range heals {
			heal()
		}
		s.settle()
	})
}

func TestSourceThatRestartsAtTheReleaseCausesNoDoubleBill(t *testing.T) {
	l := usual()
	l.cores[planeA-1].Replicas = 1
	stage(t, "restart", 10, l, func(s scene) {
		a, b := s.attached(planeA), s.attached(planeB)
		s.stageGrant(a, planeB)
		call := s.converse(a, b, dataFlow)
		s.run(second)
		source := s.nodesOfCore(planeA)[0]
		s.onChange = func(at *life) {
			if at.node == source {
				s.onChange = nil
				a.handset.down.cuts++ // so that the phone has its ticket from the next life
				s.after(0, func() {
					a.handset.down.cuts--
					source.kill(diskKept)
					source.start()
				})
			}
		}
		s.handOver(planeB, a)
		s.hush(call)
		s.settle()
	})
}
