package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// These restart a prepaid phone, and demand that its home holds back nothing that cannot come to be billed.

// requireCredit has a phone upload until its credit runs out, which must be after that many more bytes.
func (s scene) requireCredit(a *subscriber, credit uint64) {
	before := a.used()
	s.stream(&talk{}, a, nil, flow{bytes: 1000, every: 5 * ms})
	s.run(6 * second)
	got := a.used() - before
	s.require(a.handset.noCredit && got <= credit && got+session.MTU > credit, "%d bytes bought %d", credit, got)
}

func TestWhatWasOpenUnderAnOldBalanceIsNotHeldAgainstANewOne(t *testing.T) {
	const balance = 400_000
	fast := flow{bytes: 1000, every: 5 * ms}
	for name, leaveOpen := range map[string]func(s scene, a *subscriber){
		"uplink to a dead phone": func(s scene, a *subscriber) {
			b, upload := s.attached(planeB), &talk{}
			s.stream(upload, a, b, fast)
			s.run(200 * ms)
			b.mayLoseSession = true
			b.handset.switchOff()
			s.run(second)
			s.hush(upload)
		},
		"downlink that it has not acknowledged": func(s scene, a *subscriber) {
			download := &talk{}
			s.stream(download, nil, a, fast)
			s.run(200 * ms)
			a.mayLoseSession = true
			a.handset.switchOff()
			s.run(second)
			s.hush(download)
		},
	} {
		for _, pause := range []time.Duration{0, 14 * second} {
			stage(t, fmt.Sprint(name, "/", pause), 2, usual(), func(s scene) {
				a := s.attached(planeA)
				s.prepay(a, balance)
				leaveOpen(s, a)
				s.run(pause)
				s.prepay(a, balance)
				s.restartPhone(a)
				s.servedBy(a, planeA, 5*second)
				s.run(3 * second)
				s.requireCredit(a, balance)
			})
		}
	}
}

// loseToASlowPhone has a phone send far more than another's plan lets through, and learn what was lost.
func (s scene) loseToASlowPhone(a *subscriber) {
	b, upload := s.attached(planeB), &talk{}
	s.subscribe(b, session.Service{Data: true, RateBitsPerS: 64_000})
	s.stream(upload, a, b, flow{bytes: 1000, every: 10 * ms})
	s.run(4 * second)
	upload.over = true
	s.run(4 * second)
}

func TestOldLossesAreNotHeldWhenAPhoneIsKilledInAnUpload(t *testing.T) {
	const balance = 800_000
	stage(t, "to the data network", 3, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		s.prepay(a, balance)
		s.loseToASlowPhone(a)
		s.stream(upload, a, nil, flow{bytes: 1000, every: 5 * ms})
		s.run(s.between(second, 2*second))
		upload.over = true
		s.restartPhone(a)
		s.servedBy(a, planeA, 5*second)
		s.run(30 * second)
		s.requireCredit(a, balance-a.used())
	})
}

func TestWhatIsOpenAtAReceiverThatMovesToAnotherHomeComesBack(t *testing.T) {
	stage(t, "and attaches there", 2, usual(), func(s scene) {
		const balance = 200_000
		a, b, upload := s.attached(planeA), s.newSubscriber(ground, planeB), &talk{}
		b.sim.Home, b.mayLoseSession = 0, true
		s.provision(b)
		s.switchOn(b).attach()
		s.servedBy(b, planeB, 10*second)
		s.prepay(a, balance)
		s.stream(upload, a, b, dataFlow)
		s.run(second)
		s.edit(b, admin.Change{Action: admin.Delete})
		s.run(2 * second)
		upload.over = true
		old := ask(s.world, b.home, admin.GetSubscribers{IMSIs: []session.IMSI{b.sim.IMSI}, WithDeleted: true})[0]
		b.home, b.deleted, b.barredAt = otherGround.Shard(0), false, never
		moved := admin.Subscriber{IMSI: b.sim.IMSI, K: b.sim.K, OPc: b.sim.OPc, SQN: old.SQN, Epoch: old.Epoch, Version: old.Profile.Version}
		ask(s.world, b.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{moved}})
		b.handset.attach()
		s.within(20*second, "it attaches at the new home", func() bool { return b.handset.served && b.handset.session.Home() == b.home })
		s.stream(&talk{}, a, nil, dataFlow)
		s.run(20 * second)
		s.useUp(a, balance, second)
	})
}

