package lab

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// applyAgain is how long the operator waits to run `baton apply` again, when a fault has kept it from finishing.
const applyAgain = 500 * time.Millisecond

// reshape has the first host apply an edited federation file. Every host records it, and follows its revisions.
// One that the end of the run overtakes is recorded as unfinished.
func (p *player) reshape(ctx context.Context, step *scenario.Step, a scenario.Reshape) error {
	p.reshaping.Lock()
	defer p.reshaping.Unlock()
	edit(&p.wish, p.Plan.Federation, a)
	addressAsIn(p.topology, &p.wish)
	p.sayAt("reshape")
	record := history.Reshape{From: mono.Now(), Until: mono.Never, Lease: p.wish.Lease}
	applied := make(chan error, 1)
	var applying sync.WaitGroup
	defer applying.Wait()
	work, stop := context.WithCancel(ctx)
	defer stop()
	if p.first() {
		applying.Go(func() { applied <- p.apply(work, p.wish) })
	}
	var err error
	for i, last := 0, (revision{}); err == nil && !last.Final; i++ {
		last, err = decide(ctx, p.run, noteOf(noteOf("reshape", step.Index), i), func() (revision, error) { return p.nextRevision(ctx, applied) })
		if err == nil {
			err = p.followRevision(last)
		}
	}
	switch {
	case ctx.Err() != nil:
		p.sayAt("the reshape did not finish")
		err = nil
	case err == nil:
		record.Until = mono.Now()
		p.coresInForce.Store(int64(len(p.wish.Cores)))
		p.sayAt("the reshape has finished")
	}
	for _, r := range p.api.Topology().Ranges() {
		record.Ranges = append(record.Ranges, history.Range{Pool: history.Pool{First: r.Block().First, Size: r.Size}, Anchor: r.Anchor()})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reshapes = append(p.reshapes, record)
	return err
}

// apply runs `baton apply` until it exits 0.
func (r *run) apply(ctx context.Context, wish federation.File) (err error) {
	path := filepath.Join(r.federationDir(), "wish.yaml")
	if err := wish.Save(path); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(r.Out, logsDir, "apply.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	for {
		cmd := exec.CommandContext(ctx, r.Binary, "apply", "--no-start", "--dir", r.federationDir(), path)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "BATON_TOKEN="), log, log
		if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
			return err
		}
		if err := sleep(ctx, applyAgain); err != nil {
			return err
		}
	}
}

// revision is what the first host tells the others of each federation file that `baton apply` writes.
type revision struct {
	Files files // the federation file, and the credentials of the nodes that it adds
	Final bool  // `baton apply` has exited 0
}

// nextRevision waits until `baton apply` has written a later revision, or has ended.
func (r *run) nextRevision(ctx context.Context, applied <-chan error) (next revision, err error) {
	had := r.api.Topology()
	t := had
	for !next.Final && t.Revision <= had.Revision {
		select {
		case <-ctx.Done():
			return next, context.Cause(ctx)
		case err = <-applied:
			next.Final = true
		case <-time.After(50 * time.Millisecond):
		}
		if err == nil {
			t, err = deploy.Load(r.federationDir())
		}
		if err != nil {
			return next, err
		}
	}
	paths := []string{federation.FileName}
	for _, id := range t.Nodes() {
		if r.shared() && had.Node(id) == nil {
			paths = append(paths, deploy.NodeDir("", t.NodeName(id)))
		}
	}
	next.Files, err = r.readFiles(paths)
	return next, err
}

// followRevision starts this host's nodes that a revision adds, and stops those that it retires. The crowds read it by themselves.
func (r *run) followRevision(next revision) error {
	t, err := federation.Parse(federation.FileName, next.Files[federation.FileName])
	if err == nil && !r.first() {
		err = r.writeFiles(next.Files)
	}
	if err != nil {
		return err
	}
	r.api.SetTopology(t)
	var mu sync.Mutex
	var added []session.NodeID
	err = r.eachNode(func(n *node) error {
		if n.list(t.Node(n.id) != nil) {
			mu.Lock()
			defer mu.Unlock()
			added = append(added, n.id)
		}
		return nil
	})
	slices.Sort(added)
	for i, id := range added {
		if i > 0 && r.Plan.Paced {
			time.Sleep(deploy.StartInterval()) // as `baton apply` does where it starts them itself
		}
		err = errors.Join(err, r.nodes[id].start(false))
	}
	return err
}

// list notes whether the federation file has the node, and reports whether that has just added it.
func (n *node) list(listed bool) (added bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	added = listed && n.unlisted && n.unborn
	n.unlisted = !listed || n.unlisted && !added
	if n.unlisted {
		n.bury()
	}
	return added
}

// isRetired reports whether the node has been given a federation file that lacks it, on which it ends by itself.
func (n *node) isRetired() bool {
	t, err := federation.Remembered(n.dataDir())
	return err == nil && t != nil && t.Node(n.id) == nil
}
