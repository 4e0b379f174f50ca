package driver

import (
	"log/slog"
	"sync/atomic"
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/forward"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/mesh"
	"baton/internal/network/witness"
	"baton/internal/protocol/admin"
)

const (
	// These keep frames from waiting long behind a storm's messages and changes.
	lettersPerTurn = 1024
	ordersPerTurn  = 1024
	// A backlog is taken in parts, so that its first frames do not wait for its last, and messages wait for no more than one part.
	// A part is a few milliseconds of work. A loop that is far behind also ends one after longestPart.
	// Short parts cost it time, so that begins only at a wait for which every packet is dropped.
	datagramsPerPart = 192
	datagramsPerLook = 4 // at the clock
	farBehind        = 2 * triage.LateAfter
	longestPart      = 20 * time.Millisecond
	// A turn is counted as late if a datagram waited this much longer than bundling needs.
	lateTurn = 20 * time.Millisecond
)

// letter is a message from the control loop, for a node, or else for any replica of a shard.
type letter struct {
	node      session.NodeID
	shard     session.ShardID
	preferred int
	lane      mesh.Lane
	inPassing bool // see mesh.SendInPassing
	inTurn    bool // see relays
	from      session.Endpoint
	message   []byte
}

// PacketLoop drives the mesh and the packet path. Only one goroutine may call its methods.
type PacketLoop struct {
	self     session.NodeID
	replicas int
	inOrbit  bool
	clock    func() mono.Time
	socket   Socket
	wake     func()
	tap      Tap
	log      *slog.Logger
	control  *ControlLoop
	mesh     *mesh.Mesh
	path     *forward.Path
	witness  *witness.Witness

	orders  backlog[*orders]
	letters backlog[letter]
	relays  relays

	unanswered map[session.NodeID]bool // the siblings that have yet to tell of their fences

	now       mono.Time
	retired   bool
	waited    time.Duration // of the datagram that the mesh is reading
	swampedAt mono.Time     // since when it has been far behind, or mono.Never
	pace      pace
	steal     steal
	anchors   anchors
	places    places
	pressure  triage.Gauge
	governor  triage.Governor
	logged    triage.Level

	signals, secrets, messages []task // for the control loop
	submitAt                   mono.Time

	recorder *flight.Recorder
	radios   flight.Senders
	drops    flight.Sampler

	shed, lateTurns, swamped uint64
	figures                  atomic.Pointer[admin.NodeStatus] // as last published; any goroutine may read it
	publishAt                mono.Time
}

func newPacketLoop(cfg *Config, control *ControlLoop) (l *PacketLoop, err error) {
	self, t := cfg.Credentials.Node, cfg.Topology
	l = &PacketLoop{
		self: self, replicas: t.Replicas(self.Shard()), inOrbit: t.Is(self.Core(), federation.Plane),
		clock: cfg.Now, socket: cfg.Socket, wake: cfg.WakePackets, tap: cfg.Tap, log: cfg.Log, recorder: cfg.Flight, control: control,
		pace: pace{least: t.Turn(), turn: t.Turn()}, submitAt: mono.Never, swampedAt: mono.Never, unanswered: siblingsToAsk(cfg),
	}
	l.mesh, err = mesh.New(mesh.Config{Topology: t, Credentials: cfg.Credentials, Rand: cfg.Rand, Asymmetric: cfg.Asymmetric, Flight: cfg.Flight}, cfg.Socket, l)
	if err != nil {
		return nil, err
	}
	var links leg.Mesh = l.mesh
	if l.tap != nil {
		links = l.tap.Links(links)
	}
	random := session.NewRandom(cfg.Rand)
	path := forward.Config{Self: self, Topology: t, Incarnation: random.Uint64() | 1, Radio: cfg.Socket, Mesh: links, Control: signals{l}, Describe: l.writeBeacon}
	path.HomeKey = cfg.Credentials.HomeKey
	_, _ = random.Read(path.CookieKey[:]) // ChaCha8 never fails
	l.path, l.witness = forward.New(path), witness.New(cfg.Credentials, path.Incarnation, cfg.Socket, cfg.WitnessMemory)
	l.places.book = admission.NewBook(self, bookHost{l}, cfg.Flight)
	l.path.Serving.SetBook(l.places.book)
	return l, nil
}

