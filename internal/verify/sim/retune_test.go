package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/phone"
)

// jitterRoom is what the links' jitter and the nodes' turns may add to a silence.
const jitterRoom = 5 * ms

// lullHides is the least of a move that falls between two frames, and is not heard.
const lullHides = 11 * ms

// crowd attaches phones under the source, and starts a call with the outside on the first few.
func (s scene) crowd(calls, idle int, radio time.Duration) (phones []*subscriber, talks []*talk) {
	for range calls + idle {
		a := s.provisioned(planeA)
		a.handset.up.delay, a.handset.down.delay = radio, radio
		a.handset.attach()
		phones = append(phones, a)
	}
	for _, a := range phones {
		s.servedBy(a, planeA, 5*second)
	}
	s.run(second)
	for _, a := range phones[:calls] {
		talks = append(talks, s.converse(a, nil, voiceFlow))
	}
	s.run(second)
	return phones, talks
}

func (s scene) moveAll(phones []*subscriber, window time.Duration, to ...session.CoreID) {
	for _, a := range phones {
		s.move(a, window, to...)
	}
}

func TestCallPaysForOneRetune(t *testing.T) {
	for name, count := range map[string][2]int{"alone": {1, 0}, "all in calls": {4, 0}, "with scouts": {3, 2}} {
		for _, links := range [][2]time.Duration{{20 * ms, 4 * ms}, {20 * ms, 50 * ms}, {50 * ms, 34 * ms}, {100 * ms, 25 * ms}, {150 * ms, 4 * ms}, {150 * ms, 50 * ms}} {
			l, radio := withRelay(), links[1]
			l.retune = links[0]
			stage(t, fmt.Sprintf("%s/retune-%v/radio-%v", name, l.retune, radio), 2, l, func(s scene) {
				phones, talks := s.crowd(count[0], count[1], radio)
				s.moveAll(phones, 4*second, planeB)
				s.run(4 * second)
				s.hush(talks...)
				s.require(s.marks["handed over"] == len(phones), "%d phones were handed over", s.marks["handed over"])
				s.requireEachPacketOnce()
				for _, a := range phones[:count[0]] {
					s.requireNoSilence(a, nil, voiceFlow.every+l.retune+2*radio-lullHides)
				}
			})
		}
	}
}

func TestScoutKeepsCallsFromADeadRadio(t *testing.T) {
	for _, fault := range []string{"mute", "deaf"} {
		for _, retune := range []time.Duration{20 * ms, 150 * ms} {
			l := withRelay()
			l.retune = retune
			stage(t, fmt.Sprintf("%s/retune-%v", fault, retune), 2, l, func(s scene) {
				phones, talks := s.crowd(3, 1, radioDelay)
				for _, n := range s.nodesOfCore(planeB) {
					s.after(5*second, nodeFaults[fault](s, n))
				}
				s.moveAll(phones, 9*second, planeB)
				s.run(5 * second)
				for _, a := range phones {
					s.require(a.handset.count(phone.Left) == 0, "%v has left the source", a.handset)
				}
				s.run(4 * second)
				s.hush(talks...)
				s.require(s.marks["handed over"] == len(phones), "%d phones were handed over", s.marks["handed over"])
				s.requireEachPacketOnce()
				for _, a := range phones[:3] {
					s.requireNoSilence(a, nil, voiceFlow.every+retune+jitterRoom)
				}
			})
		}
	}
}

func TestCallsTakeAnotherTargetWhenScoutsFindTheFirstDead(t *testing.T) {
	l := withRelay()
	l.retune = 20 * ms
	stage(t, "mute", 3, l, func(s scene) {
		phones, talks := s.crowd(2, 2, radioDelay)
		for _, n := range s.nodesOfCore(planeB) {
			n.losePhones(0)
		}
		s.moveAll(phones, 8*second, planeB, relay)
		for _, a := range phones {
			s.servedBy(a, relay, 7*second)
		}
		s.hush(talks...)
		s.requireEachPacketOnce()
	})
}

func TestCallMovesWhenItsScoutNeverReturns(t *testing.T) {
	l := withRelay()
	l.retune = 50 * ms
	stage(t, "its radio is too slow", 3, l, func(s scene) {
		phones, talks := s.crowd(1, 1, radioDelay)
		phones[1].handset.up.delay = 400 * ms // so that every trial is announced, and none answered
		s.moveAll(phones, 4*second, planeB)
		s.servedBy(phones[0], planeB, 4*second)
		s.hush(talks...)
		s.requireEachPacketOnce()
		s.requireNoSilence(phones[0], nil, voiceFlow.every+l.retune+jitterRoom)
	})
}

// With no scout, a call's move is the trial. It must survive a dead radio there.
func TestCallThatGoesFirstComesBackFromADeadRadio(t *testing.T) {
	const retune = 100 * ms
	for _, fault := range []string{"mute", "deaf"} {
		for _, calls := range []int{1, 4} {
			l := withRelay()
			l.retune = retune
			stage(t, fmt.Sprintf("%s/%d-calls/retune-%v", fault, calls, retune), 2, l, func(s scene) {
				phones, talks := s.crowd(calls, 0, radioDelay)
				for _, n := range s.nodesOfCore(planeB) {
					s.after(4*second, nodeFaults[fault](s, n))
				}
				s.moveAll(phones, 9*second, planeB)
				s.run(9 * second)
				for _, a := range phones {
					s.servedBy(a, planeB, ms)
				}
				s.hush(talks...)
				for _, a := range phones {
					s.requireNoSilence(a, nil, dropLimit)
				}
			})
		}
	}
}
