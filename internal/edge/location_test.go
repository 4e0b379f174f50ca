package edge_test

import (
	"testing"

	"baton/internal/model/federation"
)

// Bug 908. The UE is connected, changes cells within its gNB, and calls on its usual session.
func TestAnEmergencyRecordFollowsAUEWithinItsGNB(t *testing.T) {
	for name, before := range map[string]func(r *rig, p *phone){
		"where it connected":   func(*rig, *phone) {},
		"after a handover":     func(r *rig, p *phone) { r.handOver(p, r.b1) },
		"after an Xn handover": func(r *rig, p *phone) { r.a1.HandOverXn(p.UE, r.a2.GNB) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmergencyRig(t, federation.Access{})
			p := r.newPhone()
			p.Patch = 10
			r.switchOn(p, r.a1)
			before(r, p)
			r.wait(second)
			p.Travel(30)
			r.ping(p)
			r.wait(3 * second)
			uses := r.emergencyUses()
			r.require(len(uses) > 0 && uses[0].Cell == 30, "the call is recorded as %+v", uses)
		})
	}
}
