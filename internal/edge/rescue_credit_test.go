package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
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

// Bugs 4020 and 4197. Without their fixes these seeds overdrew, or could not spend their last credit.
func TestAUEThatIsRescuedAgainAndAgainSpendsJustItsCredit(t *testing.T) {
	for _, seed := range []uint64{5, 11, 14, 40, 44, 58, 75} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			r := newRig(t, federation.Access{}, nil)
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 300_000})[0], r.a1)
			r.announce(r.a, r.b, 0, time.Minute, 10*second)
			talk := func(d time.Duration) {
				for i := 0; i < int(d/(20*ms)) && p.Address.IsValid(); i++ {
					r.sendDown(p, p.Address, false)
					if i%3 == 0 {
						r.sendUp(p, false)
					}
					r.wait(20 * ms)
				}
			}
			some := func(s int) time.Duration { return time.Duration(random.IntN(s*1000)) * ms }
			talk(5*second + some(5))
			here, there, cellHere, cellThere := r.a, r.b, r.a1, r.b1
			for k := range 1 + random.IntN(3) {
				r.cutOff(here.id)
				talk(some(2))
				p.Camp(cellThere.GNB)
				talk(2*second + some(3))
				if random.IntN(4) > 0 {
					r.change(p, admin.Change{Action: admin.TopUp, Bytes: 20_000 + uint64(random.IntN(60_000)), Key: fmt.Sprint(k)})
				}
				talk(some(5))
				r.Drop = nil
				talk(2*second + some(8))
				here, there, cellHere, cellThere = there, here, cellThere, cellHere
			}
			talk(150 * second)
			r.wait(15 * second)
			home := r.atHome(p)
			r.require(home.BalanceBytes >= 0 && home.BalanceBytes-int64(home.HeldBytes) < largeBytes, "its balance ends at %d, with %d held, after %d sessions", home.BalanceBytes, home.HeldBytes, p.Sessions)
		})
	}
}

// Bug 4198.
func TestANewBalanceIsHeldAtASecondRescueWhileTheFirstIsUnsettled(t *testing.T) {
	const topUp = 1000
	r := newRigOfThree(t)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 200_000})[0], r.a1)
	r.change(p, admin.Change{Action: admin.AddBundle, Bytes: 10_000, Key: "bundle", ExpiresUnix: 1 << 33})
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	r.wait(5 * second)
	r.cutOffWithCore()
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(5 * second)
	r.change(p, admin.Change{Action: admin.SetBalance, Bytes: 300_000})
	r.announce(r.b, r.c1.site, 0, time.Minute, 10*second)
	r.wait(5 * second)
	first, rescuer := r.Drop, r.Topology.Node(r.b.id).Address
	itsCore := r.Topology.Node(r.Topology.CoreOfEdge(r.b.id).Shard(0).Node(0)).Address
	r.Drop = func(from, to netip.AddrPort) bool {
		return first(from, to) || (from == rescuer || from == itsCore) != (to == rescuer || to == itsCore)
	}
	p.Camp(r.c1.GNB)
	r.sendUp(p, false)
	r.wait(10 * second)
	r.require(r.atHome(p).Session.Owner == home, "it has not been rescued again: %v, %+v", p, r.atHome(p).Session)
	r.change(p, admin.Change{Action: admin.TopUp, Bytes: topUp, Key: "a"})
	account := r.atHome(p)
	usable := account.BalanceBytes - int64(account.HeldBytes)
	r.require(p.Sessions == 1 && usable == topUp, "it may use %d bytes, after %d sessions", usable, p.Sessions)
}

// Bug 4197. The other phone's count has the old edge's packets, of which the rescuer knows nothing.
func TestWhatARescuedUESendsToAPhoneInVainIsNotSpent(t *testing.T) {
	const balance = 100_000
	r := newRigOfThree(t)
	p, other := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: balance})[0], r.a1), r.served(r.c1)
	send := func(packets int) {
		for ; packets > 0 && p.Address.IsValid(); packets-- {
			p.Send(r.packet(other, p.Address, other.Address, other.down.sent, false))
			other.down.sent++
			r.wait(10 * ms)
		}
	}
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	send(1)
	r.wait(5 * second)
	send(200)
	r.wait(2 * second)
	r.cutOff(r.a.id)
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(2 * second)
	r.Drop = nil
	r.wait(30 * second)
	send(5)
	r.wait(3 * second)
	heard := len(other.down.heard)
	r.cutOff(r.c1.site.id)
	send(100)
	r.Drop = nil
	r.wait(5 * second)
	r.require(len(other.down.heard) < heard+50, "too few are lost")
	send(3000)
	r.wait(30 * second)
	home := r.atHome(p)
	r.require(p.Sessions == 1 && home.BalanceBytes >= 0 && home.BalanceBytes < 88, "its balance ends at %d, with %d held, after %d sessions", home.BalanceBytes, home.HeldBytes, p.Sessions)
}
