package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/network/gossip"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// StartingTopology returns the federation file that the disk remembers, unless the one at path is a later revision of it.
// So no bad file keeps a node from coming back, and no edit by hand takes effect.
func StartingTopology(path, dataDir string) (*federation.Topology, error) {
	remembered, err := federation.Remembered(dataDir)
	if err != nil {
		return nil, fmt.Errorf("the disk's copy of the federation file is damaged; put another node's in its place: %w", err)
	}
	t, err := federation.Load(path)
	if remembered != nil && (err != nil || t.Revision <= remembered.Revision || t.Succeeds(remembered) != nil) {
		return remembered, nil
	}
	return t, err
}

// files keeps a node, and its disk's memory, in step with the federation's signed documents.
type files struct {
	*gossip.Follower
	node      *Node
	dataDir   string
	started   federation.Node
	inForce   atomic.Pointer[gossip.State] // the last that had a place for this process
	dismissed chan error                   // why the process must stop; has room for one

	mu         sync.Mutex // orders the writes of the federation file
	member     bool       // the disk has been part of its shard
	remembered *federation.Topology
}

func newFiles(n *Node, o *Options, state gossip.State) *files {
	f := &files{node: n, dataDir: o.DataDir, started: *o.Topology.Node(n.self), dismissed: make(chan error, 1)}
	f.Follower = gossip.NewFollower(gossip.Host{File: o.File, DataDir: o.DataDir, Verify: o.Credentials.VerifyFile, Adopted: f.adopt}, state)
	f.inForce.Store(&state)
	return f
}

// adopt gives the state in force to the node's loops, unless it has no place for this process. The disk keeps it either way.
func (f *files) adopt() {
	n, s := f.node, *f.State()
	if dismissal := f.checkPlace(s.Topology); dismissal != nil {
		select {
		case f.dismissed <- dismissal:
		default:
		}
		return
	}
	if n.topology.Swap(s.Topology) != s.Topology {
		n.driver.SetTopology(s.Topology)
	}
	f.inForce.Store(&s)
	n.driver.SetDocuments(s)
	n.tokens.take(s.Documents)
}

// Take has the node adopt a document that the authority has signed, and pass it on. It returns once its disk has it.
func (n *Node) Take(ctx context.Context, d signed.Document) error {
	if err := n.files.Take(ctx, d); err != nil {
		return err
	}
	return n.files.remember()
}

// FileText returns the federation file that the node's loops go by, in YAML.
func (n *Node) FileText() []byte { return n.files.inForce.Load().Text() }

// FollowFiles adopts each new document until ctx ends. A bad one raises a warning and changes nothing.
// It returns an error, and the node must stop, when the federation file has no place for this process.
func (n *Node) FollowFiles(ctx context.Context) (dismissal error) {
	f := n.files
	heard := gatewayKeeper{warnings: &n.warnings, path: filepath.Join(f.dataDir, heardFile)}
	heard.load()
	following, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { f.rememberOnJoining(following) })
	running.Go(func() { n.swapWithLeaders(following) })
	running.Go(func() {
		f.Run(following, func(t gossip.Troubles) {
			n.Warn(admin.FileRejected, t.Rejected)
			n.Warn(admin.NameUnresolved, t.Unresolved)
			n.Warn(admin.FileNotSaved, cmp.Or(t.NotSaved, f.remember(), heard.save()))
		})
	})
	select {
	case <-ctx.Done():
	case dismissal = <-f.dismissed:
	}
	stop()
	running.Wait()
	n.Warn(admin.FileNotSaved, cmp.Or(f.remember(), heard.save()))
	return dismissal
}

// Moved is FollowFiles's error when a file has given the node another place.
type Moved struct {
	By *federation.Topology
	error
}

// checkPlace fails if the peers that go by t would no longer talk to this process.
func (f *files) checkPlace(t *federation.Topology) error {
	self := f.node.self
	switch now, was := t.Node(self), &f.started; {
	case now == nil:
		return errors.New("this node's plane has been retired")
	case !t.Admits(self, f.node.serial):
		return errors.New("this node's credentials have been revoked or renewed")
	case now.Reached() != was.Reached() && (now.Bound() != was.Bound() || now.MovedFrom != nil || was.MovedFrom != nil):
		return Moved{t, fmt.Errorf("the federation file has moved this node to %s; start it there", now.Reached())}
	case now.Incarnation != was.Incarnation:
		return Moved{t, fmt.Errorf("the federation file has moved this node since this process started; start it again at %s", now.Reached())}
	case now.Listen != was.Listen || now.API != was.API:
		return errors.New("the federation file has changed where this node listens; start it again")
	}
	return nil
}

// rememberOnJoining has the disk remember the file as soon as it may, since the node could be stopped at once.
func (f *files) rememberOnJoining(ctx context.Context) {
	for f.node.Status().Term == 0 && ctx.Err() == nil {
		time.Sleep(federation.RereadEvery / 50)
	}
	f.node.Warn(admin.FileNotSaved, f.remember())
}

// remember saves the file in force, once an empty disk has joined its shard. One that was started with
// the wrong layout never can, and must not hold on to that layout.
func (f *files) remember() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.member = f.member || f.node.Status().Term > 0
	s := f.State()
	if !f.member || s.Topology == f.remembered {
		return nil
	}
	if err := durable.WriteFile(federation.RememberedPath(f.dataDir), yamlfile.WithChecksum(s.Text()), 0o644); err != nil {
		return err
	}
	f.remembered = s.Topology
	return nil
}
