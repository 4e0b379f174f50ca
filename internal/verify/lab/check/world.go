package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

const (
	// leaseMargin is how much before the full lease a cut-off core may stop.
	leaseMargin = 3 * time.Second
	// recovery is how long a core is given to get going after a fault has ended.
	recovery = 3 * time.Second
	// A radio link with this much loss or extra delay cannot be held to a deadline.
	badRadioLoss  = 0.3
	badRadioDelay = 500 * time.Millisecond
)

// ofCrowds lists the faults that may name a crowd or an edge, which is no core of the run.
var ofCrowds = append([]history.FaultKind{history.Stall, history.KillGateway, history.StopGateway}, history.EdgeFaults...)

// world is what the lab did to the federation. All times in this package are
// on the scenario's clock, so they are negative while the first phones attach.
type world struct {
	run                  *history.Run
	end, settled, finish mono.Time
	faults               []history.Fault
	cores                []coreState // by id
	lossy                bool        // some radio link lost datagrams
	eras                 []era
	homes                []func() []reach
}

// coreState is when a core was not itself.
type coreState struct {
	name  string
	nodes []history.Party
	out   map[session.NodeID]periods // when each node was out of action
	blank periods                    // every node of some shard had lost its memory, and so its lease
	down  periods                    // some shard had no majority
	deaf  periods                    // its radio was too bad to judge
	radio time.Duration              // the longest that a datagram took to or from a phone
}

// reach is how one core stood to one home.
type reach struct {
	// cutOff is when no links joined them in both directions.
	cutOff periods
	// sure is when they were joined through working cores, and phones could hear the core.
	sure periods
	// bound is when the core had to serve the sessions that it held: it was
	// working, and in reach or within its lease.
	bound periods
	// standard is the same for standard UEs.
	standard *reach
}

func newWorld(run *history.Run) (*world, error) {
	w := &world{run: run, end: run.End - run.Start, settled: cmp.Or(run.Settled, run.Finish) - run.Start, finish: run.Finish - run.Start, lossy: run.Loss > 0}
	w.cores = make([]coreState, 1)
	for _, c := range run.Cores { // the crowds' ids lie before those of cores that were added
		if int(c.ID) < len(w.cores) {
			return nil, fmt.Errorf("core %q has id %d after %d; ids count from 1 in order", c.Name, c.ID, len(w.cores)-1)
		}
		w.cores = append(w.cores, make([]coreState, int(c.ID)+1-len(w.cores))...)
		w.cores[c.ID].name = c.Name
	}
	w.homes = make([]func() []reach, len(w.cores))
	for _, f := range run.Faults {
		f.From, f.Until = f.From-run.Start, min(f.Until, run.Finish)-run.Start
		named := slices.Concat(f.A, f.B)
		for _, n := range f.Nodes {
			if !slices.Contains(ofCrowds, f.Kind) || w.has(n.Core()) {
				named = append(named, n.Core())
			}
		}
		if i := slices.IndexFunc(named, func(c session.CoreID) bool { return !w.has(c) }); i >= 0 {
			return nil, fmt.Errorf("the fault %q names core %d, which the run does not list", f.Text, named[i])
		}
		w.faults = append(w.faults, f)
		w.lossy = w.lossy || f.Phones && (f.Loss > 0 || f.Kind == history.Cut)
	}
	for _, c := range run.Cores {
		w.cores[c.ID] = w.stateOf(c)
		w.homes[c.ID] = sync.OnceValue(func() []reach { return w.reachOf(c.ID) })
	}
	w.findEras()
	return w, nil
}

func (w *world) has(c session.CoreID) bool {
	return c > 0 && int(c) < len(w.cores) && w.cores[c].name != ""
}

func (w *world) name(c session.CoreID) string { return w.cores[c].name }

func (w *world) reach(core, home session.CoreID) *reach { return &w.homes[home]()[core] }

func (w *world) stateOf(c history.Core) coreState {
	state := coreState{name: c.Name, out: map[session.NodeID]periods{}}
	for shard := range max(c.Shards, 1) {
		var nodes []periods
		deaf, blank := periods{{dawn, forever}}, periods{{dawn, forever}}
		for replica := range c.ReplicasOf(shard) {
			p := history.Party{Node: c.ID.Shard(shard).Node(replica)}
			if replica < len(c.Sites) {
				p.Site = c.Sites[replica]
			}
			delay, bad := w.radioOf(p)
			state.radio, deaf = max(state.radio, delay), deaf.and(bad)
			state.nodes, state.out[p.Node] = append(state.nodes, p), w.outOfAction(p.Node)
			nodes, blank = append(nodes, state.out[p.Node]), blank.and(w.deaths(p.Node).prolonged(recovery))
		}
		state.blank, state.down, state.deaf = unite(state.blank, blank), unite(state.down, shardDown(nodes, len(nodes))), unite(state.deaf, deaf)
	}
	state.radio += w.run.Radio
	return state
}

