package host

import (
	"net/netip"
	"time"

	"baton/internal/base/cpu"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/front"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/pair"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
)

const (
	// A turn carries packets until none waits, and then does a bounded piece of signalling, of about a millisecond. So signalling gets
	// the time that packets leave. A socket has packetsFor at most. overload.go says what a full loop does.
	packetsFor = 5 * time.Millisecond
	// A packet is late if it has waited lateAfter to be read.
	lateAfter = 10 * time.Millisecond
	// A batch of fullBatch datagrams may have left some behind.
	fullBatch = 64
	// eventsPerTurn bounds how long N2 keeps the loop from packets. A message that opens a connection counts as openingCost of them.
	eventsPerTurn = 64
	openingCost   = 4
	// The edge is behind if behindAt are left over. It takes about as long over them as a packet may wait.
	behindAt = 512
	// The mesh is flushed once more for each flushEvery of a turn, up to mostFlushes.
	flushEvery, mostFlushes = 2 * time.Millisecond, 4
	// gatePatience is how long a loop that may have been replaced waits to hear, before it sees whether it is to stop.
	gatePatience = 100 * time.Millisecond
)

// loop owns the Edge for one term, and is its edge.Output.
type loop struct {
	*process
	edge    *edge.Lanes
	crew    *crew
	records *records.Store
	n3      *udp.Outbox
	courier *udp.Courier
	stalls  flight.Loop
	dropped flight.Sampler

	fromCore, fromGNBs intake
	n3Queues           n3Queues
	n3Overflows        uint32

	gate  *gate // nil unless it is in a pair
	feed  pair.Feed
	frame *posted   // of this turn
	shown *standing // in its last report

	awaitsLastPiece bool
	moves           uint64 // at its last report
	namesMirrored   bool
	mirrorNamesAt   mono.Time

	front     *front.Front
	n2Backlog bool
	n2ReadAt  mono.Time // when it last left nothing in the socket
	stranger  *stranger // or nil

	peer  *gossip.Peer
	state *gossip.State // that the peer has

	topology   *federation.Topology // that the Edge has
	turnedAt   mono.Time
	dueAt      mono.Time
	reportAt   mono.Time
	waited     time.Duration // the longest that a datagram of this turn had
	unfinished bool          // the last turn has left signalling
	stopping   bool
	lastTurn   bool // it leaves nothing in the intakes
	pressure   pressure
	fullness   fullness
	figures    figures
}

// turn waits for input, until limit at most, acts on it, and sends what follows.
func (l *loop) turn(limit mono.Time) {
	notBefore, until := l.turnedAt.Add(l.edge.LeastTurn(l.turnedAt)), min(l.dueAt, limit)
	if l.unfinished || l.n3Waits() {
		notBefore = 0
	}
	if l.n3Waits() || l.n2Backlog || l.front.Queued() > 0 && l.takesN2() {
		until = notBefore
	}
	if l.gate != nil && !l.gate.isOpen(gatePatience) {
		return
	}
	waitsFrom := mono.Now()
	var fromCore []udp.Datagram
	reads := l.pressure.first.owed
	if reads != uplink {
		fromCore = l.stalls.Read(&l.fromCore, notBefore, until)
	}
	if l.gate != nil && !l.gate.isOpen(gatePatience) {
		return
	}
	now := mono.Now()
	l.turnedAt = now
	if t := l.latest.Load(); t != l.topology {
		l.topology = t
		l.edge.SetTopology(now, t)
	}
	if s := l.files.State(); s != l.state {
		l.state = s
		l.peer.SetState(*s)
		l.keepDocuments()
	}
	late, shed := l.figures.late, l.figures.shed
	l.waited = 0
	l.edge.LeftSteadily(l.courier.Steady())
	if reads != uplink {
		now = l.readCore(fromCore)
	}
	if reads != downlink {
		now = l.readN3(now)
	}
	l.figures.shed += l.edge.Join(now)
	l.crew.noteWait(now, l.waited, l.edge.Calls())
	l.crew.heed(now, l.waited >= lateAfter || l.pressure.first.owed != bothWays, l.unfinished || l.edge.MovesCalls(now), l.edge.Calls())
	if !l.hasTime(now) {
		l.figures.shed += l.edge.Carry(now)
	}
	now = mono.Now()
	l.fullness.waited(waitsFrom, l.turnedAt, max(notBefore, until), l.waited)
	l.pressure.queue.note(now, l.waited, waitsFrom < notBefore)
	l.edge.PacketsTook(now, now.Sub(l.turnedAt))
	if l.pressure.note(l.turnedAt, now, l.unfinished || l.figures.late > late) || l.figures.shed > shed || l.pressure.haste(now) > 0 {
		l.press(now)
	}
	if l.figures.shed > shed {
		l.noteShedding(now)
	}
	l.edge.SetHaste(l.pressure.haste(now))
	if now >= l.reportAt || l.gate != nil && l.gate.standing.Load().differs(l.shown) {
		l.report(now)
	}
	l.settleLastPiece(now)
	l.signal(now, l.figures.late > late)
	l.send()
	l.noteFirstFrames(now)
	l.keepNames(now)
	l.dropped.Sample(l.Flight, now, l.drops)
	l.Health.movesCalls.Store(l.edge.MovesCalls(now))
}

