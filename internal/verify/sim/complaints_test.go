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
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// chronicle is a history in memory.
type chronicle struct{ events []historic.Event }

func (c *chronicle) Record(e historic.Event)                   { c.events = append(c.events, e) }
func (*chronicle) BeginEntry(int64, uint64)                    {}
func (*chronicle) Billed(session.ShardID, session.Usage)       {}
func (*chronicle) InTouch(int64)                               {}
func (*chronicle) Read(*historic.Query) (historic.Page, error) { return historic.Page{}, nil }
func (*chronicle) Copy(*historic.Copy) (historic.Piece, error) { return historic.Piece{}, nil }
func (*chronicle) OpenWindow(func()) *historic.OpenWindow      { return nil }
func (*chronicle) TakeWindow(*historic.OpenWindow)             {}
func (*chronicle) Backfill() historic.Backfill                 { return historic.Backfill{} }

func TestAHistoryHasEachDropWithItsTimePlaceAndCause(t *testing.T) {
	restart := func(s scene, nodes []*node) {
		for _, n := range nodes {
			n.kill(diskPowerCut)
			s.after(2*second, n.start)
		}
	}
	for name, c := range map[string]struct {
		fault func(s scene, a *subscriber)
		want  timeline.Cause // or none
	}{
		"a fade":                      {func(s scene, a *subscriber) { s.after(second, s.fade(a)) }, timeline.Radio},
		"a fade too short to drop it": {func(s scene, a *subscriber) { s.after(100*ms, s.fade(a)) }, ""},
		"a dead plane":                {func(s scene, _ *subscriber) { restart(s, s.nodesOfCore(planeA)) }, timeline.CoreDown},
		"one dead node":               {func(s scene, _ *subscriber) { restart(s, s.nodesOfCore(planeA)[:1]) }, ""},
		"a handover":                  {func(s scene, a *subscriber) { s.move(a, 2*second, planeB) }, ""},
		"an empty balance":            {func(s scene, a *subscriber) { s.change(a, admin.Change{Action: admin.SetBalance, Bytes: 1000}) }, timeline.NoCredit},
		"a bar":                       {func(s scene, a *subscriber) { s.change(a, admin.Change{Action: admin.Bar}) }, timeline.Barred},
		"a phone that never returns":  {func(_ scene, a *subscriber) { a.handset.fade() }, timeline.Unheard},
		"a plane that is cut off": {func(s scene, _ *subscriber) {
			plane := s.nodesOfCore(planeA)
			others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(plane, n) })
			s.after(2*second, s.cut(plane, others))
			s.after(2*second, s.cut(others, plane))
		}, timeline.CutOff},
		"a gateway that is dead until after the call": {func(s scene, _ *subscriber) {
			s.gateways[0].kill()
			s.after(10*second, s.gateways[0].start)
		}, timeline.Gateway},
		"a dead gateway": {func(s scene, _ *subscriber) {
			s.gateways[0].kill()
			s.after(second, s.gateways[0].start)
		}, timeline.Gateway},
	} {
		t.Run(name, func(t *testing.T) {
			l, history := usual(), &chronicle{}
			l.history = history
			playSeed(t, 1, l, func(s scene) {
				a := s.attached(planeA)
				call := s.converse(a, nil, voiceFlow)
				s.run(2 * second)
				began := startUnixMs + s.now.Milliseconds()
				c.fault(s, a)
				s.run(8 * second)
				s.hush(call)
				s.run(3 * second)
				drops := timeline.Drops(timeline.Merge(history.events))
				if c.want == "" {
					s.require(len(drops) == 0, "it has %+v", drops)
					return
				}
				s.require(len(drops) == 1, "it has %+v", drops)
				d, late := drops[0], time.Duration(drops[0].UnixMs-began)*time.Millisecond
				s.require(d.Cause == c.want && d.IMSI == a.sim.IMSI && d.Core == planeA && late.Abs() < 400*ms, "it has %+v, %v after the fault", d, late)
			})
		})
	}
}

