package edge_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"baton/internal/edge/proxy"
	"baton/internal/model/federation"
)

// Bug 1827. The phone comes back with nothing but its SIM.
func TestAUEThatHasRegisteredAfreshIsNotPagedUnderItsOldName(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		for _, idle := range []bool{false, true} {
			t.Run(fmt.Sprintf("elsewhere %v, idle %v", elsewhere, idle), func(t *testing.T) {
				r := newRig(t, federation.Access{}, nil)
				p, at := r.served(r.a1), r.a2
				if idle {
					r.sleep(p)
				}
				if elsewhere {
					at = r.b1
				}
				p.LosePower()
				again := r.network.NewUE(p.IMSI, p.Keys)
				again.SQN, again.OnPacket = p.SQN, p.OnPacket
				p.UE = again
				r.switchOn(p, at)
				r.wait(time.Minute)
				pages := r.a1.Heard["Paging"] + r.a2.Heard["Paging"] + r.b1.Heard["Paging"]
				r.require(pages == 0 && r.a.Status().Registered+r.b.Status().Registered == 1, "%d pages", pages)
				r.ping(p)
				r.requireNoLeak()
			})
		}
	}
}

// Bug 4045. Its old edge hears of that from the home, and not from its core.
func TestAUEThatHasRegisteredAfreshIsNotPagedByAnEdgeThatAsksItsHome(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.idler()
	_, id := r.a.KeyOfFirst()
	edge, core := r.addressesOfA()
	r.Drop = func(from, to netip.AddrPort) bool { return from == core && to == edge }
	p.LosePower()
	again := r.network.NewUE(p.IMSI, p.Keys)
	again.SQN, again.OnPacket = p.SQN, p.OnPacket
	p.UE = again
	r.switchOn(p, r.b1)
	r.a.do(func() { r.a.FirstProxy().AskVector(r.Now(), proxy.Copy{Session: id}, 0, 0) })
	r.wait(100 * ms)
	r.Drop = nil
	r.wait(time.Minute)
	pages := r.a1.Heard["Paging"] + r.a2.Heard["Paging"] + r.b1.Heard["Paging"]
	r.require(pages == 0 && r.a.Status().Registered == 0, "%d pages", pages)
}
