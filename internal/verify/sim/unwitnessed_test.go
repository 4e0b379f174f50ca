package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/base/mono"
	historic "baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// These tests play what loses nothing, and looks like a loss or a drop.

// rtpFlow returns one way of a new call.
func (s scene) rtpFlow() flow {
	f := voiceFlow
	f.rtp = &rtpSource{ssrc: uint32(s.now / ms)}
	return f
}

// linesOf returns the lines of one kind in a subscriber's history.
func (s scene) linesOf(a *subscriber, kind string) []model.Event {
	lines := timeline.Lines(s.topology, s.eventsOf(a), historic.Span{Until: math.MaxInt64}, 0)
	return slices.DeleteFunc(lines, func(l model.Event) bool { return l.Kind != kind })
}

func (s scene) requireNoLine(kind string, of ...*subscriber) {
	for _, a := range of {
		if a != nil {
			s.require(len(s.linesOf(a, kind)) == 0, "%v has %+v%s", a.sim.IMSI, s.linesOf(a, kind), s.testimony(a))
		}
	}
}

func withEdgesAndHistory() layout {
	l := withWholeEdges()
	l.edges, l.lease, l.history = l.edges[:3], time.Minute, &chronicle{}
	return l
}

// Bug 4019.
func TestACallOnHoldIsNoDrop(t *testing.T) {
	for name, c := range map[string]struct{ reports, marked, hangsUp, moves bool }{
		"with no RTCP": {}, "with RTCP": {reports: true}, "with RTCP that is marked as voice": {reports: true, marked: true},
		"that is hung up": {reports: true, hangsUp: true}, "that is hung up, with marked RTCP": {reports: true, marked: true, hangsUp: true},
		"that is handed over": {reports: true, moves: true}, "that is handed over, with no RTCP": {moves: true},
	} {
		for _, toPhone := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", toPhone), func(t *testing.T) {
				t.Parallel()
				playSeed(t, 1, withEdgesAndHistory(), func(s scene) {
					held, holder, call := s.registered(planeA), (*subscriber)(nil), &talk{}
					if toPhone {
						holder = s.registered(planeA)
					}
					voice, first := s.rtpFlow(), &talk{}
					s.stream(call, holder, held, s.rtpFlow())
					s.stream(first, held, holder, voice)
					if c.reports {
						s.stream(call, held, holder, flow{voice: c.marked, bytes: 88, every: 5500 * ms, rtp: &rtpSource{reports: true}})
					}
					s.run(2 * second)
					first.over = true
					if c.moves {
						s.after(second, func() { s.move(held, 2*second, planeB) })
					}
					if s.run(13 * second); !c.hangsUp {
						s.stream(call, held, holder, voice)
						s.run(second)
					}
					call.over = true
					s.run(5 * second)
					s.requireNoLine("drop", held, holder)
					s.require(len(s.linesOf(held, "pause")) == 1, "it has %+v", s.linesOf(held, "pause"))
				})
			})
		}
	}
}

// Bug 4280.
func TestARedialOnTheSamePortsIsNoDrop(t *testing.T) {
	for _, isRTP := range []bool{false, true} {
		t.Run(fmt.Sprint(isRTP), func(t *testing.T) {
			t.Parallel()
			playSeed(t, 1, withEdgesAndHistory(), func(s scene) {
				a, b := s.registered(planeA), s.registered(planeA)
				for range 2 {
					call, there, back := &talk{}, voiceFlow, voiceFlow
					if isRTP {
						there, back = s.rtpFlow(), s.rtpFlow()
					}
					s.stream(call, a, b, there)
					s.stream(call, b, a, back)
					s.run(2 * second)
					call.over = true
					s.run(1500 * ms)
				}
				s.requireNoLine("drop", a, b)
			})
		})
	}
}

// Bug 3188. Nothing but the UEs' own numbers tells this from a redial.
func TestAHistoryHasTheDropOfTwoUEsThatLoseTheirRadioTogether(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, withEdgesAndHistory(), func(s scene) {
		a, b, call := s.registered(planeA), s.registered(planeA), &talk{}
		s.stream(call, a, b, s.rtpFlow())
		s.stream(call, b, a, s.rtpFlow())
		s.run(2 * second)
		s.setCover(a)
		s.setCover(b)
		s.run(4 * second)
		s.setCover(a, cover{planeA, never})
		s.setCover(b, cover{planeA, never})
		s.run(4 * second)
		s.hush(call)
		for _, end := range []*subscriber{a, b} {
			drops := s.linesOf(end, "drop")
			s.require(len(drops) == 1 && drops[0].Cause == string(timeline.Access), "it has %+v", drops)
		}
	})
}

// Bug 3188. Its far end sends nothing, and its next edge has only the last one's word of its numbers.
func TestAHistoryHasTheDropOfAOneWayCallThatComesBackAtAnotherEdge(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, withEdgesAndHistory(), func(s scene) {
		a, call := s.registered(planeA), &talk{}
		s.stream(call, a, nil, s.rtpFlow())
		s.run(2 * second)
		s.setCover(a)
		s.run(4 * second)
		s.setCover(a, cover{planeB, never})
		s.run(4 * second)
		s.hush(call)
		drops := s.linesOf(a, "drop")
		s.require(len(drops) == 1 && drops[0].Cause == string(timeline.Access), "it has %+v", drops)
	})
}

