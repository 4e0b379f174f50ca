package edge_test

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
)

// The UE is connected, changes cells within its gNB, and calls on its usual session.
func TestAnEmergencyRecordNamesACellThatTheGNBHasNotReported(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.newPhone()
	p.Patch = 10
	r.switchOn(p, r.a1)
	p.Patch = 30
	r.ping(p)
	r.wait(3 * second)
	uses := r.emergencyUses()
	r.require(len(uses) > 0, "the call is not recorded")
	var wrong error
	if uses[0].Cell != p.Patch {
		wrong = fmt.Errorf("it is recorded in cell %d", uses[0].Cell)
	}
	known.Bug(t, 908, wrong)
}
