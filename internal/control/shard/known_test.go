//go:build known

package shard

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A snapshot is taken in one turn of the control loop, which sends no heartbeat meanwhile.
func TestKnownASnapshotOfMillionsCostsNoElection(t *testing.T) {
	const subscribers, electionTimeout = 4_000_000, 600 * time.Millisecond
	home := newWorld(t, 1, oneOnGround).nodes[0]
	for i := range subscribers {
		sub := admin.Subscriber{IMSI: session.IMSI(fmt.Appendf(nil, "00101%010d", i)), K: [16]byte{1}, OPc: [16]byte{2}}
		if result := home.machine.home.Provision(&sub, 0); result.Outcome != admin.Created {
			t.Fatalf("%+v", result)
		}
	}
	began := time.Now()
	replicated{home.Shard}.Snapshot()
	var wrong error
	if took := time.Since(began); took > electionTimeout {
		wrong = fmt.Errorf("the control loop stood still for %v", took)
	}
	known.Bug(t, 220, wrong)
}
