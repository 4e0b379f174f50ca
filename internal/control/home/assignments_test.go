package home

import (
	"testing"

	"baton/internal/history/assignment"
	"baton/internal/model/level"
	"baton/internal/protocol/peer"
)

// Bug 610. Another subscriber may have had the address until a moment before the register began.
func TestASessionFromBeforeTheRegisterIsKnownOnlyFromItsStart(t *testing.T) {
	const began, now = 10_000, 20_000
	for _, endsFirst := range []bool{false, true} {
		f := newFixture(t)
		f.SetLevel(level.V3)
		l := f.attach(source)
		f.SetLevel(level.V4)
		f.BeginEntry(began, began)
		if endsFirst {
			f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref(), Detach: true}, began)
		}
		f.Assignments.Tend()

		var records []assignment.Record
		page, err := f.Assignments.View().Find(l.address)
		f.require(err == nil && assignment.Each(page.Records, func(r *assignment.Record) { records = append(records, *r) }) == nil, "the register is unreadable")
		a := assignment.Assignments(records)[0]
		f.require(a.Overlaps(began, began, now) && !a.Overlaps(0, began-1, now), "its records are %+v", records)
	}
}