// Turn takes orders, messages and what has arrived in the ordinary queue, and sends what follows. The next turn is due
// at next, or when there is more to take; but not before notBefore, so that traffic gathers into bundles.
func (l *PacketLoop) Turn(datagrams []udp.Datagram) (notBefore, next mono.Time) {
	l.serveControl()
	began := l.now
	l.measureSteal(began, datagrams)
	l.tickBook()
	readUpTo := began // if the queue was empty
	if len(datagrams) > 0 {
		readUpTo = began.Add(-datagrams[0].Waited)
	}
	for left := l.dropSwamped(datagrams); ; l.serveControl() {
		behind := len(left) > 0 && left[0].Waited+l.now.Sub(began) > farBehind
		if behind { // messages then neither wait for the part, nor are discarded with it
			l.flush()
			l.advance()
		}
		taken := l.receivePart(left, l.now.Sub(began), behind)
		if taken > 0 {
			readUpTo, left = began.Add(-left[taken-1].Waited), left[taken:]
		}
		l.mesh.ReadUpTo(l.now, readUpTo)
		next = l.flush()
		if len(left) == 0 {
			break
		}
	}
	ended := l.clock()
	l.measure(datagrams, ended.Sub(began))
	l.drops.Sample(l.recorder, l.now, l.counters)
	if l.now >= l.publishAt {
		l.publish()
	}
	notBefore, next = began.Add(l.pace.turn), min(next, l.submitAt, l.publishAt)
	if l.orders.behind() || l.letters.behind() {
		notBefore, next = l.now, l.now
	}
	l.steal.sleep = sleep{ended, notBefore, next}
	return notBefore, next
}

// serveControl does all that the promises wait for: the control loop's orders and letters, and the messages for it. It precedes each part of the packets.
func (l *PacketLoop) serveControl() {
	// These are taken before the clock is read, so that none is handled at a time before it arose.
	l.orders.refill()
	l.letters.refill()
	priority := l.socket.ReadPriority()
	l.advance()
	l.obey()
	l.sendLetters()
	if len(priority) == 0 {
		return
	}
	l.receive(priority, 0, (*mesh.Mesh).ReceivePriority)
	l.path.Drain()
	l.places.received += len(priority)
	if len(l.messages) > 0 {
		l.submitMessages()
	}
}

func (l *PacketLoop) advance() {
	l.now = l.clock()
	l.path.Advance(l.now, l.governor.Level())
}

// flush runs the timers, sends what has gathered, and returns when to call it again.
func (l *PacketLoop) flush() mono.Time {
	l.mesh.SetLevel(uint8(l.governor.Level()))
	l.mesh.SetReady(l.path.Forwarding())
	next := min(l.sendRelays(), l.path.Flush(), l.mesh.Flush(l.now))
	if l.mesh.Rechosen() && l.path.Resend() {
		next = l.now
	}
	if l.clock().Sub(l.now) > triage.LateAfter { // it was stopped in mid-turn
		l.socket.Discard()
		l.mesh.Discarded(l.now)
	}
	l.socket.Flush()
	if l.now >= l.submitAt || len(l.signals) >= signalBatch {
		l.submitTasks()
	}
	return next
}

// Forwarding reports whether the forwarding lease holds then.
func (l *PacketLoop) Forwarding(at mono.Time) bool { return at < l.path.Serving.ForwardUntil() }

// Crowded reports whether the loop has little time to spare from small packets. A stream of large ones needs short turns more than it needs time.
func (l *PacketLoop) Crowded() bool { return l.pace.crowded }

// order has the loop call run. Any goroutine may call it.
func (l *PacketLoop) order(run func(*PacketLoop)) {
	l.orders.put(&orders{list: []order{{run: run}}})
	l.wake()
}

