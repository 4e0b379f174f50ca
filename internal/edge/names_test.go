package edge_test

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 997.
func TestASilentUEIsReachedOrToldAfterItsEdgeHasLostItsMemory(t *testing.T) {
	requireReached := func(r *rig, p *phone) {
		r.Await(4*second, "the UE has registered again", func() bool { return p.Sessions == 2 })
		r.reach(p, second)
		r.wait(10 * second)
	}
	play(t, []story{
		{"under its own gNB", func(r *rig) {
			p := r.served(r.a1)
			r.killWithItsMachine(func() {})
			requireReached(r, p)
		}},
		{"under another edge's", func(r *rig) {
			p := r.served(r.a1)
			r.sleep(p)
			p.Camp(r.b1.GNB)
			r.killWithItsMachine(func() {})
			requireReached(r, p)
		}},
		{"though the machine restarts twice, and other UEs had left", func(r *rig) {
			left, p := r.served(r.a1), r.served(r.a2)
			left.Deregister(false)
			r.wait(second)
			r.a.kill()
			r.reboot(r.a)
			r.killWithItsMachine(func() {})
			requireReached(r, p)
		}},
		{"but a restart that keeps the memory pages nobody", func(r *rig) {
			p := r.served(r.a1)
			r.sleep(p)
			r.restart(0)
			r.wait(5 * second)
			r.require(p.Pages == 0, "it is paged %d times", p.Pages)
		}},
	}, federation.Access{}, nil)
}

// Bug 1227.
func TestAnIdleUELearnsOfItsEndAfterACutOfN2(t *testing.T) {
	for _, action := range []admin.Action{admin.Bar, admin.Delete} {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.sleep(p)
		r.a1.link = 0
		r.change(p, admin.Change{Action: action})
		r.wait(100 * second)
		r.require(p.Registered(), "the cut has let a page through")
		r.a1.connect()
		r.Await(second, "the UE is told", func() bool { return p.MMCause != 0 })
	}
}

// Bug 1226.
func TestABarThatIsLiftedAtOnceDismissesNobody(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.change(p, admin.Change{Action: admin.Bar})
	r.wait(300 * ms)
	r.change(p, admin.Change{Action: admin.Unbar})
	r.wait(5 * second)
	r.requireUnbroken(p)
	r.ping(p)
}
