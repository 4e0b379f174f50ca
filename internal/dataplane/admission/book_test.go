package admission

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

const (
	anchor, plane session.ShardID = 1 << 8, 2 << 8
	replicas                      = 3
	callBytesPerS                 = usualPacketsPerS * (usualPacketBytes + frameOverhead)
)

// caller redials about 2 s after each refusal.
type caller struct {
	place    Place
	speaksAt mono.Time
	refusals int
	bytes    int // of each packet, if not the usual
}

// shard is three books, whose reports take a tick to arrive, and their callers.
type shard struct {
	now     mono.Time
	random  *rand.Rand
	books   [replicas]*Book
	callers []*caller // by session
	post    []func()
	gone    session.NodeID         // by the mesh's verdict
	supply  func(calls int) Supply // of a replica that carries so many
	room    func(replica int) int  // of its link, in calls
	// passes, if it is set, stands for room. It is given the first legs that a replica sends, in whole calls.
	passes func(replica int, sent float64) session.Passage
}

type replica struct {
	*shard
	index int
}

func (r replica) Gone(id session.NodeID) bool     { return id == r.gone }
func (replica) Replicas(session.ShardID) int      { return replicas }
func (replica) Thin(session.ID, bool)             {}
func (replica) TellAge(session.ID, time.Duration) {}
func (r replica) Displace(id session.ID)          { r.refuse(r.callers[id]) }

func (replica) Full(session.NodeID) bool { return false }

func (r replica) Passes(id session.NodeID) (up, down session.Passage) {
	room := r.room(r.index)
	l := r.books[r.index].linkTo(anchor)
	if r.passes != nil && id.Replica() == r.index {
		return up, r.passes(r.index, float64(l.load.Calls)-(1-thinnedShare)*float64(l.thinned))
	}
	if l.load.Calls <= room || id.Replica() != r.index {
		return up, down
	}
	return session.Passage{Queue: session.FullQueue, Drains: l.load.Calls-l.thinned < room, BytesPerS: float64(room * callBytesPerS)}, down
}

func (r replica) Tell(sibling session.NodeID, report *Report) {
	var copied Report
	if err := wire.Decode(wire.Append(nil, report), &copied); err != nil {
		panic(err)
	}
	r.post = append(r.post, func() { r.books[sibling.Replica()].Take(r.now, plane.Node(r.index), &copied) })
}

func newShard() *shard {
	s := &shard{now: mono.Time(time.Hour), random: rand.New(rand.NewPCG(1, 2))}
	s.supply = func(int) Supply { return Supply{} }
	s.room = func(int) int { return Unlimited }
	for i := range s.books {
		s.books[i] = NewBook(plane.Node(i), replica{s, i}, flight.New())
	}
	return s
}

func (s *shard) refuse(c *caller) {
	c.refusals++
	c.speaksAt = s.now.Add(2*time.Second + time.Duration(s.random.Int64N(int64(time.Second))))
}

// dial adds callers, who begin at random over a span.
func (s *shard) dial(count int, over time.Duration) []*caller {
	for range count {
		s.callers = append(s.callers, &caller{place: Place{Session: session.ID(len(s.callers))}, speaksAt: s.now.Add(time.Duration(s.random.Int64N(int64(over))))})
	}
	return s.callers[len(s.callers)-count:]
}

// run gives each call a packet in each tick, which is one each way in 20 ms.
func (s *shard) run(span time.Duration) {
	for end := s.now.Add(span); s.now < end; s.now = s.now.Add(TickEvery) {
		post := s.post
		s.post = nil
		for _, deliver := range post {
			deliver()
		}
		for _, b := range s.books {
			supply := s.supply(b.load.Calls)
			supply.Shards, supply.Replicas = 1, replicas
			b.Tick(s.now, supply)
		}
		for i, c := range s.callers {
			switch {
			case s.now < c.speaksAt:
			case c.place.Held():
				s.books[i%replicas].Carry(s.now, &c.place, Direction(s.now/mono.Time(TickEvery)%2), cmp.Or(c.bytes, usualPacketBytes))
			case s.books[i%replicas].Admit(s.now, &c.place, Arriving, anchor.Node(i%replicas)) == Refused:
				s.refuse(c)
			}
		}
	}
}

