package wire

import "slices"

// Shared codes pointers of which several may have one target. Each target is coded once, where it is first met.
// The zero Shared is ready for one encoding or decoding.
type Shared[T any] struct {
	targets []*T
	room    [fewTargets]*T // for targets, at first
	places  map[*T]int     // from 1, of all targets but the first few
}

// fewTargets are found sooner by a search than by a map.
const fewTargets = 8

// Code codes a pointer, which may be nil. It calls code for a target that it has not met before.
func (s *Shared[T]) Code(c *Codec, p **T, code func(*T)) {
	var place int
	if !c.reading && *p != nil {
		place = s.placeOf(*p)
	}
	Int(c, &place)
	switch {
	case place < 0 || place > len(s.targets)+1:
		c.Fail()
	case place == 0:
		*p = nil
	case place <= len(s.targets):
		*p = s.targets[place-1]
	default:
		if c.reading {
			*p = new(T)
		}
		if s.targets == nil {
			s.targets = s.room[:0]
		}
		s.targets = append(s.targets, *p)
		code(*p)
	}
}

func (s *Shared[T]) placeOf(target *T) int {
	if i := slices.Index(s.targets[:min(len(s.targets), fewTargets)], target); i >= 0 {
		return i + 1
	}
	if len(s.targets) < fewTargets {
		return len(s.targets) + 1
	}
	if s.places == nil {
		s.places = map[*T]int{}
	}
	if s.places[target] == 0 {
		s.places[target] = len(s.targets) + 1
	}
	return s.places[target]
}
