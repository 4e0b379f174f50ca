package driver

import (
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/dataplane/forward"
	"baton/internal/dataplane/leg"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/admin"
)

const (
	// ordersPerTurn keeps frames from waiting long behind a storm's changes.
	ordersPerTurn = 1024
	describeEvery = 250 * time.Millisecond
	// datagramsAtOnce keeps a batch's frames within the processor's own cache.
	datagramsAtOnce = 32
	// A turn is counted as late if a datagram waited this much longer than bundling needs.
	lateTurn = 20 * time.Millisecond
)

// batch is the part of a turn's input that is for the packet path.
type batch struct {
	radio  []udp.Datagram
	frames []forward.Arrival
	bytes  []byte        // of frames
	waited time.Duration // of the datagram that the mesh is reading
}

// PacketLoop drives the mesh and the packet path. Only one goroutine may call its methods.
type PacketLoop struct {
	self     session.NodeID
	replicas int
	inOrbit  bool
	turn     time.Duration
	socket   Socket
	clock    func() mono.Time
	wake     func()
	tap      Tap
	mesh     *mesh.Mesh
	path     *forward.Path
	control  *ControlLoop
	now      mono.Time
	batch    batch

	orders  mailbox[*orders]
	taken   []*orders
	waiting []*orders // those of taken that are not carried out yet
	retired bool

	tasks     []task
	submitAt  mono.Time
	shed      uint64
	lateTurns uint64

	figures    atomic.Pointer[admin.NodeStatus]
	describeAt mono.Time
}

func newPacketLoop(cfg *Config, control *ControlLoop) (*PacketLoop, error) {
	self, t := cfg.Credentials.Node, cfg.Topology
	l := &PacketLoop{
		self: self, replicas: t.Replicas(self.Shard()), inOrbit: t.Is(self.Core(), federation.Plane), turn: t.Turn(),
		socket: cfg.Socket, clock: cfg.Now, wake: cfg.WakePackets, tap: cfg.Tap, control: control, submitAt: mono.Never,
	}
	l.figures.Store(&admin.NodeStatus{})
	var err error
	l.mesh, err = mesh.New(mesh.Config{Topology: t, Credentials: cfg.Credentials, Rand: cfg.Rand, Asymmetric: cfg.Asymmetric}, cfg.Socket, l)
	if err != nil {
		return nil, err
	}
	incarnation := session.NewRandom(cfg.Rand).Uint64() | 1
	var links leg.Mesh = l.mesh
	if l.tap != nil {
		links = l.tap.Links(links)
	}
	l.path = forward.New(forward.Config{Self: self, Topology: t, Incarnation: incarnation, Radio: cfg.Socket, Mesh: links, Control: signals{l}})
	return l, nil
}

// Path returns the packet path, to be used between turns.
func (l *PacketLoop) Path() *forward.Path { return l.path }

// queue takes work from another goroutine.
func (l *PacketLoop) queue(batches ...*orders) {
	l.orders.put(batches...)
	l.wake()
}

// order has the loop call run.
func (l *PacketLoop) order(run func()) { l.queue(&orders{list: []order{{run: run}}}) }

// Turn takes orders and what has arrived, and sends what follows. The next turn is due
// at next, or when there is more to take; but not before notBefore, so that traffic gathers into bundles.
func (l *PacketLoop) Turn(datagrams []udp.Datagram) (notBefore, next mono.Time) {
	behind := len(l.waiting) > 0
	if !behind {
		l.taken = l.orders.take(l.taken)
		l.waiting = l.taken
	}
	l.now = l.clock()
	l.path.Advance(l.now)
	for done := 0; done < ordersPerTurn && len(l.waiting) > 0; l.waiting = l.waiting[1:] {
		done += len(l.waiting[0].list)
		l.waiting[0].carryOut(l.path, l.tap)
	}
	late := len(datagrams) > 0 && datagrams[0].Waited > l.turn+lateTurn
	if late {
		l.lateTurns++
	}
	l.receive(datagrams)
	notBefore, next = l.now.Add(l.turn), l.flush()
	l.path.Serving.Worked(l.clock().Sub(l.now), late)
	if behind || len(l.waiting) > 0 { // more are left, or their wake-up has been used
		notBefore, next = l.now, l.now
	}
	return notBefore, next
}

