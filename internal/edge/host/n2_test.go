package host

import (
	"slices"
	"testing"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/network/pki"
)

func TestAHandoverPassesAFootprintThatIsWaking(t *testing.T) {
	const waking = 75_000 // more than the host's queue and the edge's hold together
	l := newLoop(Edge{Credentials: &pki.Credentials{}})
	l.edge = new(edge.Edge)
	give := func(m n2.Message) {
		select {
		case l.queueFor(m) <- event{from: new(association), message: m}:
		default:
			t.Fatalf("a reader has to wait with a %T", m)
		}
	}
	for i := range waking {
		give(&n2.InitialUEMessage{RAN: n2.RANID(i)})
		if i%queuedPerTurn == 0 {
			l.readOpenings(0, 0) // a turn that packets have filled
		}
	}
	required, notify := &n2.HandoverRequired{}, &n2.HandoverNotify{}
	give(required)
	give(notify)
	var taken []n2.Message
	room := l.readN2(eventsPerTurn, func(e event) { taken = append(taken, e.message) })
	if !slices.Equal(taken, []n2.Message{notify, required}) || room != eventsPerTurn-1 {
		t.Fatalf("it takes %v, and leaves room for %d", taken, room)
	}
}

func TestATurnTakesNoMoreOrdinaryMessagesThanItHasRoomFor(t *testing.T) {
	l := newLoop(Edge{Credentials: &pki.Credentials{}})
	for range eventsPerTurn + 1 {
		l.events <- event{}
	}
	if room := l.readN2(eventsPerTurn, func(event) {}); room != 0 || l.queued() != 1 {
		t.Errorf("it leaves %d messages, and room for %d", l.queued(), room)
	}
}
