package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

func (s scene) requireNoneLost() {
	lost := slices.DeleteFunc(slices.Clone(s.packets), func(p packet) bool { return p.copies > 0 })
	s.require(len(lost) == 0, "%d of %d packets are lost", len(lost), len(s.packets))
}

func TestAGroupCallIsBilledOnce(t *testing.T) {
	stage(t, "four talk to one", 2, usual(), func(s scene) {
		listener, call := s.attached(planeB), &talk{}
		var talkers []*subscriber
		for range 4 {
			talkers = append(talkers, s.attached(planeA))
		}
		for _, talker := range talkers {
			s.stream(call, talker, listener, flow{voice: true, bytes: 200, every: 20 * ms})
		}
		s.run(4 * second)
		s.hush(call)
		s.requireNoneLost()
		s.requireExactBills()
	})
}

func TestDownlinkThatTheRadioLosesIsNotBilled(t *testing.T) {
	for name, lose := range map[string]func(scene, *subscriber){
		"loss": func(s scene, a *subscriber) {
			defer s.afflict([]*link{&a.handset.down}, trouble{lossPct: 20})()
			s.run(2 * second)
		},
		"a mute node": func(s scene, a *subscriber) {
			defer s.afflict([]*link{&s.onPath(s.topology.ServingShard(planeA, a.handset.session), a).toPhones}, trouble{cuts: 1})()
			s.run(2 * second)
		},
	} {
		stage(t, name, 2, usual(), func(s scene) {
			a, download := s.attached(planeA), &talk{}
			s.stream(download, nil, a, flow{bytes: 1200, every: 4 * ms})
			s.run(500 * ms)
			lose(s, a)
			s.run(500 * ms)
			s.hush(download)
			s.requireExactBills()
		})
	}
}

func TestAFastStreamLosesNothingToRecordsThatComeLate(t *testing.T) {
	stage(t, "one in 20, by up to 60 ms", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		both := s.converse(a, nil, flow{bytes: 100, every: 400 * time.Microsecond})
		s.run(200 * ms)
		s.air = weather{late: 0.05, lateBy: 60 * ms}
		s.run(500 * ms)
		s.hush(both)
		s.requireNoneLost()
		s.requireExactBills()
	})
}

func TestRestartsDoNotPutOffAnIdlePhonesBill(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		stage(t, fmt.Sprint("under core ", core), 2, usual(), func(s scene) {
			a := s.attached(core)
			s.prepay(a, 1000)
			s.send(nil, a, dataFlow)
			s.run(second)
			for _, n := range s.nodesOfCore(core) {
				s.interrupt(n, "killed", 200*ms)
				s.run(2 * second)
			}
			s.run(6 * second)
			s.require(s.describe(a).BalanceBytes == 500, "the balance is %d after 13 s", s.describe(a).BalanceBytes)
		})
	}
}
