package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// After any loss or restart, an edge and its core come to agree on each UE's session.
func TestAnEdgeAndItsCoreComeToAgree(t *testing.T) { play(t, coreStories, federation.Access{}, nil) }

// cutFromCore loses all between edge a and its core, until Drop is cleared. The mesh may find a way round, and the radio has none.
func (r *rig) cutFromCore() {
	edge, core := r.Topology.Node(r.a.id).Address, r.Topology.Node(r.Topology.CoreOfEdge(r.a.id).Shard(0).Node(0)).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == edge && to == core || from == core && to == edge }
}

func (r *rig) awaitNoSession(p *phone) {
	r.Helper()
	r.Await(10*second, "the home ends the session", func() bool {
		r.wait(100 * ms)
		return r.atHome(p).Session.ID == 0
	})
}

// requireStream sends a UE 2 MB, which is twice what it takes from strangers, and demands that all arrives.
func (r *rig) requireStream(p *phone) {
	r.Helper()
	for range 240 {
		for range 100 {
			r.sendDown(p, p.Address, false)
		}
		r.wait(20 * ms)
	}
	r.wait(second)
	r.require(len(p.down.heard) == p.down.sent, "%d of %d packets came", len(p.down.heard), p.down.sent)
}

func missedDuring(cut time.Duration) func(*rig) {
	return func(r *rig) {
		barred, deleted, untouched := r.served(r.a1), r.served(r.a1), r.served(r.a1)
		r.sleep(barred)
		r.wait(4 * second)
		r.cutFromCore()
		r.change(barred, admin.Change{Action: admin.Bar})
		r.change(deleted, admin.Change{Action: admin.Delete})
		r.wait(cut)
		r.Drop = nil
		r.Await(2*second, "the UE is told of its bar", func() bool { return !barred.Registered() })
		r.Await(8*second, "the UE is told of its session's end", func() bool { return !deleted.Registered() })
		r.ping(untouched)
		r.requireUnbroken(untouched)
	}
}

var coreStories = []story{
	{"a UE deregisters during a cut", func(r *rig) {
		served, searching := r.served(r.a1), r.served(r.a1)
		r.cutFromCore()
		served.Deregister(false)
		r.sendUp(searching, false)
		r.wait(8 * second)
		searching.Deregister(false)
		r.wait(20 * second)
		r.Drop = nil
		r.awaitNoSession(served)
		r.awaitNoSession(searching)
	}},
	{"and its edge restarts before the cut ends", func(r *rig) {
		p := r.served(r.a1)
		r.cutFromCore()
		p.Deregister(false)
		r.wait(5 * second)
		r.restart(100 * ms)
		r.restart(100 * ms)
		r.Drop = nil
		r.awaitNoSession(p)
	}},
	{"or it registers at another edge meanwhile, and keeps that session", func(r *rig) {
		p := r.served(r.a1)
		r.cutFromCore()
		p.Deregister(false)
		r.wait(5 * second)
		r.switchOn(p, r.b1)
		r.Drop = nil
		r.wait(10 * second)
		r.ping(p)
		r.require(p.Sessions == 2, "it has had %d sessions", p.Sessions)
	}},
	{"silent UEs are told what came during a long cut", missedDuring(15 * second)},
	{"and during a short one", missedDuring(300 * ms)},
	{"so is one whose own packet is answered first", func(r *rig) {
		p := r.served(r.a1)
		r.ping(p)
		r.wait(5 * second)
		r.cutFromCore()
		r.setRate(p, "fast", 50e6)
		r.wait(15 * second)
		r.Drop = nil
		r.wait(250 * ms)
		r.sendUp(p, false)
		r.awaitRate(p, 50e6)
	}},
	{"a stream that a UE has asked for outlasts a restart", func(r *rig) {
		p := r.served(r.a1)
		r.download(p, 30*ms)
		r.ping(p)
		r.restart(100 * ms)
		r.requireStream(p)
	}},
	{"a handover straight back loses no downlink", func(r *rig) {
		p := r.served(r.a1)
		r.ping(p)
		over := false
		var next func()
		next = func() {
			if !over {
				r.sendDown(p, p.Address, false)
				r.After(ms, next)
			}
		}
		next()
		for i := range 12 {
			for _, to := range []*cell{r.b1, r.a1} {
				r.Await(5*second, "the UE arrives", func() bool {
					if p.Cell() != to.GNB {
						p.Cell().HandOver(p.UE, to.GNB, nr.Completes) // again, if it has been refused
					}
					return p.Cell() == to.GNB
				})
				r.wait(r.network.Radio + time.Duration(i)*ms/2) // from Handover Notify on
			}
			r.wait(second)
		}
		over = true
		r.wait(second)
		r.require(len(r.onN3) == p.down.sent, "%d of %d packets were sent to a gNB", len(r.onN3), p.down.sent)
	}},
}
