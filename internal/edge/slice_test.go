package edge_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// sendUntilCommanded has a UE send to another on board, from before its handover is asked for until it is told to go.
func sendUntilCommanded(t *testing.T, terms admin.Subscriber, mostPackets int) (r *rig, p *phone, packets int) {
	r = newRig(t, federation.Access{}, nil)
	p, other := r.switchOn(r.provisioned(1, terms)[0], r.a1), r.served(r.a1)
	other.Send(r.packet(p, other.Address, p.Address, 0, false))
	r.sendLarge(p, other, other.Address, 1000)
	r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
	for ; packets < mostPackets && r.a1.Heard["HandoverCommand"] == 0; packets++ {
		r.sendLarge(p, other, other.Address, 1)
	}
	return r, p, packets
}

// cutOffAsItFreezes returns a prepaid UE whose target has gone on from the snapshot.
func cutOffAsItFreezes(t *testing.T, balance uint64) (*rig, *phone) {
	_, _, untilFrozen := sendUntilCommanded(t, admin.Subscriber{}, 1000)
	r, p, _ := sendUntilCommanded(t, admin.Subscriber{Prepaid: true, BalanceBytes: balance}, untilFrozen-3)
	r.cutOffWithCore()
	r.wait(4 * second)
	r.require(p.Handovers == 1, "the UE has not moved")
	return r, p
}

// requireSpentExactly has a UE send until it loses its session, with pauses for its home to end a reservation.
func (r *rig) requireSpentExactly(p *phone, balance uint64) {
	r.Helper()
	for range 3 {
		r.sendLarge(p, p, farEnd, int(balance/largeBytes))
		r.wait(20 * second)
	}
	left := r.atHome(p).BalanceBytes
	r.require(left >= 0 && left < largeBytes && !p.Address.IsValid(), "its balance is %d, and it is %v", left, p)
}

// Bug 1460. The cut outlasts the target's word to its source, so only the home can end the reservation.
func TestAUESpendsNoCreditTwiceIfItsSourceIsCutOffInAHandover(t *testing.T) {
	for _, balance := range []uint64{3 << 20, session.AmpleCreditBytes + 2<<20} {
		t.Run(fmt.Sprint(balance), func(t *testing.T) {
			r, p := cutOffAsItFreezes(t, balance)
			r.sendLarge(p, p, farEnd, int(balance/largeBytes))
			r.wait(60 * second)
			r.require(len(p.up.heard) > 0 && p.Address.IsValid(), "it could send %d packets, and is %v", len(p.up.heard), p)
			r.Drop = nil
			r.wait(20 * second)
			r.requireSpentExactly(p, balance)
		})
	}
}

// Bug 4016.
func TestASilentSourcesSliceIsShownAsHeld(t *testing.T) {
	const balance = 3 << 20
	r, p := cutOffAsItFreezes(t, balance)
	r.wait(15 * second)
	shown := r.atHome(p)
	r.sendLarge(p, p, farEnd, balance/largeBytes)
	r.wait(second)
	unspent := shown.BalanceBytes - int64(shown.HeldBytes) - int64(len(p.up.heard))*largeBytes
	r.require(shown.HeldBytes > 0 && 0 <= unspent && unspent < largeBytes, "%d bytes of %d are held, and it could send %d packets", shown.HeldBytes, shown.BalanceBytes, len(p.up.heard))
	r.Drop = nil
	r.wait(40 * second)
	r.require(r.atHome(p).HeldBytes == 0, "%d bytes are still held", r.atHome(p).HeldBytes)
}

func TestASliceComesBackAsSoonAsTheSourceIsHeard(t *testing.T) {
	const balance, packets = 3 << 20, 1500 // nearly all that is left
	r, p := cutOffAsItFreezes(t, balance)
	r.Drop = nil
	r.wait(4 * second)
	r.sendLarge(p, p, farEnd, packets)
	r.wait(second)
	r.require(len(p.up.heard) == packets, "it could send %d packets", len(p.up.heard))
	r.requireSpentExactly(p, balance)
}

