package driver

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/forward"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/admin"
)

const (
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

// network is a loop's part of the mesh: the whole of it, or a branch.
type network interface {
	leg.Mesh
	Receive(now mono.Time, d udp.Datagram)
	Counters(into map[string]uint64)
}

// runner is what the packet loop and the forwarders have in common: a socket, and the slices that it runs just now.
type runner struct {
	node      *Driver
	socket    Socket
	wake      func()
	network   network
	forwarder *forward.Forwarder
	slices    []*slice
	chores    mailbox[func()]

	now      mono.Time
	behind   bool          // orders were left over from the last turn
	queue    time.Duration // how much longer than bundling needs this turn's first datagram has waited
	turn     time.Duration // the least time from the last turn to this
	pressure triage.Gauge
	batch    batch
	relayed  int // datagrams, in this turn
	gauge    gauge

	tasks    []task
	submitAt mono.Time

	shed, lateTurns, passed, unpassed uint64
	figures                           figures
	describeAt                        mono.Time
}

func (r *runner) init(d *Driver, port Port, net network) {
	r.node, r.socket, r.wake, r.network, r.submitAt = d, port.Socket, port.Wake, net, mono.Never
	r.gauge.threadTime = d.threadTime
	var links leg.Mesh = net
	if d.tap != nil {
		links = d.tap.Links(links)
	}
	r.forwarder = forward.NewForwarder(d.self, d.incarnation, forward.Outlets{
		Radio: port.Socket, Mesh: links, Pass: func(s session.Slice, p *forward.Parcel) { r.passTo(d.slices[s], stray{parcel: p}) },
	})
}

// do has the loop call chore at the start of a turn. Any goroutine may call it.
func (r *runner) do(chore func()) {
	r.chores.put(chore)
	r.wake()
}

func (r *runner) take(s *slice) {
	r.slices = append(r.slices, s)
	r.forwarder.Take(s.path)
}

// handOver gives each slice to another loop. It ends a turn, when nothing of theirs is left in this loop's bundles or tasks.
func (r *runner) handOver(to func(*slice) *runner) {
	r.submitTasks()
	r.forwarder.Release()
	for _, s := range r.slices {
		next := to(s)
		s.runner.Store(next)
		next.do(func() { next.take(s) })
	}
	r.slices = nil
}

// begin takes what other goroutines have left, and reads the clock.
func (r *runner) begin() {
	r.gauge.begin()
	for _, chore := range r.chores.take(nil) {
		chore()
	}
	r.behind = r.ordersLeft()
	for _, s := range r.slices {
		s.collect()
	}
	r.now = r.node.clock()
	r.forwarder.Advance(r.now, r.node.governor.Level())
	for _, s := range r.slices {
		s.obey(r.node.tap)
	}
	for _, s := range r.slices {
		for i := range s.takenStrays {
			if stray := &s.takenStrays[i]; stray.parcel != nil {
				r.forwarder.Open(s.index, stray.parcel)
			} else {
				r.receive(stray.at(r.now))
			}
		}
	}
}

func (r *runner) ordersLeft() bool {
	return slices.ContainsFunc(r.slices, func(s *slice) bool { return len(s.waiting) > 0 })
}

// receive gathers a batch's frames, so that their state can be fetched together, and then forwards them.
func (r *runner) receive(datagrams ...udp.Datagram) {
	for part := range slices.Chunk(datagrams, datagramsAtOnce) {
		b := &r.batch
		b.radio, b.frames, b.bytes = b.radio[:0], b.frames[:0], b.bytes[:0]
		for _, d := range part {
			r.sort(d)
		}
		r.forwarder.Radio(b.radio)
		if r.node.tap == nil {
			r.forwarder.Frames(b.frames)
			continue
		}
		for i, a := range b.frames {
			if r.node.tap.FrameArrived(a.From, a.Bytes) {
				r.forwarder.Frames(b.frames[i : i+1])
			}
		}
	}
}

// sort puts a datagram in the batch, or passes it to the loop that it is for. The kernel's steering only saves that step.
func (r *runner) sort(d udp.Datagram) {
	index, sliced := mesh.SliceOf(d.Data)
	switch links := r.node.Packets; {
	case len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio:
		r.batch.radio = append(r.batch.radio, d)
	case sliced && !slices.Contains(r.slices, r.node.slices[index]):
		r.passTo(r.node.slices[index], r.keep(d))
	case mesh.Relays(d.Data):
		r.relayed++
		r.network.Receive(r.now, d)
	case sliced || r == &links.runner:
		r.batch.waited = d.Waited
		r.network.Receive(r.now, d)
	default:
		r.pass(&links.strays, r.keep(d))
		links.wake()
	}
}

func (r *runner) keep(d udp.Datagram) stray {
	d.Data = slices.Clone(d.Data)
	return stray{Datagram: d, readAt: r.now}
}

func (r *runner) passTo(s *slice, item stray) {
	r.pass(&s.strays, item)
	s.runner.Load().wake()
}

func (r *runner) pass(to *mailbox[stray], item stray) {
	if to.len() >= maxStrays {
		r.unpassed++
		return
	}
	r.passed++
	to.put(item)
}

// Frame implements mesh.Handler.
func (r *runner) Frame(_ mono.Time, from session.NodeID, frame []byte) {
	if len(frame) == 0 { // an escort, which only the mesh needs
		return
	}
	b := &r.batch
	b.bytes = append(b.bytes, frame...)
	b.frames = append(b.frames, forward.Arrival{From: from, Bytes: b.bytes[len(b.bytes)-len(frame):], Waited: b.waited})
}

// noteWait looks at how long a turn's first datagram has waited.
func (r *runner) noteWait(datagrams []udp.Datagram) {
	for i := range datagrams {
		r.gauge.bytes += len(datagrams[i].Data)
	}
	r.queue = 0
	if len(datagrams) > 0 {
		r.queue = datagrams[0].Waited - r.turn
	}
	if r.queue > lateTurn {
		r.lateTurns++
	}
}

// end sends what the turn has made, and returns when the next may and must come.
func (r *runner) end(next mono.Time, describe func(*admin.NodeStatus)) (notBefore, _ mono.Time) {
	if r.node.clock().Sub(r.now) > triage.LateAfter { // it was stopped in mid-turn
		r.socket.Discard()
	}
	r.socket.Flush()
	if r.now >= r.submitAt || len(r.tasks) >= signalBatch {
		r.submitTasks()
	}
	if r.now >= r.describeAt {
		r.publish(describe)
	}
	packets, late := r.forwarder.Packets()
	worked := r.node.clock().Sub(r.now)
	r.gauge.end(r.now, worked, packets+r.relayed*packetsPerRelayed)
	r.relayed = 0
	r.turn = r.gauge.turn(r.node.turn, len(r.slices))
	r.pressure.Turned(&r.node.governor, r.now, triage.Turn{Queue: r.queue, Spare: r.turn - worked, Packets: packets, Late: late})
	if r.behind || r.ordersLeft() { // more are left, or their wake-up has been used
		return r.now, r.now
	}
	return r.now.Add(r.turn), min(next, r.submitAt, r.describeAt)
}

func (r *runner) submit(t task, by mono.Time) {
	r.tasks, r.submitAt = append(r.tasks, t), min(r.submitAt, by)
}

func (r *runner) offer(t task, by mono.Time) {
	if r.node.Control.overloaded() {
		r.shed++
		return
	}
	r.submit(t, by)
}

func (r *runner) submitTasks() {
	if len(r.tasks) > 0 {
		r.node.Control.submit(r.tasks...)
	}
	clear(r.tasks)
	r.tasks, r.submitAt = r.tasks[:0], mono.Never
}

// publish makes the loop's figures known, and those of its slices. describe, unless it is nil, adds to the loop's.
func (r *runner) publish(describe func(*admin.NodeStatus)) {
	r.describeAt = r.now.Add(describeEvery)
	st := &admin.NodeStatus{Counters: map[string]uint64{
		"tasks_shed": r.shed, "late_turns": r.lateTurns, "passed_between_forwarders": r.passed, "dropped_between_forwarders": r.unpassed,
	}}
	r.forwarder.Counters(st.Counters)
	r.network.Counters(st.Counters)
	if counting, ok := r.socket.(interface{ Counters(map[string]uint64) }); ok {
		counting.Counters(st.Counters)
	}
	if describe != nil {
		describe(st)
	}
	r.figures.Store(st)
	for _, s := range r.slices {
		st := &admin.NodeStatus{Counters: map[string]uint64{}}
		s.path.Counters(st.Counters)
		s.figures.Store(st)
	}
}