// hasTime reports whether packets and signalling can be one step, since nothing has to choose between them.
func (l *loop) hasTime(now mono.Time) bool {
	return l.waited < lateAfter && l.pressure.patience(now) == uselessAfter && l.pressure.first.owed == bothWays && !l.edge.HasBudget()
}

func (l *loop) press(now mono.Time) {
	l.pressure.prolong(now)
	l.edge.Pressed(now)
}

// send commits a turn, before which nothing of it has left. A loop that has no time to sleep before its next leaves the system calls
// to its courier, and one that has a mirror leaves them to its gate.
func (l *loop) send() {
	busy := mono.Now().Sub(l.turnedAt) >= l.edge.LeastTurn(l.turnedAt)
	l.flushMesh()
	l.core.Flush() // the lab's may have more to say
	toGNBs := l.endN2(mono.Now())
	l.edge.KeepChanges()
	if l.gate != nil {
		l.feed.Fill(&l.frame.Frame, l.records, l.gate.demand())
	} else {
		l.courier.Finish() // so the loop never waits for a processor to be free, and no turn waits for two
	}
	turn := l.records.Turn()
	l.records.Commit()
	l.courier.ExpireAt(l.turnedAt.Add(expiresAfter))
	sends := l.courier.Take(turn, func() { toGNBs.Send(l.addresses.SendN2) }) || !toGNBs.Empty()
	cpu.Stay() // a full loop never waits. Others are woken after this, or they would run in its place.
	switch {
	case l.gate != nil:
		l.frame.courier = l.courier
		l.gate.post(l.frame, sends)
		l.frame = l.gate.frame()
		if l.feed.Owes(l.gate.demand()) {
			l.dueAt = 0
		}
	case busy:
		l.courier.Wake()
	default:
		l.courier.Finish()
	}
}

// flushMesh sends the mesh's messages. One Flush has room for those of a short turn, so a long one has several.
func (l *loop) flushMesh() {
	now := mono.Now()
	dueAt := l.edge.Proxy().FlushMesh(now)
	for left := min(now.Sub(l.turnedAt)/flushEvery, mostFlushes); left > 0 && dueAt <= now; left-- {
		dueAt = l.edge.Proxy().FlushMesh(now)
	}
	l.dueAt = min(l.dueAt, dueAt)
}

// signal does only what keeps a promise, or else a piece of signalling too. That has further pieces while packets have had more than their share.
func (l *loop) signal(now mono.Time, packetsLate bool) {
	l.readN2(now)
	if packetsLate || l.front.Queued()+l.edge.Waking() >= behindAt {
		l.edge.Behind(now)
	}
	crowded := now.Sub(l.turnedAt) >= yieldAfter
	if crowded && (!l.pressure.owesSignalling(now) || l.pressure.first.owed == uplink) {
		l.signalPiece(now, 0)
		return
	}
	for first, more := now, true; more; {
		l.signalPiece(now, eventsPerTurn>>l.pressure.haste(now))
		began := now
		now = mono.Now()
		l.pressure.signalled(began, now, l.unfinished, max(l.front.Waited(now), l.edge.Waited(now)))
		more = crowded && l.unfinished && l.pressure.signalsOn(first, now)
	}
}

