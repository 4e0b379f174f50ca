package triage

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	start  = mono.Time(time.Hour)
	ms     = time.Millisecond
	farEnd = session.Address(0xc0000201)
)

func packet(from, to session.Address, class frame.Class) *frame.Packet {
	return &frame.Packet{Source: from, Destination: to, Class: class, Number: 1, Bytes: []byte{0}}
}

func TestDataGoesFirstThenSecondLegsThenNewCallsAndNeverANote(t *testing.T) {
	for a := range session.Address(1000) {
		voice, dialling := packet(a, farEnd, frame.Voice), packet(a, farEnd, frame.Voice)
		dialling.MarkUnproved()
		ranks := []Level{RankOf(packet(a, farEnd, frame.Data), 0), RankOf(voice, 1), RankOf(dialling, 0), RankOf(voice, 0)}
		for i, end := range []Level{SecondLegs, NewCalls, Established, unshed} {
			if ranks[i] >= end || i+1 < len(ranks) && ranks[i+1] < end {
				t.Fatalf("the ranks of %v are %v", a, ranks)
			}
		}
		if RankOf(packet(farEnd, a, frame.Voice), 0) != RankOf(voice, 0) {
			t.Fatalf("the two directions of %v rank apart", a)
		}
	}
	note := frame.PackNote(nil, 1, farEnd, 0, &frame.Full{})
	if highest.Sheds(&note, 1) || Late(&note, 1, time.Hour) {
		t.Error("a note is shed")
	}
}

func TestALateSecondCopyIsDroppedFirstAndAFirstCopyLast(t *testing.T) {
	limit := func(class frame.Class, l session.Leg) (waited time.Duration) {
		for !Late(packet(1, farEnd, class), l, waited) {
			waited += ms
		}
		return waited
	}
	second, data, first := limit(frame.Voice, 1), limit(frame.Data, 0), limit(frame.Voice, 0)
	if second >= data || data >= first || first > LateAfter+ms {
		t.Errorf("a second copy is dropped after %v, data after %v, and a first copy after %v", second, data, first)
	}
}

// caller is one direction of a call, at its origin and at its receiver.
type caller struct {
	Call
	address          session.Address
	heardAt          mono.Time
	dropped, refused bool
}

type queued struct {
	by     *caller
	packet frame.Packet
	leg    session.Leg
	at     mono.Time
}

// hop is a process that can carry limit calls by both legs. Origins learn its level a round trip late.
type hop struct {
	Governor
	gauge   Gauge
	now     mono.Time
	random  *rand.Rand
	callers []*caller
	queue   []queued
	levels  []Level // one for each millisecond
	stalled bool
	// What the senders hold while they are stalled. They then send it at three times the rate that the hop can carry.
	sendersStalled bool
	unsent         []queued
	// speed is the share of its usual work that it gets done just now, unless it is zero.
	speed float64
	debt  time.Duration
}

const (
	limit     = 1000
	carryCost = 20 * ms / (2 * limit)
	dropCost  = carryCost / 6
	roundTrip = 50
)

func newHop() *hop {
	return &hop{now: start, random: rand.New(rand.NewPCG(1, 2)), levels: make([]Level, roundTrip)}
}

// join adds calls, which are established if they come by a handover.
func (h *hop) join(calls int, established bool) []*caller {
	for range calls {
		c := &caller{address: session.Address(len(h.callers) + 1)}
		if established {
			c.spokeAt, c.heardAt = h.now, h.now
		}
		h.callers = append(h.callers, c)
	}
	return h.callers[len(h.callers)-calls:]
}

func (h *hop) speak(c *caller) {
	if c.heardAt != 0 && h.now.Sub(c.heardAt) > 300*ms {
		c.dropped = true
	}
	if c.Held(h.now) {
		return
	}
	p, level := packet(c.address, farEnd, frame.Voice), h.levels[len(h.levels)-roundTrip]
	c.Speak(h.now, p)
	for leg := range session.Leg(session.Legs) {
		if !level.Sheds(p, leg) {
			h.unsent = append(h.unsent, queued{by: c, packet: *p, leg: leg})
		}
	}
	if level.Sheds(p, 0) && c.Refused(h.now, RedialAfter/2+time.Duration(h.random.Int64N(int64(RedialAfter)))) {
		c.refused = true
	}
}

func (h *hop) send() {
	if h.sendersStalled {
		return
	}
	n := min(len(h.unsent), max(int(3*ms/carryCost), len(h.callers)/8))
	for _, q := range h.unsent[:n] {
		q.at = h.now
		h.queue = append(h.queue, q)
	}
	h.unsent = h.unsent[n:]
}

