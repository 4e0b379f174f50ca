package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	historic "baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/operator/api/model"
)

// Bug 1804.
func TestHistoriesBlameALostEdgeForJustWhatItCost(t *testing.T) {
	restart := func(s scene, e *edgeNode, length time.Duration) {
		e.killProcess()
		s.after(length, e.start)
	}
	withLeader := func(s scene, e *edgeNode, length time.Duration) {
		s.leaderOf(planeA.Shard(0)).kill(diskPowerCut)
		restart(s, e, length)
	}
	stall := func(s scene, e *edgeNode, length time.Duration) {
		e.loop.stalls++
		s.after(length, func() {
			e.loop.stalls--
			e.loop.wake()
		})
	}
	cut := func(s scene, e *edgeNode, length time.Duration) {
		s.after(length, s.afflict(append(e.meshLinks(), &e.up, &e.down), trouble{cuts: 1}))
	}
	hideFromLeader := func(s scene, e *edgeNode, _ time.Duration) { // its calls go on
		s.after(2*second, s.afflict(e.meshLinks(), trouble{cuts: 1}))
	}
	const watched = 8 * second
	for name, c := range map[string]struct {
		fault  func(scene, *edgeNode, time.Duration)
		length time.Duration
	}{
		"a restart at once": {restart, 50 * ms}, "a slow restart": {restart, 600 * ms}, "a death": {restart, 4 * second}, "a death for good": {restart, watched + second},
		"a death with the leader": {withLeader, 4 * second},
		"a short stall":           {stall, 150 * ms}, "a long stall": {stall, 2 * second}, "a cut": {cut, 2 * second}, "a cut of the mesh alone": {hideFromLeader, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := withWholeEdges()
			l.edges, l.history = l.edges[:3], &chronicle{}
			playSeed(t, 1, l, func(s scene) {
				callers := []*subscriber{s.registered(planeA), s.registered(planeA), s.registered(planeA)}
				browser, others := s.registered(planeA), []*subscriber{s.attached(planeA), s.registered(planeB)}
				talks := []*talk{
					s.converse(callers[0], nil, voiceFlow), s.converse(callers[1], callers[2], voiceFlow), s.converse(browser, nil, dataFlow),
					s.converse(others[0], nil, voiceFlow), s.converse(others[1], nil, voiceFlow),
				}
				s.run(3 * second)
				began := time.UnixMilli(startUnixMs + s.now.Milliseconds())
				c.fault(s, s.edges[1], c.length)
				s.run(watched)

				require := func(a *subscriber, kind string, wanted bool) {
					lines := timeline.Lines(s.topology, s.eventsOf(a), historic.Span{Until: math.MaxInt64}, 0)
					lines = slices.DeleteFunc(lines, func(l model.Event) bool { return l.Kind != kind })
					if !wanted {
						s.require(len(lines) == 0, "%v has %+v", a.handset, lines)
						return
					}
					s.require(len(lines) == 1 && lines[0].Cause == string(timeline.EdgeDown) && lines[0].At.Sub(began).Abs() < 150*ms, "from %v, %v has %+v", began.UTC(), a.handset, lines)
					over := time.Duration(lines[0].LengthMs)*ms - c.length
					s.require(kind == "drop" || lines[0].Lasting == (c.length > watched) && (lines[0].Lasting || over > -100*ms && over < second), "%v has %+v", a.handset, lines)
				}
				for _, a := range slices.Concat(callers, others, []*subscriber{browser}) {
					unwitnessed := slices.Contains(callers[1:], a) && c.length > watched // both its ends are behind an edge that never returns
					require(a, "drop", slices.Contains(callers, a) && c.length > 300*ms && !unwitnessed)
					require(a, "outage", !slices.Contains(others, a) && c.length > second)
					s.require(slices.ContainsFunc(s.linesOf(a, "outage"), namesACall) == unwitnessed, "%v has %+v", a.handset, s.linesOf(a, "outage"))
				}
				for _, t := range talks {
					t.over = true
				}
			})
		})
	}
}

// Bug 2871.
func TestAQuickRestartOfAnEdgeWhoseCallsHaveJustChangedGatewayNodeIsNoDrop(t *testing.T) {
	t.Parallel()
	l := withWholeEdges()
	l.edges, l.history, l.spareGateway = l.edges[:3], &chronicle{}, true
	playSeed(t, 1, l, func(s scene) {
		var callers []*subscriber
		for range 6 {
			a := s.registered(planeA)
			s.stream(&talk{}, a, nil, voiceFlow)
			callers = append(callers, a)
			s.run(400 * ms) // so that their checkpoints fall apart
		}
		s.run(second)
		began, g := s.now, s.gateways[0]
		g.loop.stalls++
		s.run(700 * ms)
		g.loop.stalls--
		g.loop.wake()
		s.run(2 * second)
		s.edges[1].killProcess()
		s.after(50*ms, s.edges[1].start)
		s.run(5 * second)
		for _, a := range callers {
			s.require(s.longestUplinkSilence(a, began) < dropLimit, "%v has dropped", a.handset)
			s.require(len(s.dropsOf(a)) == 0, "%v has %+v", a.handset, s.dropsOf(a))
		}
	})
}

// Bug 3189.
func TestARestartBetweenTwoCallsOfTwoUEsIsNoDrop(t *testing.T) {
	t.Parallel()
	l := withWholeEdges()
	l.edges, l.history = l.edges[:3], &chronicle{}
	playSeed(t, 1, l, func(s scene) {
		a, b := s.registered(planeA), s.registered(planeA)
		call := s.converse(a, b, voiceFlow)
		s.run(3 * second)
		call.over = true
		s.run(2 * second)
		edgeBlows["restarts"](s, s.edges[1], 100*ms)
		s.run(2 * second)
		s.converse(a, b, voiceFlow)
		s.run(3 * second)
		s.require(len(s.dropsOf(a))+len(s.dropsOf(b)) == 0, "they have %+v and %+v", s.dropsOf(a), s.dropsOf(b))
	})
}

// Bug 2872.
func TestAUEThatLosesItsRadioInACallHasTheDropThoughAnotherEdgeFetchesIt(t *testing.T) {
	t.Parallel()
	l := withWholeEdges()
	l.edges, l.history = l.edges[:3], &chronicle{}
	playSeed(t, 1, l, func(s scene) {
		a, b := s.registered(planeA), s.registered(planeA)
		ue, talk := a.handset.radio.(*nrUE), s.converse(a, b, voiceFlow)
		s.run(2 * second)
		s.setCover(a)
		s.run(600 * ms)
		s.setCover(a, cover{planeB, never})
		s.run(4 * second)
		s.hush(talk)
		s.run(2 * second)
		drops := s.dropsOf(a)
		s.require(ue.site() == s.edges[2].site && len(drops) == 1 && drops[0].Cause == timeline.Access, "it has %+v", drops)
	})
}
