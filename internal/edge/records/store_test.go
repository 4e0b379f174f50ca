package records

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
)

type key struct {
	kind Kind
	id   uint64
}

type contents map[key]string

func contentsOf(s *Store) contents {
	all := contents{}
	for k := range Kind(kinds) {
		for id, record := range s.All(k) {
			all[key{k, id}] = string(record)
		}
	}
	return all
}

func reopened(b []byte) *Store {
	h := Heap(slices.Clone(b))
	return Open(&h)
}

// changeSome changes a few busy records often, and the others seldom. Some records are empty, and some longer than a segment.
func changeSome(dice *rand.Rand, s *Store, want contents) {
	for range dice.IntN(4) {
		k := key{Kind(1 + dice.IntN(2)), uint64(dice.IntN(1 + dice.IntN(12)))}
		if dice.IntN(5) == 0 {
			s.Delete(k.kind, k.id)
			delete(want, k)
			continue
		}
		record := bytes.Repeat([]byte{byte(1 + dice.IntN(255))}, dice.IntN(1+dice.IntN(1+dice.IntN(600))))
		if dice.IntN(300) == 0 {
			record = bytes.Repeat([]byte{7}, 1<<segmentClass)
		}
		s.Put(k.kind, k.id, record)
		want[k] = string(record)
	}
}

// A kill leaves all that came before the last published word, and any part of what has been written since. One process in a few is
// killed, perhaps while it opens the memory, and the next goes on.
func TestAKillAtAnyInstructionLeavesTheLastCommittedTurn(t *testing.T) {
	for seed := range uint64(4) {
		dice := rand.New(rand.NewPCG(seed, 1))
		var left []byte
		committed, settled := contents{}, 0
		for range 5 {
			m := Heap(slices.Clone(left))
			s := newGroup(&m, nil)
			want, next, published := maps.Clone(committed), committed, slices.Clone(left)
			var last offset
			s.beforePublish = func(at offset) {
				torn := append(published, make([]byte, len(m)-len(published))...)
				if len(m) > 0 {
					copy(torn[last:last+8], m[last:])
				}
				for range 3 {
					from := dice.IntN(len(m))
					copy(torn[from:], m[from:from+dice.IntN(len(m)-from)])
				}
				if got := contentsOf(reopened(torn)); !maps.Equal(got, committed) {
					t.Fatalf("seed %d: a kill leaves %d records, which are not the %d of the last turn", seed, len(got), len(committed))
				}
				if dice.IntN(20) == 0 {
					left, next = slices.Clone(torn), committed
				}
				if at == firstAt {
					settled++
				}
				if at == turnAt {
					committed = maps.Clone(want)
				}
				published, last = append(torn[:0], m...), at
			}
			s.open()
			for range logTurns + dice.IntN(logTurns) {
				changeSome(dice, s, want)
				if dice.IntN(4) == 0 && !maps.Equal(contentsOf(s), want) {
					t.Fatalf("seed %d: a turn does not read its own changes", seed)
				}
				s.Commit()
			}
			committed = next
		}
		if settled == 0 {
			t.Errorf("seed %d drops no segment", seed)
		}
	}
}

func TestTheLogAndTheMemoryStayBounded(t *testing.T) {
	var m Heap
	s, want := Open(&m), contents{}
	for turn := range 200 {
		for i := range 500 {
			id, record := uint64((turn*500+i)%3000), bytes.Repeat([]byte{byte(turn)}, 250)
			if i == 0 {
				id = uint64(3000 + turn) // and is never put again
			}
			s.Put(Counters, id, record)
			want[key{Counters, id}] = string(record)
		}
		s.Commit()
	}
	if s.top > logBytes+1<<20 {
		t.Errorf("it uses %d bytes", s.top)
	}
	if next := reopened(m); !maps.Equal(contentsOf(next), want) || next.Turn() != 201 || next.Age(Counters, 3000) != 200 {
		t.Errorf("the next process finds other records, in turn %d", next.Turn())
	}
}

func TestADeletedRecordIsSoonWiped(t *testing.T) {
	var m Heap
	s, secret := Open(&m), []byte("a key")
	for _, step := range []func(){func() { s.Put(ProxyUE, 0, secret) }, func() { s.Put(ProxyUE, 0, secret); s.Delete(ProxyUE, 0) }} {
		step()
		for range logTurns + 2 {
			s.Commit()
		}
	}
	if bytes.Contains(m, secret) {
		t.Error("it is still there")
	}
}

