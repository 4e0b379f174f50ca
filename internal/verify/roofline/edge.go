package roofline

import "time"

// EdgeFloor is an edge's processor time for each second of a call, in microseconds. It pays for one end of each datagram.
// It sends runs to its gNBs. Unless those are batched, they send it each packet by itself.
func (c Costs) EdgeFloor(calls int, turn time.Duration, batched bool) float64 {
	const framesPerS, runsPerEdgeTurn = 50, 4
	uplink := c.Run
	if batched {
		uplink = c.Datagram
	}
	n3 := framesPerS * (2*c.Line + uplink/2 + c.Datagram/2)
	radio := copiesPerS * (c.Line + c.Record + c.Datagram/2/recordsEach)
	turns := (c.Turn + runsPerEdgeTurn*c.Run) / turn.Seconds() / float64(calls)
	return (n3 + radio + turns) / 1e3
}

// MirrorFloor is what a mirror adds to that, at both members. Each turn has three datagrams between them: its changes, their
// acknowledgement, and word that its packets have left. Each wakes its receiver. A frame of the downlink changes one word.
func (c Costs) MirrorFloor(calls int, turn time.Duration) float64 {
	const framesPerS, wordsEach, datagramsPerTurn = 50, 150, 3
	stream := framesPerS * (2*c.Seal + c.Datagram) / wordsEach
	turns := datagramsPerTurn * (c.Turn + c.Run) / turn.Seconds() / float64(calls)
	return (stream + turns) / 1e3
}

// Procedure is what one of a UE's procedures asks of all the edges that take part.
type Procedure struct {
	NGAP   int // messages to and from gNBs
	Sealed int // messages that are sealed or opened: NAS, and those to and from cores and other edges
	Keys   int // that are derived
	Steps  int // each of which changes the UE's context, and has that mirrored
}

// A move has four messages between its edges, each at both ends, and five for the grant's secret, the offer and the commit.
const sealedInAMove = 2*4 + 5

// The procedures of a storm.
var (
	// Registration has the authentication, the security mode, the context's setup and one PDU session.
	Registration = Procedure{NGAP: 11, Sealed: 10, Keys: 5, Steps: 6}
	// Grant is no edge's work, but is counted alike: a replica of the target takes a session from its home, and logs it.
	Grant = Procedure{Sealed: 1, Steps: 1}
	// Handover has Required, Request and its answer, Command, two status transfers, Notify, and the release and its answer.
	Handover = Procedure{NGAP: 9, Sealed: sealedInAMove, Keys: 2, Steps: 6}
	IdleMove = Procedure{Sealed: sealedInAMove, Keys: 1, Steps: 4}
	// Page has the Service Request, the context's setup, a new 5G-GUTI, and the release that follows.
	Page = Procedure{NGAP: 9, Sealed: 4, Keys: 1, Steps: 5}
)

// ProcedureFloor is the processor time for one, in microseconds, if so many run at once that their messages go in runs.
// It leaves out coding, which has no floor of its own beyond the memory that it reads.
func (c Costs) ProcedureFloor(p Procedure) float64 {
	const contextLines, contextsEach = 8, 2.5 // half a kilobyte, and how many of those a datagram holds
	step := 2*contextLines*c.Line + (2*c.Seal+c.Datagram)/contextsEach
	return (float64(p.NGAP)*c.Datagram/2 + float64(p.Sealed)*(c.Record+c.Datagram/2) + float64(p.Keys)*c.Derive + float64(p.Steps)*step) / 1e3
}

// EdgeLoad is what a run's pairs have done.
type EdgeLoad struct {
	Calls                       int
	Packets                     uint64 // voice and data, both ways
	Handovers, IdleMoves, Pages uint64
	Turn                        time.Duration
	Batched                     bool
}

// EdgesFloor is the processor time for that, in seconds. It has one pair's turns: an edge with no traffic need take none.
func (c Costs) EdgesFloor(l EdgeLoad) (packets, procedures float64) {
	const packetsPerCallSecond = 100
	packets = float64(l.Packets) / packetsPerCallSecond * (c.EdgeFloor(l.Calls, l.Turn, l.Batched) + c.MirrorFloor(l.Calls, l.Turn))
	procedures = float64(l.Handovers)*c.ProcedureFloor(Handover) + float64(l.IdleMoves)*c.ProcedureFloor(IdleMove) + float64(l.Pages)*c.ProcedureFloor(Page)
	return packets / 1e6, procedures / 1e6
}
