package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

func TestFixedAddressIsNeverHandedOutFromThePool(t *testing.T) {
	l := usual()
	l.pool = 4 // two at each anchor for this home
	stage(t, "exhausted", 2, l, func(s scene) {
		owner, fixed := s.provisioned(planeA), s.topology.Blocks(ground.Shard(0))[1].First
		s.edit(owner, admin.Change{Action: admin.FixAddress, Address: fixed})
		var last *subscriber
		for range 3 {
			last = s.attached(planeA)
			s.require(last.handset.address != fixed, "the fixed address came from the pool")
		}
		late := s.provisioned(planeA)
		late.handset.attach()
		s.refused(late, session.CausePoolExhausted)
		owner.handset.attach()
		s.servedBy(owner, planeA, second)
		s.require(owner.handset.address == fixed, "its owner is on %v", owner.handset.address)
		last.handset.detach()
		s.servedBy(late, planeA, 5*second)
		s.settle()
	})
}

func TestAddressesDoNotLeakAcrossCrashes(t *testing.T) {
	l := usual()
	l.pool, l.logBytes = 4, 1<<10
	stage(t, "kill and attach", 2, l, func(s scene) {
		subs := []*subscriber{s.attached(planeA), s.attached(planeB)}
		for range 12 {
			for _, sub := range subs {
				oneOf(s.world, sub.handset.detach, sub.handset.switchOff)()
				s.run(s.between(0, 200*ms))
				sub.handset.switchOff()
				s.switchOn(sub).attach()
			}
			s.run(s.between(0, 300*ms))
			for _, n := range s.nodesOfCore(oneOf(s.world, ground, planeA)) {
				s.interrupt(n, "killed", 100*ms)
			}
			s.run(2 * second)
		}
		s.settle()
		for _, sub := range subs {
			sub.handset.detach()
		}
		s.run(second)
		s.settle()
		s.require(s.nodes[0].status().AddressesHeld == 0, "addresses are held with no session")
	})
}

func TestSecondAttachLeavesOneSession(t *testing.T) {
	requireOne := func(s scene) {
		s.settle()
		serving := s.nodesOfCore(planeA)[0].status().Serving + s.nodesOfCore(planeB)[0].status().Serving
		s.require(s.nodes[0].status().Sessions == 1 && serving == 1, "there is not exactly one session")
	}
	stage(t, "again", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		first := a.handset.session
		a.handset.attach()
		s.servedBy(a, planeA, second)
		s.require(a.handset.session != first, "it has its old session")
		requireOne(s)
	})
	stage(t, "at two cores at once", 10, usual(), func(s scene) {
		a := s.provisioned(planeA)
		a.mayLoseSession = true
		twin := a.handset
		twin.attach()
		s.run(s.between(0, 100*ms))
		s.switchOn(a)
		s.setCover(a, cover{planeB, never})
		a.handset.attach()
		s.run(3 * second)
		twin.switchOff()
		requireOne(s)
	})
}

func TestHalfFinishedAttachLocksNobodyOut(t *testing.T) {
	for after := time.Duration(0); after <= 200*ms; after += 10 * ms {
		stage(t, fmt.Sprintf("silent after %v", after), 1, usual(), func(s scene) {
			a := s.attached(planeA) // so that the core has its leases
			a.handset.detach()
			s.run(second)
			a.handset.attach()
			s.run(after)
			a.handset.switchOff()
			s.switchOn(a).attach()
			s.servedBy(a, planeA, 600*ms) // less than the phone's first retry
			s.settle()
		})
	}
}

func TestOneResynchronisationIsEnough(t *testing.T) {
	for _, sqn := range []uint64{33, 1 << 28, 1<<47 + 5, aka.MaxSQN - 1<<10} {
		stage(t, fmt.Sprintf("%x", sqn), 1, usual(), func(s scene) {
			a := s.provisioned(planeA)
			a.sim.SQN = sqn
			s.switchOn(a).attach()
			s.servedBy(a, planeA, 2*second)
			got := s.describe(a).SQN
			s.require(got > sqn && s.marks["challenge"] == 2, "SQN %x after %d challenges", got, s.marks["challenge"])
		})
	}
}

func TestEditsNeverLowerSQNOrEpoch(t *testing.T) {
	stage(t, "import, edit, delete", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		before := s.describe(a)
		s.provision(a)
		s.finishCalls()
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1})
		s.edit(a, admin.Change{Action: admin.Delete})
		s.provision(a)
		s.finishCalls()
		after := s.describe(a)
		s.require(before.SQN > 0 && after.SQN >= before.SQN && after.Epoch >= before.Epoch, "%+v became %+v", before, after)
		s.settle()
	})
}

