// Package driver joins a node's pure parts into loops, and says what one turn of each does:
//
//	packets.go  the mesh and the packet path; it never waits for the log
//	control.go  package shard: the log and the state machines
//
// The loops share only mailboxes: orders and letters go to the packet loop, and tasks
// to the control loop. Each may therefore have a goroutine to itself, or both may
// share one. The package starts none, and is given its clock, socket and disk, so
// the same code runs in a node and in the simulation.
package driver

import (
	"cmp"
	"io"
	"log/slog"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/network/pki"
	"baton/internal/network/witness"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
	"baton/internal/replica"
)

// Socket is the sending half of a udp.Socket, and its priority queue. If it has a method Counters, a status includes them.
type Socket interface {
	udp.Sender
	udp.PriorityQueue
	Flush()
	Discard()
}

// Config says what a node is and what it runs on.
type Config struct {
	Topology    *federation.Topology
	Credentials *pki.Credentials
	FirstStart  bool
	AcceptLoss  bool // see replica.Config
	ViaHome     bool // see shard.Config
	LogBytes    int  // see replica.Config
	MaxTasks    int  // the control loop's backlog past which tasks are shed; zero is the default

	Now    func() mono.Time
	UnixMs func() int64
	Rand   io.Reader // the packet loop and the control loop read it
	Log    *slog.Logger
	Socket Socket
	Disk   replica.Disk
	Flight *flight.Recorder // may be nil

	// These are zero outside the simulation.
	Tap          Tap
	Asymmetric   mesh.Asymmetric
	RenewOnce    bool // see shard.Config
	KnownNew     bool // see replica.Config
	PacketWeight int  // see triage.Gauge

	// WakePackets and WakeControl ask for a turn of that loop, and must not take it themselves.
	WakePackets, WakeControl func()
	// Answered is given the answers to shard.Shard.Call, on the control loop.
	Answered func(id uint64, answer []byte)
	// DescribeHost, unless it is nil, adds to each status what the process knows of its files and machine.
	DescribeHost func(*admin.NodeStatus)
	// These are shard.Config's.
	SwapFile  func(admin.SwapFile) admin.SignedFile
	Fetched   func(signed.Document)
	Documents gossip.State
	History   shard.History
	// Spawn runs work that may wait for a disk. If it is nil, the control loop does that itself.
	Spawn func(work func())
	// WitnessMemory may be nil. See witness.New.
	WitnessMemory func() witness.Memory
}

// Driver is one life of a node. Any goroutine may call its own methods.
type Driver struct {
	Packets *PacketLoop
	Control *ControlLoop
}

// New starts a node from what its disk held. Each loop is then due a turn.
func New(cfg Config, saved replica.Saved) (*Driver, error) {
	control := &ControlLoop{clock: cfg.Now, wake: cfg.WakeControl, maxTasks: cmp.Or(cfg.MaxTasks, defaultMaxTasks)}
	packets, err := newPacketLoop(&cfg, control)
	if err != nil {
		return nil, err
	}
	packets.pressure.Weight = cfg.PacketWeight
	control.edge = &edge{packets: packets}
	control.shard, err = shard.New(cfg.Now(), shard.Config{
		Self: cfg.Credentials.Node, Topology: cfg.Topology, HomeKey: cfg.Credentials.HomeKey, BackupKey: cfg.Credentials.BackupKey,
		FirstStart: cfg.FirstStart, AcceptLoss: cfg.AcceptLoss, KnownNew: cfg.KnownNew,
		ViaHome: cfg.ViaHome, RenewOnce: cfg.RenewOnce, LogBytes: cfg.LogBytes, Rand: cfg.Rand, UnixMs: cfg.UnixMs, Log: cfg.Log,
		Edge: control.edge, Network: control.edge, Disk: cfg.Disk, Answered: cfg.Answered, SwapFile: cfg.SwapFile,
		Fetched: cfg.Fetched, Documents: cfg.Documents,
		History: cfg.History, Aside: control.aside(cfg.Spawn),
		Full: packets.places.full.Load, Steal: packets.steal.ofReplica,
		DescribeEdge: func(st *admin.NodeStatus) {
			packets.describe(st)
			if cfg.DescribeHost != nil {
				cfg.DescribeHost(st)
			}
		},
	}, saved)
	if err != nil {
		return nil, err
	}
	return &Driver{packets, control}, nil
}

// Submit has the control loop call do. It is never shed.
func (d *Driver) Submit(do func(*shard.Shard)) { d.Control.submit(do) }

// Describe has the control loop pass the node's status to take.
func (d *Driver) Describe(take func(admin.NodeStatus)) {
	d.Submit(func(s *shard.Shard) { take(s.Status()) })
}

// SetTopology gives both loops a new federation file.
func (d *Driver) SetTopology(t *federation.Topology) {
	d.Packets.order(func(l *PacketLoop) {
		l.mesh.SetTopology(t)
		l.path.SetTopology(t)
	})
	d.Submit(func(s *shard.Shard) { s.SetTopology(t) })
}

// SetDocuments gives both loops the signed documents that the process has. It follows SetTopology, and needs Config.Fetched.
func (d *Driver) SetDocuments(state gossip.State) {
	public := state.Documents.Latest(signed.PublicFile)
	encoded := wire.Append(nil, &public)
	d.Packets.order(func(l *PacketLoop) { l.path.SetPublicFile(public.Revision, encoded) })
	d.Submit(func(s *shard.Shard) { s.SetDocuments(state) })
}

// Retire stops forwarding for good, which peers learn at once.
// The control loop calls saved when the node's byte counts are in the log.
func (d *Driver) Retire(saved func()) {
	d.Packets.order(func(l *PacketLoop) {
		l.retired = true
		l.path.Serving.SetForwardUntil(0)
		l.path.Serving.SaveAll()
		l.submit(func(*shard.Shard) { d.Control.retired = saved }, l.now)
	})
}

// Congested reports whether too many orders or letters wait. They
// cannot be dropped, so the control loop must take no turn until it is false.
func (d *Driver) Congested() bool {
	return d.Packets.letters.len() > maxLetters || d.Packets.orders.len() > maxOrderBatches
}

// Pressed reports whether the node has little time to spare from its packets.
func (d *Driver) Pressed() bool { return d.Packets.pace.pressed.Load() }
