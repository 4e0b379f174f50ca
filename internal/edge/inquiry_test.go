package edge_test

import (
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge"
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

// Bug 1834. The test UE fails if its gNB is given a key from its old K_AMF.
func TestAUEThatAnswersAChallengeInPlainWakesUnderAnyEdge(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.newPhone()
	p.DropsKeysAtAChallenge = true
	r.switchOn(p, r.a1)
	for _, to := range []*cell{r.b1, r.a2, r.b1} {
		r.sleep(p)
		p.Camp(to.GNB)
		r.ping(p)
	}
	r.requireUnbroken(p)
	r.requireExactBills()
}

// Bug 1834. The thief has the UE's NAS keys, and not its SIM.
func TestAWrongAnswerInPlainTakesNothing(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p, thief := r.served(r.a1), r.newPhone()
	thief.StealContext(p.UE, r.b1.GNB)
	thief.IgnoresNAS = true
	thief.Update(false)
	r.wait(200 * ms)
	wrong, err := (&nas.AuthRsp{AuthRspParam: &ie.AuthRspParam{Res: make([]byte, 16)}}).MarshalBinary()
	r.require(err == nil, "%v", err)
	thief.SendNAS(wrong)
	r.wait(5 * second)
	r.require(r.a.count(edge.AuthenticationsFailed) == 1 && p.Serving(), "%d answers have failed: %v", r.a.count(edge.AuthenticationsFailed), p)
	r.ping(p)
}
