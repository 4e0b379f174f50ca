// Package host is the program of an edge. It runs the pure edge.Edge between its sockets.
//
//	N2: SCTP, by the front ────────────────────────────┐
//	N3: UDP ───────────────────────────────────────────┼── one loop, with a courier and a writer for its sends
//	the node's own UDP socket: the radio and the mesh ─┘
package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/shm"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/addresses"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/network/pki"
)

const (
	// savePatience is how long an edge that is stopping waits for its last counts to be saved.
	savePatience = 5 * time.Second
	// leaversPatience is how long it first goes on as usual, until the UEs that have just left have handed in theirs.
	leaversPatience = 3 * time.Second
	// othersPatience is how long it then goes on carrying calls, while the other UEs' counts are saved.
	othersPatience = time.Second
	saveEvery      = 100 * time.Millisecond
	// handoversPatience is how long an edge that is told to end goes on serving, until its handovers are over.
	handoversPatience = time.Second
	windDownEvery     = 10 * time.Millisecond
	// mostMemoryBytes is room for several footprints. Only what is used is allocated.
	mostMemoryBytes = 1 << 30
)

// ErrRestart is the cause with which to end the context of Run if another process follows at once. The last counts are left to
// that, since the calls would be silent while they were saved.
var ErrRestart = errors.New("the edge is being restarted")

// ErrForGood is the cause with which to end it if no process follows, so that the gNBs' associations are shut down at once.
// With any other cause they wait addresses.KeptFor for one.
var ErrForGood = errors.New("the edge is being stopped for good")

// Edge is one edge's process.
type Edge struct {
	gossip.State        // that it starts with
	File         string // the federation file of its machine
	DataDir      string // where it keeps the later revisions, and its UEs' 5G-TMSIs
	Credentials  *pki.Credentials
	Health       *Health
	Log          *slog.Logger
	Flight       *flight.Recorder // may be nil
	Lab          Lab              // nil outside the lab
	Listening    func()           // is called, unless it is nil, once N2 is open
}

// Run serves the edge's gNBs until ctx ends. Then it finishes its handovers, hands in its last counts, and leaves its associations and UEs to its next process.
func (e Edge) Run(ctx context.Context) (err error) {
	self := e.Credentials.Node
	settings := e.Topology.EdgeOf(self)
	if settings == nil {
		return fmt.Errorf("%s is no edge, or is retired", e.Topology.NodeName(self))
	}
	l, lab := newLoop(e), cmp.Or[Lab](e.Lab, noLab{})
	l.addresses, err = addresses.Open(addresses.Config{
		Core: lab.Bound(e.Topology.Node(self).Bound()), N3: lab.Bound(settings.N3), N2: sctp.Address{AddrPort: lab.Bound(settings.N2), UDPPort: settings.SCTPOverUDP},
		Owner: fmt.Sprintf("%x %v", e.Credentials.Authority.RawSubjectPublicKeyInfo, self.Core()), OneQueue: e.Lab != nil,
	})
	if err != nil {
		return err
	}
	parting := addresses.Parting{Awaited: true} // by a process that fails to start
	defer func() { err = errors.Join(err, l.addresses.Close(parting)) }()
	core, n3 := l.addresses.Core, l.addresses.N3
	if l.core, err = lab.Shape(core); err != nil {
		return err
	}
	if err := l.addresses.Take(l.core.Wake); err != nil {
		return err
	}
	n3.MarkBy(l.markOf)
	if e.Lab != nil {
		n3.IgnoreMarks() // datagrams of different marks pass each other, and the lab's notes must precede the packets that they are about
	}
	if short := core.CheckBuffer(); short != nil {
		e.Log.Warn(short.Error())
	}
	l.edge, err = edge.New(mesh.Config{Topology: e.Topology, Credentials: e.Credentials, Rand: rand.Reader, Flight: e.Flight}, &l.toCore, l)
	if err != nil {
		return err
	}
	l.files = gossip.NewFollower(gossip.Host{File: e.File, DataDir: e.DataDir, Verify: e.Credentials.VerifyFile, Adopted: l.adopt}, e.State)
	l.peer, l.state = l.edge.Proxy().Gossip(e.State, l.files.Fetched), l.files.State()
	var unsent udp.Memory
	var ues records.Memory = new(records.Heap)
	if memory, unusable := e.memory("ues", mostMemoryBytes); unusable != nil {
		e.Log.Warn("if it is restarted, its UEs lose their sessions", "why", unusable)
	} else {
		defer func() { err = errors.Join(err, memory.Close(l.stopping && l.leavesNothing() && !parting.Awaited)) }()
		ues, l.keepsUEs = memory, true
	}
	if memory, unusable := e.memory("outbox1", mostMemoryBytes); unusable == nil {
		defer func() { err = errors.Join(err, memory.Close(true)) }()
		unsent = memory
	}
	l.records = records.Open(ues)
	l.n3 = udp.NewOutbox(n3, unsent, func(label udp.Label, datagram []byte) bool { return l.edge.Unsent(l.records, label, datagram) })
	l.courier = udp.NewCourier(l.n3, core)
	defer l.courier.Close()
	lab.Watch(l.edge.Proxy(), l.n3)
	if store, last, unusable := openNameStore(e.DataDir, e.Log); unusable != nil {
		warnOfNames(e.Log, unusable)
	} else {
		defer store.close()
		l.names = store
		l.edge.RecallNames(last)
	}
	if left := l.edge.Retain(mono.Now(), l.records); left > 0 {
		e.Log.Info("it goes on with the UEs of its last process", "ues", left)
	}
	l.openN2(settings.N2.Port())
	l.serving = ctx.Err() == nil
	e.Log.Info("listening", "n2", settings.N2, "n3", settings.N3, "core", settings.Core)
	if e.Listening != nil {
		e.Listening()
	}

	following, stopFollowing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFollowing()
	go l.files.Run(following, gossip.Logging(func(trouble string) { e.Log.Warn(trouble) }))
	defer context.AfterFunc(ctx, l.core.Wake)()
	for ctx.Err() == nil {
		l.turn(mono.Never)
	}
	l.windDown()
	stopFollowing()
	if !l.keepsUEs || !errors.Is(context.Cause(ctx), ErrRestart) {
		l.save()
	}
	l.stopping = true
	parting = l.closeN2(l.keepsUEs && !errors.Is(context.Cause(ctx), ErrForGood) && l.topology.EdgeOf(self) != nil)
	return nil
}

