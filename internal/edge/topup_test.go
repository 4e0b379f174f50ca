package edge_test

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 1482.
func TestNoCreditIsHeldForWhatAUETookBeforeItsEdgeRestarted(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a1.Retains = true
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
	r.ping(p)
	r.download(p, second)
	r.restart(0)
	r.wait(second)
	r.ping(p)
	r.wait(2 * second)
	p.LosePower()
	r.switchOn(p, r.b1)
	r.wait(30 * second)
	r.require(r.atHome(p).HeldBytes == 0, "%d bytes are held", r.atHome(p).HeldBytes)
}
