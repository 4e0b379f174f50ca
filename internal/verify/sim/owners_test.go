package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// airWatch notes when each core last sent a packet under each epoch, whether or not a phone heard it.
type airWatch struct {
	s      scene
	lastAt map[session.Ref]time.Duration
}

func (s scene) watchAir() *airWatch {
	a := &airWatch{s, map[session.Ref]time.Duration{}}
	s.onlooker = a
	return a
}

func (*airWatch) held(*life, *session.Held)   {}
func (*airWatch) event(*handset, phone.Event) {}

func (a *airWatch) onAir(_ *handset, _ *node, uplink bool, datagram []byte) {
	var r radio.Reader
	for r.Reset(slices.Clone(datagram)); !uplink && r.Next(); {
		if r.Kind == radio.KindPacket {
			a.lastAt[session.Ref{ID: r.Session, Epoch: r.Epoch}] = a.s.now
		}
	}
}

func (a *airWatch) requireNoPacketAfter(at time.Duration, under session.Ref) {
	a.s.require(a.lastAt[under] <= at, "epoch %d sends at %v, and should have stopped by %v", under.Epoch, a.lastAt[under], at)
}

func (h *handset) ref() session.Ref { return session.Ref{ID: h.session, Epoch: h.stamp.Epoch} }

// anchoredAt returns a new phone, whose address is of that ground core.
func (s scene) anchoredAt(anchor, under session.CoreID) *subscriber {
	sub := s.provisioned(under)
	ask(s.world, sub.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: sub.sim.IMSI, KeepKeys: true, Anchor: anchor}}})
	sub.handset.attach()
	s.servedBy(sub, under, 5*second)
	s.run(second)
	return sub
}

func TestRenouncedOwnerStopsWhileTheHomeIsDown(t *testing.T) {
	for _, anchor := range []session.CoreID{ground, otherGround} {
		stage(t, fmt.Sprint("anchored at core ", anchor), 3, usual(), func(s scene) {
			a, b := s.anchoredAt(anchor, planeA), s.anchoredAt(anchor, planeA)
			s.stageGrant(a, planeB)
			air, old, call := s.watchAir(), a.handset.ref(), s.converse(a, b, voiceFlow)
			s.run(2 * second)
			heal := s.strikeCore(ground, "killed")
			s.run(300 * ms)
			s.setCover(a, cover{planeB, never})
			s.run(4 * second)
			s.hush(call)
			s.require(a.handset.renounced != 0, "the phone has not renounced")
			air.requireNoPacketAfter(a.handset.renouncedAt+100*ms, old)
			s.requireNoSilence(a, b, dropLimit)
			heal()
			s.requireExactBills()
		})
	}
}

func TestOwnerThatIsRenouncedForASpareHearsOfItFromTheAnchor(t *testing.T) {
	for _, cutFor := range []time.Duration{0, 2 * second} {
		stage(t, fmt.Sprint("cut off for ", cutFor), 3, usual(), func(s scene) {
			s.anchoredAt(otherGround, planeB) // so that it has its lease, and its link to the anchor
			a, b := s.anchoredAt(otherGround, planeA), s.anchoredAt(otherGround, planeA)
			air, old, call := s.watchAir(), a.handset.ref(), s.converse(a, b, voiceFlow)
			s.run(second)
			s.loseMessages(ground, planeA)
			s.after(cutFor, s.isolate(planeA))
			s.setCover(a, cover{planeB, never})
			s.run(cutFor + 4*second)
			s.hush(call)
			air.requireNoPacketAfter(a.handset.renouncedAt+2*cutFor+100*ms, old)
			s.require(s.heardBytes(b, a, s.now-2*second) > 0, "the call is dead one way")
			s.intercept = nil
			s.requireExactBills()
		})
	}
}

func TestCoreThatRestartsSendsNothingToAPhoneThatHasLeft(t *testing.T) {
	stage(t, "home, anchor and owner", 3, usual(), func(s scene) {
		a := s.anchoredAt(ground, ground)
		s.stageGrant(a, planeB)
		air, old, call := s.watchAir(), a.handset.ref(), s.converse(a, nil, voiceFlow)
		s.run(second)
		restart := s.strikeCore(ground, "killed")
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, second)
		s.run(5 * second)
		s.after(4*second, s.isolate(planeB)) // so its report comes after the first lease
		restart()
		s.run(8 * second)
		s.hush(call)
		air.requireNoPacketAfter(a.handset.renouncedAt, old)
		s.settle()
	})
}

// stepUntil is within for a moment that must not be overshot.
func (s scene) stepUntil(limit time.Duration, what string, done func() bool) {
	for end := s.now + limit; !done(); s.run(ms / 10) {
		s.require(s.now < end, "not within %v: %s", limit, what)
	}
}

