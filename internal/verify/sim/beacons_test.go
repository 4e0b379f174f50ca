package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/phone"
	"baton/internal/protocol/radio"
)

func withRetune(retune time.Duration) layout {
	l := withRelay()
	l.retune = retune
	return l
}

// stallCore holds every datagram between a core's nodes and the rest of the world.
func (s scene) stallCore(nodes []*node, d time.Duration) {
	for _, n := range nodes {
		s.hold(append(s.linksBeyond([]*node{n}, n.id.Core()), n.radioLinks()...), d)
	}
}

func (s scene) requireNoDrop(calls []*subscriber, talks []*talk) {
	s.run(second)
	s.hush(talks...)
	for _, a := range calls {
		s.requireNoSilence(a, nil, dropLimit)
	}
}

func TestCallOutlivesItsCoreAsAWindowOpensOntoAnEmptyPlane(t *testing.T) {
	stage(t, "nobody has foreseen it", 3, retuning(), func(s scene) {
		calls, talks := s.crowd(2, 0, radioDelay)
		s.moveAll(calls, 20*second, planeB)
		s.strikeCore(planeA, "killed")
		s.requireNoDrop(calls, talks)
	})
}

func TestCallOutlivesItsCoreUnderASlowPhone(t *testing.T) {
	stage(t, "its grant is staged", 3, withRetune(100*ms), func(s scene) {
		calls, talks := s.crowd(2, 0, 25*ms)
		s.moveAll(calls, time.Minute, planeB)
		s.run(s.between(400*ms, 500*ms))
		s.strikeCore(planeA, "killed")
		s.requireNoDrop(calls, talks)
	})
}

func TestBriefSilenceDropsNoCallWhateverTheOtherCore(t *testing.T) {
	for name, spoil := range map[string]func(scene){
		"sound":   func(scene) {},
		"dead":    func(s scene) { s.strikeCore(planeB, "killed") },
		"cut off": func(s scene) { s.isolate(planeB) },
	} {
		for _, links := range [][2]time.Duration{{20 * ms, radioDelay}, {20 * ms, 25 * ms}, {100 * ms, 25 * ms}, {150 * ms, 50 * ms}} {
			stage(t, fmt.Sprint(name, links), 4, withRetune(links[0]), func(s scene) {
				calls, talks := s.crowd(1, 0, links[1])
				s.stageGrant(calls[0], planeB)
				s.coverByBoth(calls...)
				s.run(second)
				spoil(s)
				s.run(s.between(200*ms, 600*ms))
				if length := s.between(60*ms, 160*ms); s.chance(0.5) {
					s.stallCore(s.nodesOfCore(planeA), length)
				} else {
					s.after(length, s.strikeCore(planeA, "no phones"))
				}
				s.requireNoDrop(calls, talks)
				s.require(name == "sound" || calls[0].handset.count(phone.Left) == 0, "it left for a core that is of no use")
			})
		}
	}
}

func TestCallOutlivesAStallAsAnUnforeseenWindowOpens(t *testing.T) {
	stage(t, "the source asks late for the grant that the call has been offered", 6, retuning(), func(s scene) {
		s.attached(planeB)
		calls, talks := s.crowd(3, 0, 25*ms)
		s.stallCore(s.nodesOfCore(planeA), s.between(120*ms, 220*ms))
		s.moveAll(calls, 4*second, planeB)
		s.run(3 * second)
		s.requireNoDrop(calls, talks)
	})
}

// What a stall held back comes all at once, and the other core's may come first.
func TestCallStaysThroughAStallOfItsOwnRadio(t *testing.T) {
	stage(t, "under two cores", 8, retuning(), func(s scene) {
		calls, talks := s.crowd(1, 0, radioDelay)
		h := calls[0].handset
		s.coverByBoth(calls...)
		s.run(second)
		length := s.between(40*ms, 200*ms)
		s.hold([]*link{&h.up, &h.down}, length)
		for _, n := range s.nodesOfCore(planeA) {
			s.hold([]*link{&n.toPhones}, length+10*ms)
		}
		s.requireNoDrop(calls, talks)
		s.require(h.count(phone.Left) == 0, "it left a sound core")
	})
}

