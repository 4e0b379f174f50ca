package pair_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/records"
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

	firstChanges int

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
	runs, hangs bool
}

type state struct {
	Lineage, Turns, Digest uint64
	At                     records.Time
	World                  mono.Time
}

// newToy has so many records that a copy takes some turns.
func newToy(t *testing.T, seed uint64) *toy { return newToyOf(t, seed, 2*ms, 4000) }

func newToyOf(t *testing.T, seed uint64, turnEvery time.Duration, firstChanges int) *toy {
	y := &toy{T: t, firstChanges: firstChanges, random: rand.New(rand.NewPCG(seed, 0)), now: mono.Time(time.Second), loops: map[*pairtest.Machine]*loop{}}
	y.Pair = pairtest.New(y, seed, [2]time.Duration{time.Hour, 77 * time.Second}, y, t.Fatalf)
	if *steps {
		y.Pair.Log = t.Logf
	}
	var turns func()
	turns = func() {
		for _, m := range y.Machines {
			if l := y.loops[m]; l != nil && l.runs && !l.hangs {
				y.turn(l)
			}
		}
		y.After(turnEvery, turns)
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
		for range y.firstChanges {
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
