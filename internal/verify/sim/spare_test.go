package sim

import (
	"fmt"
	"testing"

	"baton/internal/protocol/admin"
)

// A copy can take its original's place in several ways, each of them a race of a few milliseconds.
func TestPacketThatArrivesAsACopyIsBilledOnce(t *testing.T) {
	for _, stretch := range []float64{0.02, 1} {
		l := usual()
		l.stretch = stretch
		for _, kind := range []string{"far end", "together", "joining", "data"} {
			for _, prepaid := range []bool{false, true} {
				stage(t, fmt.Sprintf("%s/prepaid-%v/stretch-%v", kind, prepaid, stretch), 60, l, func(s scene) {
					s.moveInACall(kind, prepaid)
					s.requireEachArrivalBilledOnce()
					left := s.describe(s.subscribers[0]).BalanceBytes
					s.require(!prepaid || left >= 0, "the balance is %d", left)
				})
			}
		}
	}
}

// In these, credit runs out in the handover. The anchor fences packets that were
// paid for, or the phone has frames to send again that later ones have passed.
func TestUplinkThatWasPaidForArrives(t *testing.T) {
	for _, c := range []struct {
		kind    string
		stretch float64
		seed    uint64
	}{
		{"data", 0.02, 189}, {"data", 1, 189}, {"data", 1, 539}, {"joining", 1, 342}, {"far end", 1, 498},
		{"together", 0.02, 205}, {"together", 1, 362},
	} {
		l := usual()
		l.stretch = c.stretch
		playSeed(t, c.seed, l, func(s scene) {
			s.moveInACall(c.kind, true)
			s.requireEachArrivalBilledOnce()
		})
	}
}

// A target at the anchor's core raises the fence well before the source's last packets reach the anchor.
func TestCreditThatRunsOutInAHandoverBuysWholePackets(t *testing.T) {
	stage(t, "uplink", 40, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		anchor := s.topology.AnchorOf(a.handset.address).Core()
		s.stageGrant(a, anchor)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 27_000 + s.random.Uint64N(3000)})
		s.run(500 * ms)
		s.stream(upload, a, nil, flow{bytes: 100, every: 2 * ms})
		s.run(500 * ms)
		s.move(a, second, anchor)
		s.run(2 * second)
		s.hush(upload)
		s.require(s.marks["handed over"] == 1 && a.handset.noCredit, "it was handed over %d times", s.marks["handed over"])
		s.requireExactBills()
		s.require(s.describe(a).BalanceBytes >= 0, "the balance is %d", s.describe(a).BalanceBytes)
	})
}

// requireEachArrivalBilledOnce allows for one thing: a sender pays for what a receiver with no credit is refused.
func (s scene) requireEachArrivalBilledOnce() {
	s.demandRest()
	for _, sub := range s.subscribers {
		var up, refused, down uint64
		for _, p := range s.packets {
			switch {
			case p.from == sub && p.copies > 0:
				up += uint64(p.bytes)
			case p.from == sub && p.to != nil && p.to.handset.noCredit:
				refused += uint64(p.bytes)
			case p.to == sub && p.copies > 0:
				down += uint64(p.bytes)
			}
		}
		s.require(sub.billedUp >= up && sub.billedUp <= up+refused && sub.billedDown == down,
			"billed %d up and %d down, for %d and %d; %d more were refused", sub.billedUp, sub.billedDown, up, down, refused)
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
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 3000 + s.random.Uint64N(2000)})
	}
	call := s.converse(a, b, f)
	s.run(500 * ms)
	if s.move(a, second, to); kind == "together" {
		s.move(b, second, to)
	}
	if prepaid && s.chance(0.5) {
		s.run(s.between(0, 200*ms))
		s.edit(a, admin.Change{Action: admin.TopUp, Bytes: 1 + s.random.Uint64N(600), Key: "k"})
	}
	s.run(2 * second)
	s.hush(call)
}

func TestTopUpAtTheReleaseIsNotOverspent(t *testing.T) {
	stage(t, "the notices of the other replicas are echoed", 300, usual(), func(s scene) {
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
		s.require(s.describe(a).BalanceBytes >= 0, "the balance is %d", s.describe(a).BalanceBytes)
	})
}

func TestSurrenderCarriesTheWholeSpend(t *testing.T) {
	stage(t, "the source cannot reach the target", 30, usual(), func(s scene) {
		s.attached(planeB)
		a := s.attached(planeA)
		s.loseMessages(planeA, planeB)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 8000 + s.random.Uint64N(3000)})
		call := s.converse(a, nil, voiceFlow)
		s.run(s.between(300*ms, 500*ms))
		s.move(a, second, planeB)
		s.run(3 * second)
		s.hush(call)
		s.demandRest()
		s.require(s.marks["resumed"] == 1 && a.handset.noCredit, "it was resumed %d times", s.marks["resumed"])
		s.require(s.describe(a).BalanceBytes >= 0, "the balance is %d", s.describe(a).BalanceBytes)
	})
}
