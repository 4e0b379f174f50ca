package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	historic "baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/level"
	"baton/internal/operator/api/model"
)

var edgeBlows = map[string]func(s scene, e *edgeNode, length time.Duration){
	"stalls": func(s scene, e *edgeNode, length time.Duration) { s.after(length, e.loop.stall()) },
	"restarts": func(s scene, e *edgeNode, length time.Duration) {
		e.killProcess()
		s.after(length, e.start)
	},
	"dies": func(s scene, e *edgeNode, length time.Duration) {
		e.kill()
		s.after(length, e.start)
	},
	"is cut off": func(s scene, e *edgeNode, length time.Duration) {
		s.after(length, s.afflict(append(e.meshLinks(), &e.up, &e.down), trouble{cuts: 1}))
	},
	"is cut off with its core": func(s scene, e *edgeNode, length time.Duration) {
		s.after(length, s.isolate(e.core))
		s.after(length, s.cutOff(e))
	},
	"loses its core": func(s scene, e *edgeNode, length time.Duration) {
		for _, n := range s.nodesOfCore(e.core) {
			n.kill(diskPowerCut)
			s.after(length, n.start)
		}
	},
}

// Bugs 2461, 2462 and 2501 to 2503. One fault strikes an edge or its core about when UEs in calls are handed over.
func TestHistoriesHaveJustTheDropsOfStruckHandovers(t *testing.T) {
	for name, blow := range edgeBlows {
		for role, edge := range map[string]int{"the source": 1, "the target": 2} {
			t.Run(role+" "+name, func(t *testing.T) {
				t.Parallel()
				for seed := range max(2, *takes) {
					if *take >= 0 && seed != uint64(*take) {
						continue
					}
					l := withWholeEdges()
					l.edges, l.lease, l.history = l.edges[:3], time.Minute, &chronicle{}
					playSeed(t, seed, l, func(s scene) {
						length := []time.Duration{2 * second, 7 * second, 700 * ms, 4 * second}[seed%4]
						s.strikeHandovers(func() { blow(s, s.edges[edge], length) })
					})
				}
			})
		}
	}
}

// Bug 2543. The source served the call through its target's stall, in a conditional handover.
func TestAStallBeforeACallLeavesIsNoDropInItsHistory(t *testing.T) {
	l := withWholeEdges()
	l.edges, l.lease, l.history = l.edges[:3], time.Minute, &chronicle{}
	playSeed(t, 0, l, func(s scene) {
		a := s.registered(planeA)
		ue := a.handset.radio.(*nrUE)
		ue.Lingers = func() time.Duration {
			ue.cancelAt = 0 // its gNB does not expect it to leave at once
			s.after(1400*ms, func() { edgeBlows["stalls"](s, s.edges[2], 600*ms) })
			return 2 * second
		}
		talk := s.converse(a, nil, voiceFlow)
		s.run(2 * second)
		began := s.now
		s.move(a, 12*second, planeB)
		s.run(6 * second)
		talk.over = true
		s.run(3 * second)
		s.require(ue.site() == s.edges[2].site, "the UE has not moved")
		wrong := s.misreported([2]*subscriber{a}, began)
		s.require(len(wrong) == 0, "%s", strings.Join(wrong, ""))
	})
}

func (s scene) strikeHandovers(strike func()) {
	calls := [][2]*subscriber{
		{s.registered(planeA), nil}, {s.registered(planeA), s.registered(planeA)}, {s.registered(planeA), s.registered(planeA)},
		{s.registered(planeA), s.registered(planeB)}, {s.registered(planeA), s.registered(ground)},
	}
	var talks []*talk
	movers := []*subscriber{calls[1][1]}
	for _, c := range calls {
		talks, movers = append(talks, s.converse(c[0], c[1], voiceFlow)), append(movers, c[0])
	}
	s.run(2 * second)
	began := s.now
	for _, a := range movers {
		s.after(s.between(0, 50*ms), func() { s.move(a, 12*second, planeB) })
	}
	hasGone := func(a *subscriber) bool { return a.handset.radio.(*nrUE).site() == s.edges[2].site }
	for ; !slices.ContainsFunc(movers, hasGone); s.run(ms) {
		s.require(s.now < began+second, "no UE is told to go")
	}
	s.after(s.between(0, oneOf(s.world, 5*ms, 100*ms)), strike)
	s.run(13 * second)
	for _, t := range talks {
		t.over = true
	}
	s.run(3 * second)
	var wrong []string
	for _, c := range calls {
		wrong = append(wrong, s.misreported(c, began)...)
	}
	s.require(len(wrong) == 0, "%s", strings.Join(wrong, ""))
}

