package sim

import (
	"fmt"
	"testing"
	"time"
)

// stormCalls move together in a storm. At stormWeight they keep a plane's nodes about a third busy.
const stormCalls, stormWeight = 30, 200

func loaded() layout {
	l := retuning()
	l.weight = stormWeight
	return l
}

// workDone is of all time, but for the frames of gateways that have stopped.
func (w *world) workDone() work {
	done, counters := w.sent, map[string]uint64{}
	for _, g := range w.gateways {
		if g.gateway != nil {
			g.gateway.Counters(counters)
		}
	}
	done.records += int(counters["frames_sent"])
	return done
}

// busiestSecond lets time pass, and returns the most datagrams and the most records that any second of it had.
func (s scene) busiestSecond(of time.Duration) (most work) {
	const step, steps = 100 * ms, 10
	totals := []work{s.workDone()}
	for range of / step {
		s.run(step)
		totals = append(totals, s.workDone())
		now, before := totals[len(totals)-1], totals[max(len(totals)-1-steps, 0)]
		most = work{max(most.datagrams, now.datagrams-before.datagrams), max(most.records, now.records-before.records)}
	}
	return most
}

// stormWith moves a plane's calls to the next, and has some trouble begin among the first moves.
func (s scene) stormWith(trouble func(scene)) work {
	s.probes += eventsPerCall * stormCalls
	phones, talks := s.crowd(stormCalls, 0, radioDelay)
	s.stageGrant(phones[0], planeB)
	s.moveAll(phones, 6*second, planeB)
	s.after(s.between(500*ms, second), func() { trouble(s) })
	most := s.busiestSecond(4 * second)
	s.hush(talks...)
	return most
}

// troubles strike some nodes, or the gateway if there are none.
var troubles = map[string]func(s scene, nodes []*node){
	"stalls": func(s scene, nodes []*node) {
		for _, n := range nodes {
			s.after(150*ms, n.stallProcess())
		}
		if nodes == nil {
			s.after(150*ms, s.gateways[0].stall())
		}
	},
	"dies": func(s scene, nodes []*node) {
		for _, n := range nodes {
			n.kill(diskPowerCut)
		}
	},
	"has twice its work": func(s scene, nodes []*node) {
		for _, h := range s.hostsOf(nodes) {
			s.after(1500*ms, s.overload(&h.processor, 2))
		}
	},
	"has a thin card": func(s scene, nodes []*node) {
		for _, h := range s.hostsOf(nodes) {
			s.after(1500*ms, s.overload(&h.card, 1.5))
		}
	},
}

func (s scene) hostsOf(nodes []*node) (hosts []*host) {
	for _, n := range nodes {
		hosts = append(hosts, &n.host)
	}
	if nodes == nil {
		hosts = append(hosts, &s.gateways[0].host)
	}
	return hosts
}

func TestTroubleMakesNoWork(t *testing.T) {
	var calm work
	playSeed(t, 0, loaded(), func(s scene) { calm = s.stormWith(func(scene) {}) })
	for place, nodes := range map[string]func(scene) []*node{
		"a source's node": func(s scene) []*node { return s.nodesOfCore(planeA)[:1] },
		"a target's node": func(s scene) []*node { return s.nodesOfCore(planeB)[:1] },
		"an anchor's node": func(s scene) []*node {
			return s.nodesOfShard(s.topology.AnchorOf(s.subscribers[0].handset.address))[:1]
		},
		"the source":  func(s scene) []*node { return s.nodesOfCore(planeA) },
		"the target":  func(s scene) []*node { return s.nodesOfCore(planeB) },
		"the anchor":  func(s scene) []*node { return s.nodesOfShard(s.topology.AnchorOf(s.subscribers[0].handset.address)) },
		"the gateway": func(scene) []*node { return nil },
	} {
		for name, trouble := range troubles {
			if place == "the gateway" && name == "dies" { // its frames would go from the count
				continue
			}
			stage(t, fmt.Sprint(place, " ", name), 1, loaded(), func(s scene) {
				most := s.stormWith(func(s scene) { trouble(s, nodes(s)) })
				datagrams, records := float64(most.datagrams)/float64(calm.datagrams), float64(most.records)/float64(calm.records)
				t.Logf("%s %s: %.2f times %d datagrams, and %.2f times %d records", place, name, datagrams, calm.datagrams, records, calm.records)
				s.require(datagrams <= 1.1 && records <= 1.1, "a second has %.2f times the datagrams and %.2f times the records of a calm storm", datagrams, records)
			})
		}
	}
}

// All of a core's routes fall silent at once behind its queue, and the mesh probes and searches as it would after a cut.
func TestAThinCardAtEveryNodeOfACoreMakesNoWork(t *testing.T) {
	var calm work
	playSeed(t, 0, loaded(), func(s scene) { calm = s.stormWith(func(scene) {}) })
	showBugWithin(t, 1322, 150, "work", loaded(), func(s scene) {
		most := s.stormWith(func(s scene) { troubles["has a thin card"](s, s.nodesOfCore(planeB)) })
		if datagrams := float64(most.datagrams) / float64(calm.datagrams); datagrams > 1.1 {
			s.fail("work", "a second has %.2f times the datagrams of a calm storm", datagrams)
		}
	})
}
