// Package forward is the packet path of one replica, as a serving core and as an anchor.
//
//	uplink:    phone -> radio.go -> uplink.go -> mesh -> anchor.go -> gateway
//	downlink:  gateway -> anchor.go -> mesh -> downlink.go -> phone
//
// It holds its own copy of what it needs from the replicated state, so it shares
// no lock with the log and goes on through an election. It also does the part
// of a handover that lies inside the gap, in handover.go, which therefore waits
// for no disk. A Path is a pure state machine for one goroutine, and allocates
// nothing for a frame of a settled session.
package forward

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// Mesh is the links to other nodes.
type Mesh interface {
	Frame(now mono.Time, to session.NodeID, leg session.Leg, size int) []byte
	Pick(now mono.Time, shard session.ShardID, preferred int) session.NodeID
	Usable(now mono.Time, id session.NodeID) bool
	Warm(now mono.Time, shard session.ShardID)
}

// Control is the side of the node that has the log. It keeps what it is given.
type Control interface {
	// Signal passes a serving command or event to the shard's leader.
	Signal(m wire.Coder)
	// Relay passes a phone's clear message towards its home.
	Relay(r *peer.Relay)
	// Meter saves a count of bytes.
	Meter(b peer.Bill)
}

// Config places a Path.
type Config struct {
	Self     session.NodeID
	Topology *federation.Topology
	// Boot is random, not zero, and new for each life of the process.
	Boot    uint64
	Radio   udp.Sender
	Mesh    Mesh
	Control Control
}

// Path is one replica's packet path.
type Path struct {
	self     session.NodeID
	topology *federation.Topology
	boot     uint64
	mesh     Mesh
	control  Control
	radio    *radio.Writer
	reader   radio.Reader

	now          mono.Time
	forwardUntil mono.Time
	restUntil    mono.Time
	caughtUpAt   mono.Time                      // when it was first given a forwarding lease
	leases       map[session.ShardID]*mono.Time // when each home's lease ends

	bearers   table.Table[session.ID, *bearer]
	onBoard   table.Table[session.Address, *bearer]
	notices   queue
	hurried   queue
	unsaved   queue
	lulls     queue
	holdMeter bool
	warm      warmth
	outages   map[session.ShardID]outage

	routes     routes
	prefetcher prefetcher

	counters [counterCount]uint64
}

// New returns a Path that holds nothing and may not forward yet.
func New(cfg Config) *Path {
	p := &Path{
		self: cfg.Self, topology: cfg.Topology, boot: cfg.Boot, mesh: cfg.Mesh, control: cfg.Control,
		radio:   radio.NewWriter(cfg.Radio, cfg.Boot),
		leases:  map[session.ShardID]*mono.Time{},
		routes:  newRoutes(cfg.Topology.PoolOf(cfg.Self.Shard())),
		outages: map[session.ShardID]outage{},
	}
	p.warm.add(cfg.Self.Shard(), 1)
	return p
}

// Advance sets the time for the calls that follow.
func (p *Path) Advance(now mono.Time) { p.now = now }

// SetTopology takes a federation that has grown.
func (p *Path) SetTopology(t *federation.Topology) { p.topology = t }

// SetForwardUntil sets the end of the forwarding lease.
func (p *Path) SetForwardUntil(until mono.Time) {
	if p.forwardUntil = until; p.caughtUpAt == 0 && until > p.now {
		p.caughtUpAt = p.now
	}
}

// Rest stops forwarding for a moment. A process that has been paused calls it,
// so that it does not pass on a backlog that its peers have long since routed around.
func (p *Path) Rest(until mono.Time) { p.restUntil = until }

// Forwarding reports whether the forwarding lease holds.
func (p *Path) Forwarding() bool { return p.now < p.forwardUntil && p.now >= p.restUntil }

// SetLease sets the end of the lease from a home shard.
func (p *Path) SetLease(home session.ShardID, until mono.Time) { *p.lease(home) = until }

func (p *Path) lease(home session.ShardID) *mono.Time {
	if p.leases[home] == nil {
		p.leases[home] = new(mono.Time)
	}
	return p.leases[home]
}

// Flush runs the timers, sends the radio's bundles, and returns when to call it again.
func (p *Path) Flush() mono.Time {
	next := min(p.endLulls(), p.sendNotices(), p.saveMeters(), p.warm.run(p.now, p.mesh))
	p.radio.Flush()
	return next
}

// pick returns the replica of a shard that should get an address's packets.
func (p *Path) pick(shard session.ShardID, a session.Address) session.NodeID {
	n := p.topology.Replicas(shard)
	if n == 0 {
		return 0
	}
	return p.mesh.Pick(p.now, shard, a.Replica(n))
}

// timerBatch bounds the timers that one Flush runs, so that frames never wait long behind them.
const timerBatch = 128

// queue holds bearers in the order of their deadlines.
type queue []timer

type timer struct {
	b     *bearer
	at    mono.Time
	tries uint8
}

// run calls due for the timers that have come, and returns when the next does.
func (q *queue) run(now mono.Time, due func(timer)) mono.Time {
	for i := 0; i < timerBatch && len(*q) > 0 && (*q)[0].at <= now; i++ {
		t := (*q)[0]
		(*q)[0], *q = timer{}, (*q)[1:]
		due(t)
	}
	if len(*q) == 0 {
		return mono.Never
	}
	return (*q)[0].at
}

// warmth keeps links open to the shards that a handover or a failover would need at once.
type warmth struct {
	shards []session.ShardID
	users  map[session.ShardID]int
	at     mono.Time
}

func (w *warmth) add(shard session.ShardID, users int) {
	n, known := w.users[shard]
	if !known {
		if w.users == nil {
			w.users = map[session.ShardID]int{}
		}
		w.shards = append(w.shards, shard)
	}
	if w.users[shard] = n + users; n == 0 {
		w.at = 0
	}
}

func (w *warmth) run(now mono.Time, m Mesh) mono.Time {
	if now >= w.at {
		w.at = now.Add(time.Second)
		for _, shard := range w.shards {
			if shard != 0 && w.users[shard] > 0 {
				m.Warm(now, shard)
			}
		}
	}
	return w.at
}
