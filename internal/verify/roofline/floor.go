// Package roofline works out the least processor time that calls can cost their nodes and edges on this machine.
// It times the system calls, the cryptography and the memory that no design of the packet path avoids, and adds them up.
package roofline

import "time"

// Costs is what a machine takes for each thing that cannot be avoided, in nanoseconds of processor time.
type Costs struct {
	Turn     float64 // a wake-up and a read that finds nothing
	Run      float64 // the first datagram of a run, through the kernel at both ends
	Datagram float64 // each further one, with GSO and GRO
	Seal     float64 // sealing or opening a full datagram of the mesh
	Record   float64 // sealing or opening a voice record, under one of many keys
	Derive   float64 // a key, by HMAC-SHA-256
	Line     float64 // a cache line from main memory that is fetched ahead
}

const (
	// A call is 50 frames a second each way, on two legs. A relay has one leg.
	copiesPerS  = 200
	relayedPerS = 100
	// A full datagram holds this many voice frames on the mesh, and this many records on the radio.
	framesEach  = 15
	recordsEach = 11
	// runsPerTurn is the receivers that a node has in a turn: two of the next hop's replicas each way, and one more.
	runsPerTurn = 5
)

// Load is some calls, and what carries them.
type Load struct {
	Calls, Nodes int
	Turn         time.Duration
	Relayed      bool // second legs cross another plane
}

// Floor is processor time for each second of a call, in microseconds.
type Floor struct{ Serving, Relay, Anchor, Turns float64 }

// Total is the floor of all the nodes together.
func (f Floor) Total() float64 { return f.Serving + f.Relay + f.Anchor + f.Turns }

// Floor leaves out handovers, data, acknowledgements and the log. A node pays for one end of each datagram.
func (c Costs) Floor(l Load) Floor {
	const microsecond = 1e3
	radio, mesh := c.Record+c.Datagram/2/recordsEach, (c.Seal+c.Datagram/2)/framesEach
	f := Floor{
		Serving: copiesPerS * (c.Line + radio + mesh) / microsecond,
		Anchor:  copiesPerS * (c.Line + 2*mesh) / microsecond,
		Turns:   float64(l.Nodes) * (c.Turn + runsPerTurn*c.Run) / l.Turn.Seconds() / float64(l.Calls) / microsecond,
	}
	if l.Relayed {
		f.Relay = relayedPerS * c.Datagram / framesEach / microsecond
	}
	return f
}