func TestPlannedMoveDoesNotBeginInsideASilence(t *testing.T) {
	stage(t, "the downlink comes in bursts", 8, withRetune(50*ms), func(s scene) {
		const stall = 100 * ms
		calls, talks := s.crowd(1, 0, radioDelay)
		a := calls[0]
		s.stageGrant(a, planeB)
		s.every(stall+voiceFlow.every, func() bool {
			for _, n := range s.nodesOfShard(s.topology.AnchorOf(a.handset.address)) {
				s.hold(n.gatewayLinks()[1:], stall)
			}
			return !talks[0].over
		})
		s.handOver(planeB, a)
		s.hush(talks...)
		s.requireNoSilence(a, nil, stall+voiceFlow.every+jitterRoom)
	})
}

func TestEndsOfACallThatMeetAgainInAShortWindowDoNotRetuneInARow(t *testing.T) {
	stage(t, "with no scouts", 3, withRetune(150*ms), func(s scene) {
		var ends []*subscriber
		var talks []*talk
		for range 6 {
			a, b := s.attached(planeB), s.attached(relay)
			ends, talks = append(ends, a, b), append(talks, s.converse(a, b, voiceFlow))
		}
		s.run(second)
		for _, a := range ends {
			a.handset.up.delay, a.handset.down.delay = 50*ms, 50*ms
		}
		s.run(3 * second)
		s.moveAll(ends, 2*second, planeA)
		s.run(3 * second)
		s.hush(talks...)
		for pair := range slices.Chunk(ends, 2) {
			s.requireNoSilence(pair[0], pair[1], dropLimit)
		}
	})
}

func TestCallsArriveWholeAtARestartedReplicaAsAnotherDies(t *testing.T) {
	for restarted := range 3 {
		stage(t, fmt.Sprint("replica ", restarted), 4, withRetune(50*ms), func(s scene) {
			calls, _ := s.crowd(0, 6, 25*ms)
			talks := []*talk{s.converse(calls[0], calls[1], voiceFlow), s.converse(calls[2], calls[4], voiceFlow), s.converse(calls[3], calls[5], voiceFlow)}
			nodes := s.nodesOfCore(planeB)
			s.stageGrant(calls[0], planeB)
			s.interrupt(nodes[restarted], "killed", 500*ms)
			s.run(5 * second)
			s.onChange = func(*life) {
				if slices.ContainsFunc(calls, func(a *subscriber) bool { return a.tenures[1].stoppedAt != never }) {
					s.onChange = nil
					s.after(0, func() { nodes[(restarted+1+s.random.IntN(2))%3].kill(diskKept) })
				}
			}
			s.moveAll(calls, 4*second, planeB)
			s.run(4 * second)
			s.hush(talks...)
			s.requireEachPacketOnce()
		})
	}
}

func TestDataBesideOccasionalVoiceLeavesADeadReplica(t *testing.T) {
	stage(t, "five times a second", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		sendFor := func(d time.Duration) {
			for range d / (200 * ms) {
				s.send(a, nil, voiceFlow)
				s.send(a, nil, dataFlow)
				s.run(200 * ms)
			}
		}
		sendFor(second)
		s.onPath(planeA.Shard(0), a).kill(diskKept)
		sendFor(second)
		since := s.now
		sendFor(2 * second)
		s.require(s.heardBytes(a, nil, since) == 10*uint64(voiceFlow.bytes+dataFlow.bytes), "%d bytes got through", s.heardBytes(a, nil, since))
	})
}

