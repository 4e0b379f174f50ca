package home

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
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

// Only the second quarter of the pool is free.
func TestACessionOfHalfHasSomeOfTheFreeAddressesBetweenUsedOnes(t *testing.T) {
	const size = 256
	p := &pool{}
	p.Size = size
	for a := range session.Address(size) {
		if a < size/4 || a >= size/2 {
			p.reserve(a)
		}
	}
	var as addresses
	as.logged = []*pool{p}
	first := size/2 - int(as.unusedShare())*(size/2)/federation.WholeShare
	var wrong error
	if first <= size/4 || first >= size/2 {
		wrong = fmt.Errorf("the ceded half begins at %d, so one home has all the free addresses", first)
	}
	known.Bug(t, 1134, wrong)
}
