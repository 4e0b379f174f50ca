package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A home dates each rise of a count by the time of the higher value. So a tally that waits long for its home
// keeps some of the values that it passes, and hands in each with its own age.

const (
	stepEvery = 5 * time.Second
	// A tally with maxSteps drops every other one, and takes the next ones half as often. Only the dates lose by that.
	maxSteps = 32
)

// step is a value that a tally has had.
type step struct {
	bytes uint64
	epoch session.Epoch
	at    mono.Time // when it came to that value
}

// steps is the earlier values of a waiting tally.
type steps struct {
	past  []step // oldest first
	every time.Duration
	since mono.Time // of the first rise after the last of them
}

func (t *tally) present() step { return step{t.Taken, t.epoch, t.lastAt} }

// keepStep precedes a rise. It keeps the present value, if the oldest bytes that no step covers would otherwise be dated too late.
func (t *tally) keepStep(now mono.Time) {
	if !t.waiting || now.Sub(t.roseAt) < stepEvery {
		return
	}
	if t.steps == nil {
		t.steps = &steps{every: stepEvery, since: t.roseAt}
	}
	s := t.steps
	if now.Sub(s.since) < s.every {
		return
	}
	s.past = append(s.past, t.present())
	s.since = now
	if len(s.past) == maxSteps {
		s.thin()
	}
}

func (s *steps) thin() {
	for i := range maxSteps / 2 {
		s.past[i] = s.past[2*i+1]
	}
	s.past = s.past[:maxSteps/2]
	s.every *= 2
}

// pastSteps returns the earlier values that have yet to go in a batch.
func (t *tally) pastSteps() []step {
	if t.steps == nil {
		return nil
	}
	return t.steps.past
}
