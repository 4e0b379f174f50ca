// Package node is one process of a core. It joins the pure parts to a socket, a
// disk and the clocks, on two goroutines that share only a pair of mailboxes:
//
//	packets.go   socket, mesh and package forward; never waits for the log
//	control.go   package shard: the log and the state machines
package node

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/network/pki"
	"baton/internal/protocol/admin"
	"baton/internal/replica/store"
)

// stopPatience is how long a stopping node waits for its byte counts to be saved.
const stopPatience = 3 * time.Second

// Options say what a node is and what it runs on.
type Options struct {
	Topology    *federation.Topology
	Credentials *pki.Credentials
	DataDir     string
	FirstStart  bool
	ViaHome     bool
	Socket      udp.Socket
	FS          vfs.FS
	WallClock   func() time.Time
	Log         *slog.Logger
}

// Node is a running node.
type Node struct {
	topology atomic.Pointer[federation.Topology]
	packets  *packetLoop
	control  *controlLoop
	calls    sync.Map // of chan []byte, by call identifier
	loops    sync.WaitGroup
}

// Start opens the node's disk and starts its loops. The node closes the socket when it stops.
func Start(o Options) (*Node, error) {
	self := o.Credentials.Node
	if o.Topology.Node(self) == nil || o.Topology.Is(self.Core(), federation.Gateway) {
		return nil, fmt.Errorf("%s is not a node of a ground core or a plane", o.Topology.NodeName(self))
	}
	owner := fmt.Sprintf("%s of federation %.4x", o.Topology.NodeName(self), sha256.Sum256(o.Credentials.Authority.Raw))
	disk, saved, err := store.Open(o.FS, o.DataDir, o.Credentials.StorageKey, owner, o.Log)
	if err != nil {
		return nil, err
	}
	n := &Node{control: newControlLoop(disk)}
	n.topology.Store(o.Topology)
	if n.packets, err = newPacketLoop(&o, n.control); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	n.control.edge = &edge{loop: n.packets}
	n.loops.Go(n.packets.run)
	n.control.shard, err = shard.New(mono.Now(), shard.Config{
		Self: self, Topology: o.Topology, HomeKey: o.Credentials.HomeKey, BackupKey: o.Credentials.BackupKey,
		FirstStart: o.FirstStart, ViaHome: o.ViaHome, Rand: rand.Reader, Log: o.Log,
		UnixMs: func() int64 { return o.WallClock().UnixMilli() },
		Edge:   n.control.edge, Network: n.control.edge, Disk: disk,
		Answered: n.answered, DescribeEdge: n.packets.describe,
	}, saved)
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	n.loops.Go(n.control.run)
	return n, nil
}

// Wait runs the node until ctx ends or its disk fails. It then hands its
// packets to the other replicas, saves its byte counts, and stops.
func (n *Node) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		n.retire()
	case <-n.control.stopped:
	}
	return n.close()
}

func (n *Node) retire() {
	deadline := time.After(stopPatience)
	n.packets.order(func() { n.packets.retire() })
	select {
	case <-n.control.metersSaved:
	case <-n.control.stopped:
	case <-deadline:
	}
}

func (n *Node) close() error {
	close(n.control.stop)
	n.packets.stop()
	n.loops.Wait()
	closeErr := errors.Join(n.control.disk.Close(), n.packets.socket.Close())
	if n.control.err != nil {
		return n.control.err
	}
	return closeErr
}

// Topology returns the federation as the node knows it.
func (n *Node) Topology() *federation.Topology { return n.topology.Load() }

// SetTopology takes a federation file that has gained planes or gateways, or whose nodes have moved.
func (n *Node) SetTopology(t *federation.Topology) error {
	old := n.Topology()
	if t.Lease != old.Lease || t.HomeKey != old.HomeKey || t.ServingNetwork() != old.ServingNetwork() ||
		!reflect.DeepEqual(t.GroundShards, old.GroundShards) ||
		!reflect.DeepEqual(t.Blocks(t.GroundShards[0]), old.Blocks(t.GroundShards[0])) {
		return errors.New("the lease, the network, the home key and the ground cores' shards and pools cannot change")
	}
	for _, id := range old.Nodes() {
		if t.Replicas(id.Shard()) != old.Replicas(id.Shard()) || len(t.Core(id.Core()).Shards) != len(old.Core(id.Core()).Shards) {
			return fmt.Errorf("%s cannot gain or lose shards or replicas", old.Core(id.Core()).Name)
		}
	}
	n.topology.Store(t)
	n.packets.order(func() { n.packets.setTopology(t) })
	n.control.submit(func(s *shard.Shard) { s.SetTopology(t) })
	return nil
}

// Status describes this node. It is empty once the node has stopped.
func (n *Node) Status() admin.NodeStatus {
	status := make(chan admin.NodeStatus, 1)
	n.control.submit(func(s *shard.Shard) { status <- s.Status() })
	select {
	case st := <-status:
		return st
	case <-n.control.stopped:
		return admin.NodeStatus{Leader: -1}
	}
}
