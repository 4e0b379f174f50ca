package explain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
)

// joinWithin is how close two like spans must be to count as one. A call gets no frame through in less.
const joinWithin = history.FrameSpacing

// harm is what a finding does to a call that it lies on.
type harm uint8

const (
	harmless  harm = iota // it is a reaction or a symptom, and is only listed
	secondLeg             // it takes leg 1 away, which by itself silences nothing
	ownLeg                // it stops the legs that go through its process or link
	wholeCall             // it is a decision against both legs
)

// finding is an event of one recorder, as a span of time.
type finding struct {
	flight.Event
	by          session.NodeID // whose recorder has it
	from, until mono.Time
	harm        harm
}

func (f *finding) overlap(from, until mono.Time) time.Duration {
	return min(f.until, until).Sub(max(f.from, from))
}

// evidence is all the findings of a run.
type evidence struct {
	flights  map[session.NodeID]*history.Flight
	cores    map[session.CoreID]history.Core
	phones   map[int]session.NodeID   // by crowd
	gateways map[int][]session.NodeID // by crowd
	edges    map[session.CoreID][]*history.Flight
	// Each finding is filed under its recorder, and under its Peer.
	byRecorder, byPeer index
}

// index has a finding under a node for each second that it touches.
type index map[moment][]*finding

type moment struct {
	node   session.NodeID
	second int64
}

func secondOf(t mono.Time) int64 { return int64(max(t, 0)) / int64(time.Second) }

func newEvidence(flights []history.Flight, cores []history.Core) *evidence {
	ev := &evidence{
		flights: map[session.NodeID]*history.Flight{}, cores: map[session.CoreID]history.Core{}, byRecorder: index{}, byPeer: index{},
		phones: map[int]session.NodeID{}, gateways: map[int][]session.NodeID{}, edges: map[session.CoreID][]*history.Flight{},
	}
	for _, c := range cores {
		ev.cores[c.ID] = c
	}
	for i := range flights {
		f := &flights[i]
		ev.flights[f.Node] = f
		switch f.Part {
		case history.PhonesPart:
			ev.phones[f.Crowd] = f.Node
		case history.GatewayPart:
			ev.gateways[f.Crowd] = append(ev.gateways[f.Crowd], f.Node)
		case history.EdgePart:
			ev.edges[f.Core] = append(ev.edges[f.Core], f)
		case history.NodePart:
		}
	}
	return ev
}

func gatherEvidence(flights []history.Flight, cores []history.Core, end mono.Time) *evidence {
	ev := newEvidence(flights, cores)
	var all []*finding
	for i := range flights {
		f := &flights[i]
		paired := f.Part == history.EdgePart && ev.flights[f.Node.Shard().Node(1)] != nil
		all = append(all, spansOf(f, paired, end)...)
	}
	for _, f := range all {
		ev.byRecorder.file(f.by, f, end)
		if f.Peer != 0 {
			ev.byPeer.file(f.Peer, f, end)
		}
	}
	for _, f := range all {
		f.harm = ev.harmOf(f)
	}
	return ev
}

func (ev *evidence) name(id session.NodeID) string {
	if f := ev.flights[id]; f != nil {
		return f.Name
	}
	if core, known := ev.cores[id.Core()]; known {
		return fmt.Sprintf("%s.%d.%d", core.Name, id.Shard().Index(), id.Replica())
	}
	return id.String()
}

func (x index) file(node session.NodeID, f *finding, end mono.Time) {
	for second := secondOf(f.from); second <= secondOf(min(f.until, end)); second++ {
		x[moment{node, second}] = append(x[moment{node, second}], f)
	}
}

// during lists, once each, a node's findings that touch a span.
func (x index) during(node session.NodeID, from, until mono.Time) (found []*finding) {
	for second := secondOf(from); second <= secondOf(until); second++ {
		for _, f := range x[moment{node, second}] {
			if f.overlap(from, until) >= 0 && second == secondOf(max(f.from, from)) {
				found = append(found, f)
			}
		}
	}
	return found
}

// takenOverWithin is for how much of its absence a member of a pair can be blamed. Then the other serves, or the nodes record a gap.
const takenOverWithin = 100 * time.Millisecond

