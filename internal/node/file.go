package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/probe"
	"baton/internal/protocol/admin"
)

// StartingTopology returns the federation file at path, unless that is unreadable or is one that a running
// node would refuse. Then it returns what the disk remembers, so that a bad file keeps no node from coming back.
// takeEdit is the operator's word that no node goes by that any more, so an edit by hand can cut nobody off.
func StartingTopology(path, dataDir string, takeEdit bool) (*federation.Topology, error) {
	remembered, err := federation.Remembered(dataDir)
	if err != nil {
		return nil, fmt.Errorf("the disk's copy of the federation file is damaged; put another node's in its place: %w", err)
	}
	t, err := federation.Load(path)
	if remembered != nil && (err != nil || t.Succeeds(remembered) != nil || !takeEdit && t.CheckHandEdit(remembered, probe.Running) != nil) {
		return remembered, nil
	}
	return t, err
}

// follower keeps a node, and its disk's memory, in step with the federation file.
type follower struct {
	node    *Node
	dataDir string
	self    session.NodeID
	started federation.Node

	member     bool // the disk has been part of its shard
	remembered *federation.Topology
	dismissal  error     // why the process must stop
	heardAt    time.Time // a peer that an edit by hand would move, or else when that edit was first seen
}

// offer is a file that did not come by the node's own machine.
type offer struct {
	topology *federation.Topology
	taken    chan error
}

// offer has the node adopt a later revision of the federation file, and returns once its disk has it.
// The caller vouches for its source. FollowFile must be running.
func (n *Node) offer(ctx context.Context, t *federation.Topology) error {
	t, _ = t.Resolve(ctx, net.DefaultResolver, n.Topology()) // FollowFile warns of names that fail
	o := offer{t, make(chan error, 1)}
	select {
	case n.offers <- o:
		return <-o.taken
	case <-ctx.Done():
		return ctx.Err()
	}
}

// FollowFile adopts each new federation file until ctx ends. A bad one raises a warning and changes nothing.
// It returns an error, and the node must stop, when a file has no place for this process.
func (n *Node) FollowFile(ctx context.Context, path, dataDir string) error {
	f := follower{node: n, dataDir: dataDir, self: n.Status().Node}
	watcher := federation.Watcher{Path: path, InForce: n.Topology(), Running: f.runningElsewhere}
	started := n.Topology().Node(f.self)
	if started == nil { // a node that has stopped has no status
		return nil
	}
	f.started = *started
	heard := gatewayKeeper{warnings: &n.warnings, path: filepath.Join(dataDir, heardFile)}
	heard.load()
	for ctx.Err() == nil && f.dismissal == nil {
		f.warn(watcher.Check(f.adopt))
		if f.dismissal != nil {
			break
		}
		n.Warn(admin.NameUnresolved, watcher.Unresolved)
		n.Warn(admin.FileNotSaved, cmp.Or(f.remember(n.Topology()), heard.save()))
		wait := federation.RereadEvery
		if !f.member {
			wait /= 50
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		case o := <-n.offers:
			o.taken <- f.take(o.topology)
			watcher = federation.Watcher{Path: path, InForce: n.Topology(), Running: f.runningElsewhere}
		}
	}
	n.Warn(admin.FileNotSaved, heard.save())
	return f.dismissal
}

func (f *follower) warn(rejection error) {
	var behind error
	if errors.Is(rejection, federation.ErrBehind) {
		behind, rejection = rejection, nil
	}
	f.node.Warn(admin.FileRejected, rejection)
	f.node.Warn(admin.FileBehind, behind)
}

// take passes over a revision that the node has already, so that an offer cannot undo a later edit.
func (f *follower) take(t *federation.Topology) error {
	if t.Revision == f.node.Topology().Revision {
		return nil
	}
	if err := f.adopt(t); err != nil {
		return err
	}
	return f.remember(t)
}

func (f *follower) adopt(t *federation.Topology) error {
	if err := t.Succeeds(f.node.Topology()); err != nil {
		return err
	}
	if t.EditedByHand(f.node.Topology()) {
		if err := f.checkMovedAreDown(t); err != nil {
			return err
		}
	}
	f.heardAt, f.dismissal = time.Time{}, f.checkPlace(t)
	if f.dismissal != nil {
		return f.remember(t)
	}
	return f.node.SetTopology(t)
}

// runningElsewhere probes nodes of other shards. Of its own, a node knows more: whether a successor has joined.
func (f *follower) runningElsewhere(t *federation.Topology, nodes []session.NodeID) session.NodeID {
	return probe.Running(t, slices.DeleteFunc(nodes, func(id session.NodeID) bool { return id.Shard() == f.self.Shard() }))
}

// checkMovedAreDown fails if an edit by hand would take a running node out of this node's shard, which may not be able to spare it.
func (f *follower) checkMovedAreDown(t *federation.Topology) error {
	if f.checkPlace(t) != nil {
		return fmt.Errorf("%s %w", t.NodeName(f.self), federation.ErrStillRuns)
	}
	var moved session.NodeID
	for r := range t.Replicas(f.self.Shard()) {
		id := f.self.Shard().Node(r)
		if id == f.self || !t.Displaces(f.node.Topology(), id) {
			continue
		}
		status := f.node.Status()
		successor := r < len(status.Incarnations) && status.Incarnations[r] > f.node.Topology().Node(id).Incarnation
		if moved = id; f.heardAt.IsZero() || status.Hears(id) && !successor {
			f.heardAt = time.Now()
			break
		}
	}
	if moved != 0 && time.Since(f.heardAt) < probe.DownAfter {
		return fmt.Errorf("%s %w", t.NodeName(moved), federation.ErrStillRuns)
	}
	return nil
}

// Moved is FollowFile's error when a file has given the node another place.
type Moved struct {
	By *federation.Topology
	error
}

// checkPlace fails if the peers that go by t would no longer talk to this process.
func (f *follower) checkPlace(t *federation.Topology) error {
	now, was, inForce := t.Node(f.self), &f.started, f.node.Topology()
	switch {
	case now == nil:
		return errors.New("this node's plane has been retired")
	case !t.Admits(f.self, f.node.serial):
		return errors.New("this node's credentials have been revoked or renewed")
	case now.Reached() != was.Reached() && (now.Bound() != was.Bound() || now.MovedFrom != nil || was.MovedFrom != nil):
		return Moved{t, fmt.Errorf("the federation file has moved this node to %s; start it there", now.Reached())}
	case now.Incarnation != was.Incarnation:
		return Moved{t, fmt.Errorf("the federation file has moved this node since this process started; start it again at %s", now.Reached())}
	case t.Revision > inForce.Revision && (now.Listen != inForce.Node(f.self).Listen || now.API != inForce.Node(f.self).API):
		return errors.New("the federation file has changed where this node listens; start it again")
	}
	return nil
}

// remember waits until an empty disk has joined its shard. One that was started with
// the wrong layout never can, and must not hold on to that layout.
func (f *follower) remember(t *federation.Topology) error {
	f.member = f.member || f.node.Status().Term > 0
	if !f.member || t == f.remembered {
		return nil
	}
	if err := t.Save(federation.RememberedPath(f.dataDir)); err != nil {
		return err
	}
	f.remembered = t
	return nil
}