// Bug 4019.
func TestACallThatNeedsNoCreditDoesNotDropWithTheBalance(t *testing.T) {
	for _, far := range []session.Address{emergencyCentre, topUpPage} {
		t.Run(far.String(), func(t *testing.T) {
			t.Parallel()
			playSeed(t, 1, withDestinations(withEdgesAndHistory()), func(s scene) {
				a := s.registered(planeA)
				s.putPlan("sold", session.Service{Voice: true, Data: true, FreeDestinations: true})
				s.finishCalls()
				s.edit(a, admin.Change{Action: admin.SetPlan, Plan: "sold"})
				s.run(second)
				call := s.converse(a, nil, voiceFlow.with(far))
				s.run(2 * second)
				began := s.now
				s.change(a, admin.Change{Action: admin.SetBalance})
				s.run(4 * second)
				call.over = true
				s.run(2 * second)
				s.require(s.longestUplinkSilence(a, began) < dropLimit, "the call has dropped")
				s.requireNoLine("drop", a)
			})
		})
	}
}

// Bug 4019. The packets that are on their way are counted under another account than their phone's.
func TestAChangeOfAccountIsNoLoss(t *testing.T) {
	for name, prepaid := range map[string]bool{"postpaid": false, "prepaid": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playSeed(t, 1, withHistory(), func(s scene) {
				a, upload := s.attached(planeA), &talk{}
				if prepaid {
					s.change(a, admin.Change{Action: admin.SetBalance, Bytes: 1e9})
				}
				s.run(second)
				s.stream(upload, a, nil, flow{bytes: 200, every: 3 * ms})
				s.run(second)
				s.change(a, admin.Change{Action: admin.AddBundle, Bytes: 1e9, Key: "paid", ExpiresUnix: startUnixMs/1000 + 3600})
				s.run(3 * second)
				upload.over = true
				s.run(15 * second)
				s.require(!slices.ContainsFunc(s.packets, func(p packet) bool { return p.copies == 0 }), "a packet was lost")
				s.requireNoLine("loss", a)
			})
		})
	}
}

// Bug 4281.
func TestLostVoiceIsNoLossOfData(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, withHistory(), func(s scene) {
		a := s.attached(planeA)
		browsing := s.converse(a, nil, dataFlow)
		s.run(second)
		s.hush(browsing)
		call := s.converse(a, nil, voiceFlow)
		s.run(3 * second)
		s.after(2*second, s.fade(a))
		s.run(5 * second)
		call.over = true
		s.run(15 * second)
		s.require(len(s.linesOf(a, "drop")) == 1, "it has %+v", s.linesOf(a, "drop"))
		s.requireNoLine("loss", a)
	})
}

// Bug 3062. Its core cannot tell a call that was hung up from one whose user has paused.
func TestACallThatEndsJustBeforeItsEdgeDiesIsNoDrop(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, withEdgesAndHistory(), func(s scene) {
		a, b := s.registered(planeA), s.registered(planeA)
		call := s.converse(a, b, voiceFlow)
		s.run(3 * second)
		call.over = true
		s.run(100 * ms)
		edgeBlows["restarts"](s, s.edges[1], 2*second)
		s.run(5 * second)
		s.requireNoLine("drop", a, b)
		outages := s.linesOf(a, "outage")
		s.require(len(outages) == 1 && namesACall(outages[0]), "it has %+v", outages)
	})
}

// Bug 4284.
func TestAHistoryBlamesALostGNB(t *testing.T) {
	for _, noticedAfter := range []time.Duration{0, 3 * second} {
		t.Run(noticedAfter.String(), func(t *testing.T) {
			t.Parallel()
			l := withEdgesAndHistory()
			l.troubledGNBs = true
			playSeed(t, 1, l, func(s scene) {
				a := s.registered(planeA)
				call := s.converse(a, nil, voiceFlow)
				s.run(3 * second)
				site := s.edges[1].site
				for _, lost := range site.towers {
					lost.off = true
					lost.gnb.Reset()
					s.after(noticedAfter, func() {
						site.input(site.loop, func(now mono.Time) { site.whole.AssociationDown(now, lost.association) })
					})
				}
				s.run(7 * second)
				call.over = true
				drops := s.linesOf(a, "drop")
				s.require(len(drops) == 1 && drops[0].Cause == string(timeline.Access) && strings.Contains(drops[0].Text, "its gNB was down"), "it has %+v", drops)
			})
		})
	}
}

// A gateway's count is of both classes, and a small shortfall shows only when the flow pauses.
func TestAFewLostFramesAreNoLossOfLaterData(t *testing.T) {
	t.Parallel()
	var wrong error
	playSeed(t, 1, withHistory(), func(s scene) {
		a := s.attached(planeA)
		call := s.converse(a, nil, voiceFlow)
		s.run(2 * second)
		s.after(150*ms, s.afflict(s.gateways[0].linksIn(), trouble{cuts: 1}))
		s.run(5 * second)
		s.send(a, nil, dataFlow)
		data := len(s.packets) - 1
		s.run(second)
		call.over = true
		s.run(15 * second)
		s.require(s.packets[data].copies == 1, "its one packet of data was lost")
		if lines := s.linesOf(a, "loss"); len(lines) > 0 {
			wrong = fmt.Errorf("it has %q", lines[0].Text)
		}
	})
	known.Bug(t, 4286, wrong)
}
