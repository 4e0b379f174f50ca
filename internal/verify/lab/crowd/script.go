package crowd

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

const (
	// slowWork is how long a turn may spend on cues and attaches, so that voice goes first.
	slowWork = 300 * time.Microsecond
	// cheapPerReading is how many phones of a cheap cue share one reading of the clock.
	cheapPerReading = 64
	// All crowds together keep about rushWindow first attaches outstanding: enough
	// to keep the homes busy, and few enough that none waits for long.
	rushWindow             = 16384
	leastWindow, maxWindow = 128, 2048
)

// cue is something that the scenario does to a run of phones at one time.
type cue struct {
	at         time.Duration
	kind       cueKind
	first, end int32
	covers     []scenario.Cover // cueCover
	storm      int32            // cueMove
	to         session.CoreID   // cueMove
}

// cueKind is also the order of cues at one instant.
type cueKind uint8

const (
	cueMove cueKind = iota
	cueCover
	cueDetach
	cueAttach
	cueClose // of a move's window, for standard UEs
)

// script is the cues that are still to be played.
type script struct {
	cues    []cue
	beacons []phone.Beacon // of the first cue, if it is a cover that is under way
	cores   []session.CoreID
}

// rush paces the attaches before the clock starts.
type rush struct {
	waiting             []int32
	window, outstanding int
}

// cellRun is this crowd's phones in one cell.
type cellRun struct{ first, end int32 }

// writeScript lists what the plan does to these phones, which are in the order of their numbers.
func writeScript(plan *scenario.Plan, phones []scenario.Phone) (start, later []cue) {
	cells := map[session.Cell]cellRun{}
	for first := 0; first < len(phones); {
		id, end := phones[first].Cell, first+1
		for end < len(phones) && phones[end].Cell == id {
			end++
		}
		run := cellRun{int32(first), int32(end)}
		for i, c := range plan.Cell(id).Timeline {
			if q := (cue{at: c.At, kind: cueCover, first: run.first, end: run.end, covers: c.Covers}); i == 0 {
				start = append(start, q)
			} else {
				later = append(later, q)
			}
		}
		cells[id], first = run, end
	}
	for i, storm := range plan.Storms {
		for _, leg := range storm.Legs {
			for _, id := range leg.Cells {
				run, ok := cells[id]
				if ok {
					later = append(later, cue{at: storm.Opens, kind: cueMove, first: run.first, end: run.end, storm: int32(i), to: leg.To})
				}
				if ok && plan.Crowds[phones[0].Crowd].Access == scenario.NR && storm.Closes <= plan.RunFor {
					later = append(later, cue{at: storm.Closes, kind: cueClose, first: run.first, end: run.end})
				}
			}
		}
	}
	for i := range plan.Steps {
		later = appendRequests(later, &plan.Steps[i], phones, plan.RunFor)
	}
	slices.SortStableFunc(later, func(a, b cue) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.kind, b.kind)) })
	return start, later
}

// appendRequests adds a cue for each phone that a step attaches or detaches.
func appendRequests(cues []cue, step *scenario.Step, phones []scenario.Phone, runFor time.Duration) []cue {
	kind := cueAttach
	switch step.Action.(type) {
	case scenario.Attach:
	case scenario.Detach:
		kind = cueDetach
	default:
		return cues
	}
	for p := range int32(len(phones)) {
		if number := phones[p].Number; step.Reaches(number) && step.When(number) <= runFor {
			cues = append(cues, cue{at: step.When(number), kind: kind, first: p, end: p + 1})
		}
	}
	return cues
}

// playScript plays the cues that are due until its time is up, and returns when the next is due.
func (c *Crowd) playScript() mono.Time {
	if c.start == mono.Never {
		return mono.Never
	}
	now := c.clock()
	for deadline := now.Add(slowWork); len(c.script.cues) > 0; now = c.clock() {
		q := &c.script.cues[0]
		due := c.start.Add(q.at)
		if due > now || now > deadline {
			return due
		}
		if q.kind != cueMove {
			c.totals.Lag.Add(now.Sub(due))
		}
		if c.play(now, q, cheapPerReading) {
			c.script.cues = c.script.cues[1:]
		}
	}
	return mono.Never
}

