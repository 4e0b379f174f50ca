package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/base/known"
	historic "baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
)

// A blow strikes a plane, its edge or the ground for some time.
type blow struct {
	name   string
	strike func(s scene, e *edgeNode, length time.Duration)
}

func onEdge(name string) blow { return blow{"its edge " + name, edgeBlows[name]} }

func onLeader(name string, core func(*edgeNode) session.CoreID, strike func(scene, *node, time.Duration)) blow {
	return blow{name, func(s scene, e *edgeNode, length time.Duration) {
		if n := s.leaderOf(core(e).Shard(0)); n != nil {
			strike(s, n, length)
		}
	}}
}

func onGateway(name string, strike func(scene, *gatewayNode, time.Duration)) blow {
	return blow{name, func(s scene, _ *edgeNode, length time.Duration) { strike(s, oneOf(s.world, s.gateways...), length) }}
}

var blowsOfMembers = []blow{
	{"its edge is taken over", func(s scene, e *edgeNode, _ time.Duration) { edgeBlows["restarts"](s, e, s.between(50*ms, 200*ms)) }},
	onEdge("stalls"), onEdge("restarts"), onEdge("dies"),
}

func blowsOfTheRest() []blow {
	own, home := func(e *edgeNode) session.CoreID { return e.core }, func(*edgeNode) session.CoreID { return ground }
	kill := func(s scene, n *node, length time.Duration) {
		n.kill(diskPowerCut)
		s.after(length, n.start)
	}
	pause := func(s scene, n *node, length time.Duration) { s.after(length, n.life.stall(1, 1)) }
	return []blow{
		onLeader("its leader is killed", own, kill), onLeader("its leader pauses", own, pause),
		onLeader("the home's leader is killed", home, kill), onLeader("the home's leader pauses", home, pause),
		onLeader("its leader is cut off", own, func(s scene, n *node, length time.Duration) {
			s.after(length, s.afflict(slices.Concat(s.linksBetween([]*node{n}, s.nodes), n.radioLinks()), trouble{cuts: 1}))
		}),
		onGateway("a gateway pauses", func(s scene, g *gatewayNode, length time.Duration) { s.after(length, g.stall()) }),
		onGateway("a gateway is killed", func(s scene, g *gatewayNode, length time.Duration) {
			g.killProcess()
			s.after(length, g.start)
		}),
		onGateway("a gateway is cut off", func(s scene, g *gatewayNode, length time.Duration) {
			s.after(length, s.afflict(append(g.linksIn(), g.linksOut()...), trouble{cuts: 1}))
		}),
		onEdge("is cut off with its core"), onEdge("loses its core"),
	}
}

// Bugs 2761, 2872 and 3181 to 3186. Up to three faults strike at about the time when calls are handed over.
// No drop may be false, and no session lost. About one run in 25 misses a drop in which a UE changes edge (3188). Any other miss fails.
func TestAHistoryHasADropJustIfItsCallHeardOne(t *testing.T) {
	t.Parallel()
	seeds := max(16, *takes)
	var missing atomic.Uint64
	t.Cleanup(func() {
		if missing.Load() > 2+seeds/8 {
			t.Errorf("%d runs of %d miss a drop", missing.Load(), seeds)
		}
	})
	for seed := range seeds {
		if *take >= 0 && seed != uint64(*take) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := withWholeEdges()
			l.edges, l.lease, l.spareGateway, l.gatewaySite, l.history = l.edges[:3], time.Minute, true, true, &chronicle{}
			var missed error
			playSeed(t, seed, l, func(s scene) { missed = s.strikeCalls() })
			if missed != nil {
				missing.Add(1)
				known.BugByChance(t, 3188, missed)
			}
		})
	}
}

// line is the calls between two UEs, or with no second those of a UE with the data network.
type line struct {
	ends   [2]*subscriber
	calls  []period
	oneWay bool // its far end sends nothing
	isRTP  bool // as one that is one-way always is: see the limits
}

