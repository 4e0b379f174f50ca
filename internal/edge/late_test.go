package edge_test

import (
	"testing"

	"baton/internal/base/udp"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// Bug 1483.
func TestAPacketThatWasKeptForAPageObeysTheNewPlan(t *testing.T) {
	for heard, service := range []session.Service{{Voice: true}, {Data: true}} {
		r := newRig(t, federation.Access{}, nil)
		edgetest.Ask(r.World, home, admin.PutPlan{Plan: admin.Plan{Name: "other", Service: service}})
		p := r.served(r.a1)
		r.sleep(p)
		r.outOfCover(p)
		r.sendDown(p, p.Address, false)
		r.wait(100 * ms)
		r.change(p, admin.Change{Action: admin.SetPlan, Plan: "other"})
		r.wait(5500 * ms)
		p.Camp(r.a1.GNB)
		r.Await(second, "it answers a page", p.Serving)
		r.wait(second)
		r.require(len(p.down.heard) == heard, "under %+v it gets %d packets of data", service, len(p.down.heard))
		r.requireExactBills()
	}
}

// Bug 1484. The UE goes to a2 and back, and a2's request comes last.
func TestAUEIsReachedAfterAPathSwitchThatALaterOneHasOvertaken(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	var late n2.Message
	link := r.a2.link
	r.a2.link = 0
	r.a2.garble = func(b []byte) []byte {
		if m, switches := n2.Decode(b).(*n2.PathSwitchRequest); switches {
			late = m
		}
		return b
	}
	for _, to := range []*cell{r.a2, r.a1} {
		r.require(p.Cell().HandOverXn(p.UE, to.GNB), "the UE cannot be handed over")
		r.wait(70 * ms)
	}
	r.wait(1500 * ms)
	r.a2.link = link
	r.a.do(func() { r.a.take(link, late) })
	r.wait(3 * second)
	r.reach(p, 5*second)
	r.requireUnbroken(p)
}

// Bug 1486.
func TestAnOldCallsFrameIsDroppedOnceItHasWaitedForASecond(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a.callTakes = 1
	p := r.served(r.a1)
	r.call(p)
	r.wait(5 * second)
	from, frame := r.Topology.EdgeOf(r.a.id).GNBs[0].Tunnel(), nr.Uplink(p.Tunnel(), 2, r.packet(p, p.Address, farEnd, 0, true))
	batch := []udp.Datagram{{From: from, Data: frame, Waited: 1100 * ms}, {From: from, Data: frame, Waited: 900 * ms}}
	shed := r.a.FromGNBs(r.Now(), batch, second)
	r.require(shed == 1, "%d of the two are dropped", shed)
}
