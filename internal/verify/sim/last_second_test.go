package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The checker allows one second, however many replicas there are to send.
func TestAPhoneThatIsNotHeardTakesNoFurtherSecondFromAnotherReplica(t *testing.T) {
	for name, begin := range map[string]func(scene, *subscriber) *talk{
		"in a call": func(s scene, a *subscriber) *talk { return s.converse(a, nil, voiceFlow) },
		"in a download": func(s scene, a *subscriber) *talk {
			download := &talk{}
			s.stream(download, nil, a, dataFlow)
			return download
		},
	} {
		for _, after := range []time.Duration{500 * ms, 1500 * ms, 4 * second} {
			stage(t, fmt.Sprint(name, "/a replica dies after ", after), 2, usual(), func(s scene) {
				a := s.attached(planeA)
				traffic := begin(s, a)
				s.run(s.between(second, 2*second))
				s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
				s.run(s.between(after/2, after))
				s.interrupt(s.onPath(s.topology.ServingShard(planeA, a.handset.session), a), "killed", 3*second)
				s.run(3 * second)
				a.handset.switchOff()
				s.hush(traffic)
				s.demandRest()
				s.require(a.down.billed > 0, "nothing is billed")
			})
		}
	}
}

func TestAPacketAfterAPauseWaitsForTheReportOfTheLast(t *testing.T) {
	for heardAgain, want := range map[bool]uint64{true: 2, false: 1} {
		stage(t, fmt.Sprint("the phone is heard again: ", heardAgain), 2, usual(), func(s scene) {
			a := s.attached(planeA)
			heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.send(nil, a, dataFlow)
			if s.run(3 * second); heardAgain {
				heal()
			}
			s.send(nil, a, dataFlow)
			s.run(200 * ms)
			s.require(a.down.taken == want*uint64(dataFlow.bytes), "it has taken %d bytes", a.down.taken)
		})
	}
}

func TestAPhoneThatIsNotHeardTakesNothingFromAnotherReplicaAfterAPause(t *testing.T) {
	for name, next := range map[string]flow{"data": dataFlow, "voice": voiceFlow} {
		for _, heardAgain := range []bool{false, true} {
			stage(t, fmt.Sprint(name, "/the phone is heard again: ", heardAgain), 2, usual(), func(s scene) {
				a := s.attached(planeA)
				heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
				s.send(nil, a, dataFlow)
				s.run(200 * ms)
				s.interrupt(s.onPath(s.topology.ServingShard(planeA, a.handset.session), a), "killed", 10*second)
				if s.run(2 * second); heardAgain {
					heal()
				}
				download := &talk{}
				s.stream(download, nil, a, next)
				s.run(second)
				if s.hush(download); heardAgain {
					s.requireEachPacketOnce()
				} else {
					s.require(a.down.taken == uint64(dataFlow.bytes), "it has taken %d bytes over 2 s, and nobody else knows", a.down.taken)
				}
			})
		}
	}
}

// One replica sends the data, and both send the voice.
func TestAPhoneThatIsNotHeardTakesNoFurtherSecondOfACallThatFollowsADownload(t *testing.T) {
	stage(t, "it is switched off", 3, usual(), func(s scene) {
		a, download, call := s.attached(planeA), &talk{}, &talk{}
		s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
		s.stream(download, nil, a, dataFlow)
		s.run(500 * ms)
		download.over = true
		s.run(400 * ms)
		s.stream(call, nil, a, voiceFlow)
		s.run(2 * second)
		a.handset.switchOff()
		s.hush(call)
		s.demandRest()
	})
}

// The new core has had its request, and so says that it hears the phone. It has had no report.
func TestAPhoneThatResumesAndIsThenNotHeardTakesNoFurtherSecond(t *testing.T) {
	for name, move := range map[string]func(scene, *subscriber){
		"with no ticket": func(s scene, a *subscriber) { s.setCover(a, cover{planeB, never}) },
		"with one":       func(s scene, a *subscriber) { s.move(a, 200*ms, planeB) },
	} {
		stage(t, name, 3, usual(), func(s scene) {
			a, download := s.attached(planeA), &talk{}
			if name == "with one" {
				s.stageGrant(a, planeB)
			}
			s.send(nil, a, flow{bytes: 1200})
			s.run(200 * ms)
			s.afflict([]*link{&a.handset.down}, trouble{delay: 20 * ms})
			move(s, a)
			s.stream(download, nil, a, flow{bytes: 100, every: 10 * ms})
			s.stepUntil(5*second, "the new core serves it", func() bool {
				return slices.ContainsFunc(s.nodesOfCore(planeB), func(n *node) bool { return n.status().Serving > 0 })
			})
			s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.run(3 * second)
			a.handset.switchOff()
			s.hush(download)
			s.demandRest()
		})
	}
}

func TestAPhoneThatIsUnheardBeforeAndAfterAMoveTakesNoFurtherSecond(t *testing.T) {
	stage(t, "it is switched off", 3, usual(), func(s scene) {
		a, download := s.attached(planeA), &talk{}
		s.afflict([]*link{&a.handset.down}, trouble{delay: 20 * ms})
		heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
		s.stream(download, nil, a, flow{bytes: 100, every: 10 * ms})
		s.run(900 * ms)
		s.setCover(a, cover{planeB, never})
		heal()
		s.stepUntil(5*second, "the new core serves it", func() bool {
			return slices.ContainsFunc(s.nodesOfCore(planeB), func(n *node) bool { return n.status().Serving > 0 })
		})
		s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
		s.run(3 * second)
		a.handset.switchOff()
		s.hush(download)
		s.demandRest()
	})
}