// strikeCalls fails for a wrong history, but returns the drops that are missing by bug 3188.
func (s scene) strikeCalls() (missed error) {
	var lines []*line
	var moving []*subscriber
	for n, cores := range [][]session.CoreID{{planeA}, {planeA}, {planeB}, {planeA, planeA}, {planeA, planeA}, {planeA, planeB}, {planeA, planeB}} {
		l := &line{isRTP: n%2 == 1}
		for i, core := range cores {
			if l.ends[i] = s.registered(core); core == planeA && s.chance(0.6) {
				moving = append(moving, l.ends[i])
			}
		}
		lines = append(lines, l)
	}
	all := period{s.now, s.now + 16*second}
	for _, l := range lines {
		s.dialOn(l, all)
	}
	s.run(s.between(3*second, 5*second))
	for _, a := range moving {
		stays := oneOf(s.world, 0, 30*ms, 150*ms, 600*ms) // after its command
		a.handset.radio.(*nrUE).Lingers = func() time.Duration { return stays }
		s.after(s.between(500*ms, 1200*ms), func() { s.move(a, time.Minute, planeB) })
	}
	story := s.planBlows(lines)
	s.run(all.to + 6*second - s.now)
	var untrue, missing string
	for _, l := range lines {
		u, m := s.wrongDrops(l)
		untrue, missing = untrue+u, missing+m
	}
	if s.require(untrue == "", "%s%s", story, untrue); missing != "" {
		return fmt.Errorf("%s%s", story, missing)
	}
	return nil
}

// dialOn has a line talk for some time. A call to the data network may be hung up, and dialled again.
func (s scene) dialOn(l *line, all period) {
	l.calls, l.oneWay = []period{all}, l.ends[1] == nil && s.chance(0.25)
	if l.ends[1] == nil && s.chance(0.4) {
		hangsUp := all.from + s.between(second, 4*second)
		l.calls = []period{{all.from, hangsUp}, {hangsUp + s.between(second, 3*second), all.to}}
	}
	for _, call := range l.calls {
		s.after(call.from-s.now, func() {
			talk, there, back := &talk{}, voiceFlow, voiceFlow
			if l.isRTP || l.oneWay {
				there, back = s.rtpFlow(), s.rtpFlow()
			}
			if s.stream(talk, l.ends[0], l.ends[1], there); !l.oneWay {
				s.stream(talk, l.ends[1], l.ends[0], back)
			}
			s.after(call.to-s.now, func() { talk.over = true })
		})
	}
}

// planBlows returns their story, which is written as they strike.
func (s scene) planBlows(lines []*line) *strings.Builder {
	story := &strings.Builder{}
	for _, blows := range [][]blow{blowsOfMembers, blowsOfTheRest()} {
		if s.chance(0.2) {
			continue
		}
		b, e, length := oneOf(s.world, blows...), s.edges[1+s.random.IntN(2)], oneOf(s.world, 100*ms, 300*ms, 700*ms, 1500*ms, 3*second, 7*second)
		s.after(s.between(300*ms, oneOf(s.world, 1400*ms, 3*second)), func() {
			fmt.Fprintf(story, "\nAt %.3f, at %v, for %v, %s.", s.now.Seconds(), e.core, length, b.name)
			b.strike(s, e, length)
		})
	}
	if l := oneOf(s.world, lines...); s.chance(0.3) {
		a, length, to := l.ends[0], oneOf(s.world, 700*ms, 2*second, 4*second), oneOf(s.world, planeA, planeB)
		s.after(s.between(2*second, 5*second), func() {
			fmt.Fprintf(story, "\nAt %.3f, for %v, %v has no cover, and then that of %v.", s.now.Seconds(), length, a.sim.IMSI, to)
			s.setCover(a)
			s.after(length, func() { s.setCover(a, cover{to, never}) })
		})
	}
	return story
}

// A witness is a frame or two from the ear. So a silence may be listed from mayList on, and must be from mustList on.
const mayList, mustList = dropLimit - 50*ms, dropLimit + 200*ms

type silence struct {
	period
	underWay bool // the call had been heard. Otherwise it has not dropped, but failed to begin.
}

// unheard returns the silences of one way of a call that may be listed.
func (s scene) unheard(from, to *subscriber, call period) (found []silence) {
	var times []time.Duration
	for i := range s.packets {
		if p := &s.packets[i]; p.from == from && p.to == to && p.copies > 0 && call.from <= p.sentAt && p.sentAt < call.to {
			times = append(times, p.heardAt)
		}
	}
	slices.Sort(times)
	times = slices.Concat([]time.Duration{call.from}, times, []time.Duration{call.to})
	for i := 1; i < len(times); i++ {
		switch {
		case times[i]-times[i-1] <= mayList:
		case len(found) > 0 && times[i-1]-found[len(found)-1].to < 100*ms: // the call has not come back
			found[len(found)-1].to = times[i]
		default:
			found = append(found, silence{period{times[i-1], times[i]}, i > 1})
		}
	}
	return found
}

