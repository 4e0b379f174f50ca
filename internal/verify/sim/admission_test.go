package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// lastPlane is the last core of fourPlanes, and the only one with a capacity.
const lastPlane = planeB + 1

// callBytesPerS is about what one leg of a call puts through a pipe.
const callBytesPerS = 50 * 100

func fourPlanes() layout {
	l := withRelay()
	l.cores[1], l.pool = coreOf(federation.Plane, 1, 3), 2048
	return l
}

// attachedUnder attaches phones that are to make calls.
func (s scene) attachedUnder(core session.CoreID, count int) (phones []*subscriber) {
	s.probes += 4 * eventsPerCall * count
	for range count {
		a := s.provisioned(core)
		a.handset.attach()
		phones = append(phones, a)
	}
	for _, a := range phones {
		s.servedBy(a, core, 5*second)
	}
	return phones
}

func (s scene) dial(phones []*subscriber) (talks []*talk) {
	for _, a := range phones {
		talks = append(talks, s.converse(a, nil, voiceFlow))
	}
	return talks
}

// thin gives each link of a core room for one leg of so many calls. As in the lab, each receiving node has an equal share.
func (s scene) thin(core session.CoreID, calls int) {
	type end struct {
		from session.CoreID
		to   session.NodeID
	}
	pipes := map[end]*pipe{}
	for i, from := range s.stations {
		for j, to := range s.stations {
			if (from.id.Core() == core) == (to.id.Core() == core) {
				continue
			}
			e := end{from.id.Core(), to.id}
			if pipes[e] == nil && calls > 0 {
				pipes[e] = &pipe{perByte: 3 * second / time.Duration(calls*callBytesPerS)}
			}
			s.links[i][j].pipe = pipes[e]
		}
	}
}

// clearCalls counts the phones whose calls have lost under 1% of their frames each way since then, and have had no silence of dropLimit.
func (s scene) clearCalls(phones []*subscriber, since time.Duration) int {
	type way struct{ from, to *subscriber }
	sent, lost := map[way]int{}, map[way]int{}
	for _, p := range s.packets {
		if w := (way{p.from, p.to}); p.sentAt >= since && p.sentAt < s.now-400*ms {
			sent[w]++
			if p.copies == 0 || p.heardAt-p.sentAt > 400*ms {
				lost[w]++
			}
		}
	}
	var sound []*subscriber
	for _, a := range phones {
		if up, down := (way{a, nil}), (way{nil, a}); 100*lost[up] < sent[up] && 100*lost[down] < sent[down] {
			sound = append(sound, a)
		}
	}
	return s.wholeCalls(sound, since)
}

func (s scene) counted(name string) (sum uint64) {
	for _, n := range s.nodes {
		sum += n.status().Counters[name]
	}
	return sum
}

func TestAFullAnchorOrGatewayRefusesNewCallsAndKeepsTheRest(t *testing.T) {
	// Three anchor replicas that may each carry 9 calls admit 18, and so do two gateway nodes that may each carry 18.
	for kind, most := range map[federation.Kind]int{federation.Ground: 9, federation.Gateway: 18} {
		l := fourPlanes()
		l.transit, l.spareGateway = map[federation.Kind]int{kind: most}, true
		stage(t, fmt.Sprint(kind), 1, l, func(s scene) {
			const settledCalls, budget = 8, 18
			phones := s.attachedUnder(planeA, 2*budget)
			settled, late := phones[:settledCalls], phones[settledCalls:]
			talks := s.dial(settled)
			s.run(second)
			began := s.now
			for _, a := range late {
				s.dial([]*subscriber{a})
				s.run(200 * ms)
			}
			full := s.now
			s.run(3 * second)
			carried := s.clearCalls(phones, full)
			s.require(carried >= budget*2/3 && carried <= budget+3, "%d calls are clear", carried)
			s.handOver(planeB, phones...) // a call that moves is no new one to its anchor
			s.run(second)
			s.require(s.clearCalls(settled, began) == settledCalls && s.clearCalls(phones, full) == carried, "a call that was admitted has suffered")
			before := s.clearCalls(late, full)
			s.hush(talks...)
			s.run(4 * second)
			freed := s.now
			s.run(2 * second)
			s.require(s.clearCalls(late, freed) > before, "no call has had the room of those that ended")
		})
	}
}

