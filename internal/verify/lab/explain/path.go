package explain

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/network/flight"
)

// legs is a set of a call's legs.
type legs uint8

const (
	leg0 legs = 1 << iota
	leg1
	spare // a replica that the call uses only while one of its own is down

	bothLegs = leg0 | leg1
	allLegs  = bothLegs | spare
)

// The hops of a call.
const (
	phonesHop  = "phones"
	edgeHop    = "edge"
	servingHop = "serving"
	anchorHop  = "anchor"
	gatewayHop = "gateway"
	farEndHop  = "far end"
)

// stop is one process on a call's way.
type stop struct {
	node session.NodeID
	hop  string
	step int // from the speaker; the processes of one hop share it
	legs legs
}

// path is the stops of one direction of a call, from its speaker on.
type path []stop

func (ev *evidence) pathOf(s *Silence) path {
	onBoard := s.Speaker != nil && s.Listener != nil && len(s.Speaker.Serving) == 1 && len(s.Listener.Serving) == 1 &&
		s.Speaker.Serving[0].Core() == s.Listener.Serving[0].Core()
	down := ev.hopsOf(s.Listener, s.Crowd, onBoard)
	slices.Reverse(down)
	up := ev.hopsOf(s.Speaker, s.Crowd, onBoard)
	// A far end speaks from its crowd's process. What it hears is timed at the gateway.
	if s.Speaker == nil && slices.ContainsFunc(ev.gateways[s.Crowd], func(n session.NodeID) bool { return ev.process(n) == n }) {
		up = slices.Insert(up, 0, []stop{{node: ev.phones[s.Crowd], hop: farEndHop, legs: allLegs}})
	}
	var p path
	for step, hop := range slices.Concat(up, down) {
		for _, one := range hop {
			one.step = step
			p = append(p, one)
		}
	}
	return p
}

// hopsOf returns the hops from one end of a call inwards. A nil phone is the far end.
func (ev *evidence) hopsOf(phone *Phone, crowd int, onBoard bool) [][]stop {
	var gateways, edges, serving []stop
	if phone == nil {
		for _, node := range ev.gateways[crowd] {
			gateways = append(gateways, stop{node: node, hop: gatewayHop, legs: allLegs})
		}
		return [][]stop{gateways}
	}
	hops := [][]stop{{{node: ev.phones[crowd], hop: phonesHop, legs: allLegs}}}
	for _, shard := range phone.Serving {
		for _, edge := range ev.edges[shard.Core()] {
			if len(edge.Crowds) == 0 || slices.Contains(edge.Crowds, crowd) { // an earlier release's record lists none
				edges = append(edges, stop{node: edge.Node, hop: edgeHop, legs: allLegs})
			}
		}
		serving = append(serving, ev.replicas(shard, phone.Address, servingHop)...)
	}
	if phone.Standard {
		hops = append(hops, edges)
	}
	if onBoard {
		return append(hops, serving)
	}
	return append(hops, serving, ev.replicas(phone.Anchor, phone.Address, anchorHop))
}

// replicas returns a shard's nodes, with the legs that an address usually has on each.
func (ev *evidence) replicas(shard session.ShardID, a session.Address, hop string) []stop {
	stops := make([]stop, ev.cores[shard.Core()].ReplicasOf(shard.Index()))
	for i := range stops {
		usual := a.Replicas(len(stops))
		stops[i] = stop{node: shard.Node(i), hop: hop}
		if usual.Of(0) == i {
			stops[i].legs |= leg0
		}
		if usual.Of(1) == i {
			stops[i].legs |= leg1
		}
		if !usual.Has(i) {
			stops[i].legs = spare
		}
	}
	return stops
}

// suspect is a finding at its place on a path. For a link, sender and receiver are its ends; otherwise they are the same.
type suspect struct {
	*finding
	sender, receiver stop
}

func (s *suspect) isLink() bool { return s.sender != s.receiver }

// struck returns the legs that it stops.
func (s *suspect) struck() legs {
	on := s.sender.legs & s.receiver.legs
	switch {
	case s.harm == harmless:
		return 0
	case s.harm == secondLeg:
		return on & leg1
	case s.harm == wholeCall && on&bothLegs != 0:
		return allLegs
	}
	return on
}

// place returns a finding of the recorder at one stop as a suspect, unless it is about a link that the path does not use.
func (p path) place(at stop, f *finding) (suspect, bool) {
	var inward, outward bool
	switch f.Kind {
	case flight.Gap: // a far end knows its way to a gateway only by what comes back
		inward, outward = true, at.hop == farEndHop
	case flight.Gate, flight.Route:
		outward = true
	case flight.Level:
		outward = f.Peer != 0
	case flight.Verdict, flight.Beacons: // these cannot tell which way has failed
		inward, outward = true, true
	default:
	}
	for _, other := range p {
		switch {
		case other.node != f.Peer:
		case inward && other.step == at.step-1:
			return suspect{f, other, at}, true
		case outward && other.step == at.step+1:
			return suspect{f, at, other}, true
		}
	}
	return suspect{f, at, at}, !inward && !outward
}
