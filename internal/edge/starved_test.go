package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

func TestStarvedEdges(t *testing.T) { play(t, starvedStories, federation.Access{}, nil) }

// starve leaves an edge time only for packets and for what keeps a promise, until feed is called.
func (r *rig) starve(s *site) (feed func()) {
	s.Yield(true)
	s.full = true
	r.crowdInbox(s, 200) // more than its last turn had room for
	return func() {
		s.Yield(false)
		s.full = false
		s.wake()
	}
}

func (r *rig) crowdInbox(s *site, notes int) {
	other := map[*site]*site{r.a: r.b, r.b: r.a}[s]
	other.do(func() {
		for range notes {
			other.FirstProxy().Say(r.Now(), s.id, nil)
		}
	})
}

func (r *rig) awaitToldOfBar(p *phone, within time.Duration) {
	r.Helper()
	r.Await(within, "the UE has been told of its bar", func() bool { return !p.Registered() })
}

// askHeldEdge begins a UE's handover to edge b, whose packets wait too long for it to answer.
func (r *rig) askHeldEdge() *phone {
	p := r.served(r.a1)
	r.b.HoldRequests(true)
	r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
	r.wait(200 * ms)
	r.require(r.b1.Heard["HandoverRequest"] == 0, "the handover has begun")
	return p
}

