package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// After any loss or restart, a UE can be reached and has its plan's rate, or knows that it is not registered.
func TestAnEdgeAndItsUEsComeToAgree(t *testing.T) { play(t, ueStories, federation.Access{}, nil) }

// reach demands that a packet gets to a UE that sends nothing.
func (r *rig) reach(p *phone, within time.Duration) {
	r.Helper()
	heard := len(p.down.heard)
	r.sendDown(p, p.Address, false)
	r.Await(within, "a packet for the UE arrives", func() bool { return len(p.down.heard) > heard })
}

func (r *rig) setRate(p *phone, name string, bitsPerS uint64) {
	r.setPlan(p, name, session.Service{Voice: true, Data: true, RateBitsPerS: bitsPerS})
}

func (r *rig) awaitRate(p *phone, bitsPerS uint64) {
	r.Helper()
	r.Await(2*second, "the UE has its plan's rate", func() bool { return p.BitsPerS == bitsPerS+n2.MaxVoiceBitsPerS })
}

func (r *rig) outOfCover(p *phone) { p.Camp(r.newCell(r.a, 9, r.a1.address, r.network).GNB) }

var ueStories = []story{
	{"a restart at any step of a handover between the edge's own gNBs", func(r *rig) {
		p := r.served(r.a1)
		for i := range time.Duration(40) {
			to := map[*nr.GNB]*cell{r.a1.GNB: r.a2, r.a2.GNB: r.a1}[p.Cell()]
			r.require(p.Cell().HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
			r.wait(i * ms)
			r.restart(100 * ms)
			r.wait(100 * ms)
			p.Cell().Cancel(p.UE) // its gNB's own timer would
			r.reach(p, second)
			r.wait(second)
			r.require(r.a1.Connections()+r.a2.Connections() == 1, "after %d ms, a gNB keeps a context that the edge has lost", i)
		}
		r.requireUnbroken(p)
		r.wait(5 * second) // for releases of contexts that the gNBs no longer had
	}},
	{"a release is lost with an association that takes 10 s to end", func(r *rig) {
		p := r.served(r.a1)
		r.a1.deaf = true
		r.a1.Release(p.UE)
		r.wait(10 * second)
		r.a1.deaf = false
		r.a1.connect()
		r.wait(100 * ms)
		r.reach(p, second)
	}},
	{"or with a restart", func(r *rig) {
		p := r.served(r.a1)
		r.a1.deaf = true
		r.a1.Release(p.UE)
		r.wait(10 * ms)
		r.a1.deaf = false
		r.a.kill()
		r.a.start()
		r.a1.connect()
		r.wait(100 * ms)
		r.reach(p, second)
	}},
	{"the edge has given up a gNB's connections, and the gNB has not", func(r *rig) {
		p := r.served(r.a1)
		r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
		r.wait(11 * second)
		r.a1.connect()
		r.wait(100 * ms)
		r.reach(p, second)
	}},
	{"the edge restarts at another N3 address", func(r *rig) {
		p := r.served(r.a1)
		r.cells[r.a.n3] = &cell{dead: true}
		r.a.n3 = dns.Next()
		r.Topology.EdgeOf(r.a.id).N3 = netip.AddrPortFrom(r.a.n3, federation.GTPPort)
		r.restart(100 * ms)
		r.wait(100 * ms)
		r.ping(p)
	}},
	{"a new rate crosses an Xn handover", func(r *rig) {
		p := r.served(r.a1)
		r.a1.hearsAt = r.Now().Add(300 * ms)
		r.setRate(p, "fast", 50e6)
		r.wait(50 * ms)
		r.require(r.a1.HandOverXn(p.UE, r.a2.GNB), "the UE cannot be handed over")
		r.awaitRate(p, 50e6)
		r.require(r.a2.Heard["PDUSessionResourceModifyRequest"] == 1, "the new gNB has not been told")
		r.wait(second)
	}},
	{"or is lost with an association", func(r *rig) {
		p := r.served(r.a1)
		r.a1.deaf = true
		r.setRate(p, "fast", 50e6)
		r.wait(second)
		r.a1.deaf = false
		r.a1.connect()
		r.wait(10 * ms)
		r.ping(p)
		r.awaitRate(p, 50e6)
	}},
	{"or is never answered on one connection", func(r *rig) {
		p := r.served(r.a1)
		r.a1.deaf = true
		r.setRate(p, "fast", 50e6)
		r.wait(time.Minute)
		r.a1.deaf = false
		r.sleep(p)
		r.ping(p)
		r.awaitRate(p, 50e6)
	}},
	{"or is taken with no answer, and then undone", func(r *rig) {
		p := r.served(r.a1)
		r.setRate(p, "fast", 50e6)
		r.wait(second)
		r.a1.hearsAt = r.Now().Add(300 * ms)
		r.setRate(p, "slow", 1e6)
		r.awaitRate(p, 1e6)
		r.a1.Reset()
		r.setRate(p, "fast", 50e6)
		r.wait(second)
		r.ping(p)
		r.awaitRate(p, 50e6)
	}},
	{"or comes during a call for which the gNB has no room", func(r *rig) {
		p := r.served(r.a1)
		r.a1.Full = true
		defer r.call(p)()
		r.wait(second)
		r.setRate(p, "fast", 50e6)
		r.awaitRate(p, 50e6)
	}},
	{"a UE is told that its gNB has given up its voice flow", func(r *rig) {
		p := r.served(r.a1)
		defer r.call(p)()
		r.wait(second)
		r.require(p.HasVoiceFlow, "it has none")
		r.a1.DropVoiceFlow(p.UE)
		r.wait(second)
		r.require(!p.HasVoiceFlow, "it keeps the flow")
		r.handOver(p, r.a2)
		r.require(p.HasVoiceFlow, "its next gNB is not asked for one")
	}},
	{"a UE is paged on time while its idle move keeps failing", func(r *rig) {
		p := r.sleepers(1, 7)[0]
		r.b.kill()
		r.announce(r.a, r.b, 7, 0, 4*second)
		p.Camp(r.a2.GNB)
		r.wait(5 * second)
		r.reach(p, 2500*ms)
		r.b.start()
		r.wait(time.Minute)
	}},
	{"a barred UE that has travelled keeps its address until it is told", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		p.Camp(r.b1.GNB)
		r.change(p, admin.Change{Action: admin.Bar})
		r.wait(second)
		r.require(r.atHome(p).Session.ID != 0, "its session has ended, and it has not been told")
		r.Await(2*second, "it is told", func() bool { return p.MMCause == ie.Cause5GMM_5GSSvcNotAllowed })
		r.change(p, admin.Change{Action: admin.Unbar})
		r.wait(second)
		r.ping(r.switchOn(p, r.b1))
		r.Await(15*second, "its next registration ends the old session", func() bool { return r.a.Status().Registered == 0 })
	}},
	{"one that has lost its radio unnoticed is paged to be told", func(r *rig) {
		p := r.served(r.a1)
		p.Camp(r.a2.GNB)
		r.change(p, admin.Change{Action: admin.Bar})
		r.awaitDismissal(p, 33*second)
	}},
	{"one that is unbarred before it could be told is not told", func(r *rig) {
		p := r.served(r.a1)
		r.a1.deaf = true
		r.change(p, admin.Change{Action: admin.Bar})
		r.wait(second)
		r.change(p, admin.Change{Action: admin.Unbar})
		r.wait(second)
		r.a1.deaf = false
		r.a1.connect()
		r.wait(time.Minute)
		r.requireUnbroken(p)
		r.ping(p)
	}},
	{"one that is out of cover keeps it through a restart, and through its bar", func(r *rig) {
		unbarred, barred := r.served(r.a1), r.served(r.a1)
		for _, p := range []*phone{unbarred, barred} {
			r.sleep(p)
			r.outOfCover(p)
			r.change(p, admin.Change{Action: admin.Bar})
		}
		r.wait(20 * second)
		r.restart(100 * ms)
		r.wait(20 * second)
		r.change(unbarred, admin.Change{Action: admin.Unbar})
		r.wait(second)
		unbarred.Camp(r.a1.GNB)
		r.reach(unbarred, second)
		barred.Camp(r.a1.GNB)
		r.sendUp(barred, false)
		r.awaitDismissal(barred, second)
		r.require(len(barred.up.heard) == 0, "its packet has passed")
	}},
}

// awaitDismissal demands that a UE is deregistered in time, and is given 5GMM #7 then or at the registration that it tries a second later.
func (r *rig) awaitDismissal(p *phone, limit time.Duration) {
	r.Helper()
	r.Await(limit, "it is deregistered", func() bool { return !p.Registered() })
	r.Await(1200*ms, "it is refused", func() bool { return p.MMCause == ie.Cause5GMM_5GSSvcNotAllowed })
}
