package node

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

const rereadEvery = time.Second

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
	node          *Node
	path, dataDir string

	text       []byte // as last read
	rejection  error  // of that text
	member     bool   // the disk has been part of its shard
	remembered *federation.Topology
}

// FollowFile adopts each new federation file until ctx ends. A bad one raises a warning and changes nothing.
func (n *Node) FollowFile(ctx context.Context, path, dataDir string) {
	f := follower{node: n, path: path, dataDir: dataDir}
	for {
		n.Warn(admin.FileRejected, f.reread())
		n.Warn(admin.FileNotSaved, f.remember())
		wait := rereadEvery
		if !f.member {
			wait /= 50
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

func (f *follower) reread() error {
	text, err := yamlfile.ReadFile(f.path)
	if err == nil {
		if f.text == nil || !bytes.Equal(text, f.text) {
			f.text, f.rejection = text, f.adopt(text)
		}
		err = f.rejection
	}
	if err != nil {
		return fmt.Errorf("it keeps the last good federation file: %w", err)
	}
	return nil
}

func (f *follower) adopt(text []byte) error {
	t, err := federation.Parse(federation.FileName, text)
	if err != nil {
		return err
	}
	return f.node.SetTopology(t)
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