var starvedStories = []story{
	{"a connected UE is told of its bar", func(r *rig) { // bug 2570
		p := r.served(r.a1)
		feed := r.starve(r.a)
		r.change(p, admin.Change{Action: admin.Bar})
		r.awaitToldOfBar(p, second)
		feed()
		r.wait(3 * second)
	}},
	{"so is one that is idle under another edge, which is starved too", func(r *rig) { // bug 2570
		p := r.sleepers(1, 7)[0]
		p.Camp(r.b1.GNB)
		feedA, feedB := r.starve(r.a), r.starve(r.b)
		r.wait(200 * ms)
		r.change(p, admin.Change{Action: admin.Bar})
		r.awaitToldOfBar(p, 2500*ms)
		feedA()
		feedB()
		r.wait(3 * second)
		r.change(p, admin.Change{Action: admin.Unbar})
		r.switchOn(p, r.a1)
		r.wait(3 * second)
	}},
	{"and one whose edge is taken over just after its bar", func(r *rig) { // bug 2570
		p := r.served(r.a1)
		r.change(p, admin.Change{Action: admin.Bar})
		r.wait(100 * ms)
		r.a.takeOver(50 * ms)
		feed := r.starve(r.a)
		r.awaitToldOfBar(p, second)
		feed()
		r.wait(3 * second)
	}},
	{"an answer that waits at its holder until that has drawn another challenge costs no session", func(r *rig) { // bugs 2261 and 2207
		p := r.sleepers(1, 7)[0]
		r.b1.hearsAt = r.Now().Add(2500 * ms)
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(500 * ms)
		feed := r.starve(r.a)
		r.wait(1700 * ms)
		r.crowdInbox(r.a, 1000) // between a repeated question and the answer
		r.wait(second)
		r.a.turnsEvery = 20 * ms
		feed()
		r.Await(3*second, "the UE is served", p.Serving)
		r.a.turnsEvery = 0
		r.requireUnbroken(p)
		r.ping(p)
		r.wait(3 * second)
	}},
	{"a UE that wakes under an edge with no copy of it outlasts a silence of its own edge", func(r *rig) { // bug 2525
		a, b := r.Topology.Node(r.a.id).Address, r.Topology.Node(r.b.id).Address
		r.Drop = func(from, to netip.AddrPort) bool { return from == b || to == b }
		p := r.sleepers(1, 7)[0]
		r.Drop = func(from, to netip.AddrPort) bool { return from == a || to == a }
		r.b.do(func() { r.b.FirstProxy().Say(r.Now(), r.a.id, nil) })
		r.Await(3*second, "that edge is out of reach", func() bool { return !r.b.Proxy().Mesh().Reachable(r.a.id) })
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(4 * second)
		r.Drop = nil
		r.Await(5*second, "the UE is served", p.Serving)
		r.requireUnbroken(p)
		r.ping(p)
		r.wait(3 * second)
	}},
	{"an answer that still waits in the edge's own socket is no evidence of loss", func(r *rig) { // bug 2260
		const behind = 900 * ms
		p := r.served(r.a1)
		r.download(p, 4*second)
		r.a1.filter = func() (time.Duration, bool) { return behind, true }
		r.download(p, 50*ms)
		for r.a.behindBy = 0; r.a.behindBy < behind; r.a.behindBy += 50 * ms {
			r.sendUp(p, false)
			r.wait(50 * ms)
		}
		r.a.behindBy, r.a1.filter = 0, nil
		r.require(r.a.count(edge.PathsLost) == 0, "the gNB has been taken for dead")
		r.wait(2 * second)
		r.requireExactBills()
	}},
	{"it is asked for no more handovers while many have waited 2 s", func(r *rig) { // bug 2571
		crowd := r.provisioned(200, admin.Subscriber{})
		for _, p := range crowd {
			p.SwitchOn(r.a1.GNB)
		}
		r.wait(2 * second)
		feed := r.starve(r.b)
		r.wait(100 * ms)
		for _, p := range crowd {
			r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
		}
		r.require(r.a.FirstProxy().TakesRequests(r.b.id, false), "UEs in no call are turned away too soon")
		r.wait(900 * ms)
		r.require(!r.a.FirstProxy().TakesRequests(r.b.id, false), "UEs in no call still queue in front of calls") // bug 2793
		r.wait(second)
		r.require(r.a.FirstProxy().TakesRequests(r.b.id, true), "it is given up too soon")
		r.wait(200 * ms)
		r.require(!r.a.FirstProxy().TakesRequests(r.b.id, true) && r.b.Waited(r.Now()) >= 2*second, "it is still asked, or does not know how late it is")
		feed()
		r.wait(3 * second)
		r.require(r.a.FirstProxy().TakesRequests(r.b.id, true), "it is not asked again")
	}},
	{"a request for a handover waits behind late packets, but only for a second", func(r *rig) { // bug 2574
		p := r.askHeldEdge()
		r.Await(second, "the UE reaches the target", func() bool { return p.Handovers > 0 })
		r.ping(p)
		r.wait(3 * second)
	}},
	{"one that waits outlives its edge", func(r *rig) {
		p := r.askHeldEdge()
		r.b.takeOver(50 * ms)
		r.Await(500*ms, "the UE reaches the target", func() bool { return p.Handovers > 0 })
		r.ping(p)
		r.wait(3 * second)
	}},
	{"one that has waited too long is refused, and the UE stays", func(r *rig) {
		p := r.askHeldEdge()
		feed := r.starve(r.b)
		r.wait(2400 * ms)
		feed()
		r.Await(200*ms, "the handover fails", func() bool { return r.a1.Heard["HandoverPreparationFailure"] > 0 })
		r.require(r.b1.Heard["HandoverRequest"] == 0, "the handover has begun")
		r.ping(p)
		r.b.HoldRequests(false)
		r.handOver(p, r.b1)
		r.wait(3 * second)
	}},
	{"one that is cancelled while it waits is never begun", func(r *rig) {
		p := r.askHeldEdge()
		r.a1.Cancel(p.UE)
		r.wait(3 * second)
		r.ping(p)
		r.require(r.b1.Heard["HandoverRequest"] == 0, "the handover has begun")
	}},
	{"a UE goes to another gNB and back twice before its edge has read of that", func(r *rig) { // bug 2572
		p := r.served(r.a1)
		r.a.kill()
		for _, to := range []*cell{r.a2, r.a1, r.a2} {
			r.require(p.Cell().HandOverXn(p.UE, to.GNB), "the UE cannot be handed over")
			r.wait(70 * ms)
		}
		r.a.resume()
		r.wait(second)
		r.reach(p, second)
	}},
}