func (h *hop) turn() {
	var waited time.Duration
	if len(h.queue) > 0 {
		waited = h.now.Sub(h.queue[0].at)
	}
	read, late, unread, shed, level := 0, 0, 0, 0, h.Level()
	for h.debt = max(h.debt, 0) - time.Duration(cmp.Or(h.speed, 1)*float64(ms)); h.debt < 0 && read < len(h.queue); read++ {
		q := &h.queue[read]
		switch h.debt += dropCost; {
		case Hopeless(h.now.Sub(q.at)):
			late, unread = late+1, unread+1
		case level.Sheds(&q.packet, q.leg):
			shed++
		case Late(&q.packet, q.leg, h.now.Sub(q.at)):
			late++
		default:
			h.debt, q.by.heardAt = h.debt+carryCost-dropCost, h.now
		}
	}
	h.queue = h.queue[read:]
	h.gauge.Turned(&h.Governor, h.now, Turn{Queue: waited, Spare: -h.debt, Packets: read, Late: late, Unread: unread, Shed: shed})
}

func (h *hop) run(d time.Duration) {
	for range d / ms {
		h.now = h.now.Add(ms)
		for i := len(h.levels) % 20; i < len(h.callers); i += 20 {
			h.speak(h.callers[i])
		}
		h.send()
		if !h.stalled {
			h.turn()
		}
		h.levels = append(h.levels, h.Level())
	}
}

func count(callers []*caller, holds func(*caller) bool) (n int) {
	for _, c := range callers {
		if holds(c) {
			n++
		}
	}
	return n
}

func (h *hop) whole(c *caller) bool { return !c.dropped && h.now.Sub(c.heardAt) < 300*ms }

func TestAnOverloadedHopKeepsAsManyCallsAsItCanCarry(t *testing.T) {
	for _, times := range []int{2, 5} {
		for _, over := range []time.Duration{0, 2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprintf("%d times its limit, over %v", times, over), func(t *testing.T) {
				h := newHop()
				for range 100 {
					h.join(times*limit/100, true)
					h.run(over / 100)
				}
				h.run(8 * time.Second)
				kept := count(h.callers, h.whole)
				least := 2 * limit * 9 / 10  // by one leg it can carry twice its limit
				if times == 5 && over == 0 { // until the senders have heard, dropping takes nearly all of its time
					least = limit
				}
				if t.Logf("%d calls are whole", kept); kept < least {
					t.Errorf("that is fewer than %d", least)
				}
				h.callers = h.callers[:limit/2]
				if h.run(time.Second); h.Level() != 0 {
					t.Errorf("a second after the load has gone its level is %d", h.Level())
				}
				if h.run(3 * time.Second); h.Level() != 0 || count(h.callers, func(c *caller) bool { return h.now.Sub(c.heardAt) > 40*ms }) > 0 {
					t.Errorf("with room again its level is %d, or some calls have not come back", h.Level())
				}
			})
		}
	}
}

// unevenStorm hands over so many calls in 8 s, to a hop whose host and control loop take most of its time now and then.
// It returns how many stay whole. A call that arrives behind a long queue has waited for it twice, and drops.
func unevenStorm(seed uint64, calls int) int {
	h := newHop()
	h.random = rand.New(rand.NewPCG(seed, 2))
	h.join(limit/2, true)
	h.run(time.Second)
	for step := range 240 {
		if step%3 == 0 {
			h.speed = []float64{0.3, 0.6, 1, 1.2, 1.4, 1.5}[h.random.IntN(6)]
		}
		if step < 200 {
			for _, c := range h.join(calls/200, true) {
				c.dropped = len(h.queue) > 0 && h.now.Sub(h.queue[0].at) > 125*ms
			}
		}
		h.run(40 * ms)
	}
	return count(h.callers, h.whole)
}

func TestAnUnevenHopKeepsMostOfTheCallsThatItCanCarry(t *testing.T) {
	const seeds = 6
	var fitting, tooMany int
	for seed := range uint64(seeds) {
		fitting, tooMany = fitting+unevenStorm(seed, limit), tooMany+unevenStorm(seed, 3*limit)
	}
	if fitting/seeds < limit*3/2*95/100 || tooMany/seeds < 2*limit*3/4 {
		t.Errorf("it keeps %d of %d calls, and %d of %d", fitting/seeds, limit*3/2, tooMany/seeds, limit*7/2)
	}
}

func TestAFloodOfNewCallsDropsNoEstablishedOne(t *testing.T) {
	h := newHop()
	established := h.join(limit*3/4, true)
	h.run(time.Second)
	dialling := h.join(4*limit, false)
	h.run(20 * time.Second)
	carried := count(dialling, func(c *caller) bool { return h.now.Sub(c.heardAt) < 40*ms && h.now.Sub(c.provedAt) > 5*time.Second })
	if kept := count(established, h.whole); kept != len(established) || carried < limit/2 {
		t.Errorf("%d of %d established calls are whole, and %d new ones have lasted 5 s", kept, len(established), carried)
	}
	counters := map[string]uint64{}
	if h.Counters(counters); counters["refusing_calls_milliseconds"] < 5000 || counters["overloaded_milliseconds"] < counters["refusing_calls_milliseconds"] {
		t.Errorf("its counters are %v", counters)
	}
}