// spansOf gives each state the time until it changed, and joins the stalls and drops that follow one another.
func spansOf(recorded *history.Flight, paired bool, end mono.Time) (spans []*finding) {
	type subject struct {
		kind    flight.Kind
		peer    session.NodeID
		counter string
	}
	events := slices.Clone(recorded.Events)
	if len(events) > 0 && recorded.AliveAt < end {
		events = append(events, flight.Event{At: recorded.AliveAt, Lasted: end.Sub(recorded.AliveAt), Kind: flight.Down, Reason: flight.NotBack})
	}
	slices.SortStableFunc(events, func(a, b flight.Event) int { return cmp.Compare(a.At, b.At) })
	latest := map[subject]*finding{}
	for _, e := range events {
		f, s := &finding{Event: e, by: recorded.Node, from: e.At, until: e.At.Add(e.Lasted)}, subject{kind: e.Kind, peer: e.Peer}
		if e.Kind == flight.Drops {
			s.counter = e.Reason
		}
		if e.Kind == flight.Stall {
			f.Count = 1
		}
		if paired && (e.Kind == flight.Down || e.Kind == flight.Stall) {
			f.until = min(f.until, e.At.Add(takenOverWithin))
		}
		last := latest[s]
		switch e.Kind {
		case flight.Down: // its states died with it
			for _, state := range latest {
				state.until = min(state.until, e.At)
			}
		case flight.Stall, flight.Drops:
			if last != nil && f.from.Sub(last.until) <= joinWithin {
				last.until, last.Lasted, last.Count = f.until, f.until.Sub(last.from), last.Count+f.Count
				continue
			}
		case flight.Level, flight.Gate, flight.Verdict, flight.Beacons, flight.Ready, flight.Lease:
			if last != nil {
				last.until = min(last.until, e.At)
			}
			if last != nil && last.until == e.At && band(&last.Event) == band(&e) && e.Value != 0 {
				last.until = end
				if e.Kind == flight.Level {
					last.Value = max(last.Value, e.Value)
				}
				continue
			}
			if e.Value != 0 {
				f.from, f.until = e.At.Add(-e.Lasted), max(end, e.At)
			}
		default:
		}
		latest[s], spans = f, append(spans, f)
	}
	return spans
}

// band returns the harm of a state.
func band(e *flight.Event) harm {
	switch level := triage.Level(e.Value); {
	case e.Value == 0, e.Kind == flight.Level && level <= triage.SecondLegs:
		return harmless
	case e.Kind == flight.Gate, e.Kind == flight.Level && level <= triage.Established:
		return secondLeg
	case e.Kind == flight.Level:
		return wholeCall
	}
	return ownLeg
}

// harmOfDrops leaves out the counters that also rise in a sound handover.
var harmOfDrops = map[string]harm{
	"dropped_second_leg": secondLeg, "mesh_frames_shed": secondLeg,
	"dropped_late": ownLeg, "dropped_no_lease": ownLeg, "mesh_frames_throttled": ownLeg, "packets_held_unheard": ownLeg,
	"udp_receive_overflows": ownLeg, "datagrams_swamped": ownLeg, "udp_datagrams_refused": ownLeg,
	"dropped_established_call": wholeCall, "dropped_refused_call": wholeCall,
}

func (ev *evidence) harmOf(f *finding) harm {
	switch f.Kind {
	case flight.Down, flight.Stall:
		return ownLeg
	case flight.Drops:
		return harmOfDrops[f.Reason]
	case flight.Gap:
		if ev.blamesLink(f) {
			return ownLeg
		}
		return harmless
	case flight.Level, flight.Gate, flight.Verdict, flight.Beacons, flight.Ready, flight.Lease:
		return band(&f.Event)
	default:
		return harmless
	}
}

// blamesLink reports whether a gap shows trouble on its own link. A node that is sent nothing has nothing to pass on,
// so a gap in the mesh counts only if its datagrams came late, or if the sender missed their answers.
func (ev *evidence) blamesLink(gap *finding) bool {
	if gap.Reason != flight.Missing || ev.is(gap.by, history.PhonesPart) || ev.is(gap.by, history.EdgePart) {
		return gap.Peer != 0
	}
	return slices.ContainsFunc(ev.byRecorder.during(gap.Peer, gap.from, gap.until), func(f *finding) bool {
		return f.Peer == gap.by && (f.Kind == flight.Verdict && f.Value != 0 || f.Kind == flight.Route)
	})
}

func (ev *evidence) is(node session.NodeID, part history.Part) bool {
	return ev.flights[node] != nil && ev.flights[node].Part == part
}

// process returns the phones for a gateway that runs in their process, and otherwise the node.
func (ev *evidence) process(node session.NodeID) session.NodeID {
	if f := ev.flights[node]; f != nil && f.InCrowd {
		return ev.phones[f.Crowd]
	}
	return node
}

// heldLinks returns to how many others a process had datagrams delayed, either way, during a finding.
func (ev *evidence) heldLinks(node session.NodeID, during *finding) int {
	process, others := ev.process(node), map[session.NodeID]bool{}
	members := []session.NodeID{process}
	if ev.is(process, history.PhonesPart) {
		members = append(members, ev.gateways[ev.flights[process].Crowd]...)
	}
	for _, member := range members {
		for _, f := range slices.Concat(ev.byRecorder.during(member, during.from, during.until), ev.byPeer.during(member, during.from, during.until)) {
			if ev.process(member) == process && f.Kind == flight.Gap && f.Reason == flight.Delayed && f.overlap(during.from, during.until) >= f.Lasted/2 {
				others[ev.process(f.by)], others[ev.process(f.Peer)] = true, true
			}
		}
	}
	delete(others, process)
	return len(others)
}
