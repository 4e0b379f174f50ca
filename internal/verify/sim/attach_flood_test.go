package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// recording is a radio that keeps what it is sent.
type recording [][]byte

func (r *recording) Send(_ netip.AddrPort, data []byte) { *r = append(*r, slices.Clone(data)) }

// movesUnderAFlood has one radio play a clear message to a plane's nodes, at several times what its links carry, while calls leave it.
func (s scene) movesUnderAFlood(message func() wire.Coder) {
	const perRound, rounds = 40, 600
	calls, talks := s.crowd(8, 0, radioDelay)
	s.thin(planeA, 100)
	s.probes += 100 * perRound * rounds
	nodes, flooder := s.nodesOfCore(planeA), s.provisioned(planeA).handset.endpoint
	for _, n := range nodes {
		var tape recording
		w := radio.NewWriter(&tape, 0)
		for range perRound {
			w.Clear(radio.Path{Node: n.id}, message())
		}
		w.Flush()
		for round := range rounds {
			s.after(10*ms*time.Duration(round), func() {
				for _, data := range tape {
					n.arrive(flooder, slices.Clone(data))
				}
			})
		}
	}
	s.run(2 * second)
	honest := s.provisioned(planeA)
	honest.handset.attach()
	s.servedBy(honest, planeA, second)
	s.moveAll(calls, 2*second, planeB)
	s.run(3 * second)
	s.requireNoDrop(calls, talks)
}

// Bug 2914.
func TestAFloodOfAttachesAtAThinFeederDropsNoCallAndKeepsNobodyOut(t *testing.T) {
	stage(t, "", 2, fourPlanes(), func(s scene) {
		s.movesUnderAFlood(func() wire.Coder {
			return &radio.Attach{Transaction: s.random.Uint64(), SUCI: make([]byte, 45)}
		})
	})
}

func TestKnownAFloodOfResumesFillsAThinFeeder(t *testing.T) {
	showBug(t, 4224, "test", fourPlanes(), func(s scene) {
		s.movesUnderAFlood(func() wire.Coder {
			return &radio.Resume{Held: session.Ref{ID: session.NewID(s.topology.Homes[0], 1<<20), Epoch: 1}}
		})
	})
}
