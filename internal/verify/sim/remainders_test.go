package sim

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// withAndWithout demands that a script breaks nothing without its trigger, and returns what it breaks with it.
func withAndWithout(t *testing.T, l layout, script func(s scene, trigger bool)) *Violation {
	t.Parallel()
	seed := uint64(max(*take, 0))
	playSeed(t, seed, l, func(s scene) { script(s, false) })
	w := newWorld(seed, steps())
	return w.play(func() { w.build(l); script(scene{w}, true) })
}

func TestUplinkKeepsItsDateThoughItsGatewayIsKilledWhileItsHomeIsAway(t *testing.T) {
	showViolation(t, 952, "misdated", withAndWithout(t, usual(), func(s scene, killed bool) {
		a, records, g, upload := s.anchoredAt(otherGround, planeA), s.keepRecords(), s.gateways[0], &talk{}
		s.intercept = func(from, to session.NodeID, _ []byte) bool { return from.Core() != ground && to.Core() == ground }
		began := s.now
		s.stream(upload, a, nil, dataFlow)
		s.run(2 * second)
		s.hush(upload)
		s.run(18 * second)
		if killed {
			g.killProcess()
			g.start()
		}
		s.run(2 * second)
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return from.Core() != ground && from != g.id && to.Core() == ground
		}
		s.run(4 * second)
		s.intercept = nil
		s.requireExactBills()
		s.require(len(*records) > 0, "there is no record")
		for _, r := range *records {
			if after := time.Duration(r.Usage.SavedUnixMs-startUnixMs)*ms - began; after > 13*second {
				s.fail("misdated", "%d bytes are dated %v after 2 s of traffic began", r.Usage.UplinkBytes, after)
			}
		}
	}))
}

func TestARestartedPhoneWaitsForNoDeadCoreToCallTheCentre(t *testing.T) {
	showViolation(t, 909, "unserved", withAndWithout(t, withDestinations(usual()), func(s scene, restarted bool) {
		a := s.attached(planeA)
		s.killPlaneA()
		s.setCover(a, cover{planeB, never})
		if restarted {
			s.restartPhone(a)
		}
		s.converse(a, nil, emergencyCall)
		if s.run(15 * second); s.heardBytes(a, nil, 0) == 0 {
			s.fail("unserved", "the centre has heard nothing in 15 s")
		}
	}))
}

func TestADrainingCoreTakesACallThatHasNoOtherCover(t *testing.T) {
	showViolation(t, 822, "unserved", withAndWithout(t, usual(), func(s scene, draining bool) {
		a := s.attached(planeA)
		s.converse(a, nil, voiceFlow)
		s.tellCore(planeB, admin.Drain{On: draining})
		s.run(second)
		s.move(a, 2*second, planeB)
		s.run(3 * second)
		since := s.now
		if s.run(5 * second); s.heardBytes(a, nil, since) == 0 {
			s.fail("unserved", "nothing is heard of it for 5 s after its move")
		}
	}))
}

func TestAnOldOwnerThatIsCutOffSendsNothingOnceItsPhoneHasResumedElsewhere(t *testing.T) {
	showViolation(t, 426, "sent late", withAndWithout(t, usual(), func(s scene, cutOff bool) {
		s.attached(planeB) // so that it has its lease
		a, neighbour := s.attached(planeA), s.attached(planeA)
		air, old := s.watchAir(), a.handset.ref()
		if cutOff {
			s.isolate(planeA)
		}
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 10*second)
		resumedAt := s.now
		s.run(5 * second)
		s.stream(&talk{}, neighbour, a, dataFlow)
		s.run(second)
		if late := air.lastAt[old] - resumedAt; late > 5*second {
			s.fail("sent late", "the old owner sends a packet %v after the new one began", late)
		}
	}))
}
