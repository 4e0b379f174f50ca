package sim

import (
	"testing"
	"time"

	"baton/internal/edge/proxy"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 550. The target learns of the new balance as the UE arrives, and its next process goes on from its checkpoint.
func TestAnEdgeThatRestartsBillsExactlyUnderABalanceThatCameWithAnArrival(t *testing.T) {
	stage(t, "data", 2, withEdges(), func(s scene) {
		a, download, target := s.registered(planeA), &talk{}, s.edges[2]
		s.stream(download, nil, a, flow{bytes: 100, every: 20 * ms})
		s.run(second)
		s.onPrepared(a, func(*edgeNode) {
			s.change(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
			s.after(150*ms, s.afflict([]*link{&target.up}, trouble{cuts: 1}))
		})
		s.move(a, 2*second, planeB)
		s.servedBy(a, planeB, 2*second)
		s.run(100 * ms)
		target.killProcess()
		target.start()
		s.run(second)
		s.hush(download)
		s.requireExactBills()
	})
}

// Bug 551.
func TestAUEWithLittleCreditKeepsItsSessionWheneverItsSourceIsCutOff(t *testing.T) {
	stage(t, "call", 12, withEdges(), func(s scene) {
		a := s.registered(planeA)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
		call, was, source := s.converse(a, nil, voiceFlow), a.handset.session, a.handset.ue.at.edge
		s.run(time.Second)
		cut := func(*edgeNode) { s.after(6*second, s.cutOff(source)) }
		if s.chance(0.5) {
			s.onPrepared(a, cut)
		} else {
			s.after(s.between(0, 300*ms), func() { cut(nil) })
		}
		s.move(a, 10*second, planeB)
		s.run(10 * second)
		s.hush(call)
		s.require(a.handset.session == was && a.handset.stamp.Node.Core() == planeB, "the UE has a new session, or has not moved")
		s.requireExactBills()
	})
}

// Bug 552. The target reads the last state and the cancel in one turn.
func TestATargetThatWasPausedDoesNotAnswerAUEThatItHasGivenBack(t *testing.T) {
	stage(t, "idle", 2, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		source := s.lendIdle(a)
		resume := s.edges[2].stall()
		source.proxy.Cancel(source.now(), source.lent())
		source.wake()
		s.setCover(a, cover{planeB, never})
		s.run(100 * ms)
		s.send(a, nil, pingFlow)
		s.run(100 * ms)
		resume()
		s.within(5*second, "the UE's packet arrives", func() bool { return a.up.taken > 0 })
		s.require(a.handset.radio.(*nrUE).Sessions == 1, "the UE has a new session")
	})
}

// Bug 557. The source has passed the packets on, and has then thawed.
func TestASourceThatHasThawedCallsNoPacketLostThatItsTargetMayTake(t *testing.T) {
	stage(t, "from a prepaid phone", 2, withWholeEdges(), func(s scene) {
		a, sender := s.registered(planeA), s.attached(ground)
		s.send(a, sender, pingFlow)
		s.run(second)
		s.edit(sender, admin.Change{Action: admin.SetBalance, Bytes: 6000})
		sendFive := func(to *subscriber) {
			for range 5 {
				s.send(sender, to, flow{bytes: 1000})
			}
		}
		source := s.lendIdle(a)
		resume := s.edges[2].stall()
		s.setCover(a, cover{planeB, never})
		sendFive(a)
		s.run(200 * ms)
		s.after(4*second, s.cutOff(source.edgeNode))
		source.proxy.Cancel(source.now(), source.lent())
		s.run(1500 * ms)
		sendFive(nil)
		resume()
		s.within(3*second, "the UE has the packets", func() bool { return a.down.taken >= 5000 })
		s.requireExactBills()
	})
}

// Bug 512. The edge runs on, as a stolen one would.
func TestARevokedEdgeCarriesNothingMoreAndItsUEsAreServedElsewhere(t *testing.T) {
	stage(t, "two have it, and one its twin", 2, withWholeEdges(), func(s scene) {
		stayed, came, bystander, stolen := s.registered(planeA), s.registered(planeB), s.registered(planeA), s.edges[1]
		s.handOverUE(came, planeA)
		bystander.handset.radio.changeEdge()
		s.run(second)
		s.require(stayed.holder == stolen.site && came.holder == stolen.site && bystander.holder == stolen.twin().site, "the UEs are elsewhere")
		talks := []*talk{s.converse(stayed, nil, voiceFlow), s.converse(came, nil, voiceFlow), s.converse(bystander, nil, voiceFlow)}

		revoked := s.topology.WithRevoked([]federation.Credential{{Node: s.topology.NodeName(stolen.id), Revoked: true}})
		for _, n := range s.nodes {
			n.life.driver.SetTopology(revoked)
		}
		for _, e := range s.edges {
			if e != stolen {
				e.site.whole.SetTopology(e.now(), revoked)
			}
		}
		s.run(2 * second)
		since := s.now
		s.run(2 * second)
		for _, sub := range []*subscriber{stayed, came} {
			s.require(s.heardBytes(sub, nil, since)+s.heardBytes(nil, sub, since) == 0, "the edge still carries packets")
			sub.mayLoseSession = true
			s.setCover(sub, cover{planeB, never})
		}
		s.within(5*second, "they are served elsewhere", func() bool { return min(stayed.lastDownlink, came.lastDownlink) > since })
		s.hush(talks...)
		s.requireNoSilence(bystander, nil, 100*ms)
	})
}

// lendIdle lets time pass until an edge of planeA has sent planeB's the last state of an idle UE. It returns the first.
func (s scene) lendIdle(sub *subscriber) *site {
	sub.handset.radio.goIdle()
	s.announce(planeA, planeB, sub.cell, second, second)
	for end := s.now + 5*second; sub.holder.lent() == 0; s.run(ms) {
		s.require(s.now < end, "the idle UE is not moved")
	}
	return sub.holder
}

// Bug 620. The homes learn of the revocation only from the file that has ended it.
func TestARenewalLeavesARevokedEdgeNoSession(t *testing.T) {
	l := withEdges()
	l.wholeEdges = true
	stage(t, "and ends none that came after", 2, l, func(s scene) {
		stayed, came, edge := s.registered(planeA), s.registered(planeB), s.edges[1]
		s.handOverUE(came, planeA)
		talks := []*talk{s.converse(stayed, nil, voiceFlow), s.converse(came, nil, voiceFlow)}
		stayed.mayLoseSession, came.mayLoseSession = true, true

		revoked := s.topology.WithRevoked([]federation.Credential{{Node: s.topology.NodeName(edge.id), Serial: 1, Revoked: true}})
		file := revoked.Clone()
		file.SetCredential(revoked.Renewed(edge.id, 2))
		renewed, err := federation.New(file)
		s.require(err == nil, "%v", err)
		for _, n := range s.nodes {
			n.life.driver.SetTopology(renewed)
		}
		s.run(2 * second)
		since := s.now
		s.run(2 * second)
		s.require(s.heardBytes(stayed, nil, since)+s.heardBytes(came, nil, since) == 0, "the edge still carries packets")
		s.hush(talks...)

		edge.killProcess()
		edge.serial = 2
		edge.start()
		later, moved := s.registered(planeA), s.registered(planeB)
		s.handOverUE(moved, planeA)
		s.require(later.holder == edge.site && moved.holder == edge.site, "the UEs are elsewhere")
		talks = []*talk{s.converse(later, nil, voiceFlow), s.converse(moved, nil, voiceFlow)}
		s.run(2 * second)
		s.hush(talks...)
		s.requireNoSilence(later, nil, 100*ms)
		s.requireNoSilence(moved, nil, 100*ms)
	})
}

// lent returns a UE that the edge has lent, or zero.
func (s *site) lent() proxy.UE {
	for ue := range s.copies {
		if s.proxy.LentTo(ue) != 0 {
			return ue
		}
	}
	return 0
}
