package ran

import (
	"testing"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
)

func TestEachEventsNoteCountsOnceThroughATakeover(t *testing.T) {
	const first, second, stamp = 100, 200, 0
	s := noteStream{next: map[laneLife]uint64{}}
	for _, step := range []struct {
		what         string
		life, sender mono.Time
		serial       uint64
		kind         phone.EventKind
		news         bool
		lost         uint64
	}{
		{"an event", first, first, 0, phone.Told, true, 0},
		{"one after two that N3 has lost", first, first, 3, phone.Left, true, 2},
		{"its repeat by the successor", first, second, 3, phone.Left, false, 0},
		{"one of the lost turn, after its stamps", first, second, 6, phone.Arrived, true, 0},
		{"the successor's own stamp", second, second, 0, stamp, true, 0},
		{"the lost turn's event from the member that woke", first, first, 6, phone.Arrived, false, 0},
		{"and its stamp", first, first, 7, stamp, false, 0},
		{"a loss of the successor's", second, second, 2, stamp, true, 1},
	} {
		n := note{life: step.life, sender: step.sender, serial: step.serial, Event: phone.Event{Kind: step.kind}}
		if news, lost := s.take(&n); news != step.news || lost != step.lost {
			t.Errorf("%s: news is %v, and %d are lost", step.what, news, lost)
		}
	}
}

// Bug 2684.
func TestTheStampOfAMemberThatWakesCountsUnlessALaterOneIsKnown(t *testing.T) {
	const first, second = 100, 200
	imsi := session.IMSI{1}
	r := &RAN{byIMSI: map[session.IMSI]*ue{imsi: {}}}
	c := &cell{packets: make([]packetStamp, 1), notes: noteStream{next: map[laneLife]uint64{}}}
	c.notes.take(&note{life: second, sender: second})
	for serial, step := range []struct{ noted, want session.Epoch }{{2, 2}, {1, 2}} {
		r.noted(c, wire.Append(nil, &note{life: first, sender: first, serial: uint64(serial), imsi: imsi, Event: phone.Event{Stamp: phone.Stamp{Epoch: step.noted}}}))
		if got := c.packets[0].from.Epoch; got != step.want {
			t.Errorf("after a note of epoch %d, its packets are under %d", step.noted, got)
		}
	}
}
