package edge_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

func TestAUEWithLittleCreditIsRescued(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	little := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
	ample := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 30})[0], r.a1)
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	r.wait(5 * second)
	r.a.kill()
	for _, p := range []*phone{little, ample} {
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
	}
	r.wait(10 * second)
	r.ping(ample)
	r.requireUnbroken(ample)
	var wrong error
	if little.MMCause != 0 {
		wrong = fmt.Errorf("it is told 5GMM #%d", little.MMCause)
	}
	known.Bug(t, 996, wrong)
}

func TestASilentUEIsToldOfItsDeletionThoughOneDatagramIsLost(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	crowd := []*phone{r.served(r.a1), r.served(r.a1)}
	r.wait(5 * second)
	edge := r.Topology.Node(r.a.id).Address
	var wrong error
	for _, p := range crowd { // a beat falls within one of the two losses at most
		r.Drop = func(_, to netip.AddrPort) bool { return to == edge }
		r.change(p, admin.Change{Action: admin.Delete})
		r.wait(30 * ms)
		r.Drop = nil
		r.wait(30*second + 80*ms)
		if p.Registered() {
			wrong = errors.New("30 s later it has not been told")
		}
	}
	known.Bug(t, 1050, wrong)
}