// play does a cue to the next n of its phones at most, and reports whether it is finished.
func (c *Crowd) play(now mono.Time, q *cue, n int32) bool {
	if q.kind == cueCover && c.script.beacons == nil {
		c.script.beacons, c.script.cores = c.beaconsOf(q.covers)
	}
	for end := min(q.end, q.first+n); q.first < end; q.first++ {
		switch p := q.first; {
		case c.handsets[p].off:
		case q.kind == cueMove:
			c.openMove(p, q)
		case q.kind == cueCover:
			c.log.Add(history.Event{Kind: history.Cover, At: now, Phone: p, Cores: c.script.cores})
			beam, at, i := c.reach(now, p)
			beam.Cover(at, i, c.script.beacons)
		case q.kind == cueClose:
			c.standard.windowClosed(p)
		case q.kind == cueAttach:
			c.attach(now, p)
		default:
			c.detach(now, p)
		}
	}
	if q.first < q.end {
		return false
	}
	c.script.beacons = nil
	return true
}

func (c *Crowd) beaconsOf(covers []scenario.Cover) ([]phone.Beacon, []session.CoreID) {
	beacons, cores := make([]phone.Beacon, len(covers)), make([]session.CoreID, len(covers))
	for i, cover := range covers {
		beacons[i], cores[i] = phone.Beacon{Core: cover.Core, Until: mono.Never}, cover.Core
		if cover.Until != scenario.Forever {
			beacons[i].Until = c.start.Add(cover.Until)
		}
	}
	return beacons, cores
}

// openMove records that a move's window opened, at the scenario's time however late the crowd is.
func (c *Crowd) openMove(p int32, q *cue) {
	storm, h := &c.plan.Storms[q.storm], &c.handsets[p]
	c.log.Add(history.Event{
		Kind: history.Move, At: c.start.Add(storm.Opens), Phone: p,
		Move: q.storm, Core: storm.From, Target: q.to, Until: c.start.Add(storm.Closes),
	})
	if h.core == storm.From && h.storm == none && !h.stopped {
		h.storm = q.storm
		c.storm(q.storm).Due++
	}
}

func (c *Crowd) attach(now mono.Time, p int32) {
	c.log.Add(history.Event{Kind: history.Attach, At: now, Phone: p})
	beam, at, i := c.reach(now, p)
	beam.Attach(at, i)
}

func (c *Crowd) detach(now mono.Time, p int32) {
	c.log.Add(history.Event{Kind: history.Detach, At: now, Phone: p})
	c.handsets[p].present = false
	c.reviewCall(now, p)
	beam, at, i := c.reach(now, p)
	beam.Detach(at, i)
}

// admit begins first attaches while the window has room and the turn has time, and returns when to come back.
func (c *Crowd) admit() mono.Time {
	r, now := &c.rush, c.clock()
	for deadline := now.Add(slowWork); len(r.waiting) > 0 && r.outstanding < r.window; now = c.clock() {
		if now > deadline {
			return now
		}
		p := r.waiting[0]
		r.waiting, c.handsets[p].rushing = r.waiting[1:], true
		r.outstanding++
		c.attach(now, p)
	}
	return mono.Never
}

// fade switches off the silent phones that have attached.
func (c *Crowd) fade(now mono.Time) {
	for _, p := range c.fading {
		c.log.Add(history.Event{Kind: history.SwitchOff, At: now, Phone: p})
		c.beam.SwitchOff(phone.Index(p))
		c.handsets[p].off = true
		c.leaveStorm(&c.handsets[p])
	}
	c.fading = c.fading[:0]
}