// sendDownFast has the far end send a UE small packets, at one a millisecond.
func (r *rig) sendDownFast(p *phone, packets int) {
	for i := 0; i < packets && p.Address.IsValid(); i++ {
		r.sendDown(p, p.Address, false)
		r.wait(ms)
	}
}

// cutOffInADownload returns a prepaid UE whose source edge has been cut off, from its own core too, with downlink that it has not reported.
func cutOffInADownload(t *testing.T, balance uint64) (*rig, *phone) {
	untilCommanded := func(terms admin.Subscriber, most int) (r *rig, p *phone, packets int) {
		r = newRigOfThree(t)
		p = r.switchOn(r.provisioned(1, terms)[0], r.a1)
		r.ping(p)
		r.sendDownFast(p, 1000)
		r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
		for ; packets < most && r.a1.Heard["HandoverCommand"] == 0; packets++ {
			r.sendDownFast(p, 1)
		}
		return r, p, packets
	}
	_, _, untilFrozen := untilCommanded(admin.Subscriber{}, 1000)
	r, p, _ := untilCommanded(admin.Subscriber{Prepaid: true, BalanceBytes: balance}, untilFrozen-3)
	r.cutOff(r.a.id)
	r.wait(4 * second)
	r.require(p.Handovers == 1, "the UE has not moved")
	return r, p
}

// spendForAMinute has a UE send all that it may, and returns how much its home has left.
func (r *rig) spendForAMinute(p *phone, balance uint64) int64 {
	for range 3 {
		r.sendLarge(p, p, farEnd, int(balance/largeBytes))
		r.wait(20 * second)
	}
	return r.atHome(p).BalanceBytes
}

// Bug 2055. What the source may have is held back, and no more: a second of downlink.
func TestAUESpendsNoCreditTwiceIfItsSourceIsCutOffFromItsOwnCoreToo(t *testing.T) {
	const balance, aSecond = 1 << 20, 1000 * 88
	for name, then := range map[string]func(r *rig, p *phone){
		"it returns": func(r *rig, p *phone) {
			before := r.atHome(p).BalanceBytes
			r.Drop = nil
			r.wait(20 * second)
			r.require(r.atHome(p).BalanceBytes < before, "the source had no counts")
		},
		"it returns with no memory": func(r *rig, _ *phone) { r.killWithItsMachine(func() { r.Drop = nil }) },
		"it is retired":             func(r *rig, _ *phone) { r.retire(r.a) },
	} {
		t.Run(name, func(t *testing.T) {
			r, p := cutOffInADownload(t, balance)
			left := r.spendForAMinute(p, balance)
			r.require(left > largeBytes && left < aSecond, "its balance is %d", left)
			then(r, p)
			r.spendForAMinute(p, aSecond)
			r.requireSpentExactly(p, aSecond)
		})
	}
}

// Bug 2055. The source's core is heard for a few seconds, and has gone again when the UE needs the credit.
func TestASilentSourcesSliceComesBackThoughACoreIsAway(t *testing.T) {
	const balance, aSecond = 1 << 20, 1000 * 88
	r, p := cutOffInADownload(t, balance)
	edge, core := r.addressesOfA()
	r.wait(4 * second)
	r.Drop = func(from, to netip.AddrPort) bool { return from == edge || to == edge || from == core || to == core }
	left := r.spendForAMinute(p, balance)
	r.require(left > 0 && left < aSecond, "its balance is %d", left)
}

func TestAUEThatSpendsMoreThanItsSliceGoesOnlyOnceItsTargetKnows(t *testing.T) {
	_, _, untilFrozen := sendUntilCommanded(t, admin.Subscriber{}, 1000)
	const balance = 1006 * largeBytes
	r, p, _ := sendUntilCommanded(t, admin.Subscriber{Prepaid: true, BalanceBytes: balance}, untilFrozen-3)
	r.cutOffWithCore()
	r.wait(4 * second)
	r.sendLarge(p, p, farEnd, 10)
	r.Drop = nil
	r.wait(30 * second)
	r.requireSpentExactly(p, 10*largeBytes)
}

