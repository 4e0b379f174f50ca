package home

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Bug 1134.
func TestACessionStraddlesAnEdgeOfTheAddressesInUse(t *testing.T) {
	const size = 256
	for _, c := range []struct{ usedFrom, usedUntil, edge int }{{0, 192, 192}, {64, 192, 192}, {70, 250, 70}, {100, size, 100}} {
		p := &pool{}
		p.Size = size
		for a := c.usedFrom; a < c.usedUntil; a++ {
			p.reserve(session.Address(a))
		}
		var as addresses
		as.logged = []*pool{p}
		if edge := size - int(as.unusedShare())*size/federation.WholeShare; edge != c.edge {
			t.Errorf("%+v is cut around %d", c, edge)
		}
	}
}
