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
	// So does one with fewSteps, once the node has sharedSteps in all.
	maxSteps    = 1 << 13
	fewSteps    = 32
	sharedSteps = 1 << 20
)

// step is a value that a tally has had.
type step struct {
	bytes uint64
	epoch session.Epoch
	at    mono.Time // when it came to that value
	slot  slot
}

// steps is the earlier values of a waiting tally.
type steps struct {
	past  []step // oldest first
	every time.Duration
	since mono.Time // of the first rise after the last of them
}

func (t *tally) present() step { return step{bytes: t.Taken, epoch: t.epoch, at: t.lastAt} }

// keepStep precedes a rise. It keeps the present value, if the oldest bytes that no step covers would otherwise be dated too late.
func (c *counts) keepStep(now mono.Time, t *tally) {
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
	kept := t.present()
	if c.slate.used() < sharedSteps { // the rest of it is for the tallies
		kept.slot = c.slate.write(0, t, kept)
	}
	s.past = append(s.past, kept)
	s.since = now
	c.steps++
	if len(s.past) == maxSteps || len(s.past) >= fewSteps && c.steps > sharedSteps {
		c.thin(s)
	}
}

// thin keeps the last step, and every other one before it.
func (c *counts) thin(s *steps) {
	var kept []step
	for i, past := range s.past {
		if (len(s.past)-i)%2 == 1 {
			kept = append(kept, past)
		} else {
			c.slate.erase(past.slot)
		}
	}
	c.steps -= len(s.past) - len(kept)
	s.past = kept
	s.every *= 2
}

// pastSteps returns the earlier values that have yet to go in a batch.
func (t *tally) pastSteps() []step {
	if t.steps == nil {
		return nil
	}
	return t.steps.past
}
