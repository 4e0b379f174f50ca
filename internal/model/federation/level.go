package federation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"baton/internal/model/level"
)

// LevelInForce returns the level that the file states, or else the one from before files stated any.
func (f *File) LevelInForce() level.Level { return max(f.Level, level.V3) }

// AtLevel reports whether every node and gateway understands what came with a level, so that it may be sent.
// Phones are not counted. A state machine must go by the level in its log instead.
func (f *File) AtLevel(l level.Level) bool { return f.LevelInForce() >= l }

func (f *File) validateLevel() error {
	switch {
	case f.Level > level.Newest:
		return fmt.Errorf("level %d needs a later release; this build speaks levels %d and %d", f.Level, level.Oldest, level.Newest)
	case f.Level != 0 && f.Level <= level.V3:
		return fmt.Errorf("level %d is not written: a file with no level is at level %d", f.Level, level.V3)
	}
	return nil
}

// keepsLevel fails if t lowers the level of old, or raises it by hand.
func (t *Topology) keepsLevel(old *Topology) error {
	switch {
	case t.Level < old.Level:
		return fmt.Errorf("the level cannot fall from %d to %d", old.LevelInForce(), t.LevelInForce())
	case t.Level > old.Level && t.Revision == old.Revision:
		return errors.New("the level cannot rise by hand: run `baton upgrade finalise`")
	}
	return nil
}

// ForOldPhones returns the file without the keys and kinds that came with level 4, since a phone of level 3 refuses those.
// An edge stays as a retired core, so that the cores after it keep their ids. A sky that such a phone cannot work out is left out whole.
func (f *File) ForOldPhones() File {
	old := f.Clone()
	old.Level, old.Access = 0, Access{}
	if old.Orbit != nil && old.Orbit.Level() > level.V3 {
		old.Orbit = nil
	}
	for i, c := range old.Cores {
		old.Cores[i].Capacity = Capacity{}
		if c.Kind == Edge {
			old.Cores[i] = Core{ID: c.ID, Name: c.Name, Kind: Retired}
			old.Credentials = slices.DeleteFunc(slices.Clone(old.Credentials), func(of Credential) bool { return strings.HasPrefix(of.Node, c.Name+".") })
		}
	}
	return old
}
