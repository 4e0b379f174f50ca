// Package host is the program of an edge. It runs the pure edge.Edge between its sockets.
//
//	N2: SCTP, by the front ────────────────────────────┐
//	N3: UDP ───────────────────────────────────────────┼── one loop, with a courier for its sends
//	the edge's own UDP socket: the radio and the mesh ─┘
//	a member's own UDP socket: the other member, and the witnesses ── the gate, which runs the pure pair.Member
//
//	host.go   the process
//	term.go   each time that it serves, from its first turn to its last
//	loop.go   a turn
//	crew.go   the threads that help with a long one
//	gate.go   a member of a pair
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"baton/internal/base/shm"
	"baton/internal/base/udp"
	"baton/internal/edge/addresses"
	"baton/internal/edge/pair"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/network/pki"
)

// mostMemoryBytes is room for several footprints. Only what is used is allocated.
const mostMemoryBytes = 1 << 30

// ErrRestart is the cause with which to end the context of Run if another process follows at once. The last counts are left to
// that, since the calls would be silent while they were saved.
var ErrRestart = errors.New("the edge is being restarted")

// ErrForGood is the cause with which to end it if no process follows, so that the gNBs' associations are shut down at once.
// With any other cause they wait addresses.KeptFor for one.
var ErrForGood = errors.New("the edge is being stopped for good")

// Edge is one process of an edge.
type Edge struct {
	gossip.State                // that it starts with
	Member       session.NodeID // which of the edge's nodes it is
	File         string         // the federation file of its machine
	DataDir      string         // where it keeps the later revisions, and its UEs' 5G-TMSIs
	Credentials  *pki.Credentials
	Health       *Health
	Log          *slog.Logger
	Flight       *flight.Recorder  // may be nil
	Lab          Lab               // nil outside the lab
	Listening    func(serves bool) // is called once, unless it is nil: when it serves, or before it stands by
}

// process is what lasts from one of a member's terms to the next.
type process struct {
	Edge
	self      session.NodeID // the edge
	lab       Lab
	addresses *addresses.Set
	core      Socket
	files     *gossip.Follower
	latest    atomic.Pointer[federation.Topology]
	names     *nameStore // or nil

	recordMemory, seatMemory records.Memory
	laneMemories             []records.Memory
	outboxMemory             udp.Memory // or nil
	keepsUEs                 bool       // those are shared memory

	// What it leaves. A process that fails to start leaves all as it was.
	parting                   addresses.Parting
	leavesRecords, leavesSent bool
	leavesSeat                bool // it has no keys, and the other member may yet need its word
}

// Run serves the edge's gNBs until ctx ends, or stands by to. Then it yields to its mirror. If it has none, it hands in its last
// counts, and leaves its associations and UEs to its next process.
func (e Edge) Run(ctx context.Context) error {
	for {
		opened, reopen := context.WithCancelCause(ctx)
		next, err := e.run(opened, func() { reopen(errReopens) })
		if reopen(nil); err != nil || !errors.Is(context.Cause(opened), errReopens) {
			return err
		}
		e.Log.Info("an interface has been replaced, so it opens its addresses again")
		e = next
	}
}

// errReopens is a restart within the process. Its sockets were bound to an interface that has gone.
var errReopens = fmt.Errorf("%w on another interface", ErrRestart)

// run returns what another run would start from.
func (e Edge) run(ctx context.Context, reopen func()) (next Edge, err error) {
	if !e.Topology.IsMember(e.Member) {
		return e, fmt.Errorf("%s is no edge, or is retired", e.Topology.NodeName(e.Member))
	}
	p := &process{Edge: e, self: e.Credentials.Node, lab: cmp.Or[Lab](e.Lab, noLab{}), parting: addresses.Parting{Awaited: true}, leavesRecords: true, leavesSent: true}
	p.latest.Store(e.Topology)
	e.Health.core.Store(e.Topology.EdgeOf(p.self).Core)
	if err := p.openAddresses(reopen); err != nil {
		return e, err
	}
	defer func() {
		if errors.Is(context.Cause(ctx), errReopens) {
			p.parting = addresses.Parting{} // or their keeper would shut down the associations that go on
		}
		err = errors.Join(err, p.addresses.Close(p.parting))
	}()
	if p.core, err = p.lab.Shape(p.addresses.Core); err != nil {
		return e, err
	}
	closeMemories := p.openMemories()
	defer func() { err = errors.Join(err, closeMemories()) }()
	if p.names, err = openNameStore(e.DataDir, e.Log); err != nil {
		warnOfNames(e.Log, err)
	} else {
		defer p.names.close()
	}
	p.files = gossip.NewFollower(gossip.Host{File: e.File, DataDir: e.DataDir, Verify: e.Credentials.VerifyFile, Adopted: p.adopt}, e.State)
	following, stopFollowing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFollowing()
	go p.files.Run(following, gossip.Logging(func(trouble string) { e.Log.Warn(trouble) }))
	defer context.AfterFunc(ctx, p.core.Wake)()

	if e.Topology.Replicas(p.self.Shard()) == federation.MaxMembers { // a retired member may return
		err = p.runPaired(ctx)
		p.State, p.leavesSeat = *p.files.State(), !errors.Is(context.Cause(ctx), ErrForGood)
		return p.Edge, err
	}
	store := records.Open(p.recordMemory, p.laneMemories...)
	if !pair.Single(p.seatMemory, store) {
		udp.EmptyOutbox(p.outboxMemory)
	}
	return e, p.serve(ctx, store, nil)
}

