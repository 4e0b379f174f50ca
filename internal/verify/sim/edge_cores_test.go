package sim

import (
	"testing"

	"baton/internal/protocol/admin"
)

func withWholeEdges() layout {
	l := withEdges()
	l.wholeEdges = true
	return l
}

// Bug 509. The feed brings the bar just ahead of the lease.
func TestAnIdlePhoneIsToldOfABarThatCameWhileItsCoreHadNoLease(t *testing.T) {
	stage(t, "a phone and a UE", 2, withWholeEdges(), func(s scene) {
		phone, ue := s.attached(planeA), s.registered(planeA)
		ue.handset.radio.goIdle()
		s.loseMessages(planeA, ground)
		s.run(s.layout.lease + 2*second)
		s.edit(phone, admin.Change{Action: admin.Bar})
		s.edit(ue, admin.Change{Action: admin.Bar})
		s.intercept = nil
		s.within(5*second, "both know", func() bool { return phone.handset.barred && !ue.handset.served })
	})
}

// Bug 556. No edge answers the one under which the UE has turned up.
func TestAnEdgeThatIsCutOffTellsNoStrangerToGiveUpItsSession(t *testing.T) {
	stage(t, "for 8 s", 2, withWholeEdges(), func(s scene) {
		a := s.registered(planeA)
		s.after(8*second, s.cutOff(s.edges[2]))
		s.setCover(a, cover{planeB, never})
		s.stream(&talk{}, a, nil, pingFlow)
		s.run(8 * second)
		since := s.now
		s.within(5*second, "the UE is served", func() bool { return a.lastUplink > since })
		s.require(a.handset.radio.(*nrUE).Sessions == 1, "the UE has a new session")
	})
}
