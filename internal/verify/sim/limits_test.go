package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

// These hold the product to the bounds of docs/reference/limits.md. journal/second-reading-of-the-limits.md says why no core can do better.

// Bug 218.
func TestALoneGatewaysSlowLinkAddsOnlyItsRoundTripToWhatGoesUnbilled(t *testing.T) {
	const delay = 200 * ms
	stage(t, "and then a cut", 4, usual(), func(s scene) {
		g, a, call := s.gateways[0], s.attached(planeA), &talk{}
		s.afflict(g.linksOut(), trouble{delay: delay})
		s.stream(call, a, nil, voiceFlow)
		s.run(5 * second)
		g.counter.unbilled += delay
		s.dieBehind(g.linksOut(), trouble{cuts: 1}, second, []*talk{call})
	})
}

// Bug 823.
func TestALoneGatewaysLossyLinkAddsOnlyItsOwnTimeToWhatGoesUnbilled(t *testing.T) {
	const lossyFor = 300 * ms
	stage(t, "90%", 20, usual(), func(s scene) {
		_, talks := s.loadFirstGateway()
		s.gateways[0].counter.unbilled += lossyFor
		s.dieBehind(s.gateways[0].linksOut(), trouble{lossPct: 90}, lossyFor, talks)
	})
}

// Bug 218. One half of the liar takes the packets unheard, and the other answers that they never came.
func TestALiarHasItsSenderOverspendOnlyWhatItDenies(t *testing.T) {
	stage(t, "it never admits them", 1, usual(), func(s scene) {
		const balance = 200_000
		a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.stream(upload, a, b, dataFlow)
		s.run(second)
		taker := s.split(b)
		s.afflict([]*link{&taker.up}, trouble{cuts: 1})
		appear := b.handset.fade()
		s.run(800 * ms)
		appear()
		s.run(20 * second)
		denied := a.prepaid.denied()
		s.require(a.used() > balance && a.used() <= balance+denied, "%d bytes bought %d, of which %d are denied", balance, a.used(), denied)
		s.require(a.prepaid.billed <= balance, "%d bytes are billed to it", a.prepaid.billed)
	})
}

// Bug 218. One half of the liar gives its core a receipt, which is slow to reach the home. The other tells the sender that those packets never came.
func TestALiarOverdrawsItsSenderOnlyByWhatItDeniedAndThenAdmits(t *testing.T) {
	stage(t, "its receipt is late", 1, usual(), func(s scene) {
		const balance = 200_000
		a, b, upload := s.attached(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.stream(upload, a, b, dataFlow)
		s.run(second)
		taker, beforeLie := s.split(b), b.down.taken
		s.intercept = func(_, _ session.NodeID, msg []byte) bool { return hasCounts(msg) }
		hear := s.afflict([]*link{&a.handset.down}, trouble{cuts: 1})
		appear := b.handset.fade()
		s.run(800 * ms)
		s.hush(upload)
		s.run(2 * second)
		denied := b.down.taken - beforeLie
		taker.fade()
		appear()
		hear()
		s.stream(&talk{}, a, nil, dataFlow)
		s.run(25 * second)
		s.intercept = nil
		s.run(30 * second)
		s.export(a.home)
		s.run(second)
		billed := a.prepaid.billed
		s.require(billed > balance && billed <= min(balance+denied, a.used()), "%d bytes are billed to a balance of %d; %d were delivered, and %d denied", billed, balance, a.used(), denied)
		s.byLiar = nil // which would report just that
	})
}

// Bug 216. The radio that stays tries the data network too.
func TestAPhoneWithTwoRadiosKeepsACutOffCoreOnlyOnBoardAndForItsLease(t *testing.T) {
	stage(t, "it is billed for both", 1, usual(), func(s scene) {
		a, neighbour := s.attached(planeA), s.attached(planeA)
		heal, cutAt := s.isolate(planeA), s.now
		stays := s.split(a)
		s.setCover(a, cover{planeB, never})
		call := s.converse(a, nil, voiceFlow)
		s.servedBy(a, planeB, 10*second)
		s.hush(call)
		first := len(s.packets)
		for s.now < cutAt+s.layout.lease+5*second {
			s.sendFrom(stays, neighbour, voiceFlow)
			s.sendFrom(stays, nil, voiceFlow)
			s.run(100 * ms)
		}
		s.require(neighbour.down.taken > 0, "the plane that it has renounced carries nothing")
		for _, p := range s.packets[first:] {
			if p.sender == stays.counter && p.copies > 0 {
				s.require(p.to == neighbour && p.heardAt <= cutAt+s.layout.lease, "a packet is carried %v after the cut, on board: %v", p.heardAt-cutAt, p.to == neighbour)
			}
		}
		heal()
		s.settle()
		s.require(a.up.billed == a.up.taken, "%d bytes of %d are billed", a.up.billed, a.up.taken)
	})
}

// Bug 426.
func TestAnOldOwnerThatIsCutOffSendsOnlyForItsLeaseAndItsPhoneTakesNothing(t *testing.T) {
	stage(t, "a neighbour sends", 1, usual(), func(s scene) {
		s.attached(planeB) // so that it has its lease
		a, neighbour := s.attached(planeA), s.attached(planeA)
		air, old, cutAt := s.watchAir(), a.handset.ref(), s.now
		s.isolate(planeA)
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 10*second)
		s.run(5 * second)
		sentFrom := s.now
		s.stream(&talk{}, neighbour, a, dataFlow)
		s.run(s.layout.lease)
		s.require(air.lastAt[old] > sentFrom, "the old owner sends nothing")
		air.requireNoPacketAfter(cutAt+s.layout.lease, old)
		s.require(a.down.taken == 0, "the phone takes %d bytes", a.down.taken)
	})
}

// Bug 217. The stall begins in a handover. The checker allows no packet twice, and judges each node's own order.
func TestAGatewayNodeThatHasStalledSendsOutNothingOlderThan400ms(t *testing.T) {
	const wayThere = 60 * ms
	for _, stall := range []time.Duration{300 * ms, 600 * ms, 2 * second} {
		stage(t, fmt.Sprint("for ", stall), 2, withSpareGateway(), func(s scene) {
			phones, call := s.speakers(planeA)
			s.stageGrant(phones[0], planeB)
			s.onChange = func(*life) {
				s.onChange = nil
				s.hold(s.gatewayTo(s.gateways[0], s.nodes), stall)
			}
			s.handOver(planeB, phones[0])
			s.run(stall + second)
			s.hush(call)
			for _, p := range s.packets {
				late := p.heardAt - p.sentAt
				s.require(p.takenBy != s.gateways[0].counter || late <= 400*ms+wayThere, "a packet goes out after %v", late)
			}
			s.settle()
		})
	}
}