// Bug 2702.
func TestCallsThatBeginTogetherKeepToABudgetOfTransit(t *testing.T) {
	for kind, most := range map[federation.Kind]int{federation.Ground: 9, federation.Gateway: 18} {
		l := fourPlanes()
		l.transit, l.spareGateway = map[federation.Kind]int{kind: most}, true
		stage(t, fmt.Sprint(kind), 1, l, func(s scene) {
			const settledCalls, budget = 6, 18
			phones := s.attachedUnder(planeA, 3*budget)
			settled := phones[:settledCalls]
			s.dial(settled)
			s.run(second)
			began := s.now
			s.dial(phones[settledCalls:])
			s.run(10 * second)
			full := s.now
			s.run(2 * second)
			carried := s.clearCalls(phones, full)
			s.require(carried >= budget*2/3 && carried <= budget+3, "%d calls are clear", carried)
			s.require(s.clearCalls(settled, began) == settledCalls, "a call that was established has suffered")
		})
	}
}

func TestAStormOntoThinLinksHurtsNoSettledCall(t *testing.T) {
	stage(t, "three planes", 1, fourPlanes(), stormOntoThinLinks(t, 10*second, 19*second))
}

// The link overflows within the round trip that it takes to see its queue.
func TestASuddenStormOntoThinLinksHurtsNoSettledCall(t *testing.T) {
	showBug(t, 1043, "test", fourPlanes(), stormOntoThinLinks(t, 2*second, 4*second))
}

// stormOntoThinLinks hands a plane many more calls than its links have room for, in one window, and judges them after a span.
func stormOntoThinLinks(t *testing.T, window, span time.Duration) func(scene) {
	const settledCalls, room = 24, 72
	return func(s scene) {
		settled := s.attachedUnder(lastPlane, settledCalls)
		var arriving []*subscriber
		for core := ground + 1; core < lastPlane; core++ {
			arriving = append(arriving, s.attachedUnder(core, 3*settledCalls)...)
		}
		for _, a := range arriving {
			s.announce(a.cover[0].core, lastPlane, a.cell, 3*second, 10*second)
		}
		talks := append(s.dial(settled), s.dial(arriving)...)
		s.run(2 * second)
		began := s.now
		s.thin(lastPlane, room)
		s.run(second)
		s.moveAll(arriving, window, lastPlane)
		s.run(span)
		kept, came := s.clearCalls(settled, began), s.clearCalls(arriving, began)
		t.Logf("%d settled calls and %d arrivals are clear; %d were displaced", kept, came, s.counted("calls_displaced"))
		s.require(kept == settledCalls && kept+came >= room*2/3, "that is too few")
		for _, a := range arriving {
			s.servedBy(a, lastPlane, 0)
		}
		s.hush(talks...)
	}
}

// toldFull counts the phones that have been told that there is no room for their calls.
func toldFull(phones []*subscriber) (told int) {
	for _, a := range phones {
		if a.handset.refusal == session.CauseFull {
			told++
		}
	}
	return told
}

func withBudget(calls int) layout {
	l := fourPlanes()
	l.capacity.Calls = calls
	return l
}

