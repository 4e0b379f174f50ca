package host

import (
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
)

const (
	// gather is how long packets may wait to share a system call and a datagram.
	gather = time.Millisecond
	// A turn reads up to about 15 ms of a footprint's voice from each socket. That is more than comes during its signalling, which therefore
	// never leaves voice behind. With more, a full loop would starve the handovers that relieve it.
	fromCorePerTurn, fromGNBsPerTurn = 256, 2048
	// A packet is late if it has waited lateAfter to be read.
	lateAfter = 10 * time.Millisecond
	// A batch of fullBatch datagrams may have left some behind.
	fullBatch = 64
	// eventsPerTurn bounds how long signalling keeps the loop from packets.
	eventsPerTurn = 64
	// The edge is behind if behindAt are left over. It takes about as long over them as a packet may wait.
	behindAt = 512
	// waitingEvents is the most that the readers may have decoded. Beyond it they wait, and SCTP's window holds the gNBs back.
	waitingEvents = 1 << 14
	waitingUrgent = 256
)

// loop owns the Edge, and is its edge.Output. Other goroutines use only events, urgent, files, latest, stranger and core.Wake.
type loop struct {
	self   session.NodeID
	log    *slog.Logger
	health *Health
	edge   *edge.Edge
	core   Socket
	n3     *udp.Outbox
	stalls flight.Loop

	events, urgent chan event
	latest         atomic.Pointer[federation.Topology]
	stranger       atomic.Pointer[stranger]

	files *gossip.Follower
	peer  *gossip.Peer
	state *gossip.State // that the peer has

	topology     *federation.Topology // that the Edge has
	associations map[edge.Association]*association
	spokenTo     []*association // in this turn
	turnedAt     mono.Time
	dueAt        mono.Time
	reportAt     mono.Time
	keepsUEs     bool // in shared memory
	stopping     bool
	figures      figures
}

func newLoop(e Edge) *loop {
	l := &loop{
		self: e.Credentials.Node, log: e.Log, health: e.Health, topology: e.Topology, stalls: flight.Loop{Recorder: e.Flight},
		events: make(chan event, waitingEvents), urgent: make(chan event, waitingUrgent), associations: map[edge.Association]*association{},
	}
	l.latest.Store(e.Topology)
	return l
}

// turn waits for input, until limit at most, acts on it, and sends what follows.
func (l *loop) turn(limit mono.Time) {
	notBefore, until := l.turnedAt.Add(gather), min(l.dueAt, limit)
	if l.n3.Backlog() || len(l.events) >= eventsPerTurn {
		notBefore = 0
	}
	if l.n3.Backlog() || len(l.events)+len(l.urgent) > 0 {
		until = notBefore
	}
	fromCore := l.stalls.Read(l.core, notBefore, until)
	now := mono.Now()
	if t := l.latest.Load(); t != l.topology {
		l.topology = t
		l.edge.SetTopology(now, t)
	}
	if s := l.files.State(); s != l.state {
		l.state = s
		l.peer.SetState(*s)
	}
	for taken := 0; ; {
		for i := range fromCore {
			fromCore[i].Waited += now.Sub(l.core.ReadAt()) // the process may have been paused since
		}
		l.edge.FromCore(now, fromCore)
		taken += len(fromCore)
		if len(fromCore) < fullBatch || taken >= fromCorePerTurn {
			break
		}
		fromCore = l.core.Read(0, 0)
		now = mono.Now()
	}
	ordinary := min(len(l.events), eventsPerTurn) // counted first, so that none passes an urgent one
	for range len(l.urgent) {
		l.take(now, <-l.urgent)
	}
	for range ordinary {
		l.take(now, <-l.events)
	}
	if len(l.events) >= behindAt {
		l.edge.Behind(now)
	}
	l.readN3(now)
	if now >= l.reportAt {
		l.report(now)
	}
	l.turnedAt, l.dueAt = now, min(l.edge.Flush(now), l.reportAt)
	l.edge.Proxy().KeepBooks()
	l.n3.Flush()
	l.dueAt = min(l.dueAt, l.edge.Proxy().FlushMesh(mono.Now()))
	l.core.Flush()
	l.flushN2()
}

func (l *loop) readN3(now mono.Time) {
	for taken, more := 0, true; more && taken < fromGNBsPerTurn; more = l.n3.Backlog() {
		batch := l.n3.Read(0, 0)
		for i := 0; i < len(batch) && batch[i].Waited >= lateAfter; i++ {
			l.figures.late++
			l.edge.Behind(now)
		}
		l.edge.FromGNBs(now, batch)
		taken += len(batch)
	}
}

// N3 implements edge.Output.
func (l *loop) N3(to netip.AddrPort, datagram []byte) {
	l.n3.SendLabelled(to, datagram, l.edge.Proxy().Delivery())
}

// markOf asks routers to expedite the voice flow (TS 23.501 5.8.2.7). It goes by the flow, since the data network can mark any packet.
func (l *loop) markOf(datagram []byte) udp.Mark {
	if m, _ := gtpu.Parse(datagram); n2.QFI(m.QFI) == n2.VoiceFlow && !l.topology.Unmarked {
		return udp.MarkVoice
	}
	return udp.MarkNone
}
