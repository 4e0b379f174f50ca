package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/federation"
)

func TestAnEmergencyCallEndsTheNewestCallOfItsWholeShard(t *testing.T) {
	const calls = 9
	s := newShard()
	s.supply = func(int) Supply { return Supply{Capacity: federation.Capacity{Calls: calls}} }
	for range calls {
		s.dial(1, TickEvery)
		s.run(300 * time.Millisecond)
	}
	for range 2 { // the first takes the place that is reserved
		s.books[0].AdmitEmergency(s.now, &Place{}, Arriving, anchor.Node(0))
	}
	ended := slices.IndexFunc(s.callers, func(c *caller) bool { return c.refusals > 0 })
	if ended < calls-replicas {
		t.Fatalf("call %d was ended, which is not the newest of any replica", ended)
	}
	var wrong error
	if ended != calls-1 {
		wrong = fmt.Errorf("call %d of %d was ended", ended+1, calls)
	}
	known.Bug(t, 1402, wrong)
}
