package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// fault strikes, waits out the fault's length or the run's, and heals. Every
// host records it, and each does it to its own processes.
func (p *player) fault(step *scenario.Step, at time.Duration) error {
	f, nodes := p.describeFault(step)
	if nodes != nil {
		var err error
		f.Nodes, err = decide(p.timed, p.run, noteOf("nodes", step.Index), func() ([]session.NodeID, error) { return p.choose(step, *nodes), nil })
		if p.timed.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		f.Text = p.nodeNames(f.Nodes) + f.Text
	} else {
		p.mu.Lock()
		p.markStopped(step.Action, f.Nodes, +1)
		p.mu.Unlock()
	}
	if a, ok := step.Action.(scenario.EdgeFault); ok {
		f.Nodes = p.chooseMembers(step, a)
	}
	if stall, ok := step.Action.(scenario.Stall); ok {
		f.Peers = p.drawPeers(step, stall.Links, f.Nodes)
	}
	f.Text, f.From, f.Until = step.Action.Name()+" "+f.Text, mono.Now(), mono.Never
	say, setRig := p.sayAt, p.setRig
	if f.Foreseen { // a sky makes thousands
		say, setRig = func(string, ...any) {}, p.setRigWithOthers
	}
	say("%s", f.Text)
	index := p.record(f)
	strike, heal := p.effects(step)
	if err := p.onOwn(f.Nodes, strike); err != nil {
		return err
	}
	if err := setRig(func(s *rig.Setup) { s.Faults[step.Index] = f }); err != nil {
		return err
	}
	if f.Kind == history.Replay {
		// Every process must have seen it before it is taken down again.
		_ = sleep(p.timed, time.Second)
	} else if lasts := min(step.For, p.Plan.RunFor); p.sleepUntil(p.timed, at+lasts) == nil {
		say("end of %s", f.Text)
	}
	if err := setRig(func(s *rig.Setup) { delete(s.Faults, step.Index) }); err != nil || p.whole.Err() != nil {
		return err
	}
	err := p.onOwn(f.Nodes, heal)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.faults[index].Until = mono.Now()
	p.markStopped(step.Action, f.Nodes, -1)
	return err
}

// tapeLead is how long before a release a replay reaches back.
const tapeLead = 3 * time.Second

// tapeReleases has each core that will be replayed keep what it sends whenever
// it may release: in its storms, and while phones attach anew or detach.
func (p *player) tapeReleases() {
	replayed := map[session.CoreID]bool{}
	for _, step := range p.Plan.Steps {
		if replay, ok := step.Action.(scenario.Replay); ok {
			for _, core := range replay.Cores {
				replayed[core] = true
			}
		}
	}
	for core := range replayed {
		for _, storm := range p.Plan.Storms {
			if storm.From == core && storm.Phones > 0 {
				p.tape(core, storm.Opens, storm.Closes)
			}
		}
		for _, step := range p.Plan.Steps {
			switch a := step.Action.(type) {
			case scenario.Attach:
				p.tape(core, step.At, step.At+a.Over)
			case scenario.Detach:
				p.tape(core, step.At, step.At+a.Over)
			}
		}
	}
}

func (p *player) tape(core session.CoreID, from, until time.Duration) {
	p.in(p.timed, &p.tasks, func(ctx context.Context) error {
		turn := func(at time.Duration, change int) error {
			if err := p.sleepUntil(ctx, at); err != nil {
				return err
			}
			return p.setRig(func(s *rig.Setup) { s.Taping[core] += change })
		}
		if err := turn(from-tapeLead, +1); err != nil {
			return err
		}
		return turn(until, -1)
	})
}

// record adds a fault to the history, and returns its place in run.faults.
func (r *run) record(f history.Fault) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.faults = append(r.faults, f)
	return len(r.faults) - 1
}

// describeFault returns a fault as history and rig know it, and for a fault of nodes, how to pick them.
func (r *run) describeFault(step *scenario.Step) (f history.Fault, nodes *scenario.Nodes) {
	switch a := step.Action.(type) {
	case scenario.Cut:
		f, nodes = r.describeLinks(a.Between, "from")
		f.OneWay, f.Reverse, f.Foreseen = a.OneWay, a.Reverse, a.Foreseen
		if a.OneWay {
			f.Text += " (one way)"
		} else if a.Reverse {
			f.Text += " (one way, in reverse)"
		}
	case scenario.Degrade:
		f, nodes = r.describeLinks(a.Between, "to")
		f.Delay, f.Loss, f.RateBitsPerS = a.Delay, a.Loss.Fraction(), a.RateBitsPerS
		f.Text += fmt.Sprintf(" (+%v, %.3g%% lost", a.Delay, 100*f.Loss)
		f.Reorder = a.Reorder.Fraction()
		if f.Reorder > 0 {
			f.Text += fmt.Sprintf(", %.3g%% reordered", 100*f.Reorder)
		}
		if a.RateBitsPerS > 0 {
			f.Text += fmt.Sprintf(", %gMbit", float64(a.RateBitsPerS)/1e6)
		}
		f.Text += ")"
	case scenario.Stall:
		f.Text, nodes = fmt.Sprintf(" (%.3g%% of the links)", 100*a.Links.Fraction()), &a.Nodes
		if a.Crowd {
			f.Nodes, nodes = r.chooseCrowds(step, a.Which), nil
			f.Text = r.nodeNames(f.Nodes) + f.Text
		}
	case scenario.Lose:
		f.Nodes = slices.DeleteFunc(r.topology.Nodes(), func(id session.NodeID) bool { return !slices.Contains(a.Sites, r.Plan.Federation.SiteOf(id)) })
		f.Text = fmt.Sprintf("%s (disk: %s)", r.sideName(scenario.Side{Sites: a.Sites}), a.Disk)
	case scenario.EndGateway:
		for _, c := range r.Plan.Crowds {
			f.Nodes = append(f.Nodes, c.Gateway.Shard(0).Node(a.Replica))
		}
		f.Text = r.nodeNames(f.Nodes)
	case scenario.EdgeFault:
		f = r.describeEdgeFault(step, a)
	case scenario.Replay:
		f = history.Fault{A: a.Cores, Text: r.sideName(scenario.Side{Cores: a.Cores})}
	case scenario.Kill:
		f.Text, nodes = fmt.Sprintf(" (disk: %s)", a.Disk), &a.Nodes
	case scenario.Skew:
		f.Text, f.Delay, nodes = fmt.Sprintf(" by %v", a.By), a.By, &a.Nodes
	case scenario.SlowDisk:
		f.Text, f.Delay, nodes = fmt.Sprintf(" (+%v a sync)", a.Delay), a.Delay, &a.Nodes
	case scenario.Pause:
		nodes = &a.Nodes
	case scenario.FullDisk:
		nodes = &a.Nodes
	case scenario.FailDisk:
		nodes = &a.Nodes
	}
	f.Kind = history.FaultKind(step.Action.Name())
	return f, nodes
}

