package pair_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/pair"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/records"
)

const ms = time.Millisecond

var (
	seeds = flag.Uint64("seeds", 20, "how many seeds each test of chaos plays")
	steps = flag.Bool("steps", false, "log each fault and change of role")
)

// The toy edge's records. Each turn changes some UEs, and counts and sends one packet.
const (
	ues  = records.ProxyUE
	head = records.Checkpoint // its lineage, its turns, a digest of its UEs, and when that was
)

// toy is a pairtest.Loop that checks what a pair promises any edge.
type toy struct {
	*testing.T
	*pairtest.Pair
	random *rand.Rand
	now    mono.Time
	agenda []event

	loops    map[*pairtest.Machine]*loop
	lineages []*lineage
	sentAt   mono.Time
	silence  time.Duration // the longest
}

type event struct {
	at mono.Time
	do func()
}

// lineage is an edge from one beginning with no records.
type lineage struct {
	sent       map[uint64]uint64 // by the number of a turn that has left: its digest
	leftAt     map[uint64]mono.Time
	last       uint64
	unbilled   int // packets that left, and were taken back
	successors int
}

type loop struct {
	*pairtest.Machine
	state
	runs bool
}

type state struct {
	Lineage, Turns, Digest uint64
	At                     records.Time
	World                  mono.Time
}

func newToy(t *testing.T, seed uint64) *toy {
	y := &toy{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: mono.Time(time.Second), loops: map[*pairtest.Machine]*loop{}}
	y.Pair = pairtest.New(y, seed, [2]time.Duration{time.Hour, 77 * time.Second}, y, t.Fatalf)
	if *steps {
		y.Pair.Log = t.Logf
	}
	var turns func()
	turns = func() {
		for _, m := range y.Machines {
			if l := y.loops[m]; l != nil && l.runs {
				y.turn(l)
			}
		}
		y.After(2*ms, turns)
	}
	turns()
	return y
}

func (y *toy) Now() mono.Time { return y.now }

func (y *toy) After(d time.Duration, f func()) {
	at := y.now.Add(d)
	i, _ := slices.BinarySearchFunc(y.agenda, at+1, func(e event, at mono.Time) int { return cmp.Compare(e.at, at) })
	y.agenda = slices.Insert(y.agenda, i, event{at, f})
}

func (y *toy) run(d time.Duration) {
	end := y.now.Add(d)
	for y.agenda[0].at <= end {
		e := y.agenda[0]
		y.agenda, y.now = y.agenda[1:], e.at
		e.do()
	}
	y.now = end
}

func (y *toy) awaitPair(limit time.Duration) (active, mirror *pairtest.Machine) {
	y.Helper()
	for end := y.now.Add(limit); active == nil; active, mirror = y.Paired() {
		if y.run(ms); y.now > end {
			y.Fatalf("after %v the members are %v and %v", limit, y.Machines[0].Role(), y.Machines[1].Role())
		}
	}
	return active, mirror
}

func digestOf(id uint64, record []byte) uint64 {
	if record == nil {
		return 0
	}
	h := fnv.New64a()
	h.Write(binary.AppendUvarint(slices.Clone(record), id))
	return h.Sum64()
}

func (y *toy) Wake(*pairtest.Machine) {}

func (y *toy) Runs(m *pairtest.Machine, runs bool) {
	l, other := y.loops[m], y.loops[y.Machines[1-slices.Index(y.Machines[:], m)]]
	if l.runs = runs; runs && other != nil && other.runs && other.Lineage == l.Lineage {
		y.Fatal("both members serve")
	}
}

func (y *toy) Begin(m *pairtest.Machine, unsent []pairtest.Output) {
	l := &loop{Machine: m}
	y.loops[m] = l
	if _, err := binary.Decode(m.Store.Get(head, 0), binary.LittleEndian, &l.state); err != nil {
		l.Lineage, y.lineages = uint64(len(y.lineages)), append(y.lineages, &lineage{sent: map[uint64]uint64{}, leftAt: map[uint64]mono.Time{}})
		for range 4000 { // so that a copy takes some turns
			y.change(l)
		}
		y.keep(l)
		m.Store.Commit()
		return
	}
	var digest uint64
	for id, record := range m.Store.All(ues) {
		digest ^= digestOf(id, record)
	}
	line, age := y.lineages[l.Lineage], m.Now().Sub(m.Store.Clock().Recall(l.At))
	if digest != l.Digest || l.Turns < line.last || l.Turns == line.last && line.last > 0 && line.sent[l.Turns] != digest {
		y.Fatalf("%v goes on from turn %d, which is torn, or is not the last to have left: that was %d", m, l.Turns, line.last)
	}
	if wrong := y.now.Sub(l.World) - age; wrong < 0 || wrong > time.Duration(line.successors+1)*(ms+y.LateBy) {
		y.Fatalf("%v takes a time for %v later than it was", m, wrong)
	}
	line.successors++
	y.takeBack(l, line, unsent)
}

