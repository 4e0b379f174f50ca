package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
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
			r.Await(4*second, "the UE has been rescued", func() bool { return r.a.count(edge.Rescues) == 1 })
			r.reach(p, second)
			r.requireUnbroken(p)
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

// Bug 2917. The UE answers its page, and moves before it has heard the refusal.
func TestAUEThatLeavesBeforeItIsToldOfItsLostSessionIsSoonPagedAgain(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sleep(p)
	r.a.kill()
	r.reboot(r.a)
	r.a1.connect()
	r.Await(second, "the UE answers", func() bool { return r.a.count(edge.Fetches) == 1 })
	p.Camp(r.b1.GNB)
	r.Await(2*second, "the UE has registered again", func() bool { return p.Sessions == 2 })
	r.reach(p, second)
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
		r.Await(second, "the UE is told", func() bool { return !p.Registered() })
		r.awaitDismissal(p, 0)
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

// Bug 1050.
func TestASilentUEIsToldOfItsDeletionThoughOneDatagramIsLost(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	crowd := []*phone{r.served(r.a1), r.served(r.a1)}
	r.wait(5 * second)
	edge := r.Topology.Node(r.a.id).Address
	for _, p := range crowd { // a beat falls within one of the two losses at most
		r.Drop = func(_, to netip.AddrPort) bool { return to == edge }
		r.change(p, admin.Change{Action: admin.Delete})
		r.wait(30 * ms)
		r.Drop = nil
		r.wait(30*second + 80*ms)
		r.require(!p.Registered(), "30 s later it has not been told")
	}
}

// Bug 1230.
func TestATextPagesAUEWhoseIdleMoveKeepsFailing(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	sender, receiver := r.texter(r.a1), r.texter(r.a1)
	r.sleep(receiver.phone)
	r.b.kill()
	r.announce(r.a, r.b, 0, 0, second)
	r.wait(1500 * ms)
	sender.SendText(receiver.number, "code", "", text.Terms{})
	r.requireLetters(receiver, second, "code")
}

// Bug 1282.
func TestAUEThatMissedItsSessionsReleaseIsPagedForAPacket(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.a1.deaf = true
	r.change(p, admin.Change{Action: admin.SetBalance})
	r.wait(second)
	r.a1.deaf = false
	r.a1.connect()
	r.change(p, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
	r.wait(second)
	r.require(p.Address.IsValid() && r.a.Status().Sessions == 0, "the UE and its edge agree")
	r.sendDown(p, p.Address, false)
	r.Await(15*second, "the UE has a new session", func() bool { return p.Sessions == 2 })
}

func TestTheSearchForAUEEnds(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sleep(p)
	p.LosePower()
	r.change(p, admin.Change{Action: admin.Delete})
	r.wait(time.Minute)
	r.require(r.a.NamesListed() > 0, "it is not searched for")
	r.wait(70 * time.Minute)
	r.require(r.a.NamesListed() == 0 && r.a.Timers() == 0, "it still is")
}

// Bug 1285. The refusal takes as long as when a third edge is silent.
func TestABarredUEKeepsItsAddressWhileAnotherEdgeAsksAfterIt(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sleep(p)
	p.Camp(r.b1.GNB)
	r.change(p, admin.Change{Action: admin.Bar})
	r.wait(200 * ms)
	r.b1.hearsAt = r.Now().Add(3 * second)
	r.sendUp(p, false)
	r.wait(2 * second)
	r.require(p.Address.IsValid() && r.atHome(p).Session.ID != 0, "its address is free before it has been told")
	r.Await(5*second, "it is told", func() bool { return !p.Address.IsValid() })
	r.wait(second)
	r.change(p, admin.Change{Action: admin.Unbar})
	r.wait(second)
	r.ping(r.switchOn(p, r.b1))
	r.Await(15*second, "its next registration ends the old session", func() bool { return r.a.Status().Registered == 0 })
}

// Bug 2015.
func TestABarredUEKeepsItsAddressIfAnotherEdgesRefusalNeverReachesIt(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sleep(p)
	p.Camp(r.b1.GNB)
	r.b1.deaf = true
	r.change(p, admin.Change{Action: admin.Bar})
	r.wait(200 * ms)
	r.sendUp(p, false)
	for range 90 {
		r.wait(second)
		r.require(p.Address.IsValid() && r.atHome(p).Session.ID != 0, "its address is free before it has been told")
	}
	r.b1.deaf = false
	r.Await(20*second, "it is told", func() bool { return !p.Address.IsValid() })
}

// Bug 3192. Its Deregistration Request goes to the gNB that it has left.
func TestAUEThatIsDeletedInAFailedXnHandoverIsSoonTold(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.require(r.a1.HandOverXn(p.UE, r.b1.GNB), "the UE cannot be handed over")
	r.wait(100 * ms)
	r.change(p, admin.Change{Action: admin.Delete})
	r.Await(5*second, "the UE is told", func() bool { return !p.Registered() })
}

// Bug 4262.
func TestAForgottenUEThatNeverAnswersSoonCountsNoMore(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sleep(p)
	r.a1.deaf = true
	r.killWithItsMachine(func() {})
	for _, want := range []int{1, 0} {
		r.wait(2 * second)
		r.require(r.a.Status().Forgotten == want, "it counts %d, and not %d", r.a.Status().Forgotten, want)
		r.wait(30 * second)
	}
}
