package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/protocol/admin"
)

// inWindow returns a standard UE whose edge knows that it is due at planeB.
func (s scene) inWindow() *subscriber {
	a := s.registered(planeA)
	s.announce(planeA, planeB, a.cell, second, 30*second)
	s.run(3 * second)
	return a
}

func (s scene) killPlaneA() (restart func()) {
	for _, n := range s.nodesOfCore(planeA) {
		n.kill(diskPowerCut)
	}
	return func() {
		for _, n := range s.nodesOfCore(planeA) {
			n.start()
		}
	}
}

func (s scene) forgetPacketsBefore(at time.Duration) {
	s.packets = slices.DeleteFunc(s.packets, func(p packet) bool { return p.sentAt < at })
}

// Bug 514.
func TestAStandardCallOutlivesItsPlane(t *testing.T) {
	for name, meanwhile := range map[string]func(scene, *subscriber){
		"and moves later":   func(s scene, _ *subscriber) { s.run(3 * second) },
		"and moves at once": func(s scene, _ *subscriber) { s.run(s.between(0, 150*ms)) },
		"and its edge's restart": func(s scene, a *subscriber) {
			s.run(second)
			a.holder.gnb.Retains = true
			a.holder.killProcess()
			a.holder.start()
			s.run(2 * second)
		},
	} {
		stage(t, name, 4, withWholeEdges(), func(s scene) {
			a := s.inWindow()
			if s.chance(0.5) {
				s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
			}
			call := s.converse(a, nil, voiceFlow)
			s.run(s.between(second, 2*second))
			restart := s.killPlaneA()
			meanwhile(s, a)
			s.move(a, 10*second, planeB)
			s.within(5*second, "the UE is at the next edge", func() bool { return a.holder.core == planeB })
			s.run(second)
			s.hush(call)
			s.requireNoSilence(a, nil, dropLimit)
			restart()
			s.requireExactBills()
		})
	}
}

func TestACallBetweenStandardUEsOutlivesTheirPlane(t *testing.T) {
	stage(t, "on board", 3, withWholeEdges(), func(s scene) {
		a, b := s.inWindow(), s.inWindow()
		call := s.converse(a, b, voiceFlow)
		s.run(second)
		began := s.now
		s.run(s.between(0, second))
		restart := s.killPlaneA()
		s.run(2 * second)
		s.hush(call)
		restart()
		s.requireExactBills()
		s.forgetPacketsBefore(began)
		s.requireNoSilence(a, b, dropLimit)
	})
}