// takeBack demands that every packet that is counted has left, or is among those that the successor is told to doubt.
func (y *toy) takeBack(l *loop, line *lineage, unsent []pairtest.Output) {
	for _, o := range unsent {
		l.Store.Put(records.Unsent, binary.BigEndian.Uint64(o.Deliveries), nil)
	}
	for turn, packet := range l.Store.All(records.Deliveries) {
		number := binary.BigEndian.Uint64(packet)
		if _, left := line.sent[number]; left {
			line.unbilled++
			if early := line.leftAt[line.last].Sub(line.leftAt[number]); early > 45*ms { // a limit (bug 2422)
				y.Fatalf("%v takes back packet %d, which left %v before the last", l, number, early)
			}
		}
		l.Store.Put(records.Unsent, number, nil)
		l.Store.Delete(records.Deliveries, turn)
	}
	l.Store.Commit()
	for number := uint64(1); number <= l.Turns; number++ {
		if _, left := line.sent[number]; !left && l.Store.Get(records.Unsent, number) == nil {
			y.Fatalf("%v bills packet %d of %d, which never left", l, number, l.Turns)
		}
	}
}

func (y *toy) change(l *loop) {
	id := uint64(y.random.IntN(1 + y.random.IntN(1000)))
	record := slices.Clone(l.Store.Get(ues, id))
	l.Digest ^= digestOf(id, record)
	switch {
	case y.random.IntN(10) == 0:
		l.Store.Delete(ues, id)
		return
	case len(record) > 0 && y.random.IntN(4) > 0:
		record[y.random.IntN(len(record))] += byte(y.random.IntN(256))
		record = append(record[:len(record)-y.random.IntN(2)], make([]byte, y.random.IntN(2))...)
	default:
		record = bytes.Repeat([]byte{byte(y.random.IntN(256))}, y.random.IntN(1+y.random.IntN(3000)))
	}
	l.Store.Put(ues, id, record)
	l.Digest ^= digestOf(id, l.Store.Get(ues, id))
}

func (y *toy) keep(l *loop) {
	l.At, l.World = l.Store.Clock().Keep(l.Now()), y.now
	record, _ := binary.Append(nil, binary.LittleEndian, &l.state) // it has a fixed size
	l.Store.Put(head, 0, record)
}

func (y *toy) turn(l *loop) {
	for range y.random.IntN(4) {
		y.change(l)
	}
	l.Turns++
	y.keep(l)
	line, is := y.lineages[l.Lineage], l.state
	l.Commit(pairtest.Output{Deliveries: binary.BigEndian.AppendUint64(nil, is.Turns), N3: func() {
		if is.Turns <= line.last {
			y.Fatalf("%v sends turn %d after turn %d has left", l, is.Turns, line.last)
		}
		line.sent[is.Turns], line.leftAt[is.Turns], line.last = is.Digest, y.now, is.Turns
		y.silence, y.sentAt = max(y.silence, y.now.Sub(y.sentAt)), y.now
	}})
}

// requireUnharmed demands one lineage, no long silence, and that each successor has left one turn unbilled at most.
func (y *toy) requireUnharmed(silence time.Duration) {
	y.Helper()
	if line := y.lineages[0]; len(y.lineages) != 1 || max(y.silence, y.now.Sub(y.sentAt)) > silence || line.unbilled > line.successors {
		y.Fatalf("it began %d times, was silent for %v, and has left %d turns unbilled in %d successions", len(y.lineages), y.silence, line.unbilled, line.successors)
	}
}

func settledToy(t *testing.T, seed uint64) *toy {
	y := newToy(t, seed)
	y.awaitPair(100 * ms)
	y.run(pairtest.Settled)
	y.silence = 0
	return y
}

// A limit. A mirror that has stalled answers for many turns at once, and word of their leaving is lost. takeBack holds the bound.
func TestMembersThatAreCutApartLeaveOnlyTheirLastTurnsUnbilled(t *testing.T) {
	y := settledToy(t, 1)
	active, mirror := y.awaitPair(ms)
	mirror.Pause(20 * ms)
	y.run(20*ms + 20*time.Microsecond)
	mirror.Deafen(10 * ms)
	y.run(5 * ms)
	active.Die(time.Hour)
	y.run(pairtest.Settled)
	if line := y.lineages[0]; line.successors != 1 || line.unbilled < 2 {
		t.Errorf("%d successors have left %d turns unbilled", line.successors, line.unbilled)
	}
}

