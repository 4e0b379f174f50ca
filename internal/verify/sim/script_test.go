package sim

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// The cores of the usual layout.
const (
	ground session.CoreID = iota + 1
	otherGround
	planeA
	planeB
)

// dropLimit is the silence that drops a call.
const dropLimit = 300 * ms

var dataFlow = flow{bytes: 500, every: 10 * ms}

func usual() layout {
	onGround, inOrbit := coreOf(federation.Ground, 1, 3), coreOf(federation.Plane, 1, 3)
	return layout{
		cores: []federationtest.Core{onGround, onGround, inOrbit, inOrbit},
		pool:  64, lease: 30 * second, stretch: 1, mnc: "01",
	}
}

// scene is a world that a test scripts. The checker runs throughout, as it does under chaos.
type scene struct{ *world }

var (
	takes = flag.Uint64("takes", 0, "the fewest seeds under which each script is played")
	take  = flag.Int64("take", -1, "the one seed under which each script is played")
)

// staged has the tests that stage has set to run beside the others, which may be asked only once.
var staged sync.Map

// stage plays a script under that many seeds, which vary its timing.
func stage(t *testing.T, name string, seeds uint64, l layout, script func(scene)) {
	if _, already := staged.LoadOrStore(t, true); !already {
		t.Parallel()
	}
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		if *take >= 0 {
			playSeed(t, uint64(*take), l, script)
			return
		}
		for seed := range max(seeds, *takes) {
			playSeed(t, seed, l, script)
		}
	})
}

func playSeed(t *testing.T, seed uint64, l layout, script func(scene)) {
	playSeedAt(t, level.Newest, seed, l, script)
}

func playSeedAt(t *testing.T, at level.Level, seed uint64, l layout, script func(scene)) {
	w := newWorld(seed, steps())
	w.firstLevel = at
	if v := w.play(func() { w.build(l); script(scene{w}) }); v != nil {
		t.Errorf("seed %d: %v", seed, v)
	}
}

func (s scene) require(ok bool, format string, args ...any) {
	if !ok {
		s.fail("test", format, args...)
	}
}

func (s scene) within(limit time.Duration, what string, done func() bool) {
	s.require(s.await(limit, done), "not within %v: %s", limit, what)
}

func (s scene) provisioned(under session.CoreID) *subscriber {
	sub := s.newSubscriber(ground, under)
	s.provision(sub)
	s.finishCalls()
	return sub
}

func (s scene) attached(under session.CoreID) *subscriber {
	sub := s.provisioned(under)
	sub.handset.attach()
	s.servedBy(sub, under, 5*second)
	s.run(second)
	return sub
}

func (s scene) servedBy(sub *subscriber, core session.CoreID, limit time.Duration) {
	h := sub.handset
	s.within(limit, fmt.Sprintf("%v is served by core %d", h, core), func() bool { return h.served && h.stamp.Node.Core() == core })
}

func (s scene) refused(sub *subscriber, cause session.Cause) {
	s.within(5*second, "a refusal because "+cause.String(), func() bool { return sub.handset.refusal == cause })
}

func (s scene) edit(sub *subscriber, ch admin.Change) {
	result := s.change(sub, ch)
	s.finishCalls()
	s.require(result.Outcome == admin.Updated, "%+v: %+v", ch, result)
}

// stageGrant has the subscriber's core stage a grant for a move that is a minute away.
func (s scene) stageGrant(sub *subscriber, to session.CoreID) { s.stageGrantFor(sub, to, time.Minute) }

func (s scene) stageGrantFor(sub *subscriber, to session.CoreID, opensIn time.Duration) {
	s.announce(sub.cover[0].core, to, sub.cell, opensIn, 2*second)
	s.within(5*second, "a grant is staged", func() bool {
		return ask(s.world, s.topology.ServingShard(to, sub.handset.session), admin.Inspect{Session: sub.handset.session}).State == "staged"
	})
	s.run(second)
}

// handOver moves subscribers together, and demands that each goes with a ticket.
func (s scene) handOver(to session.CoreID, subs ...*subscriber) {
	before := s.marks["handed over"]
	for _, sub := range subs {
		s.move(sub, 2*second, to)
	}
	s.run(2 * second)
	s.require(s.marks["handed over"] == before+len(subs), "%d of %d phones were handed over", s.marks["handed over"]-before, len(subs))
}

// loseMessages loses every message between two cores. A cut would not, as the mesh detours.
func (s scene) loseMessages(a, b session.CoreID) {
	s.intercept = func(from, to session.NodeID, _ []byte) bool {
		return from.Core() == a && to.Core() == b || from.Core() == b && to.Core() == a
	}
}

// onPath returns the replica of a shard that a phone's packets prefer.
func (s scene) onPath(shard session.ShardID, a *subscriber) *node {
	return s.nodeByID[shard.Node(a.handset.address.Replicas(s.topology.Replicas(shard)).Of(0))]
}

// hush ends traffic, and waits for what is on its way.
func (s scene) hush(talks ...*talk) {
	for _, t := range talks {
		t.over = true
	}
	s.run(second)
}

// heardBytes counts what got through of the packets sent since a time.
func (s scene) heardBytes(from, to *subscriber, since time.Duration) (bytes uint64) {
	for _, p := range s.packets {
		if p.from == from && p.to == to && p.sentAt >= since {
			bytes += uint64(p.copies * p.bytes)
		}
	}
	return bytes
}

func (s scene) requireEachPacketOnce() {
	s.require(len(s.packets) > 0, "nothing was sent")
	for i, p := range s.packets {
		s.require(p.copies == 1, "packet %d (from a phone: %v, to a phone: %v), sent at %v, was heard %d times", i, p.from != nil, p.to != nil, p.sentAt, p.copies)
	}
}

// requireNoSilence judges a call at both receivers, from its first packet to its last.
func (s scene) requireNoSilence(a, b *subscriber, limit time.Duration) {
	for _, ends := range [][2]*subscriber{{a, b}, {b, a}} {
		var times []time.Duration
		var last time.Duration
		for _, p := range s.packets {
			if p.from != ends[0] || p.to != ends[1] {
				continue
			}
			if last = p.sentAt; len(times) == 0 {
				times = append(times, p.sentAt)
			}
			if p.copies > 0 {
				times = append(times, p.heardAt)
			}
		}
		times = append(times, last)
		slices.Sort(times)
		for i := 1; i < len(times); i++ {
			s.require(times[i]-times[i-1] <= limit, "silence from %v to %v (from a phone: %v)", times[i-1], times[i], ends[0] != nil)
		}
	}
}

// requireExactBills compares the ledger with what the receivers counted.
func (s scene) requireExactBills() {
	s.demandRest()
	for _, sub := range s.subscribers {
		s.require(sub.up.billed == sub.up.taken && sub.down.billed == sub.down.taken,
			"billed %d up and %d down, for %d and %d", sub.up.billed, sub.down.billed, sub.up.taken, sub.down.taken)
	}
}

func (h *handset) count(kind phone.EventKind) (n int) {
	for _, e := range h.events {
		if e.Kind == kind {
			n++
		}
	}
	return n
}