// memory opens a file in which the edge keeps something for its next process.
func (e Edge) memory(name string, mostBytes int) (*shm.File, error) {
	path, err := shm.Path(e.File, e.Credentials.Authority.RawSubjectPublicKeyInfo, fmt.Sprintf("%v.%s", e.Credentials.Node, name))
	if err != nil {
		return nil, err
	}
	return shm.Open(path, mostBytes)
}

// leavesNothing reports whether a next process would have no use for the memory of the UEs, which has their keys.
func (l *loop) leavesNothing() bool {
	return (l.edge.Status().Registered == 0 || l.topology.EdgeOf(l.self) == nil) && l.edge.Proxy().Saved()
}

func (l *loop) windDown() {
	for giveUp := mono.Now().Add(handoversPatience); !l.edge.WindDown() && mono.Now() < giveUp; {
		for end := mono.Now().Add(windDownEvery); mono.Now() < end; {
			l.turn(end)
		}
	}
}

// save hands in the last counts. Calls go on until all other UEs' are saved, and so are silent for only one round trip to the core's log.
func (l *loop) save() {
	proxy := l.edge.Proxy()
	for giveUp := mono.Now().Add(leaversPatience); mono.Now() < giveUp && !proxy.SavedOf(true); {
		for end := mono.Now().Add(saveEvery); mono.Now() < end; {
			l.turn(end)
		}
	}
	l.stopping = true
	for giveUp := mono.Now().Add(othersPatience); mono.Now() < giveUp && !proxy.Stop(mono.Now(), false); {
		l.turnUntilSaved()
	}
	for giveUp := mono.Now().Add(savePatience); mono.Now() < giveUp && !proxy.Stop(mono.Now(), true); {
		l.turnUntilSaved()
	}
	if !proxy.SavedOf(false) {
		l.log.Warn("its last counts were not saved, so some bytes may not be billed")
	}
}

// turnUntilSaved takes turns for saveEvery at most.
func (l *loop) turnUntilSaved() {
	for end := mono.Now().Add(saveEvery); mono.Now() < end && !l.edge.Proxy().SavedOf(false); {
		l.turn(end)
	}
}

// adopt passes on the federation file that the Follower has taken. The edge keeps the core and the addresses that it started with.
func (l *loop) adopt() {
	next, last := l.files.State().Topology, l.latest.Load()
	if err := next.CheckEdgeStays(last, l.self); err != nil {
		l.log.Warn(err.Error())
		next = next.KeepingEdgeOf(last, l.self)
	}
	l.latest.Store(next)
	l.core.Wake()
}