func (l *loop) signalPiece(now mono.Time, room int) {
	l.edge.Yield(room == 0)
	l.edge.HoldRequests(l.waited >= holdRequestsAfter)
	if l.takesN2() {
		room = l.front.Deliver(now, room*l.edge.Width()) / l.edge.Width()
		if !l.front.HasUrgent() {
			l.edge.HeardN2(l.n2ReadAt)
		}
		l.edge.TakeOpenings(now, (room+openingCost-1)/openingCost)
	}
	l.dueAt = min(l.edge.Flush(now), l.reportAt)
	l.unfinished = l.dueAt <= now+1 || l.takesN2() && (l.front.Queued() >= eventsPerTurn/openingCost || l.edge.Waking() > 0)
}

// takesN2 reports whether the Edge is to have gNBs' messages. Those that come while it stops are left to its successor.
func (l *loop) takesN2() bool { return !l.stopping }

// readCore takes the priority queue of the node's own socket, then a part of the ordinary one and what waits behind it.
// It returns the time after that, as does readN3.
//
// The mesh's reports count both queues' datagrams together. So the priority queue is read before each part is taken: a message
// that had come before that part's last datagram, and was still unread, would be reported as lost.
func (l *loop) readCore(part []udp.Datagram) mono.Time {
	now := l.readPriority()
	if len(part) == 0 {
		l.edge.ReadUpTo(l.turnedAt, nil)
	}
	for in, v := &l.fromCore, (visit{began: now}); len(part) > 0; {
		in.age(now, part)
		until := v.until(&l.pressure, now, part)
		l.waited = max(l.waited, part[0].Waited)
		l.edge.FromCore(now, part, l.pressure.patience(now))
		l.edge.ReadUpTo(now, part)
		now, part = mono.Now(), nil
		if len(in.unread) > 0 && l.lastTurn || (len(in.unread) > 0 || in.wasFull) && now < until {
			part = in.Read(0, 0)
			now = l.readPriority()
		}
	}
	return now
}

func (l *loop) readPriority() (now mono.Time) {
	for more := true; more; {
		batch := l.core.ReadPriority()
		now = mono.Now()
		l.edge.ReceivePriority(now, batch)
		more = len(batch) >= fullBatch && now.Sub(l.turnedAt) < packetsFor
	}
	return now
}

func (l *loop) readN3(now mono.Time) mono.Time {
	for in, v, more := &l.fromGNBs, (visit{began: now}), true; more; {
		if len(in.unread) == 0 && !l.ownsN3() {
			break
		}
		part := in.Read(0, 0)
		if l.lastTurn && len(in.unread) == 0 && len(l.n3Queues.held) > 0 {
			in.unread = l.n3Queues.rest()
		}
		now = max(now, l.n3Queues.ReadAt())
		in.age(now, part)
		for i := 0; i < len(part) && part[i].Waited >= lateAfter; i++ {
			l.figures.late++
			l.waited = max(l.waited, part[i].Waited)
		}
		until := v.until(&l.pressure, now, part)
		l.catchUpOnN3(now)
		l.edge.FromGNBs(now, part, l.pressure.patience(now))
		now = mono.Now()
		more = len(in.unread) > 0 && l.lastTurn || l.n3Waits() && now < until
	}
	return now
}

// ownsN3 is false if the loop has been paused in this turn, since the socket may then be its successor's.
func (l *loop) ownsN3() bool { return l.gate == nil || l.gate.isOpen(0) }

func (l *loop) n3Waits() bool { return len(l.fromGNBs.unread) > 0 || l.n3Queues.Backlog() }

// N3 implements edge.Output.
func (l *loop) N3(to netip.AddrPort, datagram []byte) {
	if l.doubts() {
		if m, _ := gtpu.Parse(datagram); m.Type == gtpu.ErrorIndication {
			return
		}
	}
	label := l.edge.Proxy().Delivery()
	l.n3.SendLabelled(to, datagram, label)
	if l.gate != nil {
		l.frame.Deliveries = proxy.AppendDelivery(l.frame.Deliveries, label)
	}
}

// markOf asks routers to expedite the voice flow (TS 23.501 5.8.2.7). It goes by the flow, since the data network can mark any packet.
func (p *process) markOf(datagram []byte) udp.Mark {
	if m, _ := gtpu.Parse(datagram); n2.QFI(m.QFI) == n2.VoiceFlow && !p.latest.Load().Unmarked {
		return udp.MarkVoice
	}
	return udp.MarkNone
}
