package federation

import (
	"errors"
	"fmt"

	"baton/internal/model/level"
)

// LevelInForce returns the level that the file states. No older release than the last runs beside this one, so a file from before that is at its level.
func (f *File) LevelInForce() level.Level { return max(f.Level, level.Previous) }

// AtLevel reports whether every node and gateway understands what came with a level, so that it may be sent.
// Phones are not counted. A state machine must go by the level in its log instead.
func (f *File) AtLevel(l level.Level) bool { return f.LevelInForce() >= l }

func (f *File) validateLevel() error {
	switch {
	case f.Level > level.Newest:
		return fmt.Errorf("level %d needs a later release; this build speaks levels %d and %d", f.Level, level.Previous, level.Newest)
	case f.Level != 0 && f.Level <= level.V3:
		return fmt.Errorf("level %d is not written: a file with no level is at level %d", f.Level, level.V3)
	}
	return nil
}

// keepsLevel fails if t lowers the level of old, or raises it by hand.
func (t *Topology) keepsLevel(old *Topology) error {
	switch {
	case t.Level < old.Level:
		return fmt.Errorf("the level cannot fall from %d to %d", max(old.Level, level.V3), max(t.Level, level.V3))
	case t.Level > old.Level && t.Revision == old.Revision:
		return errors.New("the level cannot rise by hand: run `baton upgrade finalise`")
	}
	return nil
}

// ForPreviousRelease returns the file as the last release can read it.
func (f *File) ForPreviousRelease() File {
	old := f.Clone()
	old.Level, old.FormerIMSRanges = min(old.Level, level.Previous), nil
	return old
}