// receive gathers a batch's frames, so that their state can be fetched together, and then forwards them.
func (l *PacketLoop) receive(datagrams []udp.Datagram) {
	for part := range slices.Chunk(datagrams, datagramsAtOnce) {
		b := &l.batch
		b.radio, b.frames, b.bytes = b.radio[:0], b.frames[:0], b.bytes[:0]
		for _, d := range part {
			if len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio {
				b.radio = append(b.radio, d)
			} else {
				b.waited = d.Waited
				l.mesh.Receive(l.now, d)
			}
		}
		l.path.Radio(b.radio)
		if l.tap == nil {
			l.path.Frames(b.frames)
			continue
		}
		for i, a := range b.frames {
			if l.tap.FrameArrived(a.From, a.Bytes) {
				l.path.Frames(b.frames[i : i+1])
			}
		}
	}
}

func (l *PacketLoop) flush() mono.Time {
	l.mesh.SetReady(l.path.Forwarding())
	next := min(l.path.Flush(), l.mesh.Flush(l.now))
	if l.clock().Sub(l.now) > leg.LateAfter { // it was stopped in mid-turn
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

func (l *PacketLoop) submit(t task, by mono.Time) {
	l.tasks, l.submitAt = append(l.tasks, t), min(l.submitAt, by)
}

func (l *PacketLoop) offer(t task, by mono.Time) {
	if l.control.overloaded() {
		l.shed++
		return
	}
	l.submit(t, by)
}

// Frame implements mesh.Handler.
func (l *PacketLoop) Frame(_ mono.Time, from session.NodeID, frame []byte) {
	b := &l.batch
	b.bytes = append(b.bytes, frame...)
	b.frames = append(b.frames, forward.Arrival{From: from, Bytes: b.bytes[len(b.bytes)-len(frame):], Waited: b.waited})
}

// Message implements mesh.Handler.
func (l *PacketLoop) Message(now mono.Time, from session.NodeID, msg []byte) {
	if l.tap == nil || l.tap.MessageArrived(from, msg) {
		l.offer(func(s *shard.Shard) { s.Receive(from, msg) }, now)
	}
}

func (l *PacketLoop) send(to session.NodeID, lane mesh.Lane, msg []byte) {
	if l.tap != nil {
		l.tap.MessageSent(to, msg)
	}
	l.mesh.Send(l.now, to, lane, msg)
}

func (l *PacketLoop) setForwardUntil(until mono.Time) {
	if !l.retired {
		l.path.Serving.SetForwardUntil(until)
	}
}

func (l *PacketLoop) setTopology(t *federation.Topology) {
	l.mesh.SetTopology(t)
	l.path.SetTopology(t)
}

func (l *PacketLoop) retire(saved func()) {
	l.setForwardUntil(0)
	l.retired = true
	l.path.Serving.SaveAll()
	l.submit(func(*shard.Shard) { l.control.retired = saved }, l.now)
}

func (l *PacketLoop) publish() {
	l.describeAt = l.now.Add(describeEvery)
	st := &admin.NodeStatus{Counters: map[string]uint64{"tasks_shed": l.shed, "late_turns": l.lateTurns}}
	for _, link := range l.mesh.Links(l.now) {
		st.Links = append(st.Links, admin.Link{Core: link.Core, Up: link.Up, Via: link.Via})
	}
	l.path.Counters(st.Counters)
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
func (l *PacketLoop) describe(st *admin.NodeStatus) {
	figures := l.figures.Load()
	st.Links, st.ReplicasUp = figures.Links, figures.ReplicasUp
	for name, n := range figures.Counters {
		st.Counters[name] += n
	}
}
