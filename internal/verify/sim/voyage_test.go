package sim

import (
	"slices"
	"testing"

	"baton/internal/base/mono"
	historic "baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// sail moves a phone to another cell.
func (s scene) sail(a *subscriber, to session.Cell) {
	a.cell = to
	a.handset.do(func(b *phone.Beam, now mono.Time) { b.Relocate(now, 0, to) })
}

func TestAPhoneThatChangesCellIsStagedAndRecordedByTheNewOne(t *testing.T) {
	const strait, harbour = 4711, 4712
	for name, fault := range map[string]func(scene){
		"no fault":        func(scene) {},
		"its leader dies": func(s scene) { s.leaderOf(planeA.Shard(0)).kill(diskKept) },
	} {
		t.Run(name, func(t *testing.T) {
			l, history := usual(), &chronicle{}
			l.history = history
			playSeed(t, 1, l, func(s scene) {
				a := s.attached(planeA)
				call := s.converse(a, nil, voiceFlow)
				s.run(second)
				fault(s)
				s.sail(a, strait)
				s.run(4 * second)
				s.stageGrant(a, planeB)
				s.sail(a, harbour) // its grant has the strait
				s.run(second)
				s.handOver(planeB, a)
				s.run(3 * second)
				s.hush(call)
				s.requireNoSilence(a, nil, dropLimit)
				held := ask(s.world, planeB.Shard(0), admin.Inspect{Session: a.handset.session})
				s.require(held.Cell == harbour, "its new core has it in cell %d", held.Cell)
				s.require(slices.ContainsFunc(history.events, func(e historic.Event) bool {
					return e.Kind == historic.Moved && e.Core == planeB && e.Cell == harbour
				}), "its history is %+v", history.events)
			})
		})
	}
}
