package links

import (
	"slices"
	"time"

	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// Rules is the state of every link. The zero value is a perfect network.
type Rules struct {
	// Links has the delay of each kind of link. Its jitter and loss apply to
	// all of them. Links inside a site, and between a gateway and the ground, have none of the three.
	scenario.Links
	// Faults are those in force. Datagrams already under way arrive. Where several
	// degrade one link, delays add up, losses compound and the lowest rate holds.
	// A rate includes IP and UDP headers. Each receiving socket gets an equal share of it, with a queue of history.QueueTime.
	Faults []history.Fault
}

// kind is a kind of link.
type kind uint8

const (
	radio kind = iota
	feeder
	crosslink
	terrestrial
	inPlane
	local
	kinds
)

// The counters of UDP payload bytes on each kind of link. Summed over all nodes, they count each datagram once.
const (
	RadioBytes       = "links_radio_bytes"
	FeederBytes      = "links_feeder_bytes"
	CrosslinkBytes   = "links_crosslink_bytes"
	TerrestrialBytes = "links_terrestrial_bytes"
)

func flies(p history.Party) bool { return p.Role == history.OfCore && p.Site == 0 }

func kindOf(a, b history.Party) kind {
	switch {
	case a.Role == history.OfPhones || b.Role == history.OfPhones:
		return radio
	case flies(a) && a.Core() == b.Core():
		return inPlane
	case flies(a) && flies(b):
		return crosslink
	case flies(a) || flies(b):
		return feeder
	case a.Site == b.Site || a.Role == history.OfGateway || b.Role == history.OfGateway:
		return local
	default:
		return terrestrial
	}
}

// remote reports whether a ground node is away from its core's own site, where the core's phones are.
func remote(p history.Party) bool { return p.Site != 0 && p.Site != int(p.Core()) }

// condition is what the rules make of one direction of one link.
type condition struct {
	kind          kind
	cut, stalled  bool
	delay, jitter time.Duration
	loss, reorder float64
	rateBitsPerS  uint64
}

func (r *Rules) between(from, to history.Party) condition {
	return r.under(from, to, func(f *history.Fault) bool { return f.Strikes(from, to) })
}

// relayed is between for the radio protocol, where an edge speaks it for its UEs. A fault of a whole core's radio strikes the Air,
// and one of some of its nodes' radios strikes this link. Towards another core an edge has only its own core's links.
func (r *Rules) relayed(from, to history.Party) condition {
	if from.Role == history.OfCore && to.Role == history.OfCore && from.Core() != to.Core() {
		return r.between(from, to)
	}
	asPhones := func(p history.Party) history.Party {
		if p.EdgeOf != 0 {
			return history.Party{Role: history.OfPhones, Node: p.Node}
		}
		return p
	}
	return r.under(from, to, func(f *history.Fault) bool {
		return !slices.Contains(f.A, from.Core()) && f.Strikes(asPhones(from), asPhones(to))
	})
}

func (r *Rules) under(from, to history.Party, strikes func(*history.Fault) bool) condition {
	c := condition{kind: kindOf(from, to)}
	if c.kind != local {
		delays := [...]time.Duration{radio: r.Radio, feeder: r.Feeder, crosslink: r.Crosslink, terrestrial: r.Terrestrial, inPlane: r.InPlane}
		c.delay, c.jitter, c.loss = delays[c.kind], r.Jitter, r.Loss.Fraction()
	}
	if c.kind == radio && (remote(from) || remote(to)) {
		c.delay += r.Terrestrial
	}
	for i := range r.Faults {
		f := &r.Faults[i]
		if !strikes(f) {
			continue
		}
		c.cut, c.stalled = c.cut || f.Kind == history.Cut, c.stalled || f.Kind == history.Stall
		c.delay += f.Delay
		c.loss, c.reorder = 1-(1-c.loss)*(1-f.Loss), max(c.reorder, f.Reorder)
		if f.RateBitsPerS != 0 && (c.rateBitsPerS == 0 || f.RateBitsPerS < c.rateBitsPerS) {
			c.rateBitsPerS = f.RateBitsPerS
		}
	}
	return c
}