// wrongDrops holds the history of each end of a line, by itself, against the silences of both ways.
// missing has only the drops that bug 3188 explains.
func (s scene) wrongDrops(l *line) (untrue, missing string) {
	var silences []silence
	for _, call := range l.calls {
		if silences = append(silences, s.unheard(l.ends[0], l.ends[1], call)...); !l.oneWay {
			silences = append(silences, s.unheard(l.ends[1], l.ends[0], call)...)
		}
	}
	for _, a := range l.ends {
		if a == nil {
			continue
		}
		say := func(what string, p period) string {
			return fmt.Sprintf("\nWRONG %s: %v in %v. Its call (one way: %v, to a UE: %v) was silent in %v.%s", what, a.sim.IMSI, p, l.oneWay, l.ends[1] != nil, silences, s.testimony(a))
		}
		var listed []period
		for _, d := range s.dropsOf(a) {
			p := periodOf(d.Line(s.topology))
			if d.Unwitnessed { // it claims no drop, and stands for one only where no gateway hears the far end talk on
				if l.ends[1] != nil || l.oneWay {
					listed = append(listed, p)
				}
				continue
			}
			beginsIn := func(q silence) bool { return q.overlaps(p) && (q.from-dropLimit < p.from || !q.underWay) }
			if listed = append(listed, p); d.Cause == timeline.Muted || !slices.ContainsFunc(silences, beginsIn) {
				untrue += say("false "+string(d.Cause), p)
			}
		}
		for _, q := range silences {
			switch {
			case !q.underWay || q.to-q.from <= mustList || slices.ContainsFunc(listed, q.overlaps):
			case s.changesEdge(l, q.period):
				missing += say("missing", q.period)
			default:
				untrue += say("missing, though no UE changed edge", q.period)
			}
		}
	}
	return untrue, missing
}

// changesEdge reports whether a silence ends, or goes on, at another edge than saw it begin, or at one that has lost its memory since.
// Its core takes the session under a new epoch either way, and the home hears of that up to a second later.
func (s scene) changesEdge(l *line, silence period) bool {
	return slices.ContainsFunc(l.ends[:], func(a *subscriber) bool {
		return a != nil && slices.ContainsFunc(s.eventsOf(a), func(e historic.Event) bool {
			at := time.Duration(e.UnixMs-startUnixMs) * ms
			return (e.Kind == historic.Moved || e.Kind == historic.Stayed) && silence.from < at && at < silence.to+second
		})
	})
}

// testimony lists the silences and moves from which a subscriber's history is made.
func (s scene) testimony(a *subscriber) (text string) {
	for _, e := range s.eventsOf(a) {
		switch at := float64(e.UnixMs-startUnixMs) / 1000; e.Kind {
		case historic.Silence:
			text += fmt.Sprintf("\n  %.3f: symptom %d at %v for %d ms, lasting %v", at, e.Symptom, e.Core, e.LengthMs, e.Lasting)
		case historic.Moved:
			text += fmt.Sprintf("\n  %.3f: from %v to %v, by %v", at, e.Other, e.Core, e.How)
		default:
		}
	}
	return text
}

// strikeOneCall has two UEs of one edge talk through a script. It judges as strikeCalls does.
func strikeOneCall(t *testing.T, script func(s scene, a *subscriber)) (missed error) {
	l := withWholeEdges()
	l.edges, l.lease, l.history = l.edges[:3], time.Minute, &chronicle{}
	playSeed(t, 1, l, func(s scene) {
		call := &line{ends: [2]*subscriber{s.registered(planeA), s.registered(planeA)}}
		all := period{s.now, s.now + 9*second}
		s.dialOn(call, all)
		s.run(2 * second)
		script(s, call.ends[0])
		s.run(all.to + 2*second - s.now)
		untrue, missing := s.wrongDrops(call)
		if s.require(untrue == "", "%s", untrue); missing != "" {
			missed = errors.New(missing)
		}
	})
	return missed
}

// Bug 3194.
func TestADropIsNotDatedFromWhenTheCoreLastHeardItsEdge(t *testing.T) {
	t.Parallel()
	missed := strikeOneCall(t, func(s scene, _ *subscriber) {
		for _, sub := range s.subscribers {
			sub.mayLoseSession = true
		}
		s.after(900*ms, s.cutOff(s.edges[1]))
		s.run(700 * ms)
		edgeBlows["dies"](s, s.edges[1], 200*ms)
	})
	if missed != nil {
		t.Error(missed)
	}
}

func TestAHistoryHasTheDropOfAUEThatLeavesACutOffEdge(t *testing.T) {
	t.Parallel()
	known.BugByChance(t, 3188, strikeOneCall(t, func(s scene, a *subscriber) {
		edgeBlows["is cut off with its core"](s, s.edges[1], 2500*ms)
		s.move(a, 1400*ms, planeB)
	}))
}
