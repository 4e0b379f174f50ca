package sim

import (
	"slices"
	"testing"
	"time"

	historic "baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// chronicle is a history in memory.
type chronicle struct{ events []historic.Event }

func (c *chronicle) Record(e historic.Event)                   { c.events = append(c.events, e) }
func (*chronicle) BeginEntry(int64, uint64)                    {}
func (*chronicle) Billed(session.ShardID, session.Usage)       {}
func (*chronicle) InTouch(int64)                               {}
func (*chronicle) Read(*historic.Query) (historic.Page, error) { return historic.Page{}, nil }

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
