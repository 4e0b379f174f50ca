package edge_test

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
)

// Bug 892.
func TestDownlinkThatACutOfN3LosesIsNotBilled(t *testing.T) {
	play(t, []story{
		{"uplink still gets through", func(r *rig) {
			p := r.served(r.a1)
			r.a1.dead = true
			hangUp := r.call(p)
			r.wait(12 * second)
			r.a1.dead = false
			r.wait(second)
			hangUp()
			r.ping(p)
			r.wait(second)
			r.requireExactBills()
		}},
		{"the cut comes before the first packet", func(r *rig) {
			p := r.served(r.a1)
			r.a1.dead = true
			r.download(p, 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the gNB sets up again", func(r *rig) {
			r.a1.Retains = true
			p := r.servedBehindDeadN3()
			r.a1.connect()
			r.download(p, 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the edge restarts", func(r *rig) {
			p := r.served(r.a1)
			r.ping(p)
			r.wait(second)
			r.a1.dead = true
			r.restart(0)
			r.download(p, 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the path has been down before, with no UE on it", func(r *rig) {
			r.a1.dead = true
			r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
			r.wait(second)
			r.a1.connect()
			r.download(r.served(r.a1), 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
	}, federation.Access{}, nil)
}

// replaceWithMute puts a gNB of another make, which answers no Echo Request, in a cell's place.
func (r *rig) replaceWithMute(c *cell) {
	c.noEcho, c.Name = true, "mute"
	c.connect()
	r.wait(second)
}

func TestAGNBWithoutEchoIsServedAndBilledFor(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.replaceWithMute(r.a1)
	p := r.served(r.a1)
	r.download(p, 3*second)
	r.restart(0)
	r.wait(second)
	r.download(p, 3*second)
	r.ping(p)
	r.requireWhole(p, 2*second)
	r.requireExactBills()
}

// An edge cannot tell this gNB from one without Echo.
func TestNothingIsBilledForAGNBThatN3HasNeverReached(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a1.dead = true
	r.killWithItsMachine(func() {})
	p := r.served(r.a1)
	r.download(p, 3*second)
	var wrong error
	if billed := r.finalBills()[p.IMSI][1]; billed > 0 {
		wrong = fmt.Errorf("%d bytes are billed, and none arrived", billed)
	}
	known.Bug(t, 892, wrong)
}