// Bug 2522. The witnesses grant the mirror's claim. It releases the pairing before it hears so, and that word is late.
func TestAMemberThatLosesItsClaimGoesOnIfTheWinnerHasReleasedThePairing(t *testing.T) {
	y := settledToy(t, 1)
	active, mirror := y.awaitPair(ms)
	active.Pause(70 * ms)
	mirror.Deafen(65 * ms)
	y.run(64 * ms)
	mirror.CutFromWitnesses(100 * ms)
	y.run(6*ms + 30*time.Microsecond)
	y.Split(100 * ms)
	y.run(90 * ms)
	if mirror.Role() != pair.Copying {
		t.Fatalf("the mirror is %v", mirror.Role())
	}
	y.run(pairtest.Settled)
	y.awaitPair(time.Second)
	y.requireUnharmed(200 * ms)
}

func TestAPairOutlivesEachFaultAtEachStepOfATurn(t *testing.T) {
	for _, fault := range pairtest.Faults {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			y := settledToy(t, 1)
			for skip := range 7 {
				active, mirror := y.awaitPair(ms)
				y.OnStep = func(*pairtest.Machine) {
					if skip--; skip < 0 {
						y.OnStep = nil
						fault.Cause(y.Pair, active, mirror)
					}
				}
				y.run(pairtest.Settled)
				y.requireUnharmed(pair.MirrorPatience + 10*ms)
			}
		})
	}
}

func TestAYieldLeavesNothingUnbilledAndIsNotHeard(t *testing.T) {
	y := settledToy(t, 2)
	for range 5 {
		active, _ := y.awaitPair(100 * ms)
		active.Yield()
		y.run(100 * ms)
	}
	if y.requireUnharmed(5 * ms); y.lineages[0].unbilled != 0 || y.lineages[0].successors != 5 {
		t.Errorf("%+v", y.lineages[0])
	}
}

// Fault 2140.
func TestAYieldThatNoWitnessCanGrantIsARestartInPlace(t *testing.T) {
	y := settledToy(t, 2)
	active, _ := y.awaitPair(ms)
	for i := range pairtest.Witnesses {
		y.RestartWitness(i)
	}
	active.Yield()
	y.run(time.Second)
	y.requireUnharmed(120 * ms)
}

func TestAMirrorThatWasOnlyLateNeedsNoNewCopy(t *testing.T) {
	y := settledToy(t, 3)
	active, mirror := y.awaitPair(ms)
	mirror.Pause(time.Second)
	y.run(1100 * ms)
	y.awaitPair(ms)
	counts := map[string]uint64{}
	active.Counters(counts)
	active.Die(time.Hour)
	y.run(100 * ms)
	if y.requireUnharmed(60 * ms); counts["edge_copies"] != 1 {
		t.Error(counts)
	}
}

// With two witnesses away the third is enough, and with none the edge goes on with no mirror.
func TestWitnessesThatGoAwayStopNoEdge(t *testing.T) {
	y := settledToy(t, 4)
	y.CutWitness(0, time.Hour)
	y.CutWitness(1, time.Hour)
	y.run(time.Second)
	active, _ := y.awaitPair(ms)
	active.Die(100 * ms)
	y.run(time.Second)
	_, mirror := y.awaitPair(ms)
	y.CutWitness(2, time.Hour)
	y.run(time.Second)
	mirror.Die(time.Hour)
	y.run(time.Second)
	y.requireUnharmed(60 * ms)
}

func TestAnEmptyMemberBeginsOnlyOnceTheOtherIsSurelyAway(t *testing.T) {
	y := settledToy(t, 5)
	_, mirror := y.awaitPair(ms)
	y.Split(10 * time.Second)
	mirror.Die(ms)
	y.run(11 * time.Second)
	y.requireUnharmed(60 * ms)

	active, mirror := y.awaitPair(ms)
	active.Die(time.Hour)
	mirror.Die(ms)
	if y.run(2200 * ms); mirror.Role() != pair.Alone || len(y.lineages) != 2 {
		t.Errorf("the one that is left is %v", mirror.Role())
	}
}

// Fault 2405.
func TestTheMirrorTakesOverFromAMemberThatIsDeafOrHasLostItsCore(t *testing.T) {
	for name, strand := range map[string]func(*pairtest.Machine, time.Duration){"deaf": (*pairtest.Machine).Deafen, "no core": (*pairtest.Machine).CutFromWitnesses} {
		t.Run(name, func(t *testing.T) {
			y := settledToy(t, 7)
			for _, strandsMirror := range []bool{false, true} {
				stranded, other := y.awaitPair(ms)
				if strandsMirror {
					stranded, other = other, stranded
				}
				strand(stranded, 2*time.Second)
				if y.run(time.Second); other.Role() != pair.Alone {
					t.Fatalf("the stranded member is %v, and the other %v", stranded.Role(), other.Role())
				}
				y.run(2 * time.Second)
			}
			y.requireUnharmed(2*pair.MirrorPatience + 10*ms)
		})
	}
}

