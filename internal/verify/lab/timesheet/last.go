package timesheet

import (
	"fmt"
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

// whyLast names the machine that finished last, with every reason that applies to it over the whole phase.
func (c *column) whyLast(sheets []*Sheet) string {
	last := c.runners[len(c.runners)-1]
	w := window{c.from, c.from + last.Last}
	var reasons []string
	for _, s := range sheets { // a host records only the faults of its own nodes
		for _, f := range s.Faults {
			if f.From.Sub(s.Start) < w.until && f.Until.Sub(s.Start) > w.from && last.struckBy(&f) && !slices.Contains(reasons, string(f.Kind)) {
				reasons = append(reasons, string(f.Kind))
			}
		}
	}
	load, ran, waited, thread := last.sheet.load(w), 0.0, 0.0, 0.0
	for _, p := range last.processes {
		use := last.sheet.use(p, w)
		ran, waited, thread = ran+use[computing]+use[calling], waited+use[queued], max(thread, use[busiest])
	}
	if lost := load[stolen] / (load[stolen] + load[inUser] + load[inKernel]); lost > slowOver {
		reasons = append(reasons, fmt.Sprintf("%.0f%% stolen", 100*lost))
	}
	if lost := waited / (waited + ran); lost > slowOver {
		reasons = append(reasons, fmt.Sprintf("%.0f%% queued", 100*lost))
	}
	if busy := max(thread, 1-(load[idle]+load[inIOWait])/float64(last.sheet.Processors)); busy > busyOver {
		reasons = append(reasons, fmt.Sprintf("%.0f%% busy", 100*busy))
	}
	if usual := c.usualUnits(last); float64(last.Units) > moreOver*float64(usual) {
		reasons = append(reasons, fmt.Sprintf("%.1fx the work", float64(last.Units)/float64(usual)))
	}
	if len(reasons) == 0 {
		reasons = []string{"waiting"}
	}
	if last.Last < time.Duration(tailOver*float64(c.finishedBy(0.5))) {
		return "no tail: " + strings.Join(reasons, ", ")
	}
	return last.name + ": " + strings.Join(reasons, ", ")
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

// usualUnits is the median work of the machines that are like this one.
func (c *column) usualUnits(like runner) int {
	var units []int
	for _, r := range c.runners {
		if r.has(Edge) == like.has(Edge) && r.has(Crowd) == like.has(Crowd) {
			units = append(units, r.Units)
		}
	}
	slices.Sort(units)
	return units[len(units)/2]
}