func TestASubscriberThatIsCreatedAnewBesideACutOffPlaneHasAllItsBalance(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	stage(t, "which served the deleted one", 2, l, func(s scene) {
		const balance = 200_000
		a := s.attached(planeA)
		s.prepay(a, balance)
		s.isolate(planeA)
		a.mayLoseSession = true
		a.handset.switchOff()
		s.edit(a, admin.Change{Action: admin.Delete})
		s.provision(a)
		s.finishCalls()
		s.prepay(a, balance)
		s.setCover(a, cover{planeB, never})
		s.switchOn(a).attach()
		s.servedBy(a, planeB, 30*second)
		s.requireCredit(a, balance)
	})
}

// Bug 388 is a race, so it is played under several seeds.
func TestWhatAPhoneSentJustAsItMovedAndDiedIsNotSpentAgain(t *testing.T) {
	stage(t, "within 100 ms", 30, usual(), func(s scene) {
		const balance = 300_000
		a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.stream(upload, a, b, flow{bytes: 1200, every: 25 * ms})
		s.stream(upload, a, nil, flow{bytes: 1200, every: 25 * ms})
		s.stream(upload, b, a, flow{bytes: 100, every: 500 * ms})
		s.run(s.between(500*ms, second))
		epoch := a.handset.stamp.Epoch
		s.move(a, second, planeB)
		s.stepUntil(2*second, "it leaves", func() bool { return !a.handset.served || a.handset.stamp.Epoch > epoch })
		s.run(s.between(0, 100*ms))
		upload.over = true
		s.restartPhone(a)
		s.run(25 * second)
		s.stream(&talk{}, a, nil, flow{bytes: 500, every: 5 * ms})
		if s.run(4 * second); a.used() > balance {
			s.fail("revocation", "%d bytes bought %d", balance, a.used())
		}
	})
}

// Bug 388.
func TestWhatAPhoneTookJustAsItMovedAndDiedIsNotSpentAgain(t *testing.T) {
	stage(t, "within 250 ms", 20, usual(), func(s scene) {
		const balance = 300_000
		a, b, download := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.askForDownload(a)
		s.stream(download, b, a, flow{bytes: 1200, every: 25 * ms})
		s.stream(download, nil, a, flow{bytes: 1200, every: 25 * ms})
		s.run(s.between(500*ms, second))
		epoch := a.handset.stamp.Epoch
		s.move(a, second, planeB)
		s.stepUntil(2*second, "it leaves", func() bool { return !a.handset.served || a.handset.stamp.Epoch > epoch })
		s.run(s.between(0, 250*ms))
		download.over = true
		s.run(s.between(0, 40*ms)) // packets for a dead phone are held too, and could hide a short hold
		s.restartPhone(a)
		s.run(25 * second)
		s.stream(&talk{}, a, nil, flow{bytes: 500, every: 5 * ms})
		s.run(4 * second)
		s.require(a.used() > balance/2 && a.used() <= balance, "%d bytes bought %d", balance, a.used())
	})
}

// The receiver takes some packets and fades before it reports them. Their sender is killed, and spends all that it is allowed.
func TestWhatASilentReceiverHasTakenIsNotSpentAgain(t *testing.T) {
	script := func(s scene, replicaDies bool) {
		const balance = 300_000
		a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		call := s.converse(a, b, voiceFlow)
		s.run(second)
		s.hush(call)
		s.run(15 * second)
		endUplink := s.afflict([]*link{&b.handset.up}, trouble{cuts: 1})
		s.stream(upload, a, b, flow{bytes: 1200, every: 25 * ms})
		s.run(400 * ms)
		upload.over = true
		s.run(100 * ms)
		end := s.fade(b)
		if replicaDies {
			s.interrupt(s.nodesWhere(func(n *node) bool { return n.id == b.handset.stamp.Node })[0], "killed", 2*second)
		}
		s.restartPhone(a)
		s.run(time.Minute)
		s.stream(&talk{}, a, nil, flow{bytes: 500, every: 5 * ms})
		s.run(6 * second)
		endUplink()
		end()
		s.require(a.used() <= balance, "%d bytes bought %d", balance, a.used())
	}
	stage(t, "its replica lives", 2, usual(), func(s scene) { script(s, false) })
	stage(t, "its replica dies", 2, usual(), func(s scene) { script(s, true) })
}
