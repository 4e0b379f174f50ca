package timesheet

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/history"
)

// Gap is the longest silence of a call round one handover, in steps. Its voice gap is their sum, less the spacing of frames.
type Gap struct {
	FromMs int64           `json:"from_ms"` // on the scenario's clock
	Steps  [gapSteps]int32 `json:"us"`
	Uplink bool            `json:"up,omitempty"`
	Local  bool            `json:"local,omitempty"`  // between two UEs
	Ground bool            `json:"ground,omitempty"` // its target is
	Struck bool            `json:"struck,omitempty"` // it began within 300 ms of a fault

	stolen float64 // from its host, in the second round its beginning
}

const (
	beforeLeaving = iota
	retuning
	committing
	resuming
	// An uplink silence is heard at the far end, and the history does not say when its last frame was sent.
	phaseAndPath
	// A silence that is not of the handover itself, or is of one that never ended, has no steps.
	elsewhere
	gapSteps
)

var stepNames = [gapSteps]string{
	beforeLeaving: "Downlink: last frame until the UE leaves", retuning: "Retune", committing: "Retuned until the target commits",
	resuming: "Downlink: commit until the first frame", phaseAndPath: "Uplink: the frames' phase, and a longer path", elsewhere: "A silence at another time, or an unfinished move",
}

// uplinkWithin is the longest that a frame is taken to need from a UE to the far end.
const uplinkWithin = 100 * time.Millisecond

func (g Gap) length() (sum time.Duration) {
	for _, us := range g.Steps {
		sum += time.Duration(us) * time.Microsecond
	}
	return sum
}

func (c *crowd) gapOf(l, partner life, move, left, retuned, arrived *history.Event) Gap {
	near, until := move.Until, c.Run.Finish
	if left != nil {
		near = left.At
	}
	if arrived != nil {
		until = arrived.At
	}
	g := Gap{Local: partner != nil, Ground: c.Plan.Federation.IsGround(move.Target)}
	var from, to mono.Time
	consider := func(a, b mono.Time, uplink bool) {
		if a < until.Add(history.WatchMargin) && b > near.Add(-history.WatchMargin) && b-a > to-from {
			from, to, g.Uplink = a, b, uplink
		}
	}
	for i, e := range slices.Concat(l, partner) {
		uplink := e.Uplink != (i >= len(l)) // what the partner hears, this UE has sent
		if e.Kind == history.Silent {
			consider(e.Since, e.At, uplink)
		}
		for _, gap := range e.Gaps {
			consider(e.At, e.At.Add(gap), uplink)
			e.At = e.At.Add(gap)
		}
	}
	g.FromMs = from.Sub(c.Start).Milliseconds()
	g.Struck = slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return f.From <= to && from < f.From.Add(history.DropSilence) })
	var committed *history.Event
	if left != nil && retuned != nil {
		committed = l.first(history.Left, left.At, func(e *history.Event) bool { return e.Renounced && e.At <= until })
	}
	if committed == nil {
		g.split(from, to, nil)
	} else {
		g.split(from, to, []mono.Time{left.At, retuned.At, max(committed.At, retuned.At)})
	}
	return g
}

// split shares out a silence by when the UE left, had retuned, and was committed.
func (g *Gap) split(from, to mono.Time, marks []mono.Time) {
	rest := to.Sub(from)
	take := func(step int, d time.Duration) {
		d = min(max(d, 0), rest)
		g.Steps[step], rest = int32(d.Microseconds()), rest-d
	}
	switch {
	case marks != nil && g.Uplink && from < marks[0].Add(uplinkWithin) && to > marks[1]:
		take(retuning, marks[1].Sub(marks[0]))
		take(committing, marks[2].Sub(marks[1]))
		take(phaseAndPath, rest)
	case marks != nil && !g.Uplink && from <= marks[0] && to >= marks[1]:
		take(beforeLeaving, marks[0].Sub(from))
		take(retuning, marks[1].Sub(marks[0]))
		take(committing, marks[2].Sub(marks[1]))
		take(resuming, rest)
	default:
		take(elsewhere, rest)
	}
}

// gapRows gives the means of the middle tenth of the gaps, and of the slowest 1% and 0.1%.
func gapRows(sheets []*Sheet) (rows [][]string) {
	var all []Gap
	for _, s := range sheets {
		for _, g := range s.Gaps {
			from := time.Duration(g.FromMs) * time.Millisecond
			g.stolen = stolenShare(s.load(window{from - time.Second/2, from + time.Second/2}))
			all = append(all, g)
		}
	}
	n := len(all)
	if n == 0 {
		return nil
	}
	slices.SortFunc(all, func(a, b Gap) int { return int(a.length() - b.length()) })
	groups := [][]Gap{all[n*45/100 : n*55/100+1], all[n*99/100:], all[n*999/1000:]}
	mean := func(name, format string, of func(Gap) float64) {
		row := []string{name}
		for _, group := range groups {
			sum := 0.0
			for _, g := range group {
				sum += of(g)
			}
			row = append(row, fmt.Sprintf(format, sum/float64(len(group))))
		}
		rows = append(rows, row)
	}
	count := func(name string, is func(Gap) bool) {
		mean(name, "%.0f%%", func(g Gap) float64 {
			if is(g) {
				return 100
			}
			return 0
		})
	}
	rows = append(rows, []string{fmt.Sprintf("%d handovers of calls, ms", n), "typical", "slowest 1%", "slowest 0.1%"})
	mean("**Gap:** these steps, less a frame's 20", "%.1f", func(g Gap) float64 { return milliseconds(g.length() - history.FrameSpacing) })
	for step, name := range stepNames {
		mean(name, "%.1f", func(g Gap) float64 { return float64(g.Steps[step]) / 1e3 })
	}
	mean("Limit: a radio round trip", "%.1f", func(Gap) float64 { return milliseconds(2 * sheets[0].Radio) })
	count("Of the uplink", func(g Gap) bool { return g.Uplink })
	count("Between two UEs", func(g Gap) bool { return g.Local })
	count("To a ground core", func(g Gap) bool { return g.Ground })
	count("As a fault struck", func(g Gap) bool { return g.Struck })
	mean("Stolen from its host just then", "%.0f%%", func(g Gap) float64 { return 100 * g.stolen })
	return rows
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