func TestAStallRefusesNoCall(t *testing.T) {
	for _, stall := range []time.Duration{30 * ms, 100 * ms, time.Second} {
		h := newHop()
		h.join(limit*3/4, false)
		h.run(200 * ms)
		h.stalled = true
		h.run(stall)
		h.stalled = false
		h.run(time.Second)
		if refused := count(h.callers, func(c *caller) bool { return c.refused }); refused > 0 || h.Level() != 0 {
			t.Errorf("after a stall of %v, %d calls are refused and the level is %d", stall, refused, h.Level())
		}
	}
}

func TestStallsShedNoCallAndTakeSecondLegsForLessThanOneLasts(t *testing.T) {
	for _, c := range []struct {
		calls, times int
		stall, gap   time.Duration
	}{
		{limit * 9 / 10, 1, 100 * ms, time.Second},
		{limit * 17 / 20, 1, 150 * ms, 2 * time.Second},
		{limit * 3 / 4, 20, 30 * ms, 100 * ms},
		{limit * 3 / 4, 6, 80 * ms, 300 * ms},
		{limit * 3 / 4, 3, 50 * ms, 20 * ms},
		{limit / 2, 20, 45 * ms, 55 * ms},
	} {
		for _, senders := range []bool{false, true} {
			h := newHop()
			h.join(c.calls, true)
			h.run(2 * time.Second)
			for range c.times {
				h.stalled, h.sendersStalled = !senders, senders
				h.run(c.stall)
				h.stalled, h.sendersStalled = false, false
				h.run(c.gap)
			}
			highest, shedding := slices.Max(h.levels), ms*time.Duration(len(slices.DeleteFunc(h.levels, func(l Level) bool { return l <= SecondLegs })))
			if highest > Established || shedding > c.stall || count(h.callers, h.whole) != c.calls {
				t.Errorf("%+v, of the senders %v: the level was up to %d for %v, and %d calls are whole", c, senders, highest, shedding, count(h.callers, h.whole))
			}
		}
	}
}

// Its host takes half of its time, so it has room for one leg of each call and no more.
func TestAHopThatKeepsStallingShedsNoCall(t *testing.T) {
	h := newHop()
	h.join(limit*9/10, true)
	for range 60 {
		h.stalled = !h.stalled
		h.run(50 * ms)
	}
	if highest := slices.Max(h.levels); highest <= SecondLegs || highest > Established || count(h.callers, h.whole) != len(h.callers) {
		t.Errorf("the level was %d, and %d calls are whole", highest, count(h.callers, h.whole))
	}
	if h.run(2 * time.Second); h.Level() != 0 {
		t.Errorf("2 s after the last stall the level is %d", h.Level())
	}
}

func TestNoLevelOutlastsAnOverloadHoweverLittleTimeIsSpare(t *testing.T) {
	for _, percent := range []int{80, 88, 94} {
		h := newHop()
		h.join(limit*percent/100, true)
		h.run(time.Second)
		h.join(2*limit, true)
		h.run(time.Second)
		h.callers = h.callers[:limit*percent/100]
		if h.run(2 * time.Second); h.Level() != 0 {
			t.Errorf("at %d%% of its limit, the level is %d after 2 s", percent, h.Level())
		}
	}
}

// Its standing is the call's own, so a replica that has never seen it, or hears only one direction, takes it as established.
func TestACallStaysEstablishedThroughPausesAndBriefRefusals(t *testing.T) {
	var c Call
	unproved := func(after time.Duration) bool {
		p := packet(1, farEnd, frame.Voice)
		c.Speak(start.Add(after), p)
		return p.Unproved()
	}
	if !unproved(0) || unproved(provedAfter) || unproved(30*time.Second) {
		t.Fatal("a call is not new at first, or not established later")
	}
	if c.Refused(start.Add(30*time.Second), RedialAfter) || c.Refused(start.Add(31*time.Second), RedialAfter) || unproved(32*time.Second) {
		t.Error("two refusals a second apart have cost it its standing")
	}
	if !unproved(33*time.Second + overAfter) {
		t.Error("the next call is not new")
	}
}

// Another program has most of its processor. Shedding so few calls would free next to nothing.
func TestAStarvedHopWithFewCallsShedsNone(t *testing.T) {
	for _, stall := range []time.Duration{20 * ms, 50 * ms, 100 * ms, 200 * ms} {
		for _, share := range []time.Duration{2, 5, 10, 20} {
			h := newHop()
			h.join(limit/4, true)
			for range 2 * time.Second / stall {
				h.stalled = true
				h.run(stall)
				h.stalled = false
				h.run(stall / share)
			}
			if refused := count(h.callers, func(c *caller) bool { return c.refused }); refused > 0 {
				t.Errorf("stalled for %v and running for %v in turn, it sheds %d calls", stall, stall/share, refused)
			}
		}
	}
}
