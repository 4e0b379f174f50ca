package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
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
			for range 6 {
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

func TestCallsSurviveMovesToALeaderWhoseDiskHasStalled(t *testing.T) {
	stage(t, "it gives up leading", 6, usual(), func(s scene) {
		s.attached(planeB)
		subs := []*subscriber{s.attached(planeA), s.attached(planeA), s.attached(planeA)}
		var calls []*talk
		for _, sub := range subs {
			calls = append(calls, s.converse(sub, nil, voiceFlow))
		}
		s.nodesOfCore(planeB)[0].diskWait = 2 * second
		s.subscribers[0].handset.submit()
		s.run(s.between(second, 2*second))
		s.subscribers[0].handset.submit()
		s.run(300 * ms)
		for _, sub := range subs {
			s.move(sub, 2*second, planeB)
		}
		s.run(5 * second)
		s.hush(calls...)
		for _, sub := range subs {
			s.requireNoSilence(sub, nil, dropLimit)
		}
	})
}

func TestDeletionInMidAttachIsNotCalledAWrongKey(t *testing.T) {
	stage(t, "before the challenge", 100, usual(), func(s scene) {
		a := s.attached(planeA)
		a.handset.attach()
		s.run(s.between(0, 40*ms))
		s.edit(a, admin.Change{Action: admin.Delete})
		s.run(second)
		for _, e := range a.handset.events {
			s.require(e.Cause != session.CauseAuthentication, "the phone was told: %v", e.Cause)
		}
	})
}

func TestEarlyDetachLeavesNoSessionBehind(t *testing.T) {
	for name, begin := range map[string]func(scene, *subscriber){
		"an attach": func(s scene, a *subscriber) {
			a.handset.detach()
			s.run(second)
			a.handset.attach()
		},
		"an attach in place of a session": func(_ scene, a *subscriber) { a.handset.attach() },
		"a resumption":                    func(s scene, a *subscriber) { s.setCover(a, cover{planeB, never}) },
	} {
		for after := time.Duration(0); after <= 300*ms; after += 10 * ms {
			stage(t, fmt.Sprintf("%v into %s", after, name), 1, usual(), func(s scene) {
				s.attached(otherGround) // so that the core has its leases
				a := s.attached(planeA)
				begin(s, a)
				s.run(after)
				a.handset.detach()
				events := len(a.handset.events)
				s.run(2 * second)
				seen := slices.DeleteFunc(a.handset.events[events:], func(e phone.Event) bool { return e.Renounced })
				s.require(len(seen) == 0, "after it detached, it saw %+v", seen)

				s.isolate(planeA)
				s.isolate(planeB)
				s.setCover(a, cover{otherGround, never})
				a.handset.attach()
				s.servedBy(a, otherGround, second) // and not a lease
			})
		}
	}
}

func TestDetachedPhoneFallsSilent(t *testing.T) {
	stage(t, "with its home cut off", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		s.isolate(ground)
		a.handset.attach()
		a.handset.detach()
		s.run(5 * second)
		last := a.handset.up.last
		s.run(time.Minute)
		s.require(a.handset.up.last == last, "it still transmits at %v", a.handset.up.last)
	})
}
