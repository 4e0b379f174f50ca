package host

import (
	"slices"
	"testing"

	"baton/internal/edge/n2"
	"baton/internal/network/pki"
)

func TestAHandoverPassesAFootprintThatIsWaking(t *testing.T) {
	const waking = 25_000
	l := newLoop(Edge{Credentials: &pki.Credentials{}})
	give := func(m n2.Message) {
		select {
		case l.queueFor(m) <- event{message: m}:
		default:
			t.Fatalf("a reader has to wait with a %T", m)
		}
	}
	for i := range waking {
		give(&n2.InitialUEMessage{RAN: n2.RANID(i)})
	}
	required, notify := &n2.HandoverRequired{}, &n2.HandoverNotify{}
	give(required)
	give(notify)
	var taken []n2.Message
	for l.queued() > 0 {
		before := len(taken)
		l.readN2(eventsPerTurn, func(e event) { taken = append(taken, e.message) })
		if n := len(taken) - before; n == 0 || n > eventsPerTurn {
			t.Fatalf("a turn takes %d messages", n)
		}
	}
	if taken[0] != n2.Message(notify) || taken[1] != n2.Message(required) {
		t.Fatalf("it begins with %T and %T", taken[0], taken[1])
	}
	byID := func(a, b n2.Message) int {
		return int(a.(*n2.InitialUEMessage).RAN) - int(b.(*n2.InitialUEMessage).RAN)
	}
	if !slices.IsSortedFunc(taken[2:], byID) {
		t.Error("the UEs that wake are out of order")
	}
}
