package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"baton/internal/base/shm"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// An edge's two members are on one host, and only that host learns which of them a fault strikes.

const (
	// stopPatience is how long a member may take to stop. It outlasts its own wait for its last counts to be saved.
	stopPatience = 10 * time.Second
	// A member is asked for its role every askEvery, and has rolePatience to answer.
	askEvery, rolePatience = 10 * time.Millisecond, 300 * time.Millisecond
)

// probes asks the members on this host, and so goes through no proxy.
var probes = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: rolePatience}

// role returns what a member says that it is, or nothing if it does not answer.
func (n *node) role() string {
	answer, err := probes.Get("http://" + n.run.topology.Node(n.id).Address.String() + "/role")
	if err != nil {
		return ""
	}
	text, _ := io.ReadAll(answer.Body) // half an answer is no role
	_ = answer.Body.Close()            // likewise
	return strings.TrimSpace(string(text))
}

func (n *node) serves() bool { return slices.Contains([]string{"active", "alone"}, n.role()) }

// isStruck reports whether a fault holds the node.
func (n *node) isStruck() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process == nil || n.kills+n.pauses+n.cuts > 0
}

func (n *node) partner() *node { return n.run.edges[n.run.topology.Partner(n.id)] }

// active returns the member of the node's edge that serves. If neither does within the time of an election, one that runs will do.
func (n *node) active(ctx context.Context) *node {
	running := slices.DeleteFunc([]*node{n, n.partner()}, (*node).isStruck)
	for giveUp := time.Now().Add(electionPatience); len(running) > 1 && time.Now().Before(giveUp); {
		if i := slices.IndexFunc(running, (*node).serves); i >= 0 {
			return running[i]
		}
		if sleep(ctx, askEvery) != nil {
			break
		}
	}
	return append(running, n)[0]
}

// awaitMirror waits until one member of the node's edge could take over from the other, unless a fault holds either.
func (n *node) awaitMirror(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, readyPatience, fmt.Errorf("%s has no mirror after %v", n.run.topology.Core(n.id.Core()).Name, readyPatience))
	defer cancel()
	for !n.isStruck() && !n.partner().isStruck() {
		if roles := []string{n.role(), n.partner().role()}; slices.Contains(roles, "active") && slices.Contains(roles, "mirror") {
			break
		}
		if err := sleep(ctx, askEvery); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) describeEdgeFault(step *scenario.Step, a scenario.EdgeFault) history.Fault {
	f := history.Fault{A: a.Cores, Member: a.Member}
	what := string(a.Member)
	if step.Restarts() { // one member serves throughout
		f.Member, what = history.Active, "a restart"
	}
	f.Text = fmt.Sprintf("%s (%s)", r.sideName(scenario.Side{Cores: a.Cores}), what)
	return f
}

// chooseMembers picks a fault's members among those on this host.
func (p *player) chooseMembers(step *scenario.Step, a scenario.EdgeFault) (chosen []session.NodeID) {
	for _, e := range p.Plan.EdgesOf(a.Cores) {
		switch first := p.edges[e.Node()]; {
		case first == nil:
		case step.Restarts(), a.Member == history.Active:
			chosen = append(chosen, first.active(p.timed).id)
		case a.Member == history.Mirror:
			chosen = append(chosen, first.active(p.timed).partner().id)
		default:
			chosen = append(chosen, e.Members()...)
		}
	}
	return chosen
}

// effectsOnMember is effects for an edge's fault.
func (p *player) effectsOnMember(step *scenario.Step, kind history.FaultKind) (strike, heal func(*node) error) {
	switch {
	case step.Restarts():
		return func(active *node) error { return cmp.Or(active.partner().restart(p.timed), active.restart(p.timed)) }, nil
	case kind == history.StopEdge:
		return func(n *node) error { n.stop(syscall.SIGTERM); return nil }, (*node).revive
	case kind == history.KillEdge:
		return func(n *node) error { return n.kill(scenario.Keep) }, (*node).revive
	case kind == history.CutEdge: // the rig does that
		return func(n *node) error { n.count(&n.cuts, +1); return nil }, func(n *node) error { n.count(&n.cuts, -1); return nil }
	case kind == history.LoseEdge: // as for a site, it is frozen now and killed when the power is back
		return freeze, func(n *node) error {
			err := n.dismantle()
			n.pause(-1)
			return cmp.Or(err, n.revive())
		}
	}
	return freeze, thaw
}

// stop takes a member down until revive, as an operator would.
func (n *node) stop(signal os.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills++
	p := n.process
	if p == nil {
		return
	}
	n.cost.note(p.usage())
	p.signal(signal)
	select {
	case <-p.exited:
	case <-time.After(stopPatience):
	}
	n.bury()
	if p.err != nil {
		n.run.fail(errors.New(n.name + " did not stop cleanly: " + p.err.Error()))
	}
}

// restart does to a member what `baton restart` does, and waits until its edge is whole again or ctx ends.
func (n *node) restart(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil
	}
	n.stop(deploy.EdgeRestartSignal)
	if err := n.revive(); err != nil {
		return err
	}
	if err := n.awaitMirror(ctx); err != nil && ctx.Err() == nil {
		n.run.fail(err)
	}
	return nil
}

// dismantle takes a member down until revive, and removes its disk and what it has left in shared memory.
func (n *node) dismantle() error {
	dir := n.run.federationDir()
	if err := n.kill(scenario.Empty); err != nil {
		return err
	}
	credentials, err := deploy.Credentials(dir, n.name)
	if err != nil {
		return err
	}
	pattern, err := shm.Path(filepath.Join(dir, federation.FileName), credentials.Authority.RawSubjectPublicKeyInfo, n.id.String()+".*")
	left, _ := filepath.Glob(pattern) // the pattern is well formed
	for _, path := range left {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
