package leg_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
)

const frameEvery = 20 * time.Millisecond

// call is a minute of one leg. Each copy and each answer gets through if works says so for that frame.
type call struct {
	works      func(frame int) bool
	shed, busy bool
	alone      bool // the phone hears no other replica
	roundTrip  time.Duration
}

// play returns the frames at which the leg was replaced, and the number of probes.
func (c call) play() (replaced []int, probes int) {
	const start = mono.Time(time.Hour)
	var w leg.Watch
	w.Brought(start)
	answers := map[int]bool{}
	for frame := range 3000 {
		now, otherAt := start.Add(time.Duration(frame)*frameEvery), start
		if !c.alone {
			otherAt = now
		}
		if !c.shed && c.works(frame) {
			w.Brought(now)
		}
		if answers[frame] && c.works(frame) {
			w.Heard(now)
		}
		if w.Failed(now, c.busy, c.roundTrip, otherAt) {
			replaced = append(replaced, frame)
			w.Replaced()
		}
		if w.Probe(now, c.busy, false) {
			probes++
			answers[frame+1+int(c.roundTrip/frameEvery)] = true
		}
	}
	return replaced, probes
}

func always(int) bool { return true }

func until100(frame int) bool { return frame < 100 }

func TestASoundLegIsNeverReplaced(t *testing.T) {
	for name, c := range map[string]call{
		"it loses 2%":                      {works: func(frame int) bool { return frame%50 != 0 }},
		"its copies are shed":              {works: always, shed: true},
		"they are, and its radio is slow":  {works: always, shed: true, roundTrip: 100 * time.Millisecond},
		"they are, and its replica's busy": {works: always, shed: true, busy: true},
	} {
		replaced, probes := c.play()
		if len(replaced) > 0 || probes > 60 {
			t.Errorf("%s: it is probed %d times in a minute, and replaced at %v", name, probes, replaced)
		}
	}
}

func TestADeadLegIsReplacedUnlessThePhoneHearsNobody(t *testing.T) {
	replaced, _ := call{works: until100, roundTrip: 8 * time.Millisecond}.play()
	if len(replaced) == 0 || replaced[0] < 103 || replaced[0] > 106 {
		t.Errorf("a leg that dies at frame 100 is replaced at %v", replaced)
	}
	if len(replaced) < 5 || len(replaced) > 15 {
		t.Errorf("a leg that no replica can mend is replaced %d times in a minute", len(replaced))
	}
	replaced, _ = call{works: until100, busy: true}.play()
	if len(replaced) == 0 || replaced[0] < 130 || replaced[0] > 150 {
		t.Errorf("a replica that answers only other phones from frame 100 is replaced at %v", replaced)
	}
	replaced, _ = call{works: until100, alone: true}.play()
	if len(replaced) > 0 {
		t.Errorf("a phone that hears nobody replaces a leg at %v", replaced)
	}
}

func TestALegThatLosesMostIsReplaced(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	replaced, _ := call{works: func(int) bool { return random.IntN(3) == 0 }, roundTrip: 8 * time.Millisecond}.play()
	if len(replaced) == 0 || replaced[0] > 50 {
		t.Errorf("a leg that loses two thirds is replaced at %v", replaced)
	}
}
