package sim

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// askForDownload makes the far end a host that the phone has answered, and so takes any amount from.
func (s scene) askForDownload(a *subscriber) { s.send(a, nil, flow{bytes: 100}) }

func TestAPhonePaysForLittleFromOneThatItHasNotAnswered(t *testing.T) {
	const megabyte = 1_000_000
	flood := flow{bytes: 1250, every: ms}
	for name, under := range map[string]session.CoreID{"on board": planeA, "from another plane": planeB, "from the data network": 0} {
		stage(t, name, 1, usual(), func(s scene) {
			var sender *subscriber
			victim, stream := s.attached(planeA), &talk{}
			if under != 0 {
				sender = s.attached(under)
			}
			requireTaken := func(least, most uint64) {
				s.run(2 * second)
				s.require(least <= victim.down.taken && victim.down.taken <= most, "it has taken %d bytes, want %d to %d", victim.down.taken, least, most)
			}
			sent := func() (packets uint64) {
				for _, n := range s.nodesOfCore(planeA) {
					packets += n.life.shard.Status().Counters["packets_downlink"]
				}
				return packets
			}
			s.stream(stream, sender, victim, flood)
			requireTaken(megabyte*9/10, megabyte+100)
			s.require(sent() < 900, "its core has sent it %d packets, of which it would seem to deny the rest", sent())

			s.putPlan(otherPlan, session.Service{Voice: true, Data: true, UnansweredBytes: 2 * megabyte})
			s.finishCalls()
			s.edit(victim, admin.Change{Action: admin.SetPlan, Plan: otherPlan})
			requireTaken(megabyte*19/10, 2*megabyte+100)

			s.send(victim, sender, dataFlow)
			requireTaken(4*megabyte, 5*megabyte)
			s.hush(stream)
			s.requireExactBills()
		})
	}
}

func TestAnAnswerIsForTheSessionThatGotIt(t *testing.T) {
	const megabyte = 1_000_000
	for _, askedTheNew := range []bool{true, false} {
		stage(t, fmt.Sprint("the new one: ", askedTheNew), 1, usual(), func(s scene) {
			a, b, stream := s.attached(planeA), s.attached(planeA), &talk{}
			if askedTheNew {
				s.send(b, a, dataFlow)
			} else {
				s.send(a, b, dataFlow)
			}
			s.run(second)
			address := b.handset.address
			s.restartPhone(b)
			s.servedBy(b, planeA, 5*second)
			s.require(b.handset.address == address, "it has another address")
			if s.run(6 * second); askedTheNew {
				s.send(a, b, dataFlow)
				s.run(second)
			}
			s.stream(stream, b, a, flow{bytes: 1250, every: ms})
			s.run(2 * second)
			s.require(a.down.taken > 2*megabyte == askedTheNew, "it has taken %d bytes", a.down.taken)
		})
	}
}

func TestAnAnswerInDataLetsACallThroughOnBothLegs(t *testing.T) {
	stage(t, "after its caller was shunned", 1, usual(), func(s scene) {
		a, b, call := s.attached(planeA), s.attached(planeB), &talk{}
		s.subscribe(a, session.Service{Voice: true, Data: true, UnansweredBytes: 2000})
		s.stream(call, b, a, voiceFlow)
		s.run(2 * second)
		s.send(a, b, dataFlow)
		s.run(second)
		dropped := func() (packets uint64) {
			for _, n := range s.nodesOfCore(planeA) {
				packets += n.life.shard.Status().Counters["dropped_by_policy"]
			}
			return packets
		}
		before := dropped()
		s.run(second)
		s.require(before > 0 && dropped() == before, "its replicas dropped %d frames, and now %d more", before, dropped()-before)
	})
}