// outOfAction returns when a fault held a node, or it was recovering from one.
func (w *world) outOfAction(n session.NodeID) periods {
	var out []period
	for i := range w.faults {
		f := &w.faults[i]
		if f.Kind != history.Skew && f.Kind != history.Cut && f.Kind != history.Degrade && slices.Contains(f.Nodes, n) {
			out = append(out, period{f.From, f.Until})
		}
	}
	return unite(out).prolonged(recovery)
}

// radioOf returns the most that a fault delayed a node's radio links, and when they were too bad to judge.
func (w *world) radioOf(node history.Party) (longest time.Duration, bad periods) {
	phones := history.Party{Role: history.OfPhones}
	for i := range w.faults {
		f := &w.faults[i]
		if f.Kind == history.Stall && w.stallsRadio(f, node) {
			longest = max(longest, f.Until.Sub(f.From))
		}
		if !f.Strikes(node, phones) && !f.Strikes(phones, node) {
			continue
		}
		delay := f.Delay
		if f.Reorder > 0 {
			delay += history.StraggleBy
		}
		if f.RateBitsPerS > 0 {
			delay += history.QueueTime
		}
		longest = max(longest, delay)
		if f.Kind == history.Cut || f.Loss >= badRadioLoss || delay >= badRadioDelay {
			bad = append(bad, period{f.From, f.Until})
		}
	}
	return longest, unite(bad)
}

// stallsRadio reports whether a stall held the link between a node and any crowd.
func (w *world) stallsRadio(f *history.Fault, node history.Party) bool {
	return slices.ContainsFunc(slices.Concat(f.Nodes, f.Peers), func(n session.NodeID) bool {
		return !w.has(n.Core()) && f.Strikes(node, history.Party{Role: history.OfPhones, Node: n})
	})
}

// shardDown returns when the nodes' shard could not work: from the loss of its majority
// until the last node was back, since a restarted node may need to hear from all the others.
func shardDown(nodes []periods, replicas int) periods {
	var troubled, down periods
	for _, out := range nodes {
		troubled = unite(troubled, out)
	}
	for _, p := range slices.Concat(nodes...) {
		left := replicas
		for _, out := range nodes {
			if out.has(p.From) {
				left--
			}
		}
		if whole, _ := troubled.at(p.From); left <= replicas/2 {
			down = append(down, period{p.From, whole.Until})
		}
	}
	return unite(down)
}

// reachOf works out how every core stood to one home.
func (w *world) reachOf(home session.CoreID) []reach {
	all := make([]reach, len(w.cores))
	for c := 1; c < len(all); c++ {
		var cutOff, apart, split []period
		for _, e := range w.eras {
			if e.linked[c] == nowhere || e.linked[c] != e.linked[home] {
				cutOff = append(cutOff, e.period)
			}
			if e.working[c] == nowhere || e.working[c] != e.working[home] {
				apart = append(apart, e.period)
			}
			if e.working[c] == nowhere {
				split = append(split, e.period)
			}
		}
		core := &w.cores[c]
		all[c] = reach{cutOff: unite(cutOff), sure: unite(apart, core.deaf).not(), bound: w.bound(core, unite(apart)).and(unite(split).not())}
		all[c].standard = all[c].throughEdge(w.edgeOutages(session.CoreID(c)))
	}
	return all
}

// leases lists the lengths that a core's lease may have had in a period. A change is given the time of a recovery to reach every core.
func (w *world) leases(p period) []time.Duration {
	lengths := []time.Duration{w.run.Lease}
	for _, r := range w.run.Reshapes {
		switch {
		case r.Until-w.run.Start < p.From.Add(-recovery):
			lengths = []time.Duration{r.Lease}
		case r.From-w.run.Start <= p.Until:
			lengths = append(lengths, r.Lease)
		}
	}
	return lengths
}

// bound returns when a core had to serve. A link that is back only briefly need
// not have renewed the lease, and a shard that restarts whole while apart has none.
func (w *world) bound(core *coreState, apart periods) periods {
	var excused []period
	for _, p := range apart.prolonged(recovery) {
		cuts := apart.overlapping(p) // a core that is apart keeps the length that it has
		from := p.From.Add(slices.Min(w.leases(period{p.From, cuts[len(cuts)-1].From})) - leaseMargin)
		if blank := core.blank.within(p); len(blank) > 0 {
			from = min(from, blank[0].From)
		}
		excused = append(excused, period{from, p.Until})
	}
	return unite(excused, core.down, core.deaf).not()
}
