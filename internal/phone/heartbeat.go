package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A core repeats a new profile for 10 s, and tells of a session's end once. A phone that misses that learns it from its next packet,
// but an edge has UEs that send none. So it keeps a heartbeat with each replica of its core, on the radio: the mesh would route round
// a cut. Once a replica that has missed a beat answers again, each phone that uses it or a silent sibling asks for its Status.
const (
	beatEvery = 250 * time.Millisecond
	// probesPerBeat paces those phones. It also bounds the probes that are unanswered, so a replica that answers beats and cannot yet
	// serve sends no more phones than that searching.
	probesPerBeat = 1024
	// A loss between two beats goes unseen. So a silent phone also asks after leastIdlePatience, or after idlePerPhone for each phone
	// of the Beam if that is longer.
	leastIdlePatience = 20 * time.Second
	idlePerPhone      = 4 * time.Millisecond
)

// heartbeat is that, for a whole Beam.
//
// Invariant: after a replica has missed a beat and answered a later one, each of its served phones is probed.
type heartbeat struct {
	core     session.CoreID // zero unless the Beam is an edge's
	token    uint64         // of the latest beat. It begins at random, and rises by one.
	beatAt   mono.Time      // when the next is due
	replicas map[session.NodeID]*pulse
	sweeps   uint64 // how many have begun
	again    bool   // a replica has come back since the latest began
	unswept  int    // the phones below this index have yet to be looked at
	probed   []probed

	idlePatience time.Duration
}

// pulse is one replica's part of a heartbeat.
type pulse struct {
	answered uint64 // the latest token that it has returned
	due      uint64 // the number of the sweep that is to probe its phones, or has last done so
}

// probed is a probe that may be unanswered.
type probed struct {
	phone *phone
	at    mono.Time
}

// WatchCore starts the heartbeat of an edge's Beam.
func (b *Beam) WatchCore(core session.CoreID) {
	b.monitor.heartbeat.start(core, ^b.monitor.secret)
}

func (h *heartbeat) start(core session.CoreID, token uint64) {
	h.core, h.token, h.replicas = core, token, map[session.NodeID]*pulse{}
}

// run sends the beat and the probes that are due, and returns when it must next be called.
func (h *heartbeat) run(b *Beam) mono.Time {
	if h.core == 0 || len(b.free) == len(b.phones) {
		return mono.Never
	}
	if b.now >= h.beatAt {
		h.beatAt = b.now.Add(beatEvery)
		h.idlePatience = min(max(time.Duration(len(b.phones)-len(b.free))*idlePerPhone, leastIdlePatience), idlePatience)
		h.beat(&b.env)
		h.sweep(b.phones)
	}
	return h.beatAt
}

// beat asks each replica for a Welcome. With no cookie, that starts no beacons.
func (h *heartbeat) beat(e *env) {
	for i := range e.cfg.Topology.Core(h.core).Shards {
		shard := h.core.Shard(i)
		for replica := range e.replicasOf(shard) {
			node := shard.Node(replica)
			if h.replicas[node] == nil {
				h.replicas[node] = &pulse{answered: h.token}
			}
			e.sendClear(node, &radio.Listen{Token: h.token + 1})
		}
	}
	h.token++
}

// welcomed takes the token of any Welcome.
func (h *heartbeat) welcomed(from session.NodeID, token uint64) {
	r := h.replicas[from]
	if r == nil {
		return
	}
	beats := token - r.answered
	if beats > h.token-r.answered {
		return
	}
	r.answered = token
	if beats <= 1 {
		return
	}
	r.due, h.again = h.sweeps+1, true
	for replica := 0; h.replicas[from.Shard().Node(replica)] != nil; replica++ {
		if sibling := h.replicas[from.Shard().Node(replica)]; h.token-sibling.answered > 1 { // this one has been speaking for it
			sibling.due = r.due
		}
	}
}

// sweep probes the next phones whose replica has come back. That a phone has heard from it since says nothing of its profile.
func (h *heartbeat) sweep(phones []*phone) {
	h.probed = slices.DeleteFunc(h.probed, func(q probed) bool { return q.phone.address == 0 || q.phone.heardAt > q.at })
	if h.unswept == 0 && h.again {
		h.sweeps, h.unswept, h.again = h.sweeps+1, len(phones), false
	}
	for h.unswept > 0 && len(h.probed) < probesPerBeat {
		h.unswept--
		p := phones[h.unswept]
		if r := h.replicas[p.node]; r != nil && r.due == h.sweeps && p.state == served && !p.frozen() {
			p.endInterval().askForStatus(p.node)
			p.expectAnswer(signalPatience)
			h.probed = append(h.probed, probed{p, p.now})
		}
	}
}
