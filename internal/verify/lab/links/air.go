package links

import (
	"math/rand/v2"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// Air is one direction of the radio between a gNB and its UEs, which are in one process. It is told the time.
//
// As RLC and PDCP do, it keeps order, and repeats signalling until that gets through. So only packets are lost, and a cut holds the signalling.
type Air struct {
	link
	from, to history.Party
	rand     *rand.Rand
	crossing []crossing // in order, from crossing[first]
	first    int
	signals  []mono.Time // when those of them are due that are signalling
}

type crossing struct {
	due    mono.Time
	arrive func()
	signal bool
}

// NewAir returns both directions of the radio of the gNB that a crowd, named by its gateway, has at an edge.
func NewAir(t *federation.Topology, edge, crowd session.NodeID, seed uint64) (uplink, downlink *Air) {
	gnb, ues := history.Party{Node: edge, EdgeOf: t.CoreOfEdge(edge)}, history.Party{Role: history.OfPhones, Node: crowd}
	random := rand.New(rand.NewPCG(seed, uint64(edge)<<32|uint64(crowd)))
	between := func(from, to history.Party) *Air {
		return &Air{link: link{sharers: len(t.EdgeOf(edge).GNBs), queue: new(queue)}, from: from, to: to, rand: random}
	}
	return between(ues, gnb), between(gnb, ues)
}

// SetRules replaces the rules.
func (a *Air) SetRules(rules *Rules) { a.condition = rules.between(a.from, a.to) }

// IsCut reports whether nothing gets through.
func (a *Air) IsCut() bool { return a.cut || a.loss >= 1 }

// Send has arrive called once a packet has crossed. Signalling has zero packetBytes.
func (a *Air) Send(sent mono.Time, packetBytes int, arrive func()) {
	if packetBytes > 0 {
		var room bool
		sent, room = a.squeeze(sent, packetBytes)
		if !room || a.cut || a.loses(a.rand) {
			return
		}
	}
	due := a.travel(sent, a.rand)
	a.crossing = append(a.crossing, crossing{due, arrive, packetBytes == 0})
	if packetBytes == 0 {
		a.signals = append(a.signals, due)
	}
}

// Next returns when the first arrival is due.
func (a *Air) Next() mono.Time {
	if a.first == len(a.crossing) || a.stalled || a.IsCut() {
		return mono.Never
	}
	return a.crossing[a.first].due
}

// NextSignal returns when the first signalling is due.
func (a *Air) NextSignal() mono.Time {
	if len(a.signals) == 0 || a.stalled || a.IsCut() {
		return mono.Never
	}
	return a.signals[0]
}

// Run lets all arrive that is due by then. It first tells setClock when each was due.
func (a *Air) Run(until mono.Time, setClock func(mono.Time)) {
	for a.Next() <= until {
		c := a.crossing[a.first]
		a.first++
		if c.signal {
			a.signals = a.signals[1:]
		}
		setClock(c.due)
		c.arrive()
	}
	if a.first > len(a.crossing)/2 {
		left := copy(a.crossing, a.crossing[a.first:])
		clear(a.crossing[left:])
		a.crossing, a.first = a.crossing[:left], 0
	}
}
