package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 1482.
func TestNoCreditIsHeldForWhatAUETookBeforeItsEdgeRestarted(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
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

// Bug 2267. The old edge hears that its core has surrendered the session, before it hears that the session has ended.
func TestNoCreditStaysHeldForAUEThatRestartsInACallUnderAnotherEdge(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
	hangUp := r.call(p)
	r.wait(1100 * ms)
	r.a1.Release(p.UE) // so that its core sends downlink which its edge never counts
	p.LosePower()
	r.wait(100 * ms)
	r.switchOn(p, r.b1)
	hangUp()
	r.wait(time.Minute)
	r.require(r.atHome(p).HeldBytes == 0, "%d bytes are held", r.atHome(p).HeldBytes)
}

// Bug 999. Its call goes on for 2 s in the cut, in vain.
func TestAUEHasAllItsCreditBackOnceItsOldEdgeIsHeard(t *testing.T) {
	for name, c := range map[string]struct {
		announced bool
		cut       func(*rig)
	}{
		"rescued from a plane that is cut off": {true, (*rig).cutOffWithCore},
		"rescued from an edge that is":         {true, func(r *rig) { r.cutOff(r.a.id) }},
		"rescued from an edge that restarts": {true, func(r *rig) {
			r.a.kill()
			r.After(10*second, func() { r.cutOff(r.a.id); r.a.start() })
		}},
		"registered afresh": {false, func(r *rig) { r.cutOff(r.a.id) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
			if c.announced {
				r.announce(r.a, r.b, 0, 60*second, 10*second)
			}
			hangUp := r.call(p)
			r.wait(5300 * ms)
			c.cut(r)
			r.wait(2 * second)
			hangUp()
			if c.announced {
				p.Camp(r.b1.GNB)
				r.sendUp(p, false)
			} else {
				p.LosePower()
				p.SwitchOn(r.b1.GNB)
			}
			r.wait(15 * second)
			r.require(r.atHome(p).HeldBytes > 0, "nothing is held while its old edge is away")
			r.Drop = nil
			r.wait(60 * second)
			now := r.atHome(p)
			r.require(now.HeldBytes == 0, "%d bytes are held", now.HeldBytes)
			r.require(now.BalanceBytes == int64(1<<20-p.up.bytes-p.down.bytes), "its balance is %d, after %d bytes", now.BalanceBytes, p.up.bytes+p.down.bytes)
			r.require((p.Sessions == 1) == c.announced, "it has had %d sessions", p.Sessions)
		})
	}
}
