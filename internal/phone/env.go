package phone

import (
	"math/rand/v2"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// env is what the phones of a Beam share, and all that a phone can reach of it.
type env struct {
	now     mono.Time // as the Beam's caller last gave it
	cfg     Config
	network string // the serving network name of 5G-AKA
	random  *rand.Rand
	entropy *rand.ChaCha8 // behind random

	// A phone's ways out.
	writer   *radio.Writer
	observer Observer
	relay    Relay          // nil unless the Beam is an edge's
	edge     session.NodeID // likewise zero

	// A phone lists itself here under each key by which an answer may name it.
	bySession     table.Table[session.ID, *phone]
	byTransaction map[uint64]*phone     // of an attach
	byLateSession map[session.ID]*phone // of a late report

	monitor    monitor
	timers     timers
	unwritten  unwritten
	delivering *phone // the last that has given the Observer a packet
	changed    changedBooks
	pressedAt  mono.Time     // see Beam.Pressed
	backlog    time.Duration // see Beam.SetBacklog

	refusedFlows uint64 // see Beam.RefusedFlows

	// Scratch space.
	unpacked [session.MTU]byte
	note     [frame.MaxHeader + frame.MaxNote]byte
	coded    []byte // a state for another edge
	later    *phone // see readLaterState
}

func (e *env) clock() mono.Time { return e.now }

func (e *env) replicasOf(shard session.ShardID) int { return e.cfg.Topology.Replicas(shard) }

func (e *env) path(to session.NodeID) radio.Path {
	return radio.Path{To: session.EndpointOf(e.cfg.Topology.Node(to).Address), Node: to}
}

// sendClear sends a message that is under no epoch's key.
func (e *env) sendClear(to session.NodeID, m wire.Coder) { e.writer.Clear(e.path(to), m) }

// vary spreads retries, so that phones that failed together do not return together.
func (e *env) vary(d time.Duration) time.Duration {
	return d + time.Duration(e.random.Int64N(int64(d/2)))
}