// describeLinks is describeFault for the two sides of a cut or a degrade.
func (r *run) describeLinks(l scenario.Between, preposition string) (history.Fault, *scenario.Nodes) {
	f := history.Fault{SitesA: l.A.Sites, B: l.B.Cores, SitesB: l.B.Sites, Phones: l.Phones, Gateways: l.Gateways}
	other := r.sideName(l.B)
	if l.Phones {
		other = "phones"
	} else if l.Gateways {
		other = "the gateways"
	}
	f.Text = " " + preposition + " " + other
	if l.Which != scenario.All {
		return f, &scenario.Nodes{Cores: l.A.Cores, Which: l.Which}
	}
	f.A, f.Text = l.A.Cores, r.sideName(l.A)+f.Text
	return f, nil
}

func (r *run) sideName(s scenario.Side) string {
	if len(s.Cores) == r.Plan.Federation.Cores() {
		return "all"
	}
	var names []string
	for _, site := range s.Sites {
		names = append(names, federation.NumberedSite(site))
	}
	for _, core := range s.Cores {
		names = append(names, r.Plan.Federation.CoreName(core))
	}
	return abridge(names)
}

// effects returns what a fault does to a node's process. The rig does the rest from within.
func (p *player) effects(step *scenario.Step) (strike, heal func(*node) error) {
	switch a := step.Action.(type) {
	case scenario.Kill:
		return func(n *node) error {
			n.readCounters(p.whole, 20*time.Millisecond)
			return n.kill(a.Disk)
		}, (*node).revive
	case scenario.EdgeFault:
		return p.effectsOnMember(step, a.Kind)
	case scenario.Lose:
		// A machine without power refuses no connection. So the process is frozen now, and only killed when the power is back.
		return func(n *node) error {
				n.readCounters(p.whole, 20*time.Millisecond)
				n.pause(+1)
				return nil
			}, func(n *node) error {
				err := n.kill(a.Disk)
				n.pause(-1)
				return cmp.Or(err, n.revive())
			}
	case scenario.Pause:
		return freeze, thaw
	case scenario.FullDisk, scenario.FailDisk:
		// A node may stop for such a disk. As an operator would, the lab mends the disk and restarts the node.
		return func(n *node) error { n.count(&n.brokenDisks, +1); return nil }, func(n *node) error {
			err := n.kill(scenario.PowerLoss)
			n.count(&n.brokenDisks, -1)
			return cmp.Or(err, n.revive())
		}
	}
	return nil, nil
}

func freeze(n *node) error { n.pause(+1); return nil }

func thaw(n *node) error { n.pause(-1); return nil }

func (r *run) onOwn(ids []session.NodeID, do func(*node) error) error {
	return inParallel(ids, func(id session.NodeID) error {
		if n := cmp.Or(r.nodes[id], r.edges[id]); n != nil && do != nil {
			return do(n)
		}
		return nil
	})
}

// setRig changes what every process on this host is told, and has them read it.
func (r *run) setRig(change func(*rig.Setup)) error {
	r.rigMu.Lock()
	change(&r.rig)
	err := r.rig.Save(r.rigFile())
	r.rigMu.Unlock()
	for _, c := range r.crowds {
		if c.process != nil {
			c.signal(rig.Reread)
		}
	}
	for _, n := range r.nodes {
		// A node that is being killed holds its lock for long, and must not delay the others.
		go n.signal(rig.Reread)
	}
	for _, n := range r.edges {
		go n.signal(rig.Reread)
	}
	for _, n := range r.gateways {
		go n.signal(rig.Reread)
	}
	return err
}

// rigBatch is how long setRigWithOthers waits for more changes. Every process reads the whole file at each change.
const rigBatch = 200 * time.Millisecond

// setRigWithOthers is setRig for changes that come in crowds.
func (r *run) setRigWithOthers(change func(*rig.Setup)) error {
	r.rigMu.Lock()
	change(&r.rig)
	if r.rigSaved == nil {
		r.rigSaved = sync.OnceValue(func() error {
			time.Sleep(rigBatch)
			return r.setRig(func(*rig.Setup) { r.rigSaved = nil })
		})
	}
	saved := r.rigSaved
	r.rigMu.Unlock()
	return saved()
}