// Fault 2426.
func TestTheMirrorTakesOverWithinHalfACallsPatienceFromAMemberThatHasLostItsCore(t *testing.T) {
	y := settledToy(t, 7)
	for phase := range time.Duration(10) {
		active, mirror := y.awaitPair(ms)
		y.run(300*ms + phase*3*ms)
		active.CutFromWitnesses(time.Second)
		if y.run(140 * ms); mirror.Role() != pair.Alone {
			t.Fatalf("the active member is %v, and its mirror %v", active.Role(), mirror.Role())
		}
		y.run(2 * time.Second)
	}
}

func TestNobodyTakesOverWhenBothMembersLoseTheirCoreForAMoment(t *testing.T) {
	y := settledToy(t, 7)
	active, mirror := y.awaitPair(ms)
	for away := 10 * ms; away < 400*ms; away += 7 * ms {
		active.CutFromWitnesses(away)
		mirror.CutFromWitnesses(away)
		for range (away + 200*ms) / ms {
			if y.run(ms); active.Role() != pair.Active {
				t.Fatalf("with its core away for %v, the active member is %v", away, active.Role())
			}
		}
	}
}

// Faults 2400 and 2406.
func TestAMemberThatReturnsWithOldRecordsRefusesNothingAndGivesWay(t *testing.T) {
	const away = 5 * time.Second
	for name, leave := range map[string]func(*pairtest.Machine, time.Duration){"stopped": (*pairtest.Machine).Kill, "paused": (*pairtest.Machine).Pause, "cut off": (*pairtest.Machine).Cut} {
		t.Run(name, func(t *testing.T) {
			y := settledToy(t, 6)
			first, _ := y.awaitPair(ms)
			first.Yield()
			y.run(100 * ms)
			old, other := y.awaitPair(ms)
			other.Die(4 * time.Second)
			if y.run(3 * time.Second); !old.IsSure() {
				t.Error("alone with its witnesses, it is in doubt")
			}
			leave(old, away)
			for i := range pairtest.Witnesses {
				y.RestartWitness(i)
			}
			if y.run(away); len(y.lineages) != 2 || old.Role() != pair.Alone || old.IsSure() || !other.IsSure() {
				t.Fatalf("after %d beginnings it is %v, and sure: %v", len(y.lineages), old.Role(), old.IsSure())
			}
			y.run(100 * ms)
			if active, _ := y.awaitPair(ms); active != other || y.loops[active].Lineage != 1 {
				t.Error("the old records have replaced those in use")
			}
		})
	}
}

// Faults overlap, on a link that loses, repeats and delays. Records may be given up then, but never fork, and the pair always comes back.
func TestNoFaultsForkAnEdge(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			y := newToy(t, seed)
			y.Loss, y.LateBy = []float64{0, 0.01, 0.2}[seed%3], []time.Duration{ms, 100 * ms}[seed/3%2]
			y.OnStep = func(m *pairtest.Machine) {
				if y.random.IntN(400) == 0 {
					y.upset(m)
				}
			}
			for range 40 {
				y.run(y.while())
				y.upset(y.Machines[y.random.IntN(2)])
			}
			y.Loss, y.OnStep = 0, nil
			y.run(3 * time.Second)
			y.awaitPair(15 * time.Second)
			if y.run(10 * ms); y.now.Sub(y.sentAt) > 3*ms {
				t.Error("the pair sends nothing")
			}
		})
	}
}

func (y *toy) while() time.Duration {
	return time.Duration(y.random.Int64N(int64([]time.Duration{ms, 70 * ms, 70 * ms, 400 * ms, 400 * ms, 2500 * ms}[y.random.IntN(6)])))
}

func (y *toy) upset(m *pairtest.Machine) {
	switch i := y.random.IntN(pairtest.Witnesses); y.random.IntN(14) {
	case 0:
		m.Die(y.while())
	case 1, 2:
		m.Kill(y.while())
	case 3, 4:
		m.Pause(y.while())
	case 5, 6:
		m.Cut(y.while())
	case 7:
		m.Yield()
	case 8:
		y.Split(y.while())
	case 9:
		y.CutWitness(i, y.while())
	case 10:
		m.Deafen(y.while())
	case 11:
		m.CutFromWitnesses(y.while())
	default:
		y.RestartWitness(i)
	}
}