// uplinkOf counts what phones send for a while: their frames to each replica, and their other sealed records.
func (s scene) uplinkOf(d time.Duration) (frames [3]int, others int) {
	air := s.startRecording()
	s.run(d)
	var r radio.Reader
	for _, datagram := range air.up {
		for r.Reset(datagram); r.Next(); {
			_, report := s.messageOf(&r).(*radio.Report)
			switch {
			case r.Kind == radio.KindClear || report:
			case r.Kind == radio.KindPacket:
				frames[r.Node.Replica()]++
			default:
				others++
			}
		}
	}
	return frames, others
}

func TestReplicasDeathAddsNoWorkAndSecondLegsComeBackSlowly(t *testing.T) {
	const calls, perS = 12, 50
	l := withRelay()
	l.weight = 120
	stage(t, "twelve calls, on nodes that are busy", 2, l, func(s scene) {
		_, talks := s.crowd(calls, 0, radioDelay)
		s.nodesOfCore(planeA)[0].kill(diskKept)
		early, others := s.uplinkOf(500 * ms)
		s.require(others == 0, "the phones sent %d probes and repeats", others)
		s.require(early[1]+early[2] < calls*perS*5/6, "the survivors were sent %v frames in the first half second", early)
		s.run(5 * second)
		late, _ := s.uplinkOf(second)
		s.require(late[0] == 0 && late[1] >= calls*perS && late[2] >= calls*perS, "in the end the replicas were sent %v frames in a second", late)
		s.hush(talks...)
		s.requireEachPacketOnce()
	})
}

func TestCallKeepsToOneReplicaWhileItsRadioQueues(t *testing.T) {
	stage(t, "and goes back to two", 3, withRelay(), func(s scene) {
		calls, talks := s.crowd(1, 0, radioDelay)
		down := &calls[0].handset.down
		for range 20 {
			down.delay += 5 * ms
			s.run(10 * ms)
		}
		frames, _ := s.uplinkOf(second)
		s.require(slices.Max(frames[:]) == frames[0]+frames[1]+frames[2], "behind a queue it sent %v frames", frames)
		down.delay = radioDelay
		s.run(5500 * ms)
		frames, _ = s.uplinkOf(second)
		s.require(frames[0]+frames[1]+frames[2] >= 100, "afterwards it sent %v frames", frames)
		s.hush(talks...)
		s.requireEachPacketOnce()
	})
}

func TestTroubleMakesPhonesSendNoMore(t *testing.T) {
	const calls = 12
	l := retuning()
	l.weight = 400
	overload := func(times float64) func(scene, *node) {
		return func(s scene, n *node) { s.after(2*second, s.overload(&n.host.processor, times)) }
	}
	for name, strike := range map[string]func(scene, *node){
		"stalls":                 func(s scene, n *node) { s.after(150*ms, n.stallProcess()) },
		"dies":                   func(_ scene, n *node) { n.kill(diskKept) },
		"has twice its work":     overload(2),
		"has five times as much": overload(5),
	} {
		for place, nodes := range map[string]func(scene) []*node{
			"a node":     func(s scene) []*node { return s.nodesOfCore(planeA)[:1] },
			"the core":   func(s scene) []*node { return s.nodesOfCore(planeA) },
			"the anchor": func(s scene) []*node { return s.nodesOfShard(s.topology.AnchorOf(s.subscribers[0].handset.address)) },
		} {
			stage(t, place+" "+name, 1, l, func(s scene) {
				s.probes += eventsPerCall * calls
				_, talks := s.crowd(calls, 0, radioDelay)
				records := func() (n int) {
					frames, others := s.uplinkOf(second)
					return frames[0] + frames[1] + frames[2] + others
				}
				calm := records()
				for _, n := range nodes(s) {
					strike(s, n)
				}
				most := max(records(), records(), records())
				s.require(most <= calm*11/10, "a second had %d records, where a calm one has %d", most, calm)
				s.hush(talks...)
			})
		}
	}
}
