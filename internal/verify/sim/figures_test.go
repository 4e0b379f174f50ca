package sim

import (
	"testing"
	"time"

	"baton/internal/protocol/peer"
)

// voiceFigures adds up what a ground node has been told by all gateway nodes.
func (s scene) voiceFigures() (sum peer.Voice) {
	for _, report := range s.nodesOfCore(ground)[0].status().Calls {
		sum = sum.Plus(peer.Voice{}, report.Counted)
	}
	return sum
}

func TestTheFiguresCountWhatAGatewaysEndCostsItsCalls(t *testing.T) {
	for name, c := range map[string]struct {
		layout                    layout
		fault                     func(scene, *gatewayNode)
		drops, leastLost, maxLost uint64
	}{
		"two crashes of the only node": {usual(), func(s scene, g *gatewayNode) {
			for range 2 {
				g.kill()
				s.run(second)
				g.start()
				s.run(3 * second)
			}
		}, 2, 90, 140},
		"a crash beside another node": {withSpareGateway(), func(_ scene, g *gatewayNode) { g.kill() }, 0, 0, 12},
		"a clean stop":                {withSpareGateway(), func(_ scene, g *gatewayNode) { g.stop(func() {}) }, 0, 0, 0},
	} {
		stage(t, name, 2, c.layout, func(s scene) {
			s.converse(s.attachedTo(s.gateways[0], planeA), nil, voiceFlow)
			s.run(s.between(2*time.Second, 3*time.Second))
			c.fault(s, s.gateways[0])
			s.run(4 * second)
			got := s.voiceFigures()
			lost := got.Sent - got.Heard
			s.require(got.Drops == c.drops && c.leastLost <= lost && lost <= c.maxLost, "%d drops and %d frames lost", got.Drops, lost)
		})
	}
}
