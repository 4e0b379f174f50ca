package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// inWindow returns a standard UE whose edge knows that it is due at planeB.
func (s scene) inWindow() *subscriber {
	a := s.registered(planeA)
	s.announce(planeA, planeB, a.cell, second, 30*second)
	s.run(3 * second)
	return a
}

func (s scene) killPlaneA() (restart func()) { return s.killPlane(planeA) }

func (s scene) killPlane(core session.CoreID) (restart func()) {
	for _, n := range s.nodesOfCore(core) {
		n.kill(diskPowerCut)
	}
	return func() {
		for _, n := range s.nodesOfCore(core) {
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

// Bug 1822. The core dies as the UE is told to go, or a while after it has arrived. Its edge lives.
// A core that is only cut off from the anchor drops any call, which must then come back.
func TestAStandardCallOutlivesTheCoreThatItIsHandedTo(t *testing.T) {
	for name, latest := range map[string]time.Duration{"in the handover": 60 * ms, "after it": 3 * second} {
		stage(t, name, 6, withWholeEdges(), func(s scene) {
			a := s.inWindow()
			if s.chance(0.5) {
				s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
			}
			call, source := s.converse(a, nil, voiceFlow), a.holder
			s.run(second)
			s.move(a, 20*second, planeB)
			s.stepUntil(15*second, "the UE is told to go", func() bool { return source.lent() != 0 })
			s.run(s.between(0, latest))
			strike, limit := s.killPlane, dropLimit
			if s.chance(0.3) {
				strike, limit = s.isolate, 2*second
			}
			restart := strike(planeB)
			s.run(3 * second)
			s.require(a.holder.core == planeB, "the UE is not at its target's edge")
			restart()
			s.within(40*second, "its edge's core serves it again", func() bool { return a.handset.stamp.Node.Shard().Core() == planeB })
			s.run(second)
			s.hush(call)
			s.requireNoSilence(a, nil, limit)
			s.requireExactBills()
		})
	}
}

func TestStandardCallsOutliveTheResizingOfTheirPlane(t *testing.T) {
	stage(t, "it grows and shrinks under them", 2, withWholeEdges(), func(s scene) {
		var ues []*subscriber
		for range 8 {
			ues = append(ues, s.registered(planeA))
		}
		s.edit(ues[0], admin.Change{Action: admin.SetBalance, Bytes: 1 << 24})
		talks := []*talk{s.converse(ues[4], ues[5], voiceFlow)}
		for _, a := range ues[:4] {
			talks = append(talks, s.converse(a, nil, voiceFlow))
		}
		atNewShard := func(a *subscriber) bool { return a.handset.stamp.Node.Shard() == planeB.Shard(1) }
		s.reshape(func(f *federation.File) { federationtest.AddShard(f, planeB, 3) })
		s.run(3 * second)
		for _, a := range ues {
			s.handOverUE(a, planeB)
		}
		s.require(slices.ContainsFunc(ues[:6], atNewShard), "the new shard has no call")
		ues[7].handset.radio.goIdle()
		s.reshape(func(f *federation.File) { f.Cores[planeB-1].Shards[1].Retire = true })
		s.run(second)
		s.hush(talks...)
		for _, a := range ues {
			s.require(a.handset.stamp.Node.Shard() == planeB.Shard(0) && a.handset.radio.(*nrUE).Sessions == 1, "a UE is at %v, or has lost its session", a.handset.stamp.Node.Shard())
		}
		s.requireNoSilence(ues[4], ues[5], 150*ms)
		for _, a := range ues[:4] {
			s.requireNoSilence(a, nil, 150*ms)
		}
		s.requireExactBills()
	})
}
