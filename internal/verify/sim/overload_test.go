package sim

import (
	"testing"
	"time"
)

// wholeCalls counts the phones whose calls have had no silence of dropLimit, either way, since then.
func (s scene) wholeCalls(phones []*subscriber, since time.Duration) int {
	type way struct{ from, to *subscriber }
	heardAt, broken := map[way]time.Duration{}, map[way]bool{}
	for _, p := range s.packets {
		if w := (way{p.from, p.to}); p.copies > 0 && p.heardAt > since {
			broken[w] = broken[w] || p.heardAt-max(heardAt[w], since) > dropLimit
			heardAt[w] = max(heardAt[w], p.heardAt)
		}
	}
	whole := 0
	for _, a := range phones {
		up, down := way{a, nil}, way{nil, a}
		if !broken[up] && !broken[down] && s.now-min(heardAt[up], heardAt[down]) <= dropLimit {
			whole++
		}
	}
	return whole
}

// shedFor returns how long all processes together have been shedding.
func (s scene) shedFor() (milliseconds uint64) {
	counters := map[string]uint64{}
	s.gateways[0].gateway.Counters(counters)
	for _, n := range s.nodes {
		milliseconds += n.status().Counters["overloaded_milliseconds"]
	}
	return milliseconds + counters["overloaded_milliseconds"]
}

func TestAProcessWithRoomForOneLegKeepsEveryCall(t *testing.T) {
	const calls = 60
	l := retuning()
	l.weight = 100
	for place, nodes := range map[string]func(scene) []*node{
		"a plane":   func(s scene) []*node { return s.nodesOfCore(planeA) },
		"an anchor": func(s scene) []*node { return s.nodesOfShard(s.topology.AnchorOf(s.subscribers[0].handset.address)) },
		"a gateway": func(scene) []*node { return nil },
	} {
		stage(t, place, 1, l, func(s scene) {
			s.probes += eventsPerCall * calls
			phones, talks := s.crowd(calls, 0, radioDelay)
			began := s.now
			for _, h := range s.hostsOf(nodes(s)) {
				s.after(3*second, s.overload(&h.processor, 1.3))
			}
			s.run(5 * second)
			shed := s.shedFor()
			s.run(second)
			s.require(shed > 0 && s.shedFor() == shed, "it shed for %d ms, and for %d more once it had had room for 2 s", shed, s.shedFor()-shed)
			s.require(s.wholeCalls(phones, began) == calls, "%d of %d calls are whole", s.wholeCalls(phones, began), calls)
			s.hush(talks...)
		})
	}
}

// Each card has room for the first legs of half the calls, but not for two legs of a third.
func TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs(t *testing.T) {
	const calls = 60
	l := retuning()
	l.weight = 100
	stage(t, "by 30%", 1, l, func(s scene) {
		s.probes += 2 * eventsPerCall * calls
		phones, talks := s.crowd(calls, 0, radioDelay)
		nodes, began := s.nodesOfShard(s.topology.AnchorOf(phones[0].handset.address)), s.now
		for _, n := range nodes {
			s.overload(&n.host.card, 1.3)
		}
		s.run(2 * second)
		s.require(s.wholeCalls(phones, began) == calls, "calls drop before the death")
		nodes[1].kill(diskKept)
		s.run(7 * second)
		s.require(s.wholeCalls(phones, began) == calls, "%d of %d calls are whole", s.wholeCalls(phones, began), calls)
		s.hush(talks...)
	})
}

func TestANodesDeathDropsNoCallWhileThinLinksShedSecondLegs(t *testing.T) {
	const calls = 60
	l := retuning()
	l.weight = 100
	stage(t, "by 30%", 2, l, func(s scene) {
		s.probes += 2 * eventsPerCall * calls
		phones, talks := s.crowd(calls, 0, radioDelay)
		nodes := s.nodesOfCore(planeA)
		for _, n := range nodes {
			s.overload(&n.host.card, 1.3)
		}
		s.run(2 * second)
		nodes[1].kill(diskKept)
		s.run(2 * second)
		s.hush(talks...)
		for _, a := range phones {
			s.requireNoSilence(a, nil, dropLimit)
		}
	})
}

// The first legs just fill the two cards that are left, so a queue that forms there hardly drains.
func TestSecondLegsStayOutOfAQueueThatStands(t *testing.T) {
	const calls = 60
	l := retuning()
	l.weight = 100
	stage(t, "at an anchor", 1, l, func(s scene) {
		s.probes += 2 * eventsPerCall * calls
		phones, talks := s.crowd(calls, 0, radioDelay)
		nodes := s.nodesOfShard(s.topology.AnchorOf(phones[0].handset.address))
		for _, n := range nodes {
			s.overload(&n.host.card, 1.3)
		}
		s.run(2 * second)
		nodes[1].kill(diskKept)
		s.run(6 * second)
		queued := nodes[0].host.cardFree + nodes[2].host.cardFree - 2*s.now
		s.require(queued < cardQueue, "the two queues have grown to %v together", queued)
		s.hush(talks...)
	})
}
