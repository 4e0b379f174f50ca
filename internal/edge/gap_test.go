package edge_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

var gapCalls = flag.Int("gapcalls", 12, "how many calls of each kind TestEachKindOfCallMovesWithinItsGap has")

// frameEvery is how often each end of a call speaks.
const frameEvery = 20 * ms

// orbit is a rig with the lab's shape and delays, and no turn to wait for. Edges a and b are on planes, and c1's is on the ground.
type orbit struct {
	*rig
	dice   *rand.Rand
	places map[netip.AddrPort]place
	pauses bool                       // each end talks for half of the time
	sentAt map[*direction][]mono.Time // by number
}

// place is a plane, a ground site, or neither for a gateway.
type place struct {
	plane session.CoreID
	site  federation.SiteID
}

func newOrbit(t *testing.T) *orbit {
	ground, plane := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	file := federationtest.File(1<<15, ground, plane, plane, ground, ground)
	file.Spread(3)
	file = withEdges(file, federation.Access{}, federationtest.Other.Core())
	third := federationtest.AddEdge(&file, federationtest.Ground.Core(), 4)
	o := &orbit{rig: newRigOf(t, file, nil), dice: rand.New(rand.NewPCG(1, 2)), places: map[netip.AddrPort]place{}, sentAt: map[*direction][]mono.Time{}}
	o.c1 = o.listedCell(o.newSite(third), 0)
	o.forwardData()
	o.c1.Forwards, o.c1.VoiceAtOnce, o.network.Radio = true, true, 4*ms+ms/2
	for _, id := range o.Topology.Nodes() {
		at := id
		if core := o.Topology.CoreOfEdge(id); core != 0 {
			at = core.Shard(0).Node(0)
		}
		if o.Topology.Is(at.Core(), federation.Plane) {
			o.places[o.Topology.MeshAddress(id)] = place{plane: at.Core()}
		} else if o.Topology.Is(at.Core(), federation.Ground) {
			o.places[o.Topology.MeshAddress(id)] = place{site: o.Topology.Site(at)}
		}
	}
	o.Latency = func(from, to netip.AddrPort) time.Duration { return o.places[from].delayTo(o.places[to]) }
	o.wait(3 * second)
	return o
}

func (a place) delayTo(b place) time.Duration {
	const halfTheJitter = ms / 2
	switch {
	case a.plane != 0 && a.plane == b.plane:
		return 3*ms + halfTheJitter
	case a.plane != 0 && b.plane != 0:
		return 15*ms + halfTheJitter
	case a.plane != 0 || b.plane != 0:
		return 25*ms + halfTheJitter
	case a.site == b.site || a.site == 0 || b.site == 0:
		return ms / 10
	}
	return 10*ms + halfTheJitter
}

func (o *orbit) within(d time.Duration) time.Duration { return time.Duration(o.dice.Int64N(int64(d))) }

// speak has a frame sent every 20 ms, at a phase of its own. In a pause it leaves out seven of eight.
func (o *orbit) speak(d *direction, send func()) {
	const spurt, descriptorEvery = 51, 8
	turn := 0
	if o.pauses {
		turn = o.dice.IntN(2 * spurt * descriptorEvery)
	}
	var frame func()
	frame = func() {
		if turn++; !o.pauses || turn/spurt%2 == 0 || turn%descriptorEvery == 0 {
			o.sentAt[d] = append(o.sentAt[d], o.Now())
			send()
		}
		o.After(frameEvery, frame)
	}
	o.After(o.within(frameEvery), frame)
}

func (o *orbit) speakTo(from, to *phone) {
	o.speak(&to.down, func() {
		from.Send(o.packet(to, from.Address, to.Address, to.down.sent, true))
		to.down.sent++
	})
}

func (o *orbit) speakToFarEnd(p *phone) {
	o.speak(&p.up, func() { o.sendUp(p, true) })
	o.speak(&p.down, func() { o.sendDown(p, p.Address, true) })
}

func (o *orbit) cutFeeders() {
	setting := federationtest.Plane.Core()
	o.Drop = func(from, to netip.AddrPort) bool {
		a, b := o.places[from], o.places[to]
		return a.plane == setting && b.plane == 0 || b.plane == setting && a.plane == 0
	}
}

// gapSince returns the longest time between two frames of any of the directions, less a frame's.
func gapSince(since mono.Time, ways ...*direction) (gap time.Duration) {
	for _, d := range ways {
		for i := 1; i < len(d.heard); i++ {
			if d.heard[i].at > since {
				gap = max(gap, d.heard[i].at.Sub(d.heard[i-1].at)-frameEvery)
			}
		}
	}
	return gap
}

// gapInTalk is gapSince, less the turns after the newest frame in which its sender had nothing to say.
func (o *orbit) gapInTalk(since mono.Time, ways ...*direction) (gap time.Duration) {
	for _, d := range ways {
		sentAt, newest := o.sentAt[d], d.heard[0]
		for i, a := range d.heard[1:] {
			unsent := sentAt[min(newest.number+1, len(sentAt)-1)].Sub(sentAt[newest.number]) - frameEvery
			if a.at > since {
				gap = max(gap, a.at.Sub(max(d.heard[i].at, newest.at.Add(unsent)))-frameEvery)
			}
			if a.number > newest.number {
				newest = a
			}
		}
	}
	return gap
}

