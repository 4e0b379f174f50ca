package sim

import (
	"fmt"
	"testing"

	"baton/internal/session"
)

// These are cases that the program in audit/ found in real federations.

func TestAttachGrantedAtACoreThatThePhoneHasLeft(t *testing.T) {
	stage(t, "behind a recall", 6, usual(), func(s scene) {
		a := s.attached(planeA)
		s.setCover(a, cover{otherGround, never})
		heal := s.isolate(planeA)
		a.handset.attach()
		s.refused(a, session.CauseAwaitingOwner)
		s.setCover(a)
		heal()
		s.run(2 * second)
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 2*second) // one retry, and not the challenge's lifetime
	})
}

func TestCallSurvivesAResumptionAtACoreWithADeadReplica(t *testing.T) {
	for replica := range 3 {
		stage(t, fmt.Sprint("replica ", replica), 3, usual(), func(s scene) {
			a := s.attached(planeA)
			s.nodesOfCore(planeB)[replica].kill(diskKept)
			for range 6 { // simulated nodes learn of a death only by having something to send
				s.attached(planeB)
			}
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			// With no time left for a grant, the phone asks for a surrender.
			s.move(a, 40*ms, planeB)
			s.run(2 * second)
			s.hush(call)
			s.requireNoSilence(a, nil, dropLimit)
		})
	}
}
