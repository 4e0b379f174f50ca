package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/history/timeline"
)

// dropsOfAFade returns what a phone's history makes of a fade in its call, at a core that may be cut off. between precedes the end of the cut.
func (s scene) dropsOfAFade(cutOff bool, between func(a *subscriber)) []timeline.Drop {
	history := s.layout.history.(*chronicle)
	history.events = nil
	a, b, heal := s.attached(planeA), s.attached(planeA), func() {}
	call := s.converse(a, b, voiceFlow)
	if cutOff {
		heal = s.isolate(planeA)
	}
	s.run(3 * second)
	s.after(800*ms, s.fade(a))
	s.run(4 * second)
	s.hush(call)
	between(a)
	heal()
	s.run(20 * second)
	return slices.DeleteFunc(timeline.Drops(timeline.Merge(history.events)), func(d timeline.Drop) bool { return d.IMSI != a.sim.IMSI })
}

func withHistory() layout {
	l := usual()
	l.history, l.lease = &chronicle{}, time.Minute
	return l
}

func TestAFadeAtACutOffCoreIsBlamedOnTheRadio(t *testing.T) {
	showViolation(t, 1204, "cause", withAndWithout(t, withHistory(), func(s scene, cutOff bool) {
		drops := s.dropsOfAFade(cutOff, func(*subscriber) {})
		if s.require(len(drops) == 1, "it has %+v", drops); drops[0].Cause != timeline.Radio {
			s.fail("cause", "it is %s", drops[0].Cause)
		}
	}))
}

func TestADropAtACutOffCoreOutlivesTheRestartsOfBothItsWitnesses(t *testing.T) {
	showViolation(t, 1204, "lost", withAndWithout(t, withHistory(), func(s scene, phoneRestarts bool) {
		drops := s.dropsOfAFade(true, func(a *subscriber) {
			if phoneRestarts {
				s.restartPhone(a)
			}
			for _, n := range s.nodesOfCore(planeA) {
				n.kill(diskKept)
				n.start()
				s.run(2 * second)
			}
		})
		if len(drops) == 0 {
			s.fail("lost", "its history has no drop")
		}
	}))
}

// Like a phone of 0.6.0, it asks only about the first packet that it holds.
func TestAnAttemptIsRecordedThoughItWaitsBehindAnotherPacket(t *testing.T) {
	showViolation(t, 1364, "unrecorded", withAndWithout(t, withDestinations(usual()), func(s scene, behind bool) {
		s.gateways[0].kill()
		a := s.attached(planeA)
		s.forgetDestinations(a)
		if behind {
			s.send(a, nil, voiceFlow)
		}
		s.send(a, nil, emergencyCall)
		s.run(5 * second)
		s.gateways[0].start()
		if len(s.emergencyUses(a)) == 0 {
			s.fail("unrecorded", "the attempt has no record")
		}
	}))
}
