package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 4020. The old edge has spent beyond its checkpoint, and the rescuer spends a top-up before and while the home learns of that.
func TestARescuedUEThatGoesOnSpendingSpendsNothingTwice(t *testing.T) {
	for _, c := range []struct {
		onBoard int
		topUp   uint64
		uplink  bool
	}{{30, 200_000, false}, {2, 150_000, false}, {30, 50_000, false}, {30, 0, false}, {30, 200_000, true}, {2, 150_000, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			const balance = 100_000
			r := newRig(t, federation.Access{}, nil)
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: balance})[0], r.a1)
			other := r.served(r.a1)
			r.announce(r.a, r.b, 0, time.Minute, 10*second)
			other.Send(r.packet(p, other.Address, p.Address, 0, false))
			p.Send(r.packet(other, p.Address, other.Address, 0, false))
			r.wait(5 * second)
			r.cutOffWithCore()
			r.sendLarge(p, other, other.Address, c.onBoard)
			r.wait(3 * second)
			p.Camp(r.b1.GNB)
			r.sendUp(p, false)
			r.wait(2 * second)
			if c.topUp > 0 {
				r.change(p, admin.Change{Action: admin.TopUp, Bytes: c.topUp, Key: "a"})
			}
			r.After(4*second, func() { r.Drop = nil })
			for i := 0; i < 6000 && p.Address.IsValid(); i++ {
				if r.sendDown(p, p.Address, false); c.uplink {
					r.sendUp(p, false)
				}
				r.wait(10 * ms)
			}
			r.wait(30 * second)
			home := r.atHome(p)
			r.require(p.Sessions == 1 && home.BalanceBytes >= 0 && home.BalanceBytes < largeBytes, "its balance ends at %d, with %d held, after %d sessions", home.BalanceBytes, home.HeldBytes, p.Sessions)
		})
	}
}