func (l *PacketLoop) obey() {
	for done := 0; done < ordersPerTurn && len(l.orders.left) > 0; {
		batch := l.orders.next(1)[0]
		done += len(batch.list)
		batch.carryOut(l)
	}
}

func (l *PacketLoop) sendLetters() {
	for _, m := range l.letters.next(lettersPerTurn) {
		pick := l.mesh.Pick
		if m.inPassing {
			pick = l.mesh.PickInPassing
		}
		if m.node == 0 {
			m.node = pick(l.now, m.shard, m.preferred)
		}
		if m.inTurn {
			l.queueRelay(m)
		} else {
			l.send(m)
		}
	}
}

// send takes a letter whose node has been picked.
func (l *PacketLoop) send(m letter) {
	if l.tap != nil {
		l.tap.MessageSent(m.node, m.message)
	}
	l.askForFences(m.node)
	if m.inPassing {
		l.mesh.SendInPassing(l.now, m.node, m.lane, m.message)
	} else {
		l.mesh.Send(l.now, m.node, m.lane, m.message)
	}
}

// receivePart forwards the packets of the first few datagrams, and returns how many those were.
func (l *PacketLoop) receivePart(datagrams []udp.Datagram, ago time.Duration, timed bool) (taken int) {
	most, step := min(len(datagrams), datagramsPerPart), datagramsPerPart
	if timed {
		step = datagramsPerLook
	}
	for taken < most && (taken == 0 || l.clock().Sub(l.now) < longestPart) {
		end := min(taken+step, most)
		l.receive(datagrams[taken:end], ago, (*mesh.Mesh).Receive)
		taken = end
	}
	l.path.Drain()
	return taken
}

// receive opens the datagrams in place. They were read that long ago.
func (l *PacketLoop) receive(datagrams []udp.Datagram, ago time.Duration, toMesh func(*mesh.Mesh, mono.Time, udp.Datagram)) {
	for i := range datagrams {
		if i+1 < len(datagrams) {
			memory.PrefetchBytes(datagrams[i+1].Data)
		}
		d := datagrams[i]
		d.Waited += ago
		if len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio {
			l.radios.Arrive(l.recorder, l.now, &d)
			l.path.Radio(&d)
		} else if witness.Is(d.Data) {
			l.witness.Receive(l.now, l.path.Topology(), d)
		} else {
			l.waited = d.Waited
			toMesh(l.mesh, l.now, d)
		}
	}
}

// Frame implements mesh.Handler.
func (l *PacketLoop) Frame(_ mono.Time, from session.NodeID, frame []byte) {
	if l.tap == nil {
		l.path.Frame(from, frame, l.waited)
		return
	}
	if l.path.Drain(); l.tap.FrameArrived(from, frame) {
		l.path.Frame(from, frame, l.waited)
		l.path.Drain()
	}
}

// Message implements mesh.Handler.
func (l *PacketLoop) Message(_ mono.Time, from session.NodeID, msg []byte) {
	if l.takeFences(from, msg) || l.takePlaces(from, msg) {
		return
	}
	if l.tap == nil || l.tap.MessageArrived(from, msg) {
		l.pass(from, msg)
	}
}

// measure follows a turn that has read those datagrams, and worked for so long.
func (l *PacketLoop) measure(datagrams []udp.Datagram, worked time.Duration) {
	var queue time.Duration // how much longer than bundling needs the first has waited
	if len(datagrams) > 0 {
		queue = datagrams[0].Waited - l.pace.turn
	}
	if queue > lateTurn {
		l.lateTurns++
	}
	var bytes, relayed int
	for i := range datagrams {
		if bytes += len(datagrams[i].Data); mesh.Relays(datagrams[i].Data) {
			relayed++
		}
	}
	turn := l.path.Turn()
	l.places.received += len(datagrams)
	l.places.dataBytes += turn.DataBytes
	turn.Queue, turn.Spare = queue, l.pace.turn-worked
	l.pace.count(l.now, turn.Packets+relayed*packetsPerRelayed, bytes, worked)
	l.pressure.Turned(&l.governor, l.now, turn)
}