func neverRefused(callers []*caller) int {
	return len(slices.DeleteFunc(slices.Clone(callers), func(c *caller) bool { return c.refusals > 0 }))
}

func (s *shard) calls() int {
	return s.books[0].load.Calls + s.books[1].load.Calls + s.books[2].load.Calls
}

func TestEachKindOfLimitGivesABudgetThatHoldsHoweverManyCall(t *testing.T) {
	const budget = 900
	for name, supply := range map[string]func(calls int) Supply{
		"calls":     func(int) Supply { return Supply{Capacity: federation.Capacity{Calls: budget}} },
		"processor": func(int) Supply { return Supply{PacketsPerS: 50_000, Level: triage.SecondLegs} },
		"feeder":    func(int) Supply { return Supply{Capacity: federation.Capacity{FeederMbit: 52}} },
		"radio":     func(int) Supply { return Supply{Capacity: federation.Capacity{RadioMbit: 142}} },
		"datagrams": func(calls int) Supply {
			return Supply{Capacity: federation.Capacity{Datagrams: 10_000}, DatagramsPerS: 20 * float64(calls)}
		},
	} {
		for _, times := range []int{2, 4, 10} {
			t.Run(fmt.Sprint(name, "/", times), func(t *testing.T) {
				s := newShard()
				s.supply = supply
				settled := s.dial(budget/3, time.Second)
				s.run(2 * time.Second)
				more := s.dial(times*budget, time.Second)
				s.run(6 * time.Second)
				if kept := neverRefused(s.callers); neverRefused(settled) < len(settled) || kept < budget*95/100 || s.calls() > budget*105/100 {
					t.Fatalf("it has %d calls, and kept %d whole, %d of them settled", s.calls(), kept, neverRefused(settled))
				}
				for _, c := range more {
					c.speaksAt = mono.Never
				}
				s.run(2 * time.Second)
				later := s.dial(budget/2, TickEvery)
				if s.run(time.Second); neverRefused(later) < len(later) {
					t.Errorf("2 s after the end, it took only %d calls of %d", neverRefused(later), len(later))
				}
			})
		}
	}
}

func TestASurgeThatOutrunsAMeasuredBudgetIsTakenBack(t *testing.T) {
	const budget = 900
	s := newShard()
	settled := s.dial(budget/3, TickEvery)
	s.run(time.Second)
	s.dial(10*budget, TickEvery)
	s.run(300 * time.Millisecond)
	s.supply = func(int) Supply { return Supply{PacketsPerS: 50_000, Level: triage.SecondLegs} }
	s.run(provedAfter + 200*time.Millisecond)
	if neverRefused(settled) < len(settled) || s.calls() < budget*95/100 || s.calls() > budget {
		t.Errorf("%d calls are left, %d of them settled", s.calls(), neverRefused(settled))
	}
}

func TestOnlyAQueueThatReplicasShareEndsCalls(t *testing.T) {
	const calls, room = 900, 150 // for each replica
	for thin, least := range map[int]int{1: calls, replicas: 3 * room * 8 / 10} {
		s := newShard()
		older := s.dial(calls/3, TickEvery)
		s.run(time.Second)
		s.dial(2*calls/3, TickEvery)
		s.run(3 * time.Second)
		s.room = func(replica int) int {
			if replica < thin {
				return room
			}
			return Unlimited
		}
		s.run(2 * time.Second)
		if neverRefused(older) < len(older) || s.calls() < least || thin == replicas && s.calls() > 3*room {
			t.Errorf("with %d thin, %d calls are left, %d of them older", thin, s.calls(), neverRefused(older))
		}
		s.room = func(int) int { return Unlimited }
		if s.run(2 * firstSpan); s.calls() < calls {
			t.Errorf("with room again, it has %d calls", s.calls())
		}
	}
}

