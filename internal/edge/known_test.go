package edge_test

import (
	"fmt"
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
