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

// Bug 1100.
func TestSilentUEsOfADeadReplicaAreToldWhatCameDuringACut(t *testing.T) {
	stage(t, "they are barred", 2, withWholeEdges(), func(s scene) {
		var ues []*subscriber
		for range 6 {
			ues = append(ues, s.registered(planeA))
		}
		s.nodeByID[ues[0].handset.stamp.Node].kill(diskKept)
		s.run(5 * second)
		heal := s.afflict([]*link{&s.edges[1].up, &s.edges[1].down}, trouble{cuts: 1})
		for _, ue := range ues {
			s.edit(ue, admin.Change{Action: admin.Bar})
		}
		s.run(15 * second)
		s.require(ues[0].handset.served, "it has been told through the cut")
		heal()
		for _, ue := range ues {
			s.within(5*second, "it is told", func() bool { return !ue.handset.served })
		}
	})
}
