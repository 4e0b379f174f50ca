package edge_test

import (
	"testing"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

func TestOverload(t *testing.T) { play(t, overloadStories, federation.Access{}, nil) }

// flood has gNB a2 begin n registrations at once. Each is cut short, so it ends as soon as it is admitted.
func (r *rig) flood(n int) {
	r.a2.floods = true
	for i := range n {
		r.a.do(func() {
			r.a.Edge.N2(r.Now(), r.a2.link, &n2.InitialUEMessage{RAN: n2.RANID(i), NAS: []byte{0x7e, 0, 0x41, 0x79}})
		})
	}
}

var overloadStories = []story{
	{"a crowd waits its turn, and is not rejected", func(r *rig) {
		r.inOneLane()
		p := r.newPhone()
		r.flood(10_000)
		p.SwitchOn(r.a1.GNB)
		r.wait(900 * ms)
		r.require(!p.Registered(), "it has jumped the queue")
		r.Await(300*ms, "the UE has a session", p.Serving)
		r.require(r.a.count(edge.RegistrationsRejected)+r.a.count(edge.Overloads) == 0, "the edge counts %v", r.a.Status().Counters)
		r.wait(5 * second)
	}},
	{"a larger one is turned away, while calls, handovers and pages go on", func(r *rig) {
		r.inOneLane()
		caller, sleeper, early, late := r.served(r.b1), r.served(r.a1), r.newPhone(), r.newPhone()
		r.sleep(sleeper)
		hangUp := r.call(caller)
		r.wait(100 * ms)
		early.SwitchOn(r.a1.GNB)
		r.wait(5*ms - 1)
		r.flood(66_000)
		r.wait(10 * ms)
		r.require(early.MMCause == ie.Cause5GMM_Congestion, "one beyond the queue is told %d", early.MMCause)
		late.SwitchOn(r.a1.GNB)
		r.require(r.a1.TurnedAway == 1, "the gNB has had no Overload Start")
		r.b1.HandOver(caller.UE, r.a1.GNB, nr.Completes)
		r.sendDown(sleeper, sleeper.Address, false)
		r.Await(200*ms, "the call has moved, and the page is answered", func() bool { return caller.Handovers == 1 && len(sleeper.down.heard) == 1 })
		r.wait(4 * second)
		hangUp()
		r.requireWhole(caller, 60*ms)
		r.require(r.a1.Heard["OverloadStart"] == 1 && r.a1.Heard["OverloadStop"] == 1, "the gNB has heard %v", r.a1.Heard)
		r.Await(6*second, "the one that was rejected is back", early.Serving)
		r.Await(20*second, "and the one that was turned away", late.Serving)
		r.wait(10 * second)
	}},
	{"an edge that is behind admits few, and rejects those that have waited too long", func(r *rig) {
		r.inOneLane()
		p := r.newPhone()
		r.a.behind = true
		p.SwitchOn(r.a1.GNB)
		r.wait(5*ms - 1)
		r.flood(20_000)
		r.Await(6*second, "the gNB is told", func() bool { return r.a1.Heard["OverloadStart"] == 1 })
		r.Await(6*second, "the UE is told", func() bool { return p.MMCause == ie.Cause5GMM_Congestion })
		r.Await(31*second, "the UE has a session", p.Serving)
		r.wait(5 * second)
	}},
}
