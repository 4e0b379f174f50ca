package edge_test

import (
	"testing"

	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 1226.
func TestAUEThatHearsOfItsBarAfterTheUnbarIsServedAgain(t *testing.T) {
	barBriefly := func(r *rig, p *phone, meanwhile func()) {
		r.change(p, admin.Change{Action: admin.Bar})
		r.wait(100 * ms)
		meanwhile()
		r.change(p, admin.Change{Action: admin.Unbar})
		r.wait(3 * second)
		r.Drop = nil
		r.wait(10 * second)
		r.require(p.Serving(), "it is left off, with 5GMM #%d", p.MMCause)
		r.ping(p)
	}
	holdUpN2 := func(r *rig) func() {
		return func() {
			r.a1.hearsAt = r.Now().Add(3 * second)
			r.wait(second)
		}
	}
	play(t, []story{
		{"the unbar is slow to reach its edge", func(r *rig) { barBriefly(r, r.served(r.a1), r.cutOffWithCore) }},
		{"the request waits on N2", func(r *rig) { barBriefly(r, r.served(r.a1), holdUpN2(r)) }},
		{"so does a roamer's", func(r *rig) {
			p := r.served(r.a1)
			r.a.MakeRoamer()
			barBriefly(r, p, holdUpN2(r))
		}},
	}, federation.Access{}, nil)
}

// Bug 1228.
func TestAConnectedUEIsToldOfAnEndThatCameBeforeItsGNBHadSetUpAgain(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.a.kill()
	r.change(p, admin.Change{Action: admin.Delete})
	edgetest.Ask(r.World, home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: p.IMSI, K: [16]byte{1}, OPc: [16]byte{2}}}})
	r.wait(13 * second)
	r.a.start()
	r.wait(2 * second)
	r.a1.connect()
	r.Await(5*second, "the UE has a new session", func() bool { return p.Sessions == 2 })
}