func TestAShardKeepsItsBudgetClearHoweverManyMoreCome(t *testing.T) {
	const budget, settledCalls = 12, 6
	for name, come := range map[string]func(scene, int) ([]*subscriber, []*talk){
		"dialled": func(s scene, count int) ([]*subscriber, []*talk) {
			phones := s.attachedUnder(lastPlane, count)
			return phones, s.dial(phones)
		},
		"handed over": func(s scene, count int) ([]*subscriber, []*talk) {
			phones := s.attachedUnder(planeA, count)
			talks := s.dial(phones)
			s.run(second)
			s.moveAll(phones, 4*second, lastPlane)
			return phones, talks
		},
	} {
		stage(t, name, 1, withBudget(budget), func(s scene) {
			settled := s.attachedUnder(lastPlane, settledCalls)
			first := s.dial(settled)
			s.run(second)
			began := s.now
			more, talks := come(s, 9*budget)
			came := s.now + second/2
			s.run(6 * second)
			kept, admitted := s.clearCalls(settled, began), s.clearCalls(more, came)
			s.require(kept == settledCalls && kept+admitted >= budget && kept+admitted < budget+3, "%d settled calls and %d others are clear", kept, admitted)
			s.require(toldFull(more) == len(more)-admitted, "%d were told, of %d", toldFull(more), len(more)-admitted)
			for _, a := range more {
				s.servedBy(a, lastPlane, 0)
			}

			s.hush(talks...)
			s.run(second)
			again := more[:budget-settledCalls]
			talks, came = s.dial(again), s.now+100*ms
			s.run(5 * second) // a phone may be holding its call back for 3 s
			s.require(s.clearCalls(again, came+second) == len(again), "the places have not come free")
			s.hush(append(talks, first...)...)
		})
	}
}

func TestACallThatDoesNotFitGoesToAnotherCoveringCore(t *testing.T) {
	const budget, calls = 4, 16
	for _, retune := range []time.Duration{0, 20 * ms} {
		l := withBudget(budget)
		l.retune = retune
		stage(t, retune.String(), 2, l, func(s scene) {
			phones := s.attachedUnder(planeA, calls)
			talks := s.dial(phones)
			s.run(second)
			began := s.now
			s.moveAll(phones, 10*second, lastPlane, planeB)
			s.run(11 * second)
			s.require(s.wholeCalls(phones, began) == calls, "%d calls are whole", s.wholeCalls(phones, began))
			s.require(s.counted("calls_refused") > 0 && toldFull(phones) == 0, "%d phones were told of a refusal", toldFull(phones))
			s.hush(talks...)
		})
	}
}

func TestAFullShardKeepsItsCallsThroughANodesDeathAndReturn(t *testing.T) {
	const budget = 12
	stage(t, "with others redialling", 2, withBudget(budget), func(s scene) {
		settled, more := s.attachedUnder(lastPlane, budget), s.attachedUnder(lastPlane, 2*budget)
		talks := s.dial(settled)
		s.run(second)
		began := s.now
		talks = append(talks, s.dial(more)...)
		s.run(second)
		n := s.nodesOfCore(lastPlane)[1]
		n.kill(diskKept)
		s.run(3 * second)
		n.start()
		s.run(8 * second)
		s.require(s.wholeCalls(settled, began) == budget, "%d calls are whole", s.wholeCalls(settled, began))
		s.require(s.wholeCalls(more, s.now-second) == 0, "%d more have got in", s.wholeCalls(more, s.now-second))
		s.hush(talks...)
	})
}

func TestALinkThatThinsEndsTheNewestCalls(t *testing.T) {
	const calls = 36
	stage(t, "by half", 1, fourPlanes(), func(s scene) {
		older, newer := s.attachedUnder(lastPlane, calls), s.attachedUnder(lastPlane, 4*calls)
		talks := s.dial(older)
		s.run(second)
		talks = append(talks, s.dial(newer)...)
		s.run(3 * second)
		s.thin(lastPlane, 2*calls)
		s.run(3 * second)
		began := s.now
		s.run(3 * second)
		kept, others := s.clearCalls(older, began), s.clearCalls(newer, began)
		t.Logf("%d older calls and %d newer are clear", kept, others)
		s.require(kept == calls && others >= calls/2, "that is too few")
		s.hush(talks...)
	})
}

