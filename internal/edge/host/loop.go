package host

import (
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
)

const (
	// gather is how long packets may wait to share a system call and a datagram.
	gather = time.Millisecond
	// readsPerTurn is how many batches a turn may take from each socket. They are more than come during its signalling, so that never leaves voice behind.
	readsPerTurn = 32
	// A batch of fullBatch datagrams may have left some behind.
	fullBatch = 64
	// eventsPerTurn bounds how long signalling keeps the loop from packets.
	eventsPerTurn = 64
	// waitingEvents is the most that the readers may have decoded. Beyond it they wait, and SCTP's window holds the gNBs back.
	waitingEvents = 1024
)

// loop owns the Edge, and is its edge.Output. Other goroutines use only events, files, latest, stranger and core.Wake.
type loop struct {
	self   session.NodeID
	log    *slog.Logger
	health *Health
	edge   *edge.Edge
	core   Socket
	n3     *udp.Conn

	events   chan event
	latest   atomic.Pointer[federation.Topology]
	stranger atomic.Pointer[stranger]

	files *gossip.Follower
	peer  *gossip.Peer
	state *gossip.State // that the peer has

	topology     *federation.Topology // that the Edge has
	associations map[edge.Association]*association
	turnedAt     mono.Time
	dueAt        mono.Time
	reportAt     mono.Time
	keepsUEs     bool // in shared memory
	stopping     bool
	figures      figures
}

func newLoop(e Edge) *loop {
	l := &loop{
		self: e.Credentials.Node, log: e.Log, health: e.Health, topology: e.Topology,
		events: make(chan event, waitingEvents), associations: map[edge.Association]*association{},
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
	if l.n3.Backlog() || len(l.events) > 0 {
		until = notBefore
	}
	fromCore := l.core.Read(notBefore, until)
	now := mono.Now()
	if t := l.latest.Load(); t != l.topology {
		l.topology = t
		l.edge.SetTopology(now, t)
	}
	if s := l.files.State(); s != l.state {
		l.state = s
		l.peer.SetState(*s)
	}
	for reads := 1; ; reads++ {
		for i := range fromCore {
			fromCore[i].Waited += now.Sub(l.core.ReadAt()) // the process may have been paused since
		}
		l.edge.FromCore(now, fromCore)
		if len(fromCore) < fullBatch || reads == readsPerTurn {
			break
		}
		fromCore = l.core.Read(0, 0)
		now = mono.Now()
	}
	for range min(len(l.events), eventsPerTurn) {
		l.take(now, <-l.events)
	}
	if len(l.events) >= eventsPerTurn {
		l.edge.Behind(now)
	}
	for reads := 0; reads == 0 || reads < readsPerTurn && l.n3.Backlog(); reads++ {
		l.edge.FromGNBs(now, l.n3.Read(0, 0))
	}
	if now >= l.reportAt {
		l.report(now)
	}
	l.turnedAt, l.dueAt = now, min(l.edge.Flush(now), l.reportAt)
	l.n3.Flush()
	l.edge.Proxy().Sent()
	l.core.Flush()
}

// N3 implements edge.Output.
func (l *loop) N3(to netip.AddrPort, datagram []byte) { l.n3.Send(to, datagram) }