// Bug 887. No gateway sees a call between two phones.
func TestAPhoneIsTheWitnessOfAnotherThatFallsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		talksOn time.Duration
		resumes bool
		want    []timeline.Cause
	}{
		"for good":                {8 * second, false, []timeline.Cause{timeline.Unheard}},
		"for a pause":             {8 * second, true, []timeline.Cause{timeline.Muted}},
		"as the first to hang up": {3 * second, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			l, history := usual(), &chronicle{}
			l.history = history
			playSeed(t, 1, l, func(s scene) {
				a, b, fromA, fromB := s.attached(planeA), s.attached(planeA), &talk{}, &talk{}
				s.stream(fromA, a, b, voiceFlow)
				s.stream(fromB, b, a, voiceFlow)
				s.run(2 * second)
				fromB.over = true
				s.run(c.talksOn)
				if c.resumes {
					s.stream(fromA, b, a, voiceFlow)
					s.run(second)
				}
				s.hush(fromA)
				s.run(second)
				var got []timeline.Cause
				for _, d := range timeline.Drops(timeline.Merge(history.events)) {
					if d.IMSI == a.sim.IMSI {
						got = append(got, d.Cause)
					}
				}
				s.require(slices.Equal(got, c.want), "it has %v", got)
			})
		})
	}
}

func (c *chronicle) hasRefusal(cause session.Cause) bool {
	return slices.ContainsFunc(c.events, func(e historic.Event) bool { return e.Kind == historic.Refused && e.Cause == cause })
}

// Bug 888.
func TestAHistoryHasTheRefusalOfAPDUSession(t *testing.T) {
	l, history := withWholeEdges(), &chronicle{}
	l.history = history
	playSeed(t, 1, l, func(s scene) {
		a := s.registered(planeA)
		s.edit(a, admin.Change{Action: admin.SetBalance})
		s.within(25*second, "its history has the refusal", func() bool { return history.hasRefusal(session.CauseNoCredit) })
	})
}

// Bug 888. Such a SIM rejects the challenge, and is never served, so its phone tells nobody.
func TestAHistoryHasTheAttemptsOfASIMWithOtherKeys(t *testing.T) {
	l, history := usual(), &chronicle{}
	l.history = history
	playSeed(t, 1, l, func(s scene) {
		s.attached(planeA)
		s.run(12 * second)
		s.require(!history.hasRefusal(session.CauseChallengeExpired), "a challenge that was answered is listed")
		a := s.provisioned(planeA)
		a.handset.sim.K[0]++
		a.handset.makeBeam()
		a.handset.attach()
		s.refused(a, session.CauseAuthentication)
		s.within(12*second, "its history has the attempt", func() bool { return history.hasRefusal(session.CauseChallengeExpired) })
	})
}

// Bug 1245.
func TestAnOutageOutlastsAnElectionAtTheHome(t *testing.T) {
	for seed := range uint64(4) {
		l, history := usual(), &chronicle{}
		l.history = history
		playSeed(t, seed, l, func(s scene) {
			s.attached(planeA)
			for _, n := range s.nodesOfCore(planeA) {
				n.kill(diskPowerCut)
				s.after(20*second, n.start)
			}
			election := []time.Duration{8 * second, 19 * second}[seed%2] // bug 1362 is the second
			s.run(election)
			for _, home := range s.topology.Homes {
				s.leaderOf(home).kill(diskPowerCut)
			}
			s.run(26*second - election)
			outages := timeline.Joined(history.events, historic.Outage)
			s.require(len(outages) == 1 && outages[0].Core == planeA && outages[0].LengthMs >= 20_000 && !outages[0].Lasting, "the outages are %+v", outages)
		})
	}
}

// dropsOfAFade returns what a phone's history makes of a fade in its call, at a core that is cut off. between precedes the end of the cut.
func (s scene) dropsOfAFade(between func(a *subscriber)) []timeline.Drop {
	a, b := s.attached(planeA), s.attached(planeA)
	call := s.converse(a, b, voiceFlow)
	heal := s.isolate(planeA)
	s.run(3 * second)
	s.after(800*ms, s.fade(a))
	s.run(4 * second)
	s.hush(call)
	between(a)
	heal()
	s.run(20 * second)
	return s.dropsOf(a)
}

func withHistory() layout {
	l := usual()
	l.history, l.lease = &chronicle{}, time.Minute
	return l
}

func (s scene) eventsOf(a *subscriber) []historic.Event {
	return slices.DeleteFunc(timeline.Merge(s.layout.history.(*chronicle).events), func(e historic.Event) bool { return e.IMSI != a.sim.IMSI && e.IMSI.Key() != 0 })
}