// misreported holds the histories of a call's ends against what those have heard since some time. Nobody has muted it, and no radio has failed.
func (s scene) misreported(call [2]*subscriber, since time.Duration) (wrong []string) {
	silences := slices.Concat(s.silences(call[0], call[1], since), s.silences(call[1], call[0], since))
	var listed []period
	for _, a := range call {
		if a == nil {
			continue
		}
		for _, l := range timeline.Lines(s.topology, s.eventsOf(a), historic.Span{Until: math.MaxInt64}, 0) {
			if namesACall(l) && call[1] != nil { // a gateway witnesses any other
				listed = append(listed, periodOf(l))
			}
			if l.Kind != "drop" && l.Kind != "pause" {
				continue
			}
			listed = append(listed, periodOf(l))
			cause := timeline.Cause(l.Cause)
			if cause == timeline.Muted || cause == timeline.Radio || cause == timeline.Access && s.spoke(a, periodOf(l)) || !slices.ContainsFunc(silences, periodOf(l).overlaps) {
				wrong = append(wrong, fmt.Sprintf("\nWRONG %s: %v has %q in %v, and its call was silent in %v", l.Cause, a.sim.IMSI, l.Text, periodOf(l), silences))
			}
		}
	}
	for _, silence := range silences {
		if silence.to-silence.from > 500*ms && !slices.ContainsFunc(listed, silence.overlaps) {
			wrong = append(wrong, fmt.Sprintf("\nWRONG missing: the call of %v was silent in %v, and its histories have %v%s", call[0].sim.IMSI, silence, listed, s.testimony(call[0])))
		}
	}
	return wrong
}

// namesACall reports whether a line says that a call was left with no witness.
func namesACall(l model.Event) bool { return l.Kind == "outage" && strings.Contains(l.Text, "a call") }

func periodOf(l model.Event) period {
	from := time.Duration(l.At.UnixMilli()-startUnixMs) * ms
	return period{from, from + time.Duration(l.LengthMs)*ms}
}

func (p period) overlaps(other period) bool { return p.from < other.to && other.from < p.to }

func (p period) String() string { return fmt.Sprintf("%.3f to %.3f", p.from.Seconds(), p.to.Seconds()) }

// spoke reports whether a UE sent anything in the middle of a period. It sends nothing to a far end that has lost its address.
func (s scene) spoke(a *subscriber, in period) bool {
	return slices.ContainsFunc(s.packets, func(p packet) bool { return p.from == a && p.sentAt > in.from+100*ms && p.sentAt < in.to-100*ms })
}

// silences returns the periods in which one end of a call heard nothing for about long enough to drop it.
func (s scene) silences(from, to *subscriber, since time.Duration) (found []period) {
	times, last := []time.Duration{since}, since
	for _, p := range s.packets {
		if p.from != from || p.to != to || p.sentAt < since {
			continue
		}
		if last = p.sentAt; p.copies > 0 {
			times = append(times, p.heardAt)
		}
	}
	times = append(times, last)
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		switch {
		case times[i]-times[i-1] <= dropLimit-50*ms:
		case len(found) > 0 && times[i-1]-found[len(found)-1].to < dropLimit: // the call has not come back
			found[len(found)-1].to = times[i]
		default:
			found = append(found, period{times[i-1], times[i]})
		}
	}
	return found
}

// Bug 2506. The source has let the UE go, and the target's core has heard nothing.
// From level 7 the UE is rescued from its keeper's copy.
func TestACallThatDiesWithItsTargetIsInItsHistory(t *testing.T) {
	for _, at := range []level.Level{level.V6, level.V7} {
		loseACallWithItsTarget(t, at)
	}
}

func loseACallWithItsTarget(t *testing.T, at level.Level) {
	l := withWholeEdges()
	l.edges, l.lease, l.history = l.edges[:3], time.Minute, &chronicle{}
	playSeedAt(t, at, 1, l, func(s scene) {
		a, target := s.registered(planeA), s.edges[2]
		call, was := s.converse(a, nil, voiceFlow), a.handset.session
		s.run(2 * second)
		began := s.now
		s.move(a, 12*second, planeB)
		for ; a.handset.radio.(*nrUE).site() != target.site; s.run(ms) {
			s.require(s.now < began+second, "the UE is not told to go")
		}
		s.after(700*ms, s.afflict([]*link{&target.up}, trouble{cuts: 1}))
		s.after(20*ms, target.kill)
		s.after(700*ms, target.start)
		s.run(10 * second)
		call.over = true
		s.run(3 * second)
		wrong := s.misreported([2]*subscriber{a, nil}, began)
		kept := a.handset.session == was
		s.require(kept == (at >= level.V7) && len(wrong) == 0, "at level %d it has kept its session: %v; misreported: %s", at, kept, wrong)
	})
}
