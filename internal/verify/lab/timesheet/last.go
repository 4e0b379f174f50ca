package timesheet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"baton/internal/verify/lab/history"
)

const (
	// A phase has a tail if its last machine took this many times as long as the median one.
	tailOver = 1.1
	// A machine is slower if it lost this share of the time that it wanted a processor.
	slowOver = 0.15
	// It has more work with this many times the median's units.
	moreOver = 1.5
	// It is busy if one thread, or the whole host, was busy for this share of the time.
	busyOver = 0.8
)

// reason is a word, and perhaps a figure that goes before it.
type reason struct{ figure, word string }

// effort is how a machine fared from a phase's beginning until it had finished.
type effort struct{ stolen, queued, busy float64 }

func (c *column) effortOf(r runner) (e effort) {
	w, ran, waited := window{c.from, c.from + r.Last}, 0.0, 0.0
	for _, p := range r.processes {
		use := r.sheet.use(p, w)
		ran, waited, e.busy = ran+use[computing]+use[calling], waited+use[queued], max(e.busy, use[busiest])
	}
	load := r.sheet.load(w)
	e.stolen, e.queued = stolenShare(load), share(waited, ran)
	e.busy = max(e.busy, share(load[inUser]+load[inKernel]+load[stolen], load[idle]+load[inIOWait]))
	return e
}

func share(part, rest float64) float64 { return part / max(part+rest, 1e-9) }

// stolenShare is of the time for which a host had work.
func stolenShare(load [loadStates]float64) float64 {
	return share(load[stolen], load[inUser]+load[inKernel])
}

// reasons returns all that apply to a machine. One that has none was waiting for others, or for a schedule.
func (c *column) reasons(r runner, sheets []*Sheet) (reasons []reason) {
	for _, s := range sheets { // a host records only the faults of its own nodes
		for _, f := range s.Faults {
			during := f.From.Sub(s.Start) < c.from+r.Last && f.Until.Sub(s.Start) > c.from
			if fault := (reason{word: string(f.Kind)}); during && r.struckBy(&f) && !slices.Contains(reasons, fault) {
				reasons = append(reasons, fault)
			}
		}
	}
	add := func(applies bool, format string, figure float64, word string) {
		if applies {
			reasons = append(reasons, reason{fmt.Sprintf(format, figure), word})
		}
	}
	// Even on an idle host a thread that wakes is queued for a moment, so that counts only beside its peers.
	e, usualQueue := c.effortOf(r), c.usual(r, func(peer runner) float64 { return c.effortOf(peer).queued })
	usualUnits := c.usual(r, func(peer runner) float64 { return float64(peer.Units) })
	add(e.stolen > slowOver, "%.0f%% ", 100*e.stolen, "stolen")
	add(e.queued > max(slowOver, moreOver*usualQueue), "%.0f%% ", 100*e.queued, "queued")
	add(e.busy > busyOver, "%.0f%% ", 100*e.busy, "busy")
	add(float64(r.Units) > moreOver*usualUnits, "%.1f times ", float64(r.Units)/usualUnits, "the work")
	if reasons == nil {
		return []reason{{word: "waiting"}}
	}
	return reasons
}

// whyLast names the machine that finished last, if there is a tail, and gives its reasons.
func (c *column) whyLast(sheets []*Sheet) string {
	last := c.runners[len(c.runners)-1]
	name, texts := last.name, []string{}
	if last.Last < time.Duration(tailOver*float64(c.finishedBy(0.5))) {
		name = "no tail"
	}
	for _, r := range c.reasons(last, sheets) {
		texts = append(texts, r.figure+r.word)
	}
	return name + ": " + strings.Join(texts, ", ")
}

// whyTail counts the reasons of the last tenth.
func (c *column) whyTail(sheets []*Sheet) string {
	tail, counts, texts := c.runners[len(c.runners)*9/10:], map[string]int{}, []string{}
	for _, last := range tail {
		for _, r := range c.reasons(last, sheets) {
			counts[r.word]++
		}
	}
	for _, word := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprint(counts[word], " ", word))
	}
	return fmt.Sprintf("of %d: %s", len(tail), strings.Join(texts, ", "))
}

// struckBy reports whether a fault struck one of the machine's cores.
func (m *machine) struckBy(f *history.Fault) bool {
	return slices.ContainsFunc(m.processes, func(p *Process) bool {
		for _, node := range f.Nodes {
			if node.Core() == p.Core {
				return true
			}
		}
		return slices.Contains(f.A, p.Core)
	})
}

// usual is the median of some figure over the machines that are like this one.
func (c *column) usual(like runner, figure func(runner) float64) float64 {
	var figures []float64
	for _, r := range c.runners {
		if r.has(Edge) == like.has(Edge) && r.has(Crowd) == like.has(Crowd) {
			figures = append(figures, figure(r))
		}
	}
	slices.Sort(figures)
	return figures[len(figures)/2]
}