func TestIMSIKeepsItsDigitsFromSUCIToBill(t *testing.T) {
	for _, mnc := range []string{"01", "001"} {
		l := usual()
		l.mnc = mnc
		stage(t, "mnc "+mnc, 1, l, func(s scene) {
			a := s.provisioned(planeA)
			a.sim.Home = 0 // the homes must search
			s.switchOn(a).attach()
			s.settle()
			s.require(a.up.billed > 0 && len(s.describe(a).IMSI.String()) == 15, "nothing was billed to %v", a.sim.IMSI)
		})
	}
}

func TestRefusedAttachSaysWhy(t *testing.T) {
	stage(t, "OP given as OPc", 1, usual(), func(s scene) {
		a := s.provisioned(planeA)
		a.sim.OPc = aka.DeriveOPc(a.sim.K, a.sim.OPc)
		s.switchOn(a).attach()
		s.refused(a, session.CauseAuthentication)
	})
	stage(t, "unknown", 1, usual(), func(s scene) {
		s.attached(planeA)
		a := s.newSubscriber(ground, planeA)
		a.handset.attach()
		s.refused(a, session.CauseUnknownSubscriber)
	})
	stage(t, "draining", 1, usual(), func(s scene) {
		a := s.provisioned(planeA)
		s.tellCore(planeA, admin.Drain{On: true})
		s.finishCalls()
		a.handset.attach()
		s.refused(a, session.CauseDraining)
	})
}

// lifeCycle takes a session through every state, and calls between in each.
func (s scene) lifeCycle(between func()) {
	a := s.provisioned(planeA)
	between()
	a.handset.attach()
	s.run(60 * ms)
	between()
	s.servedBy(a, planeA, 5*second)
	for _, step := range []func(){
		func() { s.stageGrant(a, planeB) },
		func() { s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20}) },
		func() { s.edit(a, admin.Change{Action: admin.TopUp, Bytes: 1000, Key: "once"}) },
		func() { s.edit(a, admin.Change{Action: admin.Bar}) },
		func() { s.edit(a, admin.Change{Action: admin.Unbar}) },
		func() { s.move(a, second, planeB); s.servedBy(a, planeB, second) },
		func() { s.run(second); s.setCover(a, cover{planeA, never}); s.servedBy(a, planeA, 2*second) },
		func() {
			s.run(second)
			call := s.converse(a, nil, dataFlow)
			s.run(second)
			s.hush(call)
		},
	} {
		a.handset.submit()
		step()
		between()
	}
	s.run(second)
	a.handset.detach()
	between()
	s.run(second)
	between()
	s.requireEachPacketOnce()
	s.requireExactBills()
	info := s.describe(a)
	s.require(info.BalanceBytes == int64(1<<20+1000-a.up.billed-a.down.billed) && info.Session.ID == 0, "it ends as %+v", info)
	s.require(s.marks["record billed"] == 8 && a.handset.count(phone.Attached) == 1, "%d records were billed", s.marks["record billed"])
}

func TestEveryMessageTwiceChangesNoTotal(t *testing.T) {
	stage(t, "twice", 4, usual(), func(s scene) {
		s.mesh.repeat, s.air.repeat = 1, 1
		s.lifeCycle(func() {})
	})
}

func TestEveryEarlierMessageInEveryLaterState(t *testing.T) {
	stage(t, "replayed", 2, usual(), func(s scene) {
		s.recordLimit = 1 << 20
		s.lifeCycle(s.replay)
	})
}

func TestAttachAtTheHomeOutlivesAnyOneOfItsNodes(t *testing.T) {
	for replica := range 3 {
		stage(t, ground.Shard(0).Node(replica).String(), 6, usual(), func(s scene) {
			a := s.provisioned(ground)
			s.nodeByID[ground.Shard(0).Node(replica)].kill(diskKept)
			s.run(2 * second)
			a.handset.attach()
			s.servedBy(a, ground, 5*second)
		})
	}
}

// After a few unanswered challenges the home sends the last one again, whoever asks.
func TestPhoneThatIsGivenAnothersChallengeAttaches(t *testing.T) {
	stage(t, "after eight that were switched off", 2, usual(), func(s scene) {
		s.attached(planeA) // so that the core has its leases
		a := s.provisioned(planeA)
		for range 8 {
			a.handset.attach()
			s.run(20 * ms)
			a.handset.switchOff()
			s.run(100 * ms)
			s.switchOn(a)
		}
		a.handset.attach()
		s.servedBy(a, planeA, 600*ms)
		s.settle()
	})
}

func TestPhoneThatDetachesWithATicketInHandStaysDetached(t *testing.T) {
	stage(t, "or on its way", 20, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		s.onChange = func(*life) {
			s.onChange = nil
			s.after(s.between(0, 20*ms), func() {
				a.handset.detach()
				s.setCover(a, a.cover...)
			})
		}
		s.move(a, second, planeB)
		s.run(5 * second)
		s.hush(call)
		s.require(!a.handset.served && s.describe(a).Session.ID == 0, "it has a session")
	})
}