// decisions counts what the flight recorders have of calls that did not get or keep their whole places.
func (s *shard) decisions(reason string) (count int) {
	for _, b := range s.books {
		for _, e := range b.recorder.Read(0).Events {
			if e.Kind == flight.Place && e.Reason == reason {
				count += int(e.Count)
			}
		}
	}
	return count
}

func TestOnlyAShortageThatLastsRefusesOrEndsCalls(t *testing.T) {
	for name, begin := range map[string]func(*shard){
		"processor": func(s *shard) {
			s.supply = func(int) Supply { return Supply{PacketsPerS: 20_000, Level: triage.Established} }
		},
		"link": func(s *shard) { s.room = func(int) int { return 100 } },
	} {
		for lasts, proved := range map[time.Duration]bool{500 * time.Millisecond: false, 1200 * time.Millisecond: true} {
			s := newShard()
			supply, room := s.supply, s.room
			s.dial(3000, 5*time.Second)
			s.run(2 * time.Second)
			begin(s)
			s.run(lasts)
			s.supply, s.room = supply, room
			s.run(time.Second)
			hurt := len(s.callers) - neverRefused(s.callers)
			recorded := s.decisions(flight.Displaced) + s.decisions(flight.BudgetSpent) + s.decisions(flight.LinkFull)
			if (hurt > 0) != proved || recorded != hurt {
				t.Errorf("%s for %v: %d calls were refused or ended, and %d recorded", name, lasts, hurt, recorded)
			}
			if slices.ContainsFunc(s.callers, func(c *caller) bool { return c.place.Thinned() }) {
				t.Errorf("%s for %v: a call is still thinned", name, lasts)
			}
		}
	}
}

func TestAProvedBudgetFollowsNoPeakAndGivesUpItsNewestCalls(t *testing.T) {
	const budget = 900
	s, supply := newShard(), Supply{PacketsPerS: 50_000, Level: triage.SecondLegs}
	s.supply = func(int) Supply { return supply }
	settled := s.dial(budget/3, TickEvery)
	s.run(time.Second)
	s.dial(4*budget, time.Second)
	s.run(3 * time.Second)
	supply.PacketsPerS *= 3
	s.run(300 * time.Millisecond)
	supply.PacketsPerS /= 3
	if s.calls() > budget*105/100 {
		t.Errorf("a peak of the measure has let in %d calls", s.calls())
	}
	supply.Level, supply.Unfit = triage.Established, 0.2
	s.run(300 * time.Millisecond)
	if neverRefused(settled) < len(settled) || s.calls() > budget*85/100 || s.calls() < budget*75/100 {
		t.Errorf("%d calls are left, %d of them settled", s.calls(), neverRefused(settled))
	}
}

func TestCallsThatFitWhileNoNodeIsDeadAreNotRefused(t *testing.T) {
	s := newShard()
	s.supply = func(int) Supply { return Supply{PacketsPerS: 50_000, Level: triage.SecondLegs} } // a budget of 900
	s.dial(1300, time.Second)
	s.run(4 * time.Second)
	if neverRefused(s.callers) < len(s.callers) {
		t.Errorf("only %d were kept", neverRefused(s.callers))
	}
}

func TestAQueueThatLastsAtOneNodeDefersNoLonger(t *testing.T) {
	s := newShard()
	s.dial(300, TickEvery)
	s.run(time.Second)
	s.room = func(replica int) int { return 10 + 1000*replica }
	for _, want := range []Verdict{Deferred, Admitted} {
		s.run(provedAfter * 3 / 4)
		if got := s.books[0].Admit(s.now, &Place{}, Reserving, anchor.Node(0)); got != want {
			t.Errorf("the verdict is %d, and should be %d", got, want)
		}
	}
}
