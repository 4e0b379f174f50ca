// Package edgetest runs a small federation in memory and on simulated time, for tests of edges. The nodes and the gateway
// are the product's own. Only tests import it.
package edgetest

import (
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/network/pki"
	"baton/internal/node/driver"
	"baton/internal/protocol/admin"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

// Delay is how long a datagram takes between any two machines.
const Delay = 2 * time.Millisecond

// World is a federation, and the time in which it runs.
type World struct {
	Topology *federation.Topology
	Rand     *rand.ChaCha8
	// Gateway is the first gateway node. OnPacket is given each packet that it passes to the data network.
	Gateway  *gateway.Gateway
	OnPacket func(packet []byte)
	// Drop, if it is set, says which datagrams are lost.
	Drop func(from, to netip.AddrPort) bool
	// Latency, if it is set, takes the place of Delay.
	Latency func(from, to netip.AddrPort) time.Duration
	// Pause, if it is set, says for how long a node's control loop rests after each turn.
	Pause func(session.NodeID) time.Duration

	t           testing.TB
	elapsed     time.Duration
	agenda      agenda
	authority   *pki.Authority
	issued      map[session.NodeID]*pki.Credentials
	sockets     map[netip.AddrPort]func(udp.Datagram)
	door        *driver.Driver // a ground node, for the operator's requests
	nodes       []*driver.Driver
	wakeGateway func()
	answers     map[uint64][]byte
}

// New starts every node and gateway of a file. It starts no edge.
func New(t testing.TB, file federation.File) *World {
	w := &World{t: t, Rand: rand.NewChaCha8([32]byte{}), sockets: map[netip.AddrPort]func(udp.Datagram){}, answers: map[uint64][]byte{}}
	w.issued = map[session.NodeID]*pki.Credentials{}
	var err error
	w.Topology, err = federation.New(file)
	w.check(err)
	w.authority, err = pki.NewAuthority(w.Rand)
	w.check(err)
	for _, id := range w.Topology.Nodes() {
		switch w.Topology.Core(id.Core()).Kind {
		case federation.Edge:
		case federation.Gateway:
			w.startGateway(id)
		default:
			w.startNode(id)
		}
	}
	return w
}

func (w *World) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// Now returns the time, which is the same on every machine.
func (w *World) Now() mono.Time { return mono.Time(time.Hour + w.elapsed) }

// After runs f after d. Functions that are due together run in the order they were given.
func (w *World) After(d time.Duration, f func()) {
	w.agenda.added++
	heap.Push(&w.agenda, event{w.elapsed + d, w.agenda.added, f})
}

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	end := w.elapsed + d
	for len(w.agenda.events) > 0 && w.agenda.events[0].at <= end {
		e := heap.Pop(&w.agenda).(event)
		w.elapsed = e.at
		e.do()
	}
	w.elapsed = end
}

