// Package flight is the flight recorder of a process: a ring of its decisions about packets, and of the stalls and
// gaps that it has seen. Nothing is written for a packet, and nothing that is recorded changes what the process does.
//
//	flight.go   the events, and the Recorder that state machines are handed
//	ring.go     their layout in memory
//	file.go     the shared memory in which the ring outlives the process
//	watch.go    detectors of stalls, gaps and drops
package flight

import (
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/shm"
	"baton/internal/model/session"
)

// Kind says what an Event records. It has at most kindBytes.
type Kind string

// Things that have lasted. Each is recorded when it ends.
const (
	Down  Kind = "down"  // the node had no process
	Stall Kind = "stall" // a packet loop read nothing
	Gap   Kind = "gap"   // nothing came from Peer, or from the radio address in Value, after steady traffic
	Drops Kind = "drops" // the counter that Reason names rose by Count
)

// States. Each holds until the next event of its Kind and Peer, and a Value of zero is the healthy state.
const (
	Level   Kind = "level"   // Value is the level of overload: this process's own, or that of its link to Peer
	Gate    Kind = "gate"    // second legs to Peer are shed
	Verdict Kind = "verdict" // Peer is not usable; Lasted is how long it had been in doubt
	Beacons Kind = "beacons" // the phones take the replica Peer for down
	Ready   Kind = "ready"   // the process tells its peers to send it no packets
	Lease   Kind = "lease"   // the replica has no forwarding lease
	Steal   Kind = "steal"   // the machine is slow: it loses Value per cent of its time, to the nearest ten below
	Budget  Kind = "budget"  // Value calls have proved to fit: in the shard's machines, or on this replica's link to the shard of Peer
)

// Decisions of one instant.
const (
	Start   Kind = "start"   // a process began
	Route   Kind = "route"   // the leg in Value now goes to Peer by way of Other, or directly
	Legs    Kind = "legs"    // Count phones now use Peer for leg 0, and Other for leg 1
	Gateway Kind = "gateway" // phones were told Count times to use the gateway node Peer in place of Other
	Refusal Kind = "refusal" // Count calls were held back at their origin
	Place   Kind = "place"   // Count times, a serving replica did not give or leave a call its whole place; Peer is the call's anchor replica, if that is why
)

// Reasons that readers tell apart, or that several writers give.
const (
	Delayed = "delayed on the way"    // what ended a Gap had been sent as it began
	Missing = "lost, or not sent"     // it was sent later
	NotBack = "dead or stalled still" // of a Down that a reader has inferred
	NoRoom  = "a hop has no room"     // of a Refusal
)

// The reasons of a Place.
const (
	NodesBusy   = "deferred, as the nodes are busy"
	LinkQueued  = "deferred, as the link has a queue"
	BudgetSpent = "refused, as the budget is spent"
	AnchorFull  = "refused, as its anchor or a gateway is full"
	LinkFull    = "refused, as the link is full"
	Thinned     = "thinned, as the link is short of room"
	Displaced   = "ended, as one of the newest"
)

// Event is one entry of the ring. Its Kind says which fields are set.
type Event struct {
	At     mono.Time      `json:"at_ns"` // when it began
	Lasted time.Duration  `json:"lasted_ns,omitempty"`
	Kind   Kind           `json:"kind"`
	Peer   session.NodeID `json:"peer,omitempty"`
	Other  session.NodeID `json:"other,omitempty"`
	Value  uint64         `json:"value,omitempty"`
	Count  uint64         `json:"count,omitempty"`
	Reason string         `json:"reason,omitempty"` // cut to reasonBytes
}

// tallyFor is how long like decisions about different phones share one event.
const tallyFor = 100 * time.Millisecond

// Recorder writes a ring. Any goroutine may call it, and a nil Recorder records nothing.
type Recorder struct {
	ring ring
	file *shm.File // that holds the ring, and is locked for as long as the process runs; or nil

	mutex   sync.Mutex
	states  map[subject]uint64 // those that are not zero
	tallies [32]tally          // the latest
	tallied int
}

type subject struct {
	kind Kind
	peer session.NodeID
}

// tally is an event of the ring whose Count may still rise.
type tally struct {
	Event
	number uint64
}

// New returns a Recorder whose ring ends with the process.
func New() *Recorder { return &Recorder{ring: ringIn(make([]byte, ringBytes))} }

// Note records an event.
func (r *Recorder) Note(e Event) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ring.add(&e)
}

// Set records a state if its Value has changed.
func (r *Recorder) Set(e Event) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := subject{e.Kind, e.Peer}
	if r.states[s] == e.Value {
		return
	}
	if r.states == nil {
		r.states = map[subject]uint64{}
	}
	r.states[s] = e.Value
	if e.Value == 0 {
		delete(r.states, s)
	}
	r.ring.add(&e)
}

// Tally records a decision about one phone. Thousands may be alike, so it counts them in one event for each tallyFor.
func (r *Recorder) Tally(e Event) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range r.tallies {
		t := &r.tallies[i]
		alike := t.Peer == e.Peer && t.Other == e.Other && t.Kind == e.Kind && t.Reason == e.Reason
		if alike && e.At.Sub(t.At) < tallyFor && r.ring.holds(t.number) {
			t.Count++
			r.ring.setCount(t.number, t.Count)
			return
		}
	}
	e.Count = 1
	r.tallies[r.tallied%len(r.tallies)] = tally{e, r.ring.add(&e)}
	r.tallied++
}

// Begin records the start of a process, and how long the node was without one if its last was killed.
func (r *Recorder) Begin(now mono.Time) {
	if last := r.ring.aliveAt(); last != 0 {
		r.Note(Event{At: last, Lasted: now.Sub(last), Kind: Down})
	}
	r.Note(Event{At: now, Kind: Start})
	r.Alive(now)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.states)
}

// Alive notes that the process runs. The last such time is when it was killed, or when a stall that has not ended began.
func (r *Recorder) Alive(now mono.Time) {
	if r != nil {
		r.ring.setAlive(now)
	}
}

// Recording is what a ring held at one moment.
type Recording struct {
	Events      []Event   `json:"events"`      // in the order written
	Overwritten uint64    `json:"overwritten"` // events that were asked for and are gone
	Next        uint64    `json:"-"`           // the number to read on from
	AliveAt     mono.Time `json:"alive_at_ns"`
}

// Read returns the events from that number on. The first has number zero.
func (r *Recorder) Read(from uint64) Recording {
	if r == nil {
		return Recording{}
	}
	return r.ring.read(from)
}
