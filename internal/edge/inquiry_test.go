package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/federation"
)

// Bug 2070. The answer to the first challenge comes when the edge has put a second.
func TestALateAnswerToAChallengeCostsNoUEItsSession(t *testing.T) {
	for name, upset := range map[string]func(r *rig){
		"its holder challenges it again": func(r *rig) { r.b1.hearsAt = r.Now().Add(4500 * ms) },
		"its holder dies, and it is rescued": func(r *rig) {
			r.announce(r.a, r.b, 7, time.Minute, 5*second)
			r.wait(2 * second)
			r.b1.hearsAt = r.Now().Add(2500 * ms)
			r.After(200*ms, func() { r.cutOff(r.a.id) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			p := r.sleepers(1, 7)[0]
			upset(r)
			p.Camp(r.b1.GNB)
			r.sendUp(p, false)
			r.Await(6*second, "the UE is served", p.Serving)
			r.ping(p)
			r.requireUnbroken(p)
		})
	}
}