func (s scene) holds(core session.CoreID, sub *subscriber) admin.Holding {
	return ask(s.world, s.topology.ServingShard(core, sub.handset.session), admin.Inspect{Session: sub.handset.session})
}

// pester has a phone send to an address for good, whoever has it.
func (s scene) pester(on session.Address, from *subscriber, t *talk) {
	target := &subscriber{handset: &handset{view: view{address: on}}}
	s.stream(t, from, target, voiceFlow)
}

func TestAddressWaitsForASourceReplicaThatLags(t *testing.T) {
	stage(t, "the phone attaches anew at the target", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		laggard := s.nodeByID[planeA.Shard(0).Node((s.leaderOf(planeA.Shard(0)).id.Replica()+1)%3)]
		resume := laggard.life.stall(0, 1)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30}) // which it will tell the phone of
		s.move(a, 500*ms, planeB)
		s.servedBy(a, planeB, second)
		s.within(second, "the home knows", func() bool { return s.holds(planeA, a).State == "absent" })
		a.handset.switchOff()
		s.switchOn(a).attach()
		s.servedBy(a, planeB, 2*second)
		resume()
		s.settle()
	})
}

// wakeUnknown has a phone wake its staged grant at a core that the home hears nothing from, and that goes on sending to it.
func (s scene) wakeUnknown(a, neighbour *subscriber) (call *talk) {
	s.stageGrant(a, planeB)
	s.loseMessages(ground, planeB)
	s.setCover(a, cover{planeB, never})
	s.servedBy(a, planeB, second)
	call = &talk{}
	s.pester(a.handset.address, neighbour, call)
	return call
}

func TestNewSessionWaitsForAGrantThatTheLastPhoneMayHaveWoken(t *testing.T) {
	stage(t, "its core cannot report", 3, usual(), func(s scene) {
		a, neighbour := s.attached(planeA), s.attached(planeB)
		call := s.wakeUnknown(a, neighbour)
		a.handset.switchOff()
		s.setCover(a, cover{planeA, never})
		s.switchOn(a).attach()
		s.run(3 * second)
		s.require(!a.handset.served, "two cores serve the subscriber")
		s.intercept = nil
		s.servedBy(a, planeA, 5*second)
		s.hush(call)
		s.settle()
	})
}

func TestProofOfAWithdrawnGrantNamesNoOwnerBesideALaterOne(t *testing.T) {
	stage(t, "a phone with two radios", 3, usual(), func(s scene) {
		s.attached(otherGround)
		a, neighbour := s.attached(planeA), s.attached(planeB)
		s.stageGrant(a, otherGround)
		first, lost := s.split(a), otherGround
		s.intercept = func(from, to session.NodeID, _ []byte) bool { return from.Core() == ground && to.Core() == lost }
		s.move(a, 1500*ms, planeB) // which withdraws the first grant
		s.stepUntil(second, "one half has a ticket", func() bool { return a.handset.target == planeB })
		s.loseMessages(ground, planeB)
		lose, call := s.intercept, &talk{}
		s.intercept = func(from, to session.NodeID, msg []byte) bool {
			return lose(from, to, msg) || from.Core() == ground && to.Core() == lost
		}
		s.pester(a.handset.address, neighbour, call)
		first.do(func(b *phone.Beam, now mono.Time) {
			b.Cover(now, 0, []phone.Beacon{{Core: otherGround, Until: mono.Never}})
		})
		s.within(second, "the other half has woken the first grant", func() bool { return first.renounced != 0 })
		s.run(100 * ms)
		woken := first.renounced
		lost = 0
		s.within(3*second, "it is served under a later epoch", func() bool { return first.served && first.stamp.Epoch > woken })
		s.run(500 * ms)
		s.hush(call)
	})
}

func TestOwnerThatStallsDoesNotWithdrawTheSpareThatItsCallIsTaking(t *testing.T) {
	for name, late := range map[string]func(s scene, a *subscriber){
		"it asks for the same core": func(s scene, a *subscriber) { s.tellLate(a, planeB) },
		"it asks for another":       func(s scene, a *subscriber) { s.tellLate(a, otherGround) },
		"it changes its mind":       func(s scene, a *subscriber) { s.tellLate(a, planeB, otherGround) },
	} {
		stage(t, name, 3, usual(), func(s scene) {
			s.attached(planeB)
			a := s.attached(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			s.setCover(a, cover{planeB, never})
			s.stepUntil(second, "an offer is taken", func() bool { return a.handset.renounced != 0 })
			spare, restore := a.handset.renounced, s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			late(s, a)
			restore()
			s.require(s.holds(planeB, a).Epoch == spare, "the spare is gone: %+v", s.holds(planeB, a))
			s.servedBy(a, planeB, 2*second)
			s.hush(call)
			s.settle()
		})
	}
}

// tellLate gives the source what a call said as each window opened, as after a stall.
func (s scene) tellLate(a *subscriber, targets ...session.CoreID) {
	for _, target := range targets {
		prepare := &serving.Prepare{Ref: a.handset.ref(), Prepare: radio.Prepare{Target: target}}
		s.leaderOf(planeA.Shard(0)).life.driver.Submit(func(sh *shard.Shard) { sh.Signal(prepare) })
		s.run(600 * ms)
	}
}

func TestShardThatHasItsQuorumLosesOnlyASecond(t *testing.T) {
	stage(t, "it dies with the phone", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.converse(a, nil, voiceFlow)
		s.run(s.between(4*second, 5*second))
		s.strikeCore(planeA, "killed")
		s.require(a.losses == 1, "the checker would allow %d seconds", a.losses)
		for _, p := range a.unsaved {
			s.require(p.to-p.from < 200*ms, "the checker would allow %v more", p)
		}
	})
}