// Each of 500 calls replaces its record every 500 turns.
func TestABusyLogCopiesNoCallsRecordAndStillWipesADeletedOne(t *testing.T) {
	var m Heap
	s, secret := Open(&m), []byte("a key")
	s.Put(ProxyUE, 0, secret)
	s.Delete(ProxyUE, 0)
	for turn := range uint64(busyLogTurns + 2) {
		s.Put(Counters, turn%500, make([]byte, 600))
		s.Commit()
	}
	for p := range s.index[Counters].Values() {
		if !s.log.isLatest(p.entry) {
			t.Fatal("a call's record has been copied")
		}
	}
	if bytes.Contains(m, secret) {
		t.Error("the deleted one is still there")
	}
}

// small is a Memory that cannot grow.
type small struct{ Heap }

func (small) Grow() bool { return false }

func TestAFullMemoryLeavesNothingOutOfDate(t *testing.T) {
	m := &small{make(Heap, 3<<segmentClass)}
	s, want := Open(m), contents{}
	for id := uint64(0); id < 200; id++ {
		s.Put(ProxyUE, id, make([]byte, 1000))
		want[key{ProxyUE, id}] = string(make([]byte, 1000))
		s.Commit()
		if left := len(contentsOf(reopened(m.Heap))); s.Spilled() && left != 0 || !s.Spilled() && left != len(want) {
			t.Fatalf("it leaves %d of %d records", left, len(want))
		}
	}
	if !s.Spilled() || !maps.Equal(contentsOf(s), want) {
		t.Error("it does not go on in the heap")
	}
}

func TestATimeIsAsLongAgoOnAnotherClock(t *testing.T) {
	const here, there = mono.Time(900 * time.Second), mono.Time(5 * time.Second)
	active := Clock(7)
	mirror := Clock(mono.Time(active.Keep(here)) - there)
	for at, want := range map[mono.Time]mono.Time{0: 0, mono.Never: mono.Never, here - 3: there - 3, here + 3: there + 3, 5: 1} {
		if got := mirror.Recall(active.Keep(at)); got != want {
			t.Errorf("%d becomes %d, not %d", at, got, want)
		}
	}
}

func FuzzAnyMemoryOpens(f *testing.F) {
	var m Heap
	s := Open(&m)
	for id := range uint64(logTurns + 9) {
		s.Put(ProxyUE, id%200, []byte("record"))
		s.Commit()
	}
	f.Add(uint32(firstAt), []byte{1})
	f.Add(uint32(firstBlockAt), []byte{24, 1})
	f.Fuzz(func(t *testing.T, at uint32, damage []byte) {
		damaged := slices.Clone(m)
		copy(damaged[int(at)%len(m):], damage)
		s := Open(&damaged)
		s.Put(Counters, 9, []byte("new"))
		s.Commit()
		if string(reopened(damaged).Get(Counters, 9)) != "new" {
			t.Error("a record that is put beside damage is lost")
		}
	})
}

// A turn of 275 frames among 2,750 calls, at an edge with 25,000 UEs.
func BenchmarkPutCounters(b *testing.B) {
	s, record := Open(new(Heap)), make([]byte, 216)
	for id := range uint64(25_000) {
		s.Put(Counters, id, record)
	}
	for i := uint64(0); b.Loop(); i++ {
		s.Put(Counters, i%2750*9, record)
		if i%275 == 0 {
			s.Commit()
		}
	}
}

func TestSkimListsWhatAllDoes(t *testing.T) {
	s := Open(new(Heap))
	for id := range uint64(3000) {
		s.Put(Counters, id%1000, []byte(fmt.Sprint(id)))
		s.Put(Checkpoint, id, nil)
		if id%7 == 0 {
			s.Delete(Counters, id%500)
			s.Commit()
		}
	}
	if skimmed := maps.Collect(s.Skim(Counters)); len(skimmed) < 800 || !maps.EqualFunc(skimmed, maps.Collect(s.All(Counters)), bytes.Equal) {
		t.Errorf("it lists %d of %d, or others", len(skimmed), s.Len(Counters))
	}
}
