package sim

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// These go past the bounds that a home's, a gateway's and a phone's tables have, or once had.

// restartGateway stops a gateway node cleanly, or kills it, and lets its next life carry some traffic.
func (s scene) restartGateway(g *gatewayNode, killed bool) {
	stopped := killed
	if killed {
		g.kill()
	} else {
		g.stop(func() { stopped = true })
	}
	s.within(10*second, "the gateway stops", func() bool { return stopped })
	g.start()
	s.run(second)
}

// The first plane keeps a count of the first life, which comes after all the others.
func TestAGatewayThatKeepsRestartingBesideACutOffPlaneIsBilledOnce(t *testing.T) {
	l := usual()
	l.lease = 10 * time.Minute
	for _, killed := range []bool{false, true} {
		stage(t, fmt.Sprint("140 times/killed-", killed), 1, l, func(s scene) {
			a, upload := s.attached(planeA), &talk{}
			s.stream(upload, a, nil, voiceFlow)
			s.run(3 * second)
			heal := s.isolate(planeA)
			s.run(12 * second)
			s.setCover(a, cover{planeB, never})
			s.servedBy(a, planeB, 10*second)
			for range 140 {
				s.restartGateway(s.gateways[0], killed)
			}
			s.hush(upload)
			heal()
			if s.run(5 * second); killed {
				s.demandRest()
			} else {
				s.requireExactBills()
			}
		})
	}
}

func (s scene) keepSettingBalance(a *subscriber, times int) {
	for range times {
		s.change(a, admin.Change{Action: admin.SetBalance, Bytes: 1e9})
		s.run(12 * ms)
	}
	s.finishCalls()
}

func TestABalanceThatKeepsBeingSetIsBilledExactly(t *testing.T) {
	stage(t, "2,500 times under traffic", 1, usual(), func(s scene) {
		a, b := s.attached(planeA), s.attached(planeB)
		talks := []*talk{s.converse(a, nil, flow{bytes: 200, every: 10 * ms}), s.converse(a, b, voiceFlow)}
		s.keepSettingBalance(a, 2500)
		s.hush(talks...)
		s.requireExactBills()
	})
	l := usual()
	l.lease = time.Minute
	stage(t, "1,100 times while a cut-off plane has saved counts", 1, l, func(s scene) {
		a, b := s.attached(planeA), s.attached(planeA)
		onBoard := s.converse(a, b, dataFlow)
		s.run(second)
		heal := s.isolate(planeA)
		s.run(2 * second)
		s.hush(onBoard)
		s.within(15*second, "the counts are saved", func() bool { return !a.handset.beam.Unsaved(0) && !b.handset.beam.Unsaved(0) })
		s.setCover(a, cover{planeB, never})
		call := s.converse(a, nil, voiceFlow)
		s.servedBy(a, planeB, 10*second)
		s.keepSettingBalance(a, 1100)
		s.hush(call)
		heal()
		s.run(5 * second)
		s.requireExactBills()
	})
}

func TestAPhoneThatSendsToMorePhonesThanItsHomeTellsApartIsBilledWhatArrived(t *testing.T) {
	l := usual()
	l.pool = 4096
	stage(t, "1,100, with losses", 1, l, func(s scene) {
		a, others := s.attached(planeA), []*subscriber{}
		for range 1100 {
			b := s.newSubscriber(ground, planeB)
			s.provision(b)
			others = append(others, b)
		}
		s.finishCalls()
		for _, b := range others {
			b.handset.attach()
		}
		s.run(5 * second)
		big := flow{bytes: 1000}
		for _, b := range others {
			s.send(a, b, big)
			s.run(20 * ms)
		}
		s.run(13 * second)
		for _, b := range []*subscriber{others[1099], others[0], others[1050]} {
			s.send(a, b, flow{bytes: 100})
			s.run(second)
			heal := s.afflict([]*link{&b.handset.down}, trouble{cuts: 1})
			for range 5 {
				s.send(a, b, big)
			}
			s.run(500 * ms)
			heal()
			s.run(4 * second)
		}
		s.require(a.up.taken > 1050*1000, "%d bytes were taken", a.up.taken)
		s.run(time.Minute)
		s.requireExactBills()
	})
}

// spendOn has a phone use whatever credit it is given, and demands that it ends with the whole balance and no more.
func (s scene) spendOn(a *subscriber, balance uint64, limit time.Duration) {
	upload := &talk{}
	s.stream(upload, a, nil, dataFlow)
	s.within(limit, "the balance is used", func() bool { return a.used() > balance-uint64(dataFlow.bytes) })
	s.run(20 * second)
	s.hush(upload)
	s.require(a.used() <= balance, "%d bytes bought %d", balance, a.used())
	s.demandRest()
}

func (s scene) restartPhone(a *subscriber) {
	a.mayLoseSession = true
	a.handset.switchOff()
	s.switchOn(a).attach()
}

func TestWhatWasSpentOnBoardACutOffPlaneIsNotSpentAgainAfterARestart(t *testing.T) {
	l := usual()
	l.lease = 20 * second
	for _, resumes := range []bool{true, false} {
		stage(t, fmt.Sprint("it resumes elsewhere first-", resumes), 3, l, func(s scene) {
			const balance = 250_000
			a, b := s.attached(planeA), s.attached(planeA)
			s.prepay(a, balance)
			heal := s.isolate(planeA)
			onBoard := s.converse(a, b, dataFlow)
			s.run(2 * second)
			s.hush(onBoard)
			s.within(15*second, "its counts are saved", func() bool { return !a.handset.beam.Unsaved(0) })
			s.require(a.used() > balance*3/4, "it has used %d bytes", a.used())
			if s.setCover(a, cover{planeB, never}); resumes {
				s.servedBy(a, planeB, 30*second)
				s.run(second)
			}
			s.restartPhone(a)
			s.servedBy(a, planeB, 30*second)
			s.after(10*second, heal)
			s.spendOn(a, balance, time.Minute)
		})
	}
}

