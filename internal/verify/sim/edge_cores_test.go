package sim

import (
	"testing"
	"time"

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

func TestAUEKeepsItsSessionUnderAnEdgeWhoseCoreIsDead(t *testing.T) {
	l := withWholeEdges()
	l.lease = 10 * second
	stage(t, "twice", 4, l, func(s scene) {
		a := s.registered(planeA)
		a.handset.radio.goIdle()
		s.announce(planeA, planeB, a.cell, second, 6*second)
		s.run(1700 * ms)
		s.after(5*second, func() { s.setCover(a, cover{planeB, never}) })
		pings := &talk{}
		s.after(6*second, func() { s.stream(pings, a, nil, pingFlow); s.stream(pings, nil, a, pingFlow) })
		for _, down := range []time.Duration{14 * second, 5 * second} {
			for _, n := range s.nodesOfCore(planeB) {
				n.kill(diskPowerCut)
				s.after(down, n.start)
			}
			s.run(down)
			since := s.now
			s.within(5*second, "the UE is served", func() bool { return a.lastUplink > since })
		}
		s.require(a.handset.radio.(*nrUE).Sessions == 1, "the UE has a new session")
	})
}
