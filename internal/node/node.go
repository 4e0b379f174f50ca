// Package node is one process of a core. It gives package driver a socket, a disk
// and the clocks, and runs each of its loops on a goroutine.
package node

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/cpu"
	"baton/internal/base/mono"
	"baton/internal/base/shm"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/history/eventstore"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/network/pki"
	"baton/internal/network/witness"
	"baton/internal/node/driver"
	"baton/internal/protocol/admin"
	"baton/internal/replica/store"
)

// stopPatience is how long a stopping node waits for its byte counts to be saved.
const stopPatience = 3 * time.Second

// resignPatience is how long a stopping leader waits for its successor. After that an election is as quick.
const resignPatience = 500 * time.Millisecond

// Options say what a node is and what it runs on.
type Options struct {
	Topology    *federation.Topology
	Credentials *pki.Credentials
	File        string // the federation file of its machine
	DataDir     string
	FirstStart  bool
	AcceptLoss  bool // see replica.Config
	ViaHome     bool // see shard.Config
	Socket      udp.TimedSocket
	FS          vfs.FS
	WallClock   func() time.Time
	Log         *slog.Logger
	// HistoryBytes bounds the disk that a ground node gives to subscribers' histories. With zero it keeps none.
	HistoryBytes uint64
	Flight       *flight.Recorder // may be nil
}

// Node is a running node.
type Node struct {
	topology      atomic.Pointer[federation.Topology]
	driver        *driver.Driver
	socket        *udp.Pump
	disk          *store.Store
	witnessMemory *shm.File            // or nil
	history       *eventstore.Store    // or nil
	backfill      *eventstore.Backfill // of history
	backfillSince time.Time
	calls         sync.Map // of chan []byte, by call identifier
	self          session.NodeID
	serial        uint32 // of its credentials
	warnings      warnings

	files  *files
	tokens *TokenRelay

	loops       sync.WaitGroup
	controlBell cpu.Bell
	stopping    atomic.Bool
	stopped     chan struct{} // closed when the control loop has ended
	failure     error         // why it ended by itself
}

// Start opens the node's disk and starts its loops. The node closes the socket when it stops.
func Start(o Options) (*Node, error) {
	self := o.Credentials.Node
	if o.Topology.Node(self) == nil || o.Topology.Stateless(self) {
		return nil, fmt.Errorf("%s is not a node of a ground core or a plane", o.Topology.NodeName(self))
	}
	tokens, err := newTokenRelay(&o)
	if err != nil {
		return nil, err
	}
	owner := fmt.Sprintf("%s of federation %.4x", o.Topology.NodeName(self), sha256.Sum256(o.Credentials.Authority.Raw))
	disk, saved, err := store.Open(o.FS, o.DataDir, o.Credentials.StorageKey, owner, o.Log, o.Credentials.FormerStorageKeys...)
	if err != nil {
		return nil, err
	}
	runFirst := func() {
		if o.Topology.HasMachine(self) {
			cpu.RunFirst()
		}
	}
	n := &Node{self: self, socket: udp.NewPump(o.Socket, runFirst), disk: disk, serial: o.Credentials.Serial, stopped: make(chan struct{})}
	disk.Announce(n.wakeControl)
	n.topology.Store(o.Topology)
	recalled := gossip.Recall(o.Topology, o.DataDir, o.Credentials.VerifyFile)
	if recalled.Topology.Revision == o.Topology.Revision { // the signed text outranks the copy, from the first turn of the loops
		n.topology.Store(recalled.Topology)
	}
	n.files, n.tokens = newFiles(n, &o, recalled), tokens
	n.warnings = warnings{log: o.Log, texts: map[string]string{}}
	if socket, ok := o.Socket.(interface{ CheckBuffer() error }); ok {
		n.Warn(admin.ShortBuffer, socket.CheckBuffer())
	}
	n.driver, err = driver.New(driver.Config{
		Topology: n.Topology(), Credentials: o.Credentials, FirstStart: o.FirstStart, AcceptLoss: o.AcceptLoss, ViaHome: o.ViaHome,
		Now: mono.Now, UnixMs: func() int64 { return o.WallClock().UnixMilli() }, Rand: rand.Reader, Log: o.Log, Flight: o.Flight,
		Socket: n.socket, Disk: disk, WakePackets: o.Socket.Wake, WakeControl: n.wakeControl, Answered: n.answered,
		DescribeHost: n.describe, SwapFile: n.swap, Fetched: n.files.Fetched, Documents: recalled,
		History: n.openHistory(&o), Spawn: func(work func()) { go work() },
		WitnessMemory: func() witness.Memory { return n.openWitnessMemory(&o) },
	}, saved)
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	n.files.adopt()
	n.loops.Go(func() {
		runFirst()
		n.runPackets(flight.Loop{Recorder: o.Flight})
	})
	n.loops.Go(func() {
		defer close(n.stopped)
		n.failure = n.runControl()
	})
	if n.backfill != nil {
		go n.runBackfill() // not one of the loops, since a hung disk holds it until the history is closed
	}
	return n, nil
}

// Wait runs the node until ctx ends or its disk fails. It then hands its
// packets to the other replicas, saves its byte counts, passes on any leadership, and stops.
func (n *Node) Wait(ctx context.Context) error {
	listen := time.NewTicker(listenEvery)
	defer listen.Stop()
	for {
		select {
		case <-listen.C:
			n.driver.Describe(func(admin.NodeStatus) {}) // notes the gateways, though nobody asks
		case <-ctx.Done():
			n.retire()
			n.resign()
			return n.close()
		case <-n.stopped:
			return n.close()
		}
	}
}

func (n *Node) retire() {
	saved := make(chan struct{})
	n.driver.Retire(func() { close(saved) })
	select {
	case <-saved:
	case <-n.stopped:
	case <-time.After(stopPatience):
	}
}

// resign returns once another replica leads, if this one did and has a follower that answers.
func (n *Node) resign() {
	asked := make(chan bool, 1)
	n.driver.Submit(func(s *shard.Shard) { asked <- s.Resign() })
	giveUp := time.After(resignPatience)
	for waiting := true; waiting; {
		select {
		case waiting = <-asked:
		case <-time.After(resignPatience / 100):
			status := n.Status()
			waiting = status.Leader < 0 || status.Leader == status.Node.Replica()
		case <-giveUp:
			return
		case <-n.stopped:
			return
		}
	}
}

func (n *Node) close() error {
	n.stopping.Store(true)
	n.wakeControl()
	n.socket.Wake()
	n.loops.Wait()
	if n.history != nil {
		n.history.Close()
	}
	closeErr := errors.Join(n.disk.Close(), n.socket.Close(), n.closeWitnessMemory())
	if n.failure != nil {
		return n.failure
	}
	return closeErr
}

// ServeRoamers has the node take the steps of roamers' registrations from now on.
func (n *Node) ServeRoamers(desk shard.RoamingDesk) {
	n.driver.Submit(func(s *shard.Shard) { s.ServeRoamers(desk) })
}

// Topology returns the federation as the node knows it.
func (n *Node) Topology() *federation.Topology { return n.topology.Load() }

// Status describes this node. It is empty once the node has stopped.
func (n *Node) Status() admin.NodeStatus {
	status := make(chan admin.NodeStatus, 1)
	n.driver.Describe(func(st admin.NodeStatus) { status <- st })
	select {
	case st := <-status:
		return st
	case <-n.stopped:
		return admin.NodeStatus{Leader: -1}
	}
}