func TestAUEThatPassesItsSliceWhileItWaitsForItsTurnIsGivenAnother(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p, q := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1000 * largeBytes})[0], r.a1), r.served(r.a1)
	hangUp := r.converse(p, q)
	r.announce(r.a, r.b, 0, 2*second, 20*second)
	r.wait(2 * second)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.wait(200 * ms)
	r.sendLarge(p, p, farEnd, 600)
	hangUp()
	r.Await(4*second, "it is told to go", func() bool { return r.a1.Heard["HandoverCommand"] == 1 })
	r.cutOffWithCore()
	r.wait(2 * second)
	r.require(r.b.proxyCount("edge_last_states_missed") == 1, "the last state has come")
	r.sendLarge(p, p, farEnd, 1000)
	r.Drop = nil
	r.wait(20 * second)
	r.spendForAMinute(p, 400*largeBytes)
	r.requireSpentExactly(p, 40*largeBytes)
}

// retire marks an edge in the nodes' file, as `baton apply` does.
func (r *rig) retire(s *site) {
	file := r.file.Clone()
	file.Cores[s.id.Core()-1].Shards[0].Nodes[0].Retire = true
	r.Revise(file)
}

// Bug 2055. The old edge has downlink that it has not reported. The UE spends all that it may before that edge returns.
func TestAUESpendsNoCreditTwiceHoweverLongItsOldEdgeIsCutOff(t *testing.T) {
	const balance = 1 << 20
	cutOffInACall := func(t *testing.T) (*rig, *phone) {
		r := newRig(t, federation.Access{}, nil)
		p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: balance})[0], r.a1)
		r.announce(r.a, r.b, 0, time.Minute, 10*second)
		r.ping(p)
		r.sendDownFast(p, 5050)
		r.cutOff(r.a.id)
		return r, p
	}
	restart := func(r *rig, p *phone) {
		p.LosePower()
		p.SwitchOn(r.b1.GNB)
		r.Await(time.Minute, "it is served", p.Serving)
	}
	for name, c := range map[string]struct {
		leave func(t *testing.T) (*rig, *phone)
		cut   time.Duration
	}{
		"in a handover": {func(t *testing.T) (*rig, *phone) { return cutOffInADownload(t, balance) }, 65 * time.Minute},
		"in a handover, and the session ends": {func(t *testing.T) (*rig, *phone) {
			r, p := cutOffInADownload(t, balance)
			p.Deregister(false)
			r.wait(second)
			restart(r, p)
			return r, p
		}, time.Minute},
		"in a handover, and the session ends after five more": {func(t *testing.T) (*rig, *phone) {
			r, p := cutOffInADownload(t, balance)
			for i := range 5 {
				r.handOver(p, []*cell{r.c1, r.b1}[i%2])
				r.trickle(p, 3*second)
			}
			p.Deregister(false)
			r.wait(second)
			restart(r, p)
			return r, p
		}, time.Minute},
		"the UE is rescued": {func(t *testing.T) (*rig, *phone) {
			r, p := cutOffInACall(t)
			p.Camp(r.b1.GNB)
			r.sendUp(p, false)
			return r, p
		}, 12 * time.Minute},
		"it registers afresh": {func(t *testing.T) (*rig, *phone) {
			r, p := cutOffInACall(t)
			restart(r, p)
			return r, p
		}, 12 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, p := c.leave(t)
			r.wait(c.cut)
			before := r.spendForAMinute(p, balance)
			r.Drop = nil
			r.wait(time.Minute)
			home := r.atHome(p)
			r.require(home.BalanceBytes >= 0 && home.BalanceBytes < before && home.HeldBytes == 0, "its balance goes from %d to %d, with %d held", before, home.BalanceBytes, home.HeldBytes)
		})
	}
}