func TestLossAndDelayWithRoomToSpareRefuseNoCall(t *testing.T) {
	for name, bad := range map[string]trouble{"5% loss": {lossPct: 5}, "slower too": {lossPct: 5, delay: 60 * ms}} {
		stage(t, name, 1, withBudget(48), func(s scene) {
			settled, arriving := s.attachedUnder(lastPlane, 20), s.attachedUnder(planeA, 20)
			talks := append(s.dial(settled), s.dial(arriving)...)
			s.run(second)
			s.mesh.shuffle = 8 * ms
			heal := s.afflict(s.linksBeyond(s.nodesOfCore(lastPlane), lastPlane), bad)
			s.moveAll(arriving, 4*second, lastPlane)
			s.run(6 * second)
			s.require(s.counted("calls_refused")+s.counted("calls_displaced") == 0, "calls were refused")
			heal()
			s.hush(talks...)
		})
	}
}

func TestALeaderWarnsMinutesAheadOfAMoveThatWillNotFit(t *testing.T) {
	stage(t, "unless its own calls leave first", 1, withBudget(24), func(s scene) {
		own, coming := s.attachedUnder(lastPlane, 15), s.attachedUnder(planeA, 15)
		talks := append(s.dial(own), s.dial(coming)...)
		warns := func() bool {
			return slices.ContainsFunc(s.nodes, func(n *node) bool {
				return slices.ContainsFunc(n.status().Warnings, func(w admin.Warning) bool { return w.Code == admin.MoveWillNotFit })
			})
		}
		s.require(!s.await(2*second, warns), "it warns of no move")
		for _, a := range coming {
			s.announce(planeA, lastPlane, a.cell, 4*time.Minute, 10*second)
		}
		s.within(4*second, "it warns", warns)
		for _, a := range own {
			s.announce(lastPlane, planeB, a.cell, 3*time.Minute, 10*second)
		}
		s.within(4*second, "the warning ends", func() bool { return !warns() })
		s.hush(talks...)
	})
}

func TestAPassingStallOrQueueRefusesAndEndsNoCall(t *testing.T) {
	const calls = 60
	pause := func(core session.CoreID) func(scene) {
		return func(s scene) {
			for _, n := range s.nodesOfCore(core)[s.random.IntN(2):] {
				s.after(s.between(100*ms, 300*ms), n.stallProcess())
			}
		}
	}
	queue := func(share float64, lasts time.Duration) func(scene) {
		return func(s scene) {
			s.thin(lastPlane, int(share*float64(calls+s.marks["handed over"])))
			s.after(lasts, func() { s.thin(lastPlane, 0) })
		}
	}
	for name, c := range map[string]struct {
		trouble    func(scene)
		staysWhole bool // or the trouble itself may silence a call for too long
	}{
		"the target's hosts pause": {pause(lastPlane), false},
		"the anchor's hosts pause": {pause(ground), false},
		"a queue builds slowly":    {queue(0.7, 600*ms), true},
		"a queue overflows":        {queue(0.55, 600*ms), false},
		"a queue builds fast":      {queue(0.45, 300*ms), true},
	} {
		l := fourPlanes()
		l.weight = 30
		stage(t, name, 1, l, func(s scene) {
			settled, arriving := s.attachedUnder(lastPlane, calls), s.attachedUnder(planeA, calls)
			talks := append(s.dial(settled), s.dial(arriving)...)
			s.run(second)
			began := s.now
			s.moveAll(arriving, 10*second, lastPlane)
			for range 2 {
				s.run(1500 * ms)
				c.trouble(s)
				s.run(2 * second)
			}
			s.require(s.counted("calls_refused")+s.counted("calls_displaced") == 0, "%d calls were refused, and %d ended", s.counted("calls_refused"), s.counted("calls_displaced"))
			whole := s.wholeCalls(append(settled, arriving...), began)
			s.require(whole == 2*calls || !c.staysWhole, "%d calls are whole", whole)
			s.require(s.clearCalls(append(settled, arriving...), s.now-second) == 2*calls, "some calls are still not clear")
			s.hush(talks...)
		})
	}
}
