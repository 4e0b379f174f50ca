package pair_test

import (
	"flag"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/pair"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/records"
	"baton/internal/network/witness"
)

var schedules = flag.Uint64("schedules", 300, "how many schedules of faults are played against a pair and against one member")

// longestBurst is how long the faults of one burst last in all.
const longestBurst = 12 * time.Second

// single is an edge of one member, with one session.
type single struct {
	seat, memory records.Heap
	store        *records.Store
}

func (s *single) start() {
	s.store = records.Open(&s.memory)
	pair.Single(&s.seat, s.store)
}

func (s *single) hasSession() bool { return s.store.Get(ues, 1) != nil }

// contest plays one schedule against both. The single member has every fault of whichever member of the pair has the edge.
type contest struct {
	*toy
	single single

	claimed    map[*pairtest.Machine]bool // the witnesses may have given it its pairing
	pairing    witness.PairingID
	witnesses  []int
	pairedAt   mono.Time
	rebootedAt [pairtest.Witnesses]mono.Time
	standbyAt  mono.Time // when the member that stands by last rebooted
	forgotten  bool      // all who could know whether the mirror took over have lost their memory
}

// Each burst has up to six overlapping faults of 50 ms to 12 s. The toy checks throughout that no turn which has left is lost or forked.
func TestAPairKeepsWhatOneMemberKeeps(t *testing.T) {
	var compared, onlyPair, forgotten atomic.Int64
	t.Cleanup(func() {
		t.Logf("one member kept its session in %d schedules, of which the pair lost %d to its limit; the pair alone kept it in %d", compared.Load(), forgotten.Load(), onlyPair.Load())
	})
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &contest{toy: newToyOf(t, seed, 20*ms, 50), claimed: map[*pairtest.Machine]bool{}}
			c.single.start()
			c.single.store.Put(ues, 1, []byte("a session"))
			c.single.store.Commit()
			c.awaitPair(time.Second)
			c.watch()
			for bursts := 0; bursts < 2 && len(c.lineages) == 1; bursts++ {
				c.burst()
				c.awaitPair(pair.GiveUpAfter + 5*time.Second)
			}
			switch kept := len(c.lineages) == 1; {
			case c.single.hasSession() && !kept && !c.forgotten:
				t.Fatal("the pair has lost its records, and one member has not")
			case c.single.hasSession():
				if compared.Add(1); !kept {
					forgotten.Add(1)
				}
			case kept:
				onlyPair.Add(1)
			}
		})
	}
}

func (c *contest) burst() {
	var end time.Duration
	span := c.between(50*ms, longestBurst/2)
	for range 1 + c.random.IntN(6) {
		at := time.Duration(c.random.Int64N(int64(span)))
		lasts := c.between(50*ms, longestBurst-at)
		c.After(at, func() { c.strike(lasts) })
		end = max(end, at+lasts)
	}
	c.run(end + ms)
}

// between returns each order of magnitude as often.
func (c *contest) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), c.random.Float64()))
}

func (c *contest) strike(d time.Duration) {
	m, first, count := c.Machines[c.random.IntN(2)], c.random.IntN(pairtest.Witnesses), 1+c.random.IntN(pairtest.Witnesses)
	c.note()
	hasEdge := m.Served() || c.claimed[m]
	witnesses := func(strike func(i int)) {
		for i := range count {
			strike((first + i) % pairtest.Witnesses)
		}
	}
	switch c.random.IntN(16) {
	case 0, 1:
		if m.Die(d); hasEdge {
			c.single.seat, c.single.memory = nil, nil
			c.single.start()
		} else {
			c.standbyAt = c.now
		}
		c.claimed[m] = false
	case 2, 3:
		if []func(time.Duration){m.Kill, m.Stop}[c.random.IntN(2)](d); hasEdge {
			c.single.start()
		}
	case 4, 5:
		m.Pause(d)
	case 6:
		m.Cut(d)
	case 7:
		m.Yield()
	case 8:
		c.Split(d)
	case 9:
		[]func(time.Duration){m.Deafen, m.CutFromWitnesses, m.Unplug}[c.random.IntN(3)](d)
	case 10, 11:
		m.Lose(0.9*c.random.Float64(), d)
	case 12:
		witnesses(func(i int) { c.PauseWitness(i, d) })
	case 13:
		witnesses(func(i int) { c.CutWitness(i, d) })
	case 14:
		witnesses(func(i int) { c.CutWitness(i, d); c.RestartWitness(i) })
	default:
		witnesses(func(i int) { c.CutWitness(i, d); c.RebootWitness(i); c.rebootedAt[i] = c.now })
	}
}

func (c *contest) watch() {
	c.note()
	c.After(5*ms, c.watch)
}

// note follows the pairing. Its limit is a standby that has rebooted beside most of its witnesses: nobody is left who could tell the other
// member that it was not replaced. A pairing may be made with a witness that has just rebooted.
func (c *contest) note() {
	const lately = 700 * ms
	for _, m := range c.Machines {
		if m.Member() == nil {
			continue
		}
		id, witnesses := m.Member().Pairing()
		c.claimed[m] = id != 0 && (m.Member().Claims() || c.claimed[m] && id == c.pairing)
		if m.Served() && id != c.pairing && (id != 0 || m.Role() == pair.Alone) {
			c.pairing, c.witnesses, c.pairedAt = id, witnesses, c.now
		}
	}
	rebooted := 0
	for _, i := range c.witnesses {
		if c.rebootedAt[i] != 0 && c.rebootedAt[i] > c.pairedAt.Add(-lately) {
			rebooted++
		}
	}
	c.forgotten = c.forgotten || 2*rebooted > len(c.witnesses) && c.standbyAt > c.pairedAt.Add(-20*ms)
}
