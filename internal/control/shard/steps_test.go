package shard

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 220. The control loop takes a turn at each pause, as the leader does here.
func TestASnapshotOfManySubscribersIsTakenInSteps(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	home := w.nodes[0]
	for i := range 300_000 {
		sub := admin.Subscriber{IMSI: session.IMSI(fmt.Appendf(nil, "00101%010d", i)), K: [16]byte{1}, OPc: [16]byte{2}}
		if result := home.machine.home.Provision(&sub, 0); result.Outcome != admin.Created {
			t.Fatalf("%+v", result)
		}
	}
	whole, steps := home.Snapshot(), 1
	stepped := replicated{home.Shard}.Snapshot(func() {
		steps++
		home.lead.tick()
		home.lead.flush()
		home.Status()
	})
	if bytes := len(stepped[0]); bytes/steps > snapshotStepBytes {
		t.Errorf("%d bytes were written in %d steps", bytes, steps)
	}
	if !sameState(whole, stepped) {
		t.Error("the pauses changed the snapshot")
	}
}
