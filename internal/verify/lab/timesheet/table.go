package timesheet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// Floors is the least processor time that one unit of each kind of phase can take.
type Floors map[Kind]time.Duration

// machine is a host and all its processes, or in a run on one host, one of those.
type machine struct {
	name      string
	sheet     *Sheet
	processes []*Process
}

func (m *machine) has(role Role) bool {
	return slices.ContainsFunc(m.processes, func(p *Process) bool { return p.Role == role })
}

// window is a stretch of the scenario's time.
type window struct{ from, until time.Duration }

// overlaps calls each for the samples that overlap a window, with the share of each that does, over the window's length in ms.
// So a sample's milliseconds times its weight add up to processors.
func (s *Sheet) overlaps(w window, each func(tick int, weight float64)) {
	for i := 1; i < len(s.Ticks); i++ {
		from, until := s.Ticks[i-1].Sub(s.Start), s.Ticks[i].Sub(s.Start)
		if inside := min(until, w.until) - max(from, w.from); inside > 0 {
			each(i, float64(inside)/float64(until-from)/milliseconds(w.until-w.from))
		}
	}
}

// use returns the mean number of a process's threads in each state.
func (s *Sheet) use(p *Process, w window) (mean [useStates]float64) {
	s.overlaps(w, func(tick int, weight float64) {
		for state, ms := range p.Use[tick] {
			mean[state] += float64(ms) * weight
		}
	})
	return mean
}

// load returns the mean number of a host's processors in each state.
func (s *Sheet) load(w window) (mean [loadStates]float64) {
	s.overlaps(w, func(tick int, weight float64) {
		for state, ms := range s.Load[tick] {
			mean[state] += float64(ms) * weight
		}
	})
	return mean
}

// column is one phase, over all the hosts.
type column struct {
	Phase
	from    time.Duration
	runners []runner // in the order of their finishing
}

type runner struct {
	*machine
	Part
}

func (c *column) finishedBy(share float64) time.Duration {
	return c.runners[history.Rank(share, uint64(len(c.runners)))-1].Last
}

// bulk is the phase until nine tenths of its machines have finished.
func (c *column) bulk() window { return window{c.from, c.from + c.finishedBy(0.9)} }

func machinesOf(sheets []*Sheet) map[session.NodeID]*machine {
	machines := map[session.NodeID]*machine{}
	for _, s := range sheets {
		host := &machine{s.Host, s, s.Processes}
		for _, p := range s.Processes {
			machines[p.ID] = host
			if len(sheets) == 1 {
				machines[p.ID] = &machine{p.Name, s, []*Process{p}}
			}
		}
	}
	return machines
}

func columnsOf(sheets []*Sheet) (columns []*column) {
	for _, s := range sheets {
		for _, p := range s.Phases {
			i := slices.IndexFunc(columns, func(c *column) bool { return c.Kind == p.Kind && c.Storm == p.Storm })
			if i < 0 {
				i, columns = len(columns), append(columns, &column{from: p.From.Sub(s.Start), Phase: Phase{Kind: p.Kind, Storm: p.Storm, Parts: map[session.NodeID]*Part{}}})
			}
			c := columns[i]
			c.Finished.Merge(&p.Finished)
			c.Took.Merge(&p.Took)
			c.Undone += p.Undone
			for id, part := range p.Parts {
				c.credit(id, part.Units, part.Last)
			}
		}
	}
	machines := machinesOf(sheets)
	for _, c := range columns {
		parts := map[*machine]Part{}
		for id, part := range c.Parts {
			if m := machines[id]; m != nil { // otherwise its host has left no sheet
				parts[m] = Part{max(parts[m].Units, part.Units), max(parts[m].Last, part.Last)}
			}
		}
		for m, part := range parts {
			c.runners = append(c.runners, runner{m, part})
		}
		slices.SortFunc(c.runners, func(a, b runner) int {
			return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(a.Units, b.Units), cmp.Compare(b.name, a.name))
		})
	}
	columns = slices.DeleteFunc(columns, func(c *column) bool { return len(c.runners) == 0 })
	order := []Kind{Attach, Staging, Handovers, IdleMoves, Paging, Settlement}
	last := func(c *column) int { return slices.Index(order, c.Kind) / (len(order) - 1) }
	slices.SortFunc(columns, func(a, b *column) int {
		return cmp.Or(last(a)-last(b), a.Storm-b.Storm, slices.Index(order, a.Kind)-slices.Index(order, b.Kind))
	})
	return columns
}

