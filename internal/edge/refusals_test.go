package edge_test

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// Bug 792. The gNB reads N3 300 ms late, and N2 at once.
func TestPacketsThatAGNBRefusesAreNotBilled(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, p *phone){
		"the UE is handed over": func(r *rig, p *phone) { r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes) },
		"within its edge":       func(r *rig, p *phone) { r.a1.HandOver(p.UE, r.a2.GNB, nr.Completes) },
		"it goes idle":          func(r *rig, p *phone) { r.a1.Release(p.UE) },
		"its tunnel is lost":    func(r *rig, p *phone) { r.a1.LoseTunnel(p.UE) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.a1.Forwards = false
			p, other := r.served(r.a1), r.served(r.a1)
			r.download(p, second)
			r.ping(other)
			r.wait(second)
			r.a1.wakesAt = r.Now().Add(300 * ms)
			r.sendDown(other, other.Address, false)
			r.trickle(p, 100*ms)
			r.wait(50 * ms)
			meanwhile(r, p)
			r.wait(2 * second)
			r.require(len(p.down.heard) == p.down.sent-10, "%d of %d packets arrive", len(p.down.heard), p.down.sent)
			r.ping(p)
			r.require(p.down.bytes == uint64(len(p.down.heard))*88, "the gNB has not refused them")
			r.requireExactBills()
		})
	}
}

// refusedInATakeover returns a UE whose gNB refuses its last ten packets, 100 ms from now. The edge has just been killed.
func (r *rig) refusedInATakeover(meanwhile func(p *phone)) *phone {
	for range 40 { // a successor restores these first
		r.served(r.a1)
	}
	p := r.served(r.a1)
	r.download(p, second)
	r.wait(second)
	r.a1.wakesAt = r.Now().Add(250 * ms)
	r.trickle(p, 100*ms)
	r.wait(30 * ms)
	meanwhile(p)
	r.wait(20 * ms)
	r.a.kill()
	return p
}

// Bug 2208.
func TestPacketsWhoseRefusalReachesASuccessorAreNotBilled(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, p *phone){
		"the connection is closed":  func(r *rig, _ *phone) { r.a1.Reset() },
		"it has yet to be restored": func(r *rig, p *phone) { r.a1.LoseTunnel(p.UE) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			p := r.refusedInATakeover(func(p *phone) { meanwhile(r, p) })
			r.wait(100 * ms)
			r.a.resume()
			r.wait(2 * second)
			r.require(len(p.refusedAt) == 10, "the gNB has refused %d packets", len(p.refusedAt))
			r.requireExactBills()
		})
	}
}

// Bug 2682.
func TestPacketsAreNotBilledThatAGNBRefusesOnceItsAssociationHasEndedWithTheLastProcess(t *testing.T) {
	for _, released := range []bool{false, true} {
		r := newRig(t, federation.Access{}, nil)
		p := r.refusedInATakeover(func(p *phone) {
			if released {
				r.a1.deaf = true
				p.Deregister(true)
			}
		})
		r.wait(90 * ms)
		r.a.start()
		r.a1.deaf = false
		r.a1.connect()
		r.wait(2 * second)
		r.require(len(p.refusedAt) == 10, "the gNB has refused %d packets", len(p.refusedAt))
		r.requireExactBills()
	}
}

// Bug 3144. The answers are lost with the refusals, and the successor waits for those.
func TestPacketsAreNotBilledThoughNoEdgeHearsTheirRefusal(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.refusedInATakeover(func(*phone) { r.a1.Reset() })
	r.wait(200 * ms)
	r.a.resume()
	r.wait(2 * second)
	r.require(len(p.refusedAt) == 10, "the gNB has refused %d packets", len(p.refusedAt))
	r.requireExactBills()
}