func (s scene) dropsOf(a *subscriber) []timeline.Drop { return timeline.Drops(s.eventsOf(a)) }

// Bug 1204.
func TestAFadeAtACutOffCoreIsBlamedOnTheRadioWhoeverRestarts(t *testing.T) {
	for _, restarts := range []string{"nobody", "the nodes", "the phone and the nodes"} {
		t.Run(restarts, func(t *testing.T) {
			playSeed(t, 1, withHistory(), func(s scene) {
				drops := s.dropsOfAFade(func(a *subscriber) {
					if strings.Contains(restarts, "phone") {
						s.restartPhone(a)
					}
					for _, n := range s.nodesOfCore(planeA) {
						if strings.Contains(restarts, "nodes") {
							n.kill(diskKept)
							n.start()
						}
						s.run(2 * second)
					}
				})
				s.require(len(drops) == 1 && drops[0].Cause == timeline.Radio, "it has %+v", drops)
			})
		})
	}
}

// Bug 1931. The stall is too short for the home to miss the core.
func TestACoreThatStallsDoesNotBlameTheRadio(t *testing.T) {
	playSeed(t, 1, withHistory(), func(s scene) {
		a := s.attached(planeA)
		call := s.converse(a, nil, voiceFlow)
		s.run(2 * second)
		for _, n := range s.nodesOfCore(planeA) {
			s.after(500*ms, n.life.stall(1, 1))
		}
		s.run(4 * second)
		s.hush(call)
		s.run(3 * second)
		drops := s.dropsOf(a)
		s.require(len(drops) == 1 && drops[0].Cause == timeline.Unknown, "it has %+v", drops)
	})
}

// Bug 1804.
func TestAHistoryHasTheDataThatWasLost(t *testing.T) {
	restart := func(s scene, nodes []*node) {
		for _, n := range nodes {
			n.kill(diskPowerCut)
			s.after(3*second, n.start)
		}
	}
	for name, fault := range map[string]func(s scene, a *subscriber){
		"nothing":    func(scene, *subscriber) {},
		"a handover": func(s scene, a *subscriber) { s.move(a, 2*second, planeB) },
		"a fade":     func(s scene, a *subscriber) { s.after(3*second, s.fade(a)) },
		"a lossy feeder": func(s scene, _ *subscriber) {
			s.after(3*second, s.afflict(s.linksBeyond(s.nodesOfCore(planeA), planeA), trouble{lossPct: 30}))
		},
		"a gateway": func(s scene, _ *subscriber) {
			s.gateways[0].kill()
			s.after(3*second, s.gateways[0].start)
		},
		"an anchor": func(s scene, a *subscriber) { restart(s, s.nodesOfCore(s.topology.AnchorOf(a.handset.address).Core())) },
	} {
		for _, standard := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", standard), func(t *testing.T) {
				t.Parallel()
				l := withHistory()
				l.edges = withEdges().edges[:3]
				playSeed(t, 1, l, func(s scene) {
					a := map[bool]func(session.CoreID) *subscriber{false: s.attached, true: s.registered}[standard](planeA)
					browsing := s.converse(a, nil, dataFlow)
					s.run(3 * second)
					began := s.now
					fault(s, a)
					s.run(10 * second)
					browsing.over = true
					s.run(15 * second)
					lines := timeline.Lines(s.topology, s.eventsOf(a), historic.Span{Until: math.MaxInt64}, 0)
					for direction, from := range map[string]*subscriber{"uplink": a, "downlink": nil} {
						first := slices.IndexFunc(s.packets, func(p packet) bool { return p.from == from && p.copies == 0 && !p.unsent && p.sentAt > began-second })
						found := slices.DeleteFunc(slices.Clone(lines), func(l model.Event) bool { return l.Kind != "loss" || l.Cause != direction })
						if first < 0 || name == "a gateway" && from == nil { // what a dead gateway is sent has never been in the network
							s.require(len(found) == 0, "it has %+v", found)
							continue
						}
						lostAt := s.packets[first].sentAt
						s.require(len(found) == 1 && periodOf(found[0]).overlaps(period{lostAt, lostAt + 200*ms}), "the %s lost a packet at %v, and it has %+v", direction, lostAt, found)
					}
				})
			})
		}
	}
}
