package node

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/control/shard"
	"baton/internal/dataplane/forward"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

const (
	// ordersPerTurn keeps frames from waiting long behind a storm's changes.
	ordersPerTurn = 1024
	// Phones' signals gather for signalEvery before they wake the control loop.
	signalEvery = 10 * time.Millisecond
	signalBatch = 512
	// A usage record waits longer in orbit, where the log does not keep it waiting long.
	submitInOrbitEvery = 40 * time.Millisecond
	// maxTasks bounds the control loop's backlog. Past it, messages and signals are shed; their senders repeat them.
	maxTasks      = 1 << 17
	describeEvery = 250 * time.Millisecond
	// datagramsAtOnce keeps what is prefetched within the processor's own cache.
	datagramsAtOnce = 32
	// A turn is counted as late if a datagram waited this much longer than bundling needs.
	lateTurn = 20 * time.Millisecond
	// A loop that is this late has been paused. For restFor it answers nothing that has piled up.
	pausedAfter = 200 * time.Millisecond
	restFor     = 50 * time.Millisecond
	// aloneAfter is how long a replica forwards once it reaches no majority of its shard.
	aloneAfter = 50 * time.Millisecond
)

// batch is the part of a turn's input that is for the packet path.
type batch struct {
	radio   []udp.Datagram
	frames  [][]byte
	origins []origin      // of frames
	bytes   []byte        // of frames
	waited  time.Duration // of the datagram that the mesh is reading
}

type origin struct {
	from   session.NodeID
	waited time.Duration
}

// packetLoop drives the socket, the mesh and the packet path.
type packetLoop struct {
	self     session.NodeID
	replicas int
	inOrbit  bool
	turn     time.Duration
	socket   udp.Socket
	mesh     *mesh.Mesh
	path     *forward.Path
	control  *controlLoop
	now      mono.Time
	batch    batch

	orders   mailbox[*orders]
	stopping atomic.Bool
	retired  bool
	amongAt  mono.Time // when it last reached a majority of its shard

	tasks     []task
	submitAt  mono.Time
	shed      uint64
	lateTurns uint64

	figures    atomic.Pointer[admin.NodeStatus]
	describeAt mono.Time
}

func newPacketLoop(o *Options, control *controlLoop) (*packetLoop, error) {
	self := o.Credentials.Node
	l := &packetLoop{self: self, replicas: o.Topology.Replicas(self.Shard()), turn: o.Topology.Turn(), socket: o.Socket, control: control, submitAt: mono.Never}
	l.inOrbit = o.Topology.Is(self.Core(), federation.Plane)
	l.figures.Store(&admin.NodeStatus{})
	var err error
	if l.mesh, err = mesh.New(mesh.Config{Topology: o.Topology, Credentials: o.Credentials, Rand: rand.Reader}, o.Socket, l); err != nil {
		return nil, err
	}
	l.path = forward.New(forward.Config{Self: self, Topology: o.Topology, Boot: random64() | 1, Radio: o.Socket, Mesh: l.mesh, Control: l})
	return l, nil
}

// queue takes work from another goroutine, and returns how many batches wait.
func (l *packetLoop) queue(batches ...*orders) int {
	defer l.socket.Wake()
	return l.orders.put(batches...)
}

// order has the loop call run.
func (l *packetLoop) order(run func()) { l.queue(&orders{list: []order{{run: run}}}) }

func (l *packetLoop) stop() {
	l.stopping.Store(true)
	l.socket.Wake()
}

func (l *packetLoop) run() {
	var (
		taken, waiting  []*orders
		notBefore, next mono.Time
	)
	for !l.stopping.Load() {
		datagrams := l.socket.Read(notBefore, next)
		behind := len(waiting) > 0
		if !behind {
			taken = l.orders.take(taken)
			waiting = taken
		}
		l.now = mono.Now()
		l.path.Advance(l.now)
		if next != 0 && l.now.Sub(max(notBefore, next)) > pausedAfter {
			l.path.Rest(l.now.Add(restFor))
		}
		l.restIfAlone()
		for done := 0; done < ordersPerTurn && len(waiting) > 0; waiting = waiting[1:] {
			done += len(waiting[0].list)
			waiting[0].carryOut(l.path)
		}
		l.receive(datagrams)
		notBefore, next = l.now.Add(l.turn), l.flush()
		if behind || len(waiting) > 0 { // more are left, or their wake-up has been used
			notBefore, next = l.now, l.now
		}
	}
}

// restIfAlone gives way to the rest of the shard long before the forwarding lease ends.
// Till then phones and peers would cling to a replica that can log and learn nothing.
func (l *packetLoop) restIfAlone() {
	shard, reached := l.self.Shard(), 0
	l.mesh.Warm(l.now, shard)
	for replica := range l.replicas {
		if l.mesh.Reachable(shard.Node(replica)) {
			reached++
		}
	}
	if reached > l.replicas/2 {
		l.amongAt = l.now
	} else if l.now.Sub(l.amongAt) > aloneAfter {
		l.path.Rest(l.now.Add(restFor))
	}
}

