// Package driver joins a node's pure parts into loops, and says what one turn of each does:
//
//	packets.go    the mesh, and the packet path's four slices while the node is folded; it never waits for the log
//	forwarder.go  some of the slices, while the node is spread (spread.go)
//	control.go    package shard: the log and the state machines
//
// The loops share only mailboxes: orders go to the slices, letters to the packet loop, and tasks
// to the control loop. Each may therefore have a goroutine to itself, or all may
// share one. The package starts none, and is given its clock, sockets and disk, so
// the same code runs in a node and in the simulation.
package driver

import (
	"cmp"
	"io"
	"log/slog"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/dataplane/forward"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/network/pki"
	"baton/internal/protocol/admin"
	"baton/internal/replica"
)

// Socket is the sending half of a udp.Socket. If it has a method Counters, a status includes them.
type Socket interface {
	udp.Sender
	Flush()
	Discard()
}

// Port is a loop's way to the network, and what asks for its next turn. Wake must not take the turn itself.
type Port struct {
	Socket Socket
	Wake   func()
}

// Config says what a node is and what it runs on.
type Config struct {
	Topology    *federation.Topology
	Credentials *pki.Credentials
	FirstStart  bool
	ViaHome     bool // the lab's baseline
	LogBytes    int  // see replica.Config
	MaxTasks    int  // the control loop's backlog past which tasks are shed; zero is the default

	Now func() mono.Time
	// ThreadTime is how long the calling thread has run. Without it, a node spreads only when it is told to.
	ThreadTime func() time.Duration
	UnixMs     func() int64
	Rand       io.Reader // the packet loop and the control loop read it
	Log        *slog.Logger
	Socket     Socket
	Disk       replica.Disk
	// Forwarders has a Port for each, up to session.Slices. With none, the node never spreads.
	Forwarders []Port
	// Steer is told, on the packet loop, whether datagrams with a udp.Slot should now go to the forwarders' sockets.
	Steer func(on bool)

	// These are nil outside the simulation.
	Tap        Tap
	Asymmetric mesh.Asymmetric

	// WakePackets and WakeControl ask for a turn of that loop, and must not take it themselves.
	WakePackets, WakeControl func()
	// Answered is given the answers to shard.Shard.Call, on the control loop.
	Answered func(id uint64, answer []byte)
	// DescribeHost, unless it is nil, adds to each status what the process knows of its files and machine.
	DescribeHost func(*admin.NodeStatus)
}

// Driver is one life of a node. Any goroutine may call its own methods.
type Driver struct {
	Packets    *PacketLoop
	Forwarders []*Forwarder
	Control    *ControlLoop

	self        session.NodeID
	incarnation uint64
	inOrbit     bool
	turn        time.Duration
	clock       func() mono.Time
	threadTime  func() time.Duration
	steer       func(on bool)
	tap         Tap
	log         *slog.Logger
	governor    triage.Governor
	slices      [session.Slices]*slice
}

// New starts a node from what its disk held. Each loop is then due a turn.
func New(cfg Config, saved replica.Saved) (*Driver, error) {
	control := &ControlLoop{clock: cfg.Now, wake: cfg.WakeControl, maxTasks: cmp.Or(cfg.MaxTasks, defaultMaxTasks)}
	self := cfg.Credentials.Node
	d := &Driver{
		Control: control, self: self, inOrbit: cfg.Topology.Is(self.Core(), federation.Plane),
		turn: cfg.Topology.Turn(), clock: cfg.Now, threadTime: cfg.ThreadTime, steer: cfg.Steer, tap: cfg.Tap, log: cfg.Log,
	}
	err := d.makePacketSide(&cfg)
	if err != nil {
		return nil, err
	}
	control.edge = &edge{node: d}
	control.shard, err = shard.New(cfg.Now(), shard.Config{
		Self: cfg.Credentials.Node, Topology: cfg.Topology, HomeKey: cfg.Credentials.HomeKey, BackupKey: cfg.Credentials.BackupKey,
		FirstStart: cfg.FirstStart, ViaHome: cfg.ViaHome, LogBytes: cfg.LogBytes, Rand: cfg.Rand, UnixMs: cfg.UnixMs, Log: cfg.Log,
		Edge: control.edge, Network: control.edge, Disk: cfg.Disk, Answered: cfg.Answered,
		DescribeEdge: func(st *admin.NodeStatus) {
			d.describe(st)
			if cfg.DescribeHost != nil {
				cfg.DescribeHost(st)
			}
		},
	}, saved)
	if err != nil {
		return nil, err
	}
	return d, nil
}

// makePacketSide makes the loops that carry packets, folded.
func (d *Driver) makePacketSide(cfg *Config) (err error) {
	if d.Packets, err = newPacketLoop(d, cfg); err != nil {
		return err
	}
	d.incarnation = session.NewRandom(cfg.Rand).Uint64() | 1
	d.Packets.init(d, Port{cfg.Socket, cfg.WakePackets}, d.Packets.mesh)
	for i := range d.slices {
		s := &slice{index: session.Slice(i)}
		s.path = forward.New(forward.Config{Self: d.self, Slice: s.index, Topology: cfg.Topology, Incarnation: d.incarnation, Control: signals{s}})
		s.runner.Store(&d.Packets.runner)
		d.slices[i] = s
		d.Packets.take(s)
	}
	for _, port := range cfg.Forwarders {
		f, err := newForwarder(d, port, len(cfg.Forwarders) == 1)
		if err != nil {
			return err
		}
		d.Forwarders = append(d.Forwarders, f)
	}
	return nil
}

// Forwarding reports whether every slice holds the forwarding lease.
func (d *Driver) Forwarding(now mono.Time) bool {
	return !slices.ContainsFunc(d.slices[:], func(s *slice) bool { return !s.forwards(now) })
}

// Submit has the control loop call do. It is never shed.
func (d *Driver) Submit(do func(*shard.Shard)) { d.Control.submit(do) }

// Describe has the control loop pass the node's status to take.
func (d *Driver) Describe(take func(admin.NodeStatus)) {
	d.Submit(func(s *shard.Shard) { take(s.Status()) })
}

// SetTopology gives every loop a new federation file.
func (d *Driver) SetTopology(t *federation.Topology) {
	d.Packets.do(func() { d.Packets.mesh.SetTopology(t) })
	for _, s := range d.slices {
		s.order(func(s *slice) { s.path.SetTopology(t) })
	}
	d.Submit(func(s *shard.Shard) { s.SetTopology(t) })
}

// Retire stops forwarding for good, which peers learn at once.
// The control loop calls saved when the node's byte counts are in the log.
func (d *Driver) Retire(saved func()) {
	left := len(d.slices)
	saving := func(*shard.Shard) {
		if left--; left == 0 {
			d.Control.retired = saved
		}
	}
	for _, s := range d.slices {
		s.order(func(s *slice) { s.retire(saving) })
	}
}

// Congested reports whether too many orders or letters wait. They
// cannot be dropped, so the control loop must take no turn until it is false.
func (d *Driver) Congested() bool {
	return d.Packets.letters.len() > maxLetters || slices.ContainsFunc(d.slices[:], func(s *slice) bool { return s.orders.len() > maxOrderBatches })
}