// Table returns the table in Markdown: the phases, and then the gap. journal/where-the-time-goes.md explains its rows.
func Table(sheets []*Sheet, floors Floors) string {
	columns, processors := columnsOf(sheets), 0
	for _, s := range sheets {
		processors += s.Processors
	}
	var rows [][]string
	row := func(name string, cell func(*column) string) {
		cells := []string{name}
		for _, c := range columns {
			cells = append(cells, cell(c))
		}
		rows = append(rows, cells)
	}
	row("", func(c *column) string { return strings.TrimSuffix(fmt.Sprint(c.Kind, " ", c.Storm), " 0") })
	row("Begins at, s", func(c *column) string { return fmt.Sprintf("%.1f", c.from.Seconds()) })
	row("Units", func(c *column) string {
		if c.Undone > 0 {
			return fmt.Sprintf("%d, %d undone", c.Finished.Count(), c.Undone)
		}
		return blankIf(c.Finished.Count() == 0, "%d", c.Finished.Count())
	})
	row("**Limit,** s", func(c *column) string {
		work := time.Duration(c.Finished.Count()) * floors[c.Kind] / time.Duration(processors)
		return fmt.Sprintf("%.2f", (work + 2*(sheets[0].Radio+sheets[0].Feeder)).Seconds())
	})
	row("Units done: half/90%/all, s", func(c *column) string {
		return blankIf(c.Finished.Count() == 0, "%.1f/%.1f/%.1f", c.Finished.Quantile(0.5).Seconds(), c.Finished.Quantile(0.9).Seconds(), c.Finished.Quantile(1).Seconds())
	})
	row("**Machines done:** half/90%/last, s", func(c *column) string {
		return fmt.Sprintf("%.1f/%.1f/%.1f of %d", c.finishedBy(0.5).Seconds(), c.finishedBy(0.9).Seconds(), c.finishedBy(1).Seconds(), len(c.runners))
	})
	row("One request: typical/slowest 1%, ms", func(c *column) string {
		return blankIf(c.Took.Count() == 0, "%.0f/%.0f", milliseconds(c.Took.Quantile(0.5)), milliseconds(c.Took.Quantile(0.99)))
	})
	hosts := map[bool][]*Sheet{}
	for _, s := range sheets {
		withPhones := (&machine{processes: s.Processes}).has(Crowd)
		hosts[withPhones] = append(hosts[withPhones], s)
	}
	row("Hosts of phones, %: computing/kernel/disk/stolen/idle", func(c *column) string { return hostShares(hosts[true], c.bulk()) })
	if len(hosts[false]) > 0 {
		row("Other hosts, likewise", func(c *column) string { return hostShares(hosts[false], c.bulk()) })
	}
	row("Edges, processors: computing/kernel/disk/queued", func(c *column) string { return roleShares(sheets, c.bulk(), Edge) })
	row("Nodes, likewise", func(c *column) string { return roleShares(sheets, c.bulk(), Node) })
	row("The lab and its gateways, likewise", func(c *column) string { return roleShares(sheets, c.bulk(), Crowd, Gateway, Runner) })
	row("Busiest edge, %: processor/its top thread/asleep", func(c *column) string { return busiestOf(sheets, c.bulk(), Edge) })
	row("Busiest node, likewise", func(c *column) string { return busiestOf(sheets, c.bulk(), Node) })
	row("**The last,** and why", func(c *column) string { return c.whyLast(sheets) })
	if len(sheets) > 1 {
		row("The last tenth, and why", func(c *column) string { return c.whyTail(sheets) })
	}
	return markdown(rows) + "\n" + markdown(gapRows(sheets))
}

func blankIf(blank bool, format string, args ...any) string {
	if blank {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func hostShares(sheets []*Sheet, w window) string {
	var sum [loadStates]float64
	all := 0.0
	for _, s := range sheets {
		for state, mean := range s.load(w) {
			sum[state], all = sum[state]+mean, all+mean/100
		}
	}
	return blankIf(all == 0, "%.0f/%.0f/%.0f/%.0f/%.0f", sum[inUser]/all, sum[inKernel]/all, sum[inIOWait]/all, sum[stolen]/all, sum[idle]/all)
}

func eachUse(sheets []*Sheet, w window, roles []Role, each func([useStates]float64)) {
	for _, s := range sheets {
		for _, p := range s.Processes {
			if slices.Contains(roles, p.Role) {
				each(s.use(p, w))
			}
		}
	}
}

func roleShares(sheets []*Sheet, w window, roles ...Role) string {
	var sum [useStates]float64
	eachUse(sheets, w, roles, func(use [useStates]float64) {
		for state, mean := range use {
			sum[state] += mean
		}
	})
	return fmt.Sprintf("%.1f/%.1f/%.1f/%.1f", sum[computing], sum[calling], sum[onDisk], sum[queued])
}

func busiestOf(sheets []*Sheet, w window, roles ...Role) string {
	var most [useStates]float64
	eachUse(sheets, w, roles, func(use [useStates]float64) {
		if use[computing]+use[calling] > most[computing]+most[calling] {
			most = use
		}
	})
	return fmt.Sprintf("%.0f/%.0f/%.0f", 100*(most[computing]+most[calling]), 100*most[busiest], 100*most[asleep])
}

func markdown(rows [][]string) string {
	var text strings.Builder
	for i, row := range rows {
		text.WriteString("| " + strings.Join(row, " | ") + " |\n")
		if i == 0 {
			text.WriteString(strings.Repeat("|---", len(row)) + "|\n")
		}
	}
	return text.String()
}
