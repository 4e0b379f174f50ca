package records

// An edge's lanes each have a Store, in a memory of its own, so that they can write side by side. Those belong to the front's Store,
// which has the turn and the clock, and commits, clears and lists them with itself. spec/lanes.pml is the model.
//
// Each memory has two marks, which say where its log ended after some turn. A commit first writes the spare mark of each memory
// that has changed. One store in the front's memory then makes them all count.

// Lanes is how many an edge has.
const Lanes = 8

// Lane numbers them from 1. Zero is the front.
type Lane uint8

// Lane returns a lane's Store, or nil if there is none.
func (s *Store) Lane(l Lane) *Store {
	if int(l) >= len(s.all) {
		return nil
	}
	return s.all[l]
}

// newGroup returns the first of some Stores that have yet to be read or wiped.
func newGroup(front Memory, lanes []Memory) *Store {
	s := &Store{blocks: blocks{memory: front, bytes: front.Bytes()}}
	s.front, s.all = s, []*Store{s}
	for _, m := range lanes {
		s.all = append(s.all, &Store{blocks: blocks{memory: m, bytes: m.Bytes()}, front: s})
	}
	return s
}

// HeapLanes returns memories for lanes that end with their process.
func HeapLanes() (lanes []Memory) {
	for range Lanes {
		lanes = append(lanes, new(Heap))
	}
	return lanes
}

func endAt(mark int) offset { return endsAt + 8*offset(mark) }

func markedAt(mark int) offset { return marksAt + 8*offset(mark) }

// prepare writes the spare mark, if the log has grown.
func (s *Store) prepare(turn uint64) {
	if s.word(endAt(s.mark)) != uint64(s.log.end) {
		s.mark = 1 - s.mark
		s.setWord(endAt(s.mark), uint64(s.log.end))
		s.publish(markedAt(s.mark), turn)
	}
}

// findMark takes the later of those that count. It strikes out one that does not, since its turn's number will be used again.
func (s *Store) findMark() {
	first, second, committed := s.word(markedAt(0)), s.word(markedAt(1)), s.Turn()-1
	if s.mark = 0; second <= committed && (first > committed || second > first) {
		s.mark = 1
	}
	if spare := 1 - s.mark; s.word(markedAt(spare)) > committed {
		s.publish(markedAt(spare), 0)
	}
}

// Bytes returns how much of all the memories has been needed.
func (s *Store) Bytes() (sum int) {
	for _, each := range s.all {
		sum += int(each.top)
	}
	return sum
}

// Spilled reports whether some Memory has been too small. The Store goes on, but the next process will find nothing.
func (s *Store) Spilled() bool {
	for _, each := range s.all {
		if each.spilled {
			return true
		}
	}
	return false
}
