package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// readyPatience is how long a node may take to recover and find its leader.
const readyPatience = 90 * time.Second

// node is one of this host's nodes, edges or gateway processes, through all its lives.
type node struct {
	run  *run
	id   session.NodeID
	name string

	mu      sync.Mutex
	process *process // nil while it is down
	// A node that a reshape adds is unlisted until then, and unborn until its first start. One that is retired is unlisted again.
	unlisted, unborn bool
	// Faults can overlap, so these count them.
	kills, pauses, cuts, brokenDisks int
	cost                             nodeCost
}

func (n *node) dataDir() string { return filepath.Join(n.run.dataDir(), n.name) }

func (n *node) oldDir() string { return n.dataDir() + ".old" }

// eachNode does something to all of this host's nodes at once.
func (r *run) eachNode(do func(*node) error) error {
	return inParallel(slices.Collect(maps.Values(r.nodes)), do)
}

func inParallel[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

// start starts the node, unless it runs or a fault keeps it down.
func (n *node) start(firstStart bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil || n.kills > 0 || n.unlisted {
		return nil
	}
	args := []string{"node", "--name", n.name, "--data", n.dataDir()}
	if n.isEdge() {
		args = []string{"edge", n.name, "--data", n.dataDir(), "--history", history.Dir(n.run.Out), "--listen", rig.Bound(n.run.topology.Node(n.id).Address).String()}
	} else if n.run.gateways[n.id] != nil {
		args = []string{"crowd-gateway", n.name}
	} else if firstStart || n.unborn {
		args = append(args, "--first-start")
	}
	p, err := n.run.spawn(n.id, n.name, n.run.command(args...))
	if err != nil {
		return err
	}
	n.process, n.unborn = p, false
	if n.pauses > 0 {
		p.signal(syscall.SIGSTOP)
	}
	go n.watch(p)
	return nil
}

// watch fails the run if the process ends without the lab's doing.
func (n *node) watch(p *process) {
	<-p.exited
	n.mu.Lock()
	unasked := n.process == p
	if unasked {
		n.bury()
	}
	n.unlisted = n.unlisted || unasked && n.isRetired()
	expected := n.brokenDisks > 0 || n.unlisted
	n.mu.Unlock()
	switch {
	case !unasked || expected:
	case n.run.start.Load() == 0:
		n.run.abort(p.obituary())
	default:
		// The run goes on, so that the checker can say what the loss did.
		n.run.fail(p.obituary())
		f := history.Fault{Kind: history.Kill, Text: n.name + " ended by itself", From: mono.Now(), Until: mono.Never, Nodes: []session.NodeID{n.id}}
		if n.isEdge() {
			t := n.run.topology
			f.Kind, f.A, f.Member = history.KillEdge, []session.CoreID{t.CoreOfEdge(t.Identity(n.id))}, history.Active
		}
		n.run.record(f)
	}
}

// bury ends the node's present life. The caller holds the lock.
func (n *node) bury() {
	if n.process == nil {
		return
	}
	n.cost.note(n.process.usage())
	n.process.kill()
	n.cost.note(n.process.usage())
	n.cost.endLife()
	n.process = nil
}

// kill takes the node down until revive, and gives its disk that fate.
func (n *node) kill(disk scenario.Disk) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills++
	n.bury()
	if err := os.MkdirAll(n.dataDir(), 0o700); err != nil || disk == scenario.Keep {
		return err
	}
	if disk == scenario.PowerLoss {
		return rig.LosePower(n.run.rigFile(), n.name, n.dataDir())
	}
	if err := errors.Join(os.RemoveAll(n.dataDir()), rig.ForgetWrites(n.run.rigFile(), n.name)); err != nil {
		return err
	}
	// A host that was replaced has no old copy, and an empty disk is the oldest there is.
	if _, err := os.Stat(n.oldDir()); err != nil || disk == scenario.Empty {
		return nil
	}
	return os.CopyFS(n.dataDir(), os.DirFS(n.oldDir()))
}

func (n *node) revive() error {
	n.count(&n.kills, -1)
	return n.start(false)
}

func (n *node) count(faults *int, change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*faults += change
}

// pause adds a pause, or with -1 ends one.
func (n *node) pause(change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pauses += change
	switch {
	case n.process == nil:
	case n.pauses > 0:
		n.process.signal(syscall.SIGSTOP)
	default:
		n.process.signal(syscall.SIGCONT)
	}
}

func (n *node) signal(s os.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.signal(s)
	}
}

// keepOldDisks copies the disks that a `disk: old` may ask for. A node is
// frozen meanwhile, so its copy is what a crash at that instant would leave.
func (r *run) keepOldDisks() error {
	cores := map[session.CoreID]bool{}
	for _, step := range r.Plan.Steps {
		if kill, ok := step.Action.(scenario.Kill); ok && kill.Disk == scenario.Old {
			for _, core := range kill.Cores {
				cores[core] = true
			}
		}
	}
	return r.eachNode(func(n *node) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if !cores[n.id.Core()] || n.process == nil {
			return nil
		}
		defer n.process.signal(syscall.SIGCONT)
		if err := n.process.freeze(); err != nil {
			return err
		}
		return os.CopyFS(n.oldDir(), os.DirFS(n.dataDir()))
	})
}

// awaitNodes waits until each of this host's nodes is ready to serve.
func (r *run) awaitNodes(ctx context.Context) error {
	return r.eachNode(func(n *node) error {
		ctx, cancel := context.WithTimeout(ctx, readyPatience)
		defer cancel()
		n.mu.Lock()
		p := n.process
		n.mu.Unlock()
		if p == nil {
			return nil // watch has reported it
		}
		go func() {
			select {
			case <-p.exited:
				cancel()
			case <-ctx.Done():
			}
		}()
		if err := r.api.WaitReady(ctx, n.id); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return fmt.Errorf("after %v, %w", readyPatience, err)
		}
		return nil
	})
}

func (r *run) nodeNames(ids []session.NodeID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = r.topology.NodeName(id)
	}
	return abridge(names)
}

func abridge(names []string) string {
	if len(names) > 4 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:3], ", "), len(names)-3)
	}
	return strings.Join(names, ", ")
}