// The patches of ground whose UEs go to the other plane, and to the ground.
const toPlane, toGround session.Cell = 1, 2

// storm moves calls of each kind in one second, and returns their gaps in order.
func (o *orbit) storm(kinds map[string][]session.Cell, cut bool) map[string][]time.Duration {
	calls := map[string][][]*phone{}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		for range *gapCalls {
			ends := o.provisioned(len(kinds[kind]), admin.Subscriber{})
			for i, p := range ends {
				p.Patch = kinds[kind][i]
				p.SwitchOn(o.a1.GNB)
			}
			calls[kind] = append(calls[kind], ends)
		}
	}
	o.wait(second)
	ways := map[*phone][]*direction{}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		for _, ends := range calls[kind] {
			if p, q := ends[0], ends[len(ends)-1]; p == q {
				o.speakToFarEnd(p)
				ways[p] = []*direction{&p.up, &p.down}
			} else {
				o.speakTo(p, q)
				o.speakTo(q, p)
				ways[p] = []*direction{&p.down, &q.down}
			}
		}
	}
	opens, targets := o.UnixMs()+2000, map[session.Cell]*cell{toPlane: o.b1, toGround: o.c1}
	var moves admin.Announce
	for _, patch := range []session.Cell{toPlane, toGround} {
		to := o.Topology.CoreOfEdge(targets[patch].site.id)
		moves.Moves = append(moves.Moves, session.Move{Cells: []session.Cell{patch}, To: to, OpensUnixMs: opens, ClosesUnixMs: opens + 10_000})
	}
	edgetest.Ask(o.World, federationtest.Plane.Shard(), moves)
	if cut {
		o.After(second, o.cutFeeders)
	}
	o.wait(time.Duration(opens-o.UnixMs()) * ms)
	began := o.Now()
	for _, p := range o.phones {
		o.After(o.within(second), func() { o.a1.HandOver(p.UE, targets[p.Patch].GNB, nr.Completes) })
	}
	o.wait(2 * second)
	gaps := map[string][]time.Duration{}
	for kind, all := range calls {
		for _, ends := range all {
			o.require(!slices.ContainsFunc(ends, func(p *phone) bool { return p.Handovers != 1 }), "a call %s has not moved", kind)
			gaps[kind] = append(gaps[kind], o.gapInTalk(began, ways[ends[0]]...))
		}
		slices.Sort(gaps[kind])
	}
	return gaps
}

// Faults 2950, 2951 and 4381. journal/what-the-gap-waits-for.md derives the bounds. Under a cut, the last state reaches the ground 15 ms later.
func TestEachKindOfCallMovesWithinItsGap(t *testing.T) {
	kinds := map[string][]session.Cell{
		"to a plane": {toPlane}, "to the ground": {toGround},
		"with both ends to a plane": {toPlane, toPlane}, "with both ends to the ground": {toGround, toGround}, "with an end to each": {toPlane, toGround},
	}
	for name, c := range map[string]struct {
		cut, pauses bool
		worst       time.Duration
	}{
		"with whole feeders": {false, false, 35 * ms}, "with the source's feeders cut": {true, false, 40 * ms},
		"with those cut, and pauses of speech": {true, true, 50 * ms}, // a spurt may begin just as its UE leaves
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOrbit(t)
			o.pauses = c.pauses
			gaps := o.storm(kinds, c.cut)
			for _, kind := range slices.Sorted(maps.Keys(gaps)) {
				median, worst := gaps[kind][len(gaps[kind])/2], slices.Max(gaps[kind])
				if t.Logf("%s: median %v, worst %v", kind, median.Round(ms/10), worst.Round(ms/10)); worst > c.worst {
					t.Errorf("a call %s has a gap of over %v", kind, c.worst)
				}
			}
		})
	}
}

// Fault 2953. The downlink's path grows by 15 ms, as when a cut leaves only the second leg, at each moment around the command.
func TestNoCommandGoesIntoASilenceThatHasJustBegun(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	for i := range 40 {
		p, over, slowFrom := r.served(r.a1), false, mono.Never
		var frame func()
		frame = func() {
			if over {
				return
			}
			late := time.Duration(i%4) * 5 * ms
			if r.Now() >= slowFrom {
				late += 15 * ms
			}
			r.sendUp(p, true)
			r.After(late, func() { r.sendDown(p, p.Address, true) })
			r.After(frameEvery, frame)
		}
		frame()
		slowFrom = r.Now().Add(200 * ms)
		r.wait(160*ms + time.Duration(i/4)*4*ms)
		r.handOver(p, r.b1)
		over = true
		gap := gapSince(0, &p.up, &p.down)
		r.require(gap <= 25*ms, "call %d has a gap of %v", i, gap)
	}
}
