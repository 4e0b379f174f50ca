package edge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/free5gc/ngap/ie"

	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// hear is the longest silence that a handover may cause here, with 20 ms between frames and 20 ms to retune.
const hear = 70 * ms

func (r *rig) handOver(p *phone, to *cell) {
	r.Helper()
	before := p.Handovers
	r.require(p.Cell().HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
	r.Await(second, "the UE reaches the target", func() bool { return p.Handovers > before })
	r.wait(203 * ms) // so that the next meets the frames at another point
}

func (r *rig) failedHandover(p *phone, to *cell, limit time.Duration) {
	r.Helper()
	from := p.Cell()
	before := from.Heard["HandoverPreparationFailure"]
	r.require(from.HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
	r.Await(limit, "the handover fails", func() bool { return from.Heard["HandoverPreparationFailure"] > before })
}

// backAndForth hands a call from a1 to another gNB and back, more often than the chain of keys has numbers.
func backAndForth(other func(*rig) *cell, forwards, direct bool) func(*rig) {
	return func(r *rig) {
		there := other(r)
		r.a1.Forwards, r.a1.Direct, there.Forwards, there.Direct = forwards, direct, forwards, direct
		p := r.served(r.a1)
		address, hangUp := p.Address, r.call(p)
		r.wait(200 * ms)
		for range 5 {
			r.handOver(p, there)
			r.handOver(p, r.a1)
		}
		hangUp()
		r.requireWhole(p, hear)
		r.require(p.Address == address && p.Registrations == 1 && p.HasVoiceFlow, "it has %v, after %d registrations", p.Address, p.Registrations)
		r.require(there.Heard["DownlinkRANStatusTransfer"] == 5 && there.Heard["EndMarker"] >= 5, "the other gNB heard %v", there.Heard)
		if there.site != r.a {
			r.require(r.atHome(p).Epoch >= 11, "the core is at epoch %d", r.atHome(p).Epoch)
		}
		r.sleep(p) // NAS has come along too
		r.ping(p)
		r.requireExactBills()
	}
}

// One plane has several satellites, and a ground core is the home of its own UEs.
func TestHandoversToAnEdgeOfTheSameCoreAndToTheGround(t *testing.T) {
	for _, core := range []session.NodeID{federationtest.Plane, federationtest.Ground} {
		r := newRigWith(t, federation.Access{}, nil, core.Core())
		backAndForth(otherEdge, true, false)(r)
		r.requireNoLeak()
	}
}

func otherEdge(r *rig) *cell { return r.b1 }
func sameEdge(r *rig) *cell  { return r.a2 }

// both plays a story with a target at another edge, and with one at the same.
func both(name string, play func(r *rig, there *cell)) []story {
	return []story{
		{name + ", between edges", func(r *rig) { play(r, r.b1) }},
		{name + ", within one", func(r *rig) { play(r, r.a2) }},
	}
}

var handoverStories = slices.Concat(
	[]story{
		{"between cores, with no forwarding", backAndForth(otherEdge, false, false)},
		{"between cores, forwarding through the edges", backAndForth(otherEdge, true, false)},
		{"between cores, forwarding directly", backAndForth(otherEdge, true, true)},
		{"within an edge, with no forwarding", backAndForth(sameEdge, false, false)},
		{"within an edge, forwarding through it", backAndForth(sameEdge, true, false)},
		{"over Xn", func(r *rig) {
			p := r.served(r.a1)
			hangUp := r.call(p)
			for i := range 10 {
				r.require(p.Cell().HandOverXn(p.UE, []*cell{r.a2, r.a1}[i%2].GNB), "the UE cannot be handed over")
				r.wait(203 * ms)
			}
			r.handOver(p, r.b1)
			hangUp()
			r.requireWhole(p, hear)
			r.require(r.a.count(edge.PathSwitches) == 10, "%d paths were switched", r.a.count(edge.PathSwitches))
			r.requireExactBills()
		}},
		{"Xn to another edge's gNB is refused", func(r *rig) {
			p := r.served(r.a1)
			r.a1.HandOverXn(p.UE, r.b1.GNB)
			r.Await(second, "the switch fails", func() bool { return r.b1.Heard["PathSwitchRequestFailure"] == 1 })
			p.Camp(r.a1.GNB)
			r.ping(p)
		}},
		{"a target that no edge lists", func(r *rig) {
			p := r.served(r.a1)
			r.failedHandover(p, r.newCell(r.b, 77, r.b1.address, r.network), second)
			r.require(refusedFor(r.a1, ie.CauseRadioNetwork{Value: ie.CauseRadioNetworkPresentUnknownTargetID}), "the cause is %+v", r.a1.Refusal)
			r.ping(p)
		}},
		{"a target edge that is cut off", func(r *rig) {
			p := r.served(r.a1)
			hangUp := r.call(p)
			r.cutOff(r.b.id)
			r.failedHandover(p, r.b1, 6*second)
			r.Drop = nil
			r.wait(5 * second)
			r.handOver(p, r.b1)
			hangUp()
			r.requireWhole(p, hear)
		}},
		{"a crowd moves at once", func(r *rig) {
			crowd := r.provisioned(100, admin.Subscriber{})
			for _, p := range crowd {
				p.SwitchOn(r.a1.GNB)
			}
			r.Await(5*second, "all are served", func() bool { return r.a.Status().Sessions == len(crowd) })
			r.wait(second)
			var hangUps []func()
			for _, p := range crowd {
				hangUps = append(hangUps, r.call(p))
			}
			r.wait(100 * ms)
			for _, p := range crowd {
				r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
			}
			r.wait(500 * ms)
			for _, hangUp := range hangUps {
				hangUp()
			}
			r.wait(second)
			for _, p := range crowd {
				r.requireHeard(p, hear)
			}
			r.require(r.b.count(edge.HandoversIn) == 100 && r.a.Holds() == "", "%d have moved, and the source holds %s", r.b.count(edge.HandoversIn), r.a.Holds())
			r.requireExactBills()
		}},
	},
	both("uplink that the source sends after its release", func(r *rig, there *cell) {
		p := r.served(r.a1)
		late := nr.Uplink(p.Tunnel(), 1, r.packet(p, p.Address, farEnd, 0, false))
		r.handOver(p, there)
		r.require(r.a1.Connections() == 0, "the source has not been released")
		for range 2 {
			r.carry(r.a1.address, r.a.n3, late)
			r.wait(second)
			r.require(len(p.up.heard) == 1, "it came %d times", len(p.up.heard))
		}
	}),
	both("a target with no room, many times over", func(r *rig, there *cell) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		there.Full = true
		for range 9 {
			r.failedHandover(p, there, second)
		}
		r.require(refusedFor(r.a1, ie.CauseRadioNetwork{Value: ie.CauseRadioNetworkPresentNoRadioResourcesAvailableInTargetCell}), "the cause is %+v", r.a1.Refusal)
		there.Full = false
		r.handOver(p, there) // the UE checks its key
		hangUp()
		r.requireWhole(p, hear)
	}),
	both("a target that does not answer, or is down", func(r *rig, there *cell) {
		p := r.served(r.a1)
		there.deaf = true
		r.failedHandover(p, there, 6*second)
		r.wait(100 * ms)
		there.site.AssociationDown(r.Now(), there.link)
		r.failedHandover(p, there, second)
		r.ping(p)
	}),
	both("a cancel at every moment", func(r *rig, there *cell) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		for wait := range 25 {
			r.require(r.a1.HandOver(p.UE, there.GNB, nr.Cancels), "the UE cannot be handed over")
			r.wait(time.Duration(wait) * ms)
			r.a1.Cancel(p.UE)
			r.wait(100 * ms)
			r.require(there.Connections() == 0, "the target keeps a context")
		}
		r.require(r.a1.Heard["HandoverCancelAcknowledge"] == 25 && r.a1.Heard["HandoverCommand"] > 1, "the source heard %v", r.a1.Heard)
		r.handOver(p, there)
		hangUp()
		r.requireWhole(p, hear)
		r.requireExactBills()
	}),
	both("a UE that reaches nobody comes back", func(r *rig, there *cell) {
		p := r.served(r.a1)
		r.a1.HandOver(p.UE, there.GNB, nr.Vanishes)
		r.wait(200 * ms)
		r.ping(p)
		r.a1.HandOver(p.UE, there.GNB, nr.Vanishes)
		r.wait(200 * ms)
		r.sendDown(p, p.Address, false)
		r.Await(11*second, "it is paged", func() bool { return len(p.down.heard) == 2 })
		r.require(p.Sessions == 1 && there.Connections() == 0, "it lost its session, or the target keeps a context")
		r.requireExactBills()
	}),
	both("the source gNB is lost once the UE has gone", func(r *rig, there *cell) {
		p := r.served(r.a1)
		r.a1.HandOver(p.UE, there.GNB, nr.Completes)
		r.Await(second, "the UE has gone", func() bool { return !p.Serving() })
		r.a1.connect()
		r.Await(second, "it arrives", p.Serving)
		r.ping(p)
		r.requireExactBills()
	}),
	both("a bar at every moment", func(r *rig, there *cell) {
		for wait := range 12 {
			p := r.served(r.a1)
			r.After(time.Duration(wait)*4*ms, func() { r.a1.HandOver(p.UE, there.GNB, nr.Completes) })
			r.wait(20 * ms)
			edgetest.Ask(r.World, home, admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: p.IMSI, Action: admin.Bar}}})
			r.wait(second)
			r.sendUp(p, false)
			r.Await(4*second, "the UE is deregistered", func() bool { return !p.Registered() })
			r.wait(100 * ms)
			r.require(len(p.up.heard) == 0, "a barred UE's packet passes")
		}
	}),
)
