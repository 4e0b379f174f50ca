package operator

import (
	"testing"
)

// Bug 4023.
func TestStatusNamesALostGNBAndAnEdgeThatHasForgottenItsUEs(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	a := s.air()
	g := a.tower(1)
	a.calls(2, g).talk()
	s.shows(`All is well`)

	g.n2.Abort()
	s.shows(`edge-1.0.0 has lost gNB 1`)
	s.says(1, "has lost gNB 1", "status")

	s.kill("edge-1.0.0")
	s.forgetMemory("edge-1.0.0")
	s.ok("up")
	s.shows(`edge-1.0.0 has forgotten its UEs, and 2 have`)

	a.connect(g)
	s.shows(`All is well`)
}
