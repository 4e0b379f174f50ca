package check

import (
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
	// queueDelay is allowed for the queue in front of a radio link with a rate cap.
	queueDelay = time.Second
)

// world is what the lab did to the federation. All times in this package are
// on the scenario's clock, so they are negative while the first phones attach.
type world struct {
	run         *history.Run
	end, finish mono.Time
	faults      []history.Fault
	cores       []coreState // by id
	lossy       bool        // some radio link lost datagrams
	homes       []func() []reach
}

// coreState is when a core was not itself.
type coreState struct {
	name     string
	troubled periods       // any node was out of action
	down     periods       // some shard had no majority
	deaf     periods       // its radio was too bad to judge
	radio    time.Duration // the longest that a datagram took to or from a phone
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
}

func newWorld(run *history.Run) (*world, error) {
	w := &world{run: run, end: run.End - run.Start, finish: run.Finish - run.Start, lossy: run.Loss > 0}
	w.cores = make([]coreState, len(run.Cores)+1)
	w.homes = make([]func() []reach, len(w.cores))
	for _, f := range run.Faults {
		f.From, f.Until = f.From-run.Start, min(f.Until, run.Finish)-run.Start
		named := slices.Concat(f.A, f.B)
		for _, n := range f.Nodes {
			named = append(named, n.Core())
		}
		if i := slices.IndexFunc(named, func(c session.CoreID) bool { return !w.has(c) }); i >= 0 {
			return nil, fmt.Errorf("the fault %q names core %d, which the run does not list", f.Text, named[i])
		}
		w.faults = append(w.faults, f)
		w.lossy = w.lossy || f.Phones && f.Loss > 0
	}
	for i, c := range run.Cores {
		if int(c.ID) != i+1 {
			return nil, fmt.Errorf("core %q has id %d in place %d; ids count from 1 in order", c.Name, c.ID, i+1)
		}
		w.cores[c.ID] = w.stateOf(c)
		w.homes[c.ID] = sync.OnceValue(func() []reach { return w.reachOf(c.ID) })
	}
	return w, nil
}

func (w *world) has(c session.CoreID) bool { return c > 0 && int(c) < len(w.cores) }

func (w *world) name(c session.CoreID) string { return w.cores[c].name }

func (w *world) reach(core, home session.CoreID) *reach { return &w.homes[home]()[core] }

func (w *world) stateOf(c history.Core) coreState {
	state := coreState{name: c.Name}
	out := map[session.NodeID][]period{}
	var deaf []period
	for _, f := range w.faults {
		p := period{f.From, f.Until}
		if f.Kind == history.Degrade && f.Phones && slices.Contains(f.A, c.ID) {
			delay := f.Delay
			if f.RateBitsPerS > 0 {
				delay += queueDelay
			}
			state.radio = max(state.radio, delay)
			if f.Loss >= badRadioLoss || delay >= badRadioDelay {
				deaf = append(deaf, p)
			}
		}
		for _, n := range f.Nodes {
			if n.Core() == c.ID && f.Kind != history.Skew {
				out[n] = append(out[n], p)
			}
		}
	}
	state.radio += w.run.Radio
	state.deaf = unite(deaf)
	shards := map[session.ShardID][]periods{}
	for n, list := range out {
		shards[n.Shard()] = append(shards[n.Shard()], unite(list).prolonged(recovery))
	}
	for _, nodes := range shards {
		troubled, down := shardTrouble(nodes, c.Replicas)
		state.troubled, state.down = unite(state.troubled, troubled), unite(state.down, down)
	}
	return state
}

// shardTrouble returns when any of the nodes was out, and when their shard could
// not work: from the loss of its majority until the last node was back, since a
// restarted node may need to hear from all the others.
func shardTrouble(nodes []periods, replicas int) (troubled, down periods) {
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
	return troubled, unite(down)
}

func severs(f *history.Fault) bool {
	return f.Kind == history.Cut || f.Kind == history.Degrade && !f.Phones && f.Loss >= 1
}

// reachOf works out how every core stood to one home.
func (w *world) reachOf(home session.CoreID) []reach {
	var changes []mono.Time
	for i := range w.faults {
		if f := &w.faults[i]; severs(f) {
			changes = append(changes, f.From, f.Until)
		}
	}
	for _, c := range w.cores {
		for _, p := range c.down {
			changes = append(changes, p.From, p.Until)
		}
	}
	slices.Sort(changes)
	changes = slices.Compact(changes)

	n := len(w.cores)
	cutOff, apart := make([][]period, n), make([][]period, n)
	for i := 1; i < len(changes); i++ {
		p := period{changes[i-1], changes[i]}
		cut := w.linksCutAt(p.From)
		linked := joined(n, int(home), func(a, b int) bool { return !cut[a*n+b] })
		down := make([]bool, n)
		for c := range down {
			down[c] = w.cores[c].down.has(p.From)
		}
		working := joined(n, int(home), func(a, b int) bool { return !cut[a*n+b] && !down[a] && !down[b] })
		for c := 1; c < n; c++ {
			if !linked[c] {
				cutOff[c] = append(cutOff[c], p)
			}
			if !working[c] || down[c] {
				apart[c] = append(apart[c], p)
			}
		}
	}
	all := make([]reach, n)
	for c := 1; c < n; c++ {
		core := &w.cores[c]
		all[c] = reach{cutOff: unite(cutOff[c]), sure: unite(apart[c], core.deaf).not(), bound: w.bound(core, unite(apart[c]))}
	}
	return all
}

// bound returns when a core had to serve. A link that is back only briefly need
// not have renewed the lease, and a node that restarts while apart has none.
func (w *world) bound(core *coreState, apart periods) periods {
	var excused []period
	for _, p := range apart.prolonged(recovery) {
		from := p.From.Add(w.run.Lease - leaseMargin)
		if trouble := core.troubled.within(p); len(trouble) > 0 {
			from = min(from, trouble[0].From)
		}
		excused = append(excused, period{from, p.Until})
	}
	return unite(excused, core.down, core.deaf).not()
}

// linksCutAt returns a matrix that says whether the link from a to b, at a*len(cores)+b, carried nothing.
func (w *world) linksCutAt(t mono.Time) []bool {
	n := len(w.cores)
	cut := make([]bool, n*n)
	for i := range w.faults {
		f := &w.faults[i]
		if !severs(f) || t < f.From || t >= f.Until {
			continue
		}
		for _, a := range f.A {
			for _, b := range f.B {
				cut[int(a)*n+int(b)] = true
				cut[int(b)*n+int(a)] = cut[int(b)*n+int(a)] || !f.OneWay
			}
		}
	}
	return cut
}

// joined says which of the cores 1 to n-1 have a path from the home and a path back.
func joined(n, home int, link func(from, to int) bool) []bool {
	out, back := reachable(n, home, link), reachable(n, home, func(a, b int) bool { return link(b, a) })
	for c := range out {
		out[c] = out[c] && back[c]
	}
	return out
}

func reachable(n, start int, link func(from, to int) bool) []bool {
	seen, queue := make([]bool, n), []int{start}
	seen[start] = true
	for i := 0; i < len(queue) && len(queue) < n-1; i++ {
		for c := 1; c < n; c++ {
			if !seen[c] && link(queue[i], c) {
				seen[c], queue = true, append(queue, c)
			}
		}
	}
	return seen
}
