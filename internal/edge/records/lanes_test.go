package records

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// group is the contents of a front and two lanes.
type group [3]contents

func groupOf(s *Store) (g group) {
	for lane := range g {
		g[lane] = contentsOf(s.Lane(Lane(lane)))
	}
	return g
}

func (g group) equal(other group) bool {
	return slices.EqualFunc(g[:], other[:], func(a, b contents) bool { return maps.Equal(a, b) })
}

func (g group) clone() group { return group{maps.Clone(g[0]), maps.Clone(g[1]), maps.Clone(g[2])} }

func copies(memories []Memory) (all []Memory) {
	for _, m := range memories {
		all = append(all, new(Heap(slices.Clone(m.Bytes()))))
	}
	return all
}

// Each process goes on from some kill of the last. Most turns leave some lane as it was.
func TestAKillLeavesTheSameTurnInEveryLane(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	left, committed := HeapLanes()[:3], group{{}, {}, {}}
	for range 60 {
		memories, want, next := copies(left), committed.clone(), committed
		s := newGroup(memories[0], memories[1:])
		for _, each := range s.all {
			each.beforePublish = func(at offset) {
				torn := copies(memories)
				if reread := copies(torn); !groupOf(Open(reread[0], reread[1:]...)).equal(committed) {
					t.Fatal("a kill leaves other records than those of the last turn")
				}
				if dice.IntN(10) == 0 {
					left, next = torn, committed
				}
				if at == turnAt {
					committed = want.clone()
				}
			}
		}
		s.open()
		for range 10 {
			for _, lane := range dice.Perm(len(want))[:1+dice.IntN(2)] {
				changeSome(dice, s.Lane(Lane(lane)), want[lane])
			}
			s.Commit()
		}
		committed = next
	}
}

func TestTheLossOfOneLanesMemoryWipesAll(t *testing.T) {
	memories := HeapLanes()[:3]
	s := Open(memories[0], memories[1:]...)
	for lane := range Lane(3) {
		s.Lane(lane).Put(Counters, 1, []byte{1})
	}
	s.Commit()
	if !groupOf(Open(memories[0], memories[1], new(Heap))).equal(group{}) {
		t.Error("some records are left")
	}
}

func TestAMirrorIsToldTheLaneOfEachChange(t *testing.T) {
	dice := rand.New(rand.NewPCG(2, 1))
	s, mirror, want := Open(new(Heap), HeapLanes()[:2]...), Open(new(Heap), HeapLanes()[:2]...), group{{}, {}, {}}
	var walk Walk
	for turn, copying := 0, true; turn < 100 || copying; turn++ {
		lane := Lane(dice.IntN(len(want)))
		changeSome(dice, s.Lane(lane), want[lane])
		if turn >= 50 {
			changes := s.AppendTurn(nil)
			changes, copying = walk.Append(changes, s, 100)
			for c := range changes.All() {
				if c.Deletes {
					mirror.Lane(c.Lane).Delete(c.Kind, c.ID)
				} else {
					mirror.Lane(c.Lane).Put(c.Kind, c.ID, c.Record)
				}
			}
			mirror.Commit()
		}
		s.Commit()
	}
	if !groupOf(mirror).equal(want) {
		t.Error("the mirror has other records")
	}
}