// receive gathers a batch's frames, so that their state can be fetched together, and then forwards them.
func (l *packetLoop) receive(datagrams []udp.Datagram) {
	if len(datagrams) > 0 && datagrams[0].Waited > l.turn+lateTurn {
		l.lateTurns++
	}
	for part := range slices.Chunk(datagrams, datagramsAtOnce) {
		b := &l.batch
		b.radio, b.frames, b.origins, b.bytes = b.radio[:0], b.frames[:0], b.origins[:0], b.bytes[:0]
		for _, d := range part {
			if len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio {
				b.radio = append(b.radio, d)
			} else {
				b.waited = d.Waited
				l.mesh.Receive(l.now, d)
			}
		}
		l.path.Prefetch(b.radio, b.frames)
		for _, d := range b.radio {
			l.path.Radio(d)
		}
		for i, frame := range b.frames {
			l.path.Frame(b.origins[i].from, frame, b.origins[i].waited)
		}
	}
}

func (l *packetLoop) flush() mono.Time {
	l.mesh.SetReady(l.path.Forwarding())
	next := min(l.path.Flush(), l.mesh.Flush(l.now))
	if mono.Now().Sub(l.now) > forward.LateAfter { // it was stopped in mid-turn
		l.socket.Discard()
	}
	l.socket.Flush()
	if l.now >= l.submitAt || len(l.tasks) >= signalBatch {
		l.control.submit(l.tasks...)
		clear(l.tasks)
		l.tasks, l.submitAt = l.tasks[:0], mono.Never
	}
	if l.now >= l.describeAt {
		l.publish()
	}
	return min(next, l.submitAt, l.describeAt)
}

func (l *packetLoop) submit(t task, by mono.Time) {
	l.tasks, l.submitAt = append(l.tasks, t), min(l.submitAt, by)
}

func (l *packetLoop) offer(t task, by mono.Time) {
	if l.control.backlog.Load() >= maxTasks {
		l.shed++
		return
	}
	l.submit(t, by)
}

// Frame implements mesh.Handler.
func (l *packetLoop) Frame(_ mono.Time, from session.NodeID, frame []byte) {
	b := &l.batch
	b.bytes = append(b.bytes, frame...)
	b.frames, b.origins = append(b.frames, b.bytes[len(b.bytes)-len(frame):]), append(b.origins, origin{from, b.waited})
}

// Message implements mesh.Handler.
func (l *packetLoop) Message(now mono.Time, from session.NodeID, msg []byte) {
	l.offer(func(s *shard.Shard) { s.Receive(from, msg) }, now)
}

// Signal implements forward.Control.
func (l *packetLoop) Signal(m wire.Coder) {
	wait := signalEvery
	if _, record := m.(*serving.Submit); record && l.inOrbit {
		wait = submitInOrbitEvery
	}
	l.offer(func(s *shard.Shard) { s.Signal(m) }, l.now.Add(wait))
}

// Relay implements forward.Control.
func (l *packetLoop) Relay(r *peer.Relay) {
	l.offer(func(s *shard.Shard) { s.Relay(r) }, l.now.Add(signalEvery))
}

// Meter implements forward.Control. Nobody repeats a count, so it is never shed.
func (l *packetLoop) Meter(b peer.Bill) {
	l.submit(func(s *shard.Shard) { s.Meter(b) }, l.now.Add(signalEvery))
}

func (l *packetLoop) setForwardUntil(until mono.Time) {
	if !l.retired {
		l.path.SetForwardUntil(until)
	}
}

func (l *packetLoop) setTopology(t *federation.Topology) {
	l.mesh.SetTopology(t)
	l.path.SetTopology(t)
}

// retire stops forwarding for good, which peers learn at once, and hands over the byte counts.
func (l *packetLoop) retire() {
	l.setForwardUntil(0)
	l.retired = true
	l.path.SaveAllMeters()
	l.submit(func(*shard.Shard) { l.control.retiring = true }, l.now)
}

func (l *packetLoop) publish() {
	l.describeAt = l.now.Add(describeEvery)
	st := &admin.NodeStatus{Links: l.mesh.Links(l.now), Counters: map[string]uint64{"tasks_shed": l.shed, "late_turns": l.lateTurns}}
	l.path.Describe(st)
	l.mesh.Counters(st.Counters)
	if counting, ok := l.socket.(interface{ Counters(map[string]uint64) }); ok {
		counting.Counters(st.Counters)
	}
	for replica := range l.replicas {
		id := l.self.Shard().Node(replica)
		st.ReplicasUp = append(st.ReplicasUp, id == l.self || l.mesh.Reachable(id))
	}
	l.figures.Store(st)
}

// describe adds the figures last published to a status. Any goroutine may call it.
func (l *packetLoop) describe(st *admin.NodeStatus) {
	figures := l.figures.Load()
	st.Links, st.ReplicasUp = figures.Links, figures.ReplicasUp
	for name, n := range figures.Counters {
		st.Counters[name] += n
	}
}