// Await lets time pass until done holds, and fails the test if that takes longer than limit.
func (w *World) Await(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	for end := w.elapsed + limit; !done(); w.Run(time.Millisecond) {
		if w.elapsed >= end {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// Loop calls turn whenever that has asked to be, and soon after each call of wake.
func (w *World) Loop(turn func() (next mono.Time)) (wake func()) {
	const leastSleep = 20 * time.Microsecond
	due := mono.Never
	var ringAt func(mono.Time)
	ringAt = func(at mono.Time) {
		at = max(at, w.Now().Add(leastSleep))
		if at >= due {
			return
		}
		due = at
		w.After(at.Sub(w.Now()), func() {
			if due == at {
				due = mono.Never
				ringAt(turn())
			}
		})
	}
	ringAt(0)
	return func() { ringAt(0) }
}

// Socket is a node's socket. It implements driver.Socket.
type Socket struct {
	w       *World
	address netip.AddrPort
}

// Listen returns a node's socket, and what its mesh needs.
func (w *World) Listen(id session.NodeID, receive func(udp.Datagram)) (Socket, mesh.Config) {
	if w.issued[id] == nil {
		issued, err := w.authority.Issue(id)
		w.check(err)
		issued.HomeKey, w.issued[id] = federationtest.HomeKey, issued
	}
	credentials := w.issued[id]
	address := w.Topology.MeshAddress(id)
	w.sockets[address] = receive
	return Socket{w, address}, mesh.Config{Topology: w.Topology, Credentials: credentials, Rand: w.Rand}
}

// Send implements udp.Sender.
func (s Socket) Send(to netip.AddrPort, data []byte) {
	if receive := s.w.sockets[to]; receive != nil && (s.w.Drop == nil || !s.w.Drop(s.address, to)) {
		d := udp.Datagram{From: s.address, Data: slices.Clone(data)}
		delay := Delay
		if s.w.Latency != nil {
			delay = s.w.Latency(s.address, to)
		}
		s.w.After(delay, func() { receive(d) })
	}
}

// Flush has nothing to do, since nothing is queued.
func (Socket) Flush() {}

// Discard has nothing to do either.
func (Socket) Discard() {}

// ReadPriority returns nothing, since no datagram waits here.
func (Socket) ReadPriority() []udp.Datagram { return nil }

// disk is a replica.Disk whose writes are durable at once.
type disk struct {
	memdisk.Disk
	wake func()
}

func (*disk) Shelve(*chunk.Chunk) {}

func (d *disk) Write(write replica.Write) {
	d.Disk.Write(write)
	d.wake()
}

func (w *World) startNode(id session.NodeID) {
	var node *driver.Driver
	var inbox []udp.Datagram
	store := &disk{}
	wakePackets := w.Loop(func() mono.Time {
		taken := inbox
		inbox = nil
		_, next := node.Packets.Turn(taken)
		return next
	})
	var restsUntil mono.Time
	store.wake = w.Loop(func() mono.Time {
		if w.Now() < restsUntil {
			return restsUntil
		}
		if w.Pause != nil {
			restsUntil = w.Now().Add(w.Pause(id))
		}
		next, err := node.Control.Turn(store.Sync()...)
		w.check(err)
		return next
	})
	socket, cfg := w.Listen(id, func(d udp.Datagram) {
		inbox = append(inbox, d)
		wakePackets()
	})
	node, err := driver.New(driver.Config{
		Topology: w.Topology, Credentials: cfg.Credentials, FirstStart: true, KnownNew: true, Rand: w.Rand, Socket: socket, Disk: store,
		Now: w.Now, UnixMs: w.UnixMs, WakePackets: wakePackets, WakeControl: store.wake,
		Answered: func(id uint64, answer []byte) { w.answers[id] = answer },
	}, store.Saved())
	w.check(err)
	w.nodes = append(w.nodes, node)
	if w.door == nil && w.Topology.Is(id.Core(), federation.Ground) {
		w.door = node
	}
}

// ServeRoamers gives every node a desk for the steps of roamers' registrations.
func (w *World) ServeRoamers(desk shard.RoamingDesk) {
	for _, node := range w.nodes {
		node.Submit(func(s *shard.Shard) { s.ServeRoamers(desk) })
	}
}

// Revise gives every node another revision of the file.
func (w *World) Revise(file federation.File) {
	t, err := federation.New(file)
	w.check(err)
	for _, node := range w.nodes {
		node.SetTopology(t)
	}
}

// UnixMs returns what every wall clock reads.
func (w *World) UnixMs() int64 { return 1_800_000_000_000 + w.elapsed.Milliseconds() }

func (w *World) startGateway(id session.NodeID) {
	w.wakeGateway = w.Loop(func() mono.Time { return w.Gateway.Flush(w.Now()) })
	socket, cfg := w.Listen(id, func(d udp.Datagram) {
		w.Gateway.Receive(w.Now(), d)
		w.wakeGateway()
	})
	var err error
	w.Gateway, err = gateway.New(cfg, socket, func(_ mono.Time, _ session.Epoch, packet []byte) { w.OnPacket(packet) })
	w.check(err)
}

// SendPacket sends a packet from the data network.
func (w *World) SendPacket(packet []byte) {
	w.Gateway.SendPacket(w.Now(), slices.Clone(packet))
	w.wakeGateway()
}

// Ask makes an operator's request of a shard, and waits for the answer.
func Ask[A any](w *World, to session.ShardID, request admin.Request[A]) A {
	w.t.Helper()
	encoded, err := admin.Encode(request)
	w.check(err)
	id, againAt := w.Rand.Uint64(), w.elapsed
	w.Await(30*time.Second, "an answer to the operator", func() bool {
		if w.elapsed >= againAt {
			againAt = w.elapsed + 400*time.Millisecond
			w.door.Submit(func(s *shard.Shard) { s.Call(to, id, encoded) })
		}
		return w.answers[id] != nil
	})
	decoded, err := admin.Decode(w.answers[id])
	w.check(err)
	answer, ok := decoded.(A)
	if !ok {
		w.t.Fatalf("%T is answered with %+v", request, decoded)
	}
	return answer
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// agenda is a heap of what is yet to happen.
type agenda struct {
	events []event
	added  uint64
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := &a.events[i], &a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}
