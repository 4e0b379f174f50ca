package sim

import (
	"slices"
	"testing"

	"baton/internal/protocol/admin"
)

// crosslinks returns the links between the two planes, their edges included.
func (s scene) crosslinks() (links []*link) {
	for i, from := range s.stations {
		for j, to := range s.stations {
			a, b := s.beside(from.id).Core(), s.beside(to.id).Core()
			if a == planeA && b == planeB || a == planeB && b == planeA {
				links = append(links, &s.links[i][j])
			}
		}
	}
	return links
}

// Bug 510.
func TestStandardCallsMoveBesideALossyCrosslink(t *testing.T) {
	for _, kind := range []string{"postpaid", "with little credit", "on board"} {
		stage(t, kind, 2, withWholeEdges(), func(s scene) {
			var ends [][2]*subscriber
			var calls []*talk
			for range 3 {
				a, b := s.registered(planeA), (*subscriber)(nil)
				switch kind {
				case "with little credit":
					s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
				case "on board":
					b = s.registered(planeA)
				}
				ends = append(ends, [2]*subscriber{a, b})
			}
			for _, e := range ends {
				calls = append(calls, s.converse(e[0], e[1], voiceFlow))
			}
			for _, sub := range s.subscribers {
				s.announce(planeA, planeB, sub.cell, 2*second, 8*second)
			}
			s.run(second)
			began := s.now
			s.afflict(s.crosslinks(), trouble{lossPct: 30})
			s.run(second)
			for _, sub := range s.subscribers {
				s.after(s.between(0, second), func() { s.move(sub, 7*second, planeB) })
			}
			s.within(7*second, "all have moved", func() bool {
				return !slices.ContainsFunc(s.subscribers, func(sub *subscriber) bool { return sub.holder.core != planeB })
			})
			s.run(500 * ms)
			s.hush(calls...)
			s.requireExactBills()
			s.forgetPacketsBefore(began)
			for _, e := range ends {
				s.requireNoSilence(e[0], e[1], dropLimit)
			}
		})
	}
}

// Bug 1824. Each end would be frozen for a round trip by way of the ground, and at a time of its own.
func TestACallBetweenTwoUEsWithLittleCreditMovesWhileTheCrosslinkIsOut(t *testing.T) {
	stage(t, "on board", 4, withWholeEdges(), func(s scene) {
		a, b := s.registered(planeA), s.registered(planeA)
		for _, sub := range s.subscribers {
			s.edit(sub, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
		}
		s.afflict(s.crosslinks(), trouble{cuts: 1})
		s.run(3 * second)
		call := s.converse(a, b, voiceFlow)
		for _, sub := range s.subscribers {
			s.announce(planeA, planeB, sub.cell, 2*second, 8*second)
		}
		s.run(2 * second)
		began := s.now
		s.move(a, 7*second, planeB)
		s.after(s.between(50*ms, 250*ms), func() { s.move(b, 7*second, planeB) })
		s.within(7*second, "both have moved", func() bool { return a.holder.core == planeB && b.holder.core == planeB })
		s.run(second)
		s.hush(call)
		s.requireExactBills()
		s.forgetPacketsBefore(began)
		s.requireNoSilence(a, b, 100*ms)
	})
}

// Bug 2541. The anchor's fence may overtake a frame, which is then lost unless the target's core has a copy. None was asked for
// if the offer came before the secret, as it may when a move is announced at the last moment.
func TestACallThatMovesAtShortNoticeLosesNoFrame(t *testing.T) {
	stage(t, "to and fro", 3, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		call := s.converse(a, nil, voiceFlow)
		for i := range 26 {
			from, to := planeA, planeB
			if i%2 == 1 {
				from, to = to, from
			}
			s.announce(from, to, a.cell, 200*ms, second)
			s.run(s.between(0, 500*ms))
			s.move(a, second, to)
			s.servedBy(a, to, second)
			s.run(s.between(100*ms, second))
		}
		s.hush(call)
		s.requireDownlinkOnce()
	})
}