func TestShardThatForwardsWithNoQuorumLosesNoMoreThanThatTime(t *testing.T) {
	stage(t, "it then dies with the phone", 3, usual(), func(s scene) {
		a, nodes := s.attached(planeA), s.nodesOfCore(planeA)
		call := s.converse(a, nil, voiceFlow)
		s.run(3 * second)
		for _, n := range nodes {
			n.diskWait = time.Hour
		}
		s.run(2500 * ms)
		a.handset.switchOff()
		for _, n := range nodes {
			n.kill(diskPowerCut)
			n.diskWait = 0
		}
		s.hush(call)
		for _, n := range nodes {
			n.start()
		}
		s.switchOn(a).attach()
		s.settle()
		s.require(a.down.billed < a.down.taken, "the shard saved its counts after all")
	})
}

func TestTargetThatIsRenouncedForTheWayBackStops(t *testing.T) {
	stage(t, "home and anchor are dead", 3, usual(), func(s scene) {
		a, b := s.anchoredAt(ground, planeA), s.anchoredAt(ground, planeB)
		air, call := s.watchAir(), s.converse(a, b, voiceFlow)
		s.run(second)
		s.move(a, 10*second, planeB)
		s.stepUntil(5*second, "it has moved", func() bool { return a.handset.served && a.handset.stamp.Node.Core() == planeB })
		s.run(100 * ms)
		old, heal := a.handset.ref(), s.strikeCore(ground, "killed")
		s.setCover(a, cover{planeA, never})
		s.run(3 * second)
		s.hush(call)
		s.require(a.handset.renounced > old.Epoch, "the phone has not taken its way back")
		air.requireNoPacketAfter(a.handset.renouncedAt+100*ms, old)
		heal()
		s.settle()
	})
}

func TestSpendOfAPhoneThatDetachesIsNotAllowedAgain(t *testing.T) {
	stage(t, "its counts are far behind", 3, usual(), func(s scene) {
		const balance = 8000
		a, download := s.attached(planeA), &talk{}
		s.prepay(a, balance)
		s.intercept = func(_, _ session.NodeID, msg []byte) bool { return hasCounts(msg) }
		s.stream(download, nil, a, dataFlow)
		s.stepUntil(second, "most of it is spent", func() bool { return a.used() >= balance*3/4 })
		a.handset.detach()
		a.handset.switchOff() // so it sends no late report
		s.run(second)
		s.switchOn(a).attach()
		s.servedBy(a, planeA, 5*second)
		s.run(second)
		s.hush(download)
		s.require(a.used() <= balance, "%d bytes were delivered", a.used())
	})
}

// The second device has nothing to renounce with.
func TestASIMInASecondDeviceWaitsUntilACutOffCoreHasStoppedServingTheFirst(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	stage(t, "in a call on board", 3, l, func(s scene) {
		a, neighbour := s.attached(planeA), s.attached(planeA)
		first := a.handset
		s.every(voiceFlow.every, func() bool { s.sendFrom(first, neighbour, voiceFlow); return true })
		s.isolate(planeA)
		s.run(second)
		a.mayLoseSession = true
		s.switchOn(a)
		s.setCover(a, cover{planeB, never})
		a.handset.attach()
		s.servedBy(a, planeB, 20*second)
		onBoard := neighbour.down.taken
		s.run(3 * second)
		s.require(onBoard > 10_000 && neighbour.down.taken == onBoard, "%d bytes went on board before, and %d since", onBoard, neighbour.down.taken-onBoard)
	})
}

// hasCounts reports whether a message between nodes has a batch of a counts stream.
func hasCounts(msg []byte) bool {
	return slices.ContainsFunc(shard.MessagesIn(msg), func(m wire.Coder) bool {
		batch, ok := m.(*stream.Batch)
		return ok && batch.Lane == stream.Counts
	})
}