// The second phone is billed for its uplink, and is gone before it has stated any spend.
func TestAPhoneThatIsKilledTwiceDoesNotSpendItsLastDownloadAgain(t *testing.T) {
	stage(t, "0.4 s apart", 4, usual(), func(s scene) {
		const balance = 600_000
		a, download, upload, fast := s.attached(planeA), &talk{}, &talk{}, flow{bytes: 1200, every: 4 * ms}
		s.prepay(a, balance)
		s.stream(download, nil, a, fast)
		s.run(s.between(300*ms, 600*ms))
		s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
		s.run(300 * ms)
		download.over = true
		s.restartPhone(a)
		s.servedBy(a, planeA, 5*second)
		s.stream(upload, a, nil, fast)
		s.run(400 * ms)
		s.restartPhone(a)
		s.run(30 * second)
		s.hush(upload)
		s.require(a.handset.noCredit && a.used() <= balance, "%d bytes bought %d", balance, a.used())
		s.demandRest()
	})
}

func TestAPhoneThatIsKilledInACallWhoseLegsLoseFramesDoesNotSpendThemAgain(t *testing.T) {
	stage(t, "a tenth on each", 4, usual(), func(s scene) {
		const balance = 50_000
		a, call := s.attached(planeA), &talk{}
		s.prepay(a, balance)
		var down []*link
		for _, from := range s.nodesWhere(func(n *node) bool { return n.id.Core() != planeA }) {
			for _, to := range s.nodesOfCore(planeA) {
				down = append(down, &s.links[from.place][to.place])
			}
		}
		heal := s.afflict(down, trouble{lossPct: 10})
		s.stream(call, nil, a, voiceFlow)
		s.run(s.between(8*second, 9*second))
		heal()
		s.restartPhone(a)
		s.run(30 * second)
		s.hush(call)
		s.require(a.handset.noCredit && a.used() <= balance, "%d bytes bought %d", balance, a.used())
		s.demandRest()
	})
}

// The phone hears of no saving before its subscriber is deleted, and reaches the old home only after it has attached at the new.
func TestASubscriberThatMovesToAnotherHomeIsBilledOnceAndWhole(t *testing.T) {
	stage(t, "with a record and a download in doubt", 3, usual(), func(s scene) {
		a := s.newSubscriber(ground, planeA)
		a.sim.Home = 0
		s.provision(a)
		s.switchOn(a).attach()
		s.servedBy(a, planeA, 10*second)
		s.send(nil, a, dataFlow)
		s.run(100 * ms)
		hearAgain := s.afflict([]*link{&a.handset.down}, trouble{cuts: 1})
		a.handset.submit()
		s.run(50 * ms)
		beHeard := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
		s.edit(a, admin.Change{Action: admin.Delete})
		s.run(2 * second)
		old := ask(s.world, a.home, admin.GetSubscribers{IMSIs: []session.IMSI{a.sim.IMSI}, WithDeleted: true})[0]
		a.home, a.deleted, a.barredAt = otherGround.Shard(0), false, never
		moved := admin.Subscriber{IMSI: a.sim.IMSI, K: a.sim.K, OPc: a.sim.OPc, SQN: old.SQN, Epoch: old.Epoch, Version: old.Profile.Version}
		ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{moved}})
		hearAgain()
		beHeard()
		s.intercept = func(_, _ session.NodeID, msg []byte) bool {
			return slices.ContainsFunc(shard.MessagesIn(msg), func(m wire.Coder) bool {
				relay, relayed := m.(*peer.Relay)
				return relayed && reflect.TypeOf(relay.Message) == reflect.TypeFor[*radio.LateReport]()
			})
		}
		a.handset.attach()
		s.within(20*second, "it attaches at the new home", func() bool { return a.handset.served && a.handset.session.Home() == a.home })
		s.run(3 * second)
		s.intercept = nil
		s.run(10 * second)
		s.requireExactBills()
		s.require(a.down.billed > 0 && a.records[0].billed, "%d bytes are billed, and the record: %v", a.down.billed, a.records[0].billed)
	})
}

func TestAPhoneThatKeepsItsMemoryUsesItsWholeBalanceWhateverHappensToItsCallee(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	stage(t, "attaches, moves and dead cores", 6, l, func(s scene) {
		const balance = 400_000
		a, b := s.attached(ground), s.attached(planeB)
		s.prepay(a, balance)
		a.mayLoseSession, b.mayLoseSession = true, true
		call := s.converse(a, b, voiceFlow)
		for range 12 {
			switch s.random.IntN(5) {
			case 0:
				down := s.between(second, 8*second)
				for _, n := range s.nodesOfCore(oneOf(s.world, planeA, planeB, otherGround)) {
					if n.life != nil {
						s.interrupt(n, "killed", down)
					}
				}
			case 1:
				s.move(oneOf(s.world, a, b), second, oneOf(s.world, ground, otherGround, planeA, planeB))
			case 2:
				a.handset.detach()
				s.run(s.between(0, 3*second))
				fallthrough
			default:
				a.handset.attach()
			}
			s.run(s.between(100*ms, 3*second))
		}
		s.run(10 * second)
		s.hush(call)
		s.spendOn(a, balance, 50*second)
	})
}
