package node

import (
	"context"
	"fmt"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// StartingTopology returns the federation file at path, unless that is unreadable or
// changes the layout that the disk remembers. Then it returns what the disk
// remembers, so that a bad file keeps no node from coming back.
func StartingTopology(path, dataDir string) (*federation.Topology, error) {
	remembered, err := federation.Remembered(dataDir)
	if err != nil {
		return nil, fmt.Errorf("the disk's copy of the federation file is damaged; put another node's in its place: %w", err)
	}
	t, err := federation.Load(path)
	if remembered != nil && (err != nil || t.Succeeds(remembered) != nil) {
		return remembered, nil
	}
	return t, err
}

// follower keeps a node, and its disk's memory, in step with the federation file.
type follower struct {
	node    *Node
	dataDir string

	member     bool // the disk has been part of its shard
	remembered *federation.Topology
}

// FollowFile adopts each new federation file until ctx ends. A bad one raises a warning and changes nothing.
// It returns an error, and the node must stop, when a repair has given the node's name to a process elsewhere.
func (n *Node) FollowFile(ctx context.Context, path, dataDir string) error {
	f, watcher := follower{node: n, dataDir: dataDir}, federation.Watcher{Path: path, InForce: n.Topology()}
	self := n.Status().Node
	started := n.Topology().Node(self)
	for ctx.Err() == nil && started != nil { // a node that has stopped has no status
		n.Warn(admin.FileRejected, watcher.Check(n.SetTopology))
		n.Warn(admin.NameUnresolved, watcher.Unresolved)
		n.Warn(admin.FileNotSaved, f.remember())
		now := n.Topology().Node(self)
		if now.Address != started.Address && (now.MovedFrom != nil || started.MovedFrom != nil) {
			return fmt.Errorf("a repair has moved this node to %v; start it there", now.Address)
		}
		wait := federation.RereadEvery
		if !f.member {
			wait /= 50
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return nil
}

// remember waits until an empty disk has joined its shard. One that was started with
// the wrong layout never can, and must not hold on to that layout.
func (f *follower) remember() error {
	f.member = f.member || f.node.Status().Term > 0
	t := f.node.Topology()
	if !f.member || t == f.remembered {
		return nil
	}
	if err := t.Save(federation.RememberedPath(f.dataDir)); err != nil {
		return err
	}
	f.remembered = t
	return nil
}