func (p *process) listening(serves bool) {
	if p.Listening != nil {
		p.Listening(serves)
		p.Listening = nil
	}
}

func (p *process) openAddresses(reopen func()) (err error) {
	t, settings := p.Topology, p.Topology.EdgeOf(p.self)
	c := addresses.Config{
		Core: p.lab.Bound(t.Node(p.self).Bound()), N3: p.lab.Bound(settings.N3), N2: sctp.Address{AddrPort: p.lab.Bound(settings.N2), UDPPort: settings.SCTPOverUDP},
		Owner: fmt.Sprintf("%x %v", p.Credentials.Authority.RawSubjectPublicKeyInfo, p.self.Core()), OneQueue: p.Lab != nil, Replaced: reopen,
	}
	if t.Replicas(p.self.Shard()) == federation.MaxMembers {
		c.Core = p.lab.Bound(t.MeshAddress(p.self))
		if c.Sharing, err = addresses.SharingOf(c.Core.Addr()); err != nil {
			return err
		}
		if err := p.checkSharing(c.Sharing); err != nil {
			return err
		}
	}
	if p.addresses, err = addresses.Open(c); err != nil {
		return err
	}
	p.addresses.N3.MarkBy(p.markOf)
	if p.Lab != nil {
		p.addresses.N3.IgnoreMarks() // datagrams of different marks pass each other, and the lab's notes must precede the packets that they are about
	}
	if short := p.addresses.Core.CheckBuffer(); short != nil {
		p.Log.Warn(short.Error())
	}
	return nil
}

// checkSharing fails if the edge's address belongs to this machine, and the other member is elsewhere.
func (p *process) checkSharing(sharing addresses.Sharing) error {
	t := p.Topology
	partner := t.Partner(p.Member)
	if partner == 0 || sharing != addresses.OneMachine {
		return nil
	}
	beside, err := addresses.SharingOf(p.lab.Bound(t.Node(partner).Address).Addr())
	if err == nil && beside != addresses.OneMachine {
		err = fmt.Errorf("%v is an address of this machine, so %s could not take it over; take it off its interface", t.MeshAddress(p.self).Addr(), t.NodeName(partner))
	}
	return err
}

// openMemories opens the files in which it keeps things for its next process. The records have the UEs' keys, so they go once they are of no use.
func (p *process) openMemories() (closeAll func() error) {
	var files []*shm.File
	names := []string{"ues", "seat", "outbox1"}
	for lane := range records.Lanes {
		names = append(names, fmt.Sprint("lane", lane+1))
	}
	for _, name := range names {
		path, err := shm.Path(p.File, p.Credentials.Authority.RawSubjectPublicKeyInfo, fmt.Sprintf("%v.%s", p.Member, name))
		var file *shm.File
		if err == nil {
			file, err = shm.Open(path, mostMemoryBytes)
		}
		if err != nil {
			p.Log.Warn("if it is restarted, it forgets its UEs", "why", err)
			break
		}
		files = append(files, file)
	}
	p.recordMemory, p.seatMemory, p.laneMemories = new(records.Heap), new(records.Heap), records.HeapLanes()
	if p.keepsUEs = len(files) == len(names); p.keepsUEs {
		p.recordMemory, p.seatMemory, p.outboxMemory = files[0], files[1], files[2]
		for lane, file := range files[3:] {
			p.laneMemories[lane] = file
		}
	} else if len(files) > 0 {
		records.New(files[0]) // or a later process would go on from what this one has outdated
	}
	return func() (err error) {
		for i, file := range files {
			isOfUse := p.leavesRecords && (i != 2 || p.leavesSent) || i == 1 && p.leavesSeat
			err = errors.Join(err, file.Close(!p.keepsUEs || !isOfUse))
		}
		return err
	}
}

// adopt passes on the federation file that the Follower has taken. The edge keeps the core and the addresses that it started with.
func (p *process) adopt() {
	next, last := p.files.State().Topology, p.latest.Load()
	if err := next.CheckEdgeStays(last, p.self); err != nil {
		p.Log.Warn(err.Error())
		next = next.KeepingEdgeOf(last, p.self)
	}
	p.latest.Store(next)
	p.core.Wake()
}
