package edge_test

import (
	"fmt"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// servedIntoACut returns a UE of a1, whose N3 has just lost 200 ms of packets from the network and from another UE. Its path is not down yet.
func (r *rig) servedIntoACut(terms admin.Subscriber) (p, sender *phone) {
	p, sender = r.switchOn(r.provisioned(1, terms)[0], r.a1), r.served(r.b1)
	p.Send(r.packet(sender, p.Address, sender.Address, 0, false))
	r.ping(p)
	for _, cut := range []bool{false, true} {
		r.wait(second)
		r.a1.dead = cut
		for range 10 {
			sender.Send(r.packet(p, sender.Address, p.Address, p.down.sent, false))
			r.trickle(p, 20*ms)
		}
	}
	p.up.bytes, sender.up.bytes = 2*88, 10*88
	return p, sender
}

// Bug 892.
func TestDownlinkThatIsLostJustBeforeAMoveOrARestartIsNotBilled(t *testing.T) {
	for name, then := range map[string]func(r *rig, p *phone){
		"a handover": func(r *rig, p *phone) {
			r.Await(2*second, "the UE is handed over", func() bool {
				r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
				return p.Handovers > 0
			})
		},
		"a fetch": func(r *rig, p *phone) {
			p.Camp(r.b1.GNB)
			r.sendUp(p, false)
		},
		"a rescue": func(r *rig, p *phone) {
			r.a.do(func() { r.a.Standby(r.Now(), r.b.id) })
			r.wait(20 * ms)
			r.cutOff(r.a.id)
			p.Camp(r.b1.GNB)
			r.sendUp(p, false)
			r.wait(5 * second)
			r.Drop = nil
		},
		"a kill": func(r *rig, _ *phone) { r.restart(0) },
		"two kills": func(r *rig, _ *phone) {
			r.restart(50 * ms)
			r.restart(0)
		},
		"a stop": func(r *rig, _ *phone) {
			for range 3 {
				r.a.do(func() { r.a.Stop(r.Now(), true) })
				r.wait(100 * ms)
			}
			r.restart(0)
		},
	} {
		for _, terms := range []admin.Subscriber{{}, {Prepaid: true, BalanceBytes: 1 << 20}} {
			t.Run(fmt.Sprintf("%s, prepaid %v", name, terms.Prepaid), func(t *testing.T) {
				r := newRig(t, federation.Access{}, nil)
				p, _ := r.servedIntoACut(terms)
				then(r, p)
				r.wait(15 * second)
				r.requireUnbroken(p)
				r.requireExactBills()
			})
		}
	}
}

// Bug 1481.
func TestAnEdgeThatDiesWithItsMachineLeavesAtMost600msUnbilled(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sendDown(p, p.Address, false)
	r.Await(second, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
	r.wait(550 * ms)
	r.a.turnAt = r.Now().Add(60 * ms) // its last turn is late
	r.wait(55 * ms)
	r.killWithItsMachine(func() {})
	r.wait(15 * second)
	r.requireExactBills()
}

// Bug 1850. The stall begins before the request that follows the packet.
func TestAnEdgeThatHasStalledSoonReportsWhatItHadNotProven(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.sendDown(p, p.Address, false)
	r.Await(second, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
	r.a.turnAt = r.Now().Add(1500 * ms)
	r.wait(1510 * ms)
	r.killWithItsMachine(func() {})
	r.wait(15 * second)
	r.requireExactBills()
}

// Bug 1331. To the edge, answers that its own socket has dropped are like those of a gNB that is mute.
func TestACutIsNotBilledThoughTheEdgesSocketOverflowsMeanwhile(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.trickle(p, second)
	r.a1.dead = true
	r.trickle(p, 300*ms)
	r.a1.dead, r.a1.mute = false, true
	r.trickle(p, 100*ms)
	r.a1.mute = false
	r.download(p, second)
	billed, heard := r.finalBills()[p.IMSI][1], uint64(len(p.down.heard))*88
	r.require(billed <= heard && billed >= 190*88, "%d bytes are billed, for %d", billed, heard)
}
