package edge_test

import (
	"slices"
	"testing"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
)

func TestARANIDGoesWithItsConnection(t *testing.T) { play(t, ranIDStories, federation.Access{}, nil) }

// inLanes plays a story with its UEs in one lane, and in one each.
func inLanes(name string, play func(*rig)) []story {
	whole := func(r *rig) {
		play(r)
		for _, p := range r.phones {
			if !p.Registered() {
				r.switchOn(p, r.a1)
			}
		}
	}
	return []story{{name + ", in two lanes", whole}, {name + ", in one", func(r *rig) { r.inOneLane(); whole(r) }}}
}

// requireCallThrough demands that a call of two seconds is whole, on the connection that its UE has now.
func (r *rig) requireCallThrough(p *phone, meanwhile func()) {
	r.Helper()
	id, hangUp := p.AMFID(), r.call(p)
	r.wait(second)
	meanwhile()
	r.wait(second)
	hangUp()
	r.require(p.Serving() && p.AMFID() == id, "the caller has lost its connection")
	r.requireWhole(p, 50*ms)
}

// waitsUnderLostID has a UE's request wait at the edge. Its gNB then loses that connection, and will give its ID to the next.
func (r *rig) waitsUnderLostID(p *phone) n2.RANID {
	r.sleep(p)
	r.a.full = true
	r.sendUp(p, false)
	r.Await(second, "the request waits", func() bool { return r.a.Waking() == 1 })
	id := p.RANID()
	r.a1.Abandon(p.UE)
	p.LosePower()
	r.a1.GiveNext(id)
	return n2.RANID(id)
}

func pathSwitch(p *phone, to *cell, id n2.RANID) *n2.PathSwitchRequest {
	ready := []n2.SessionReady{{ID: 1, Downlink: n2.Tunnel{Addr: to.address, TEID: n2.TEID(100 + p.index)}}}
	return &n2.PathSwitchRequest{IDs: n2.IDs{AMF: n2.AMFID(p.AMFID()), RAN: id}, Ready: ready}
}

var ranIDStories = slices.Concat(
	inLanes("bug 4050: a quiet UE is released after an Xn handover, and a caller has its former ID", func(r *rig) {
		quiet, caller := r.served(r.a1), r.newPhone()
		freed := quiet.RANID()
		r.a1.HandOverXn(quiet.UE, r.a2.GNB)
		r.wait(2 * second)
		r.a1.GiveNext(freed)
		r.requireCallThrough(r.switchOn(caller, r.a1), func() { r.sleep(quiet) })
	}),
	inLanes("bug 4050: the caller's request is still on its way", func(r *rig) {
		quiet, caller := r.served(r.a1), r.served(r.a1)
		freed := quiet.RANID()
		r.sleep(caller)
		r.a1.HandOverXn(quiet.UE, r.a2.GNB)
		r.wait(2 * second)
		r.a1.GiveNext(freed)
		r.a1.sendsAt = r.Now().Add(100 * ms)
		r.sendUp(caller, false)
		r.sleep(quiet)
		r.Await(second, "the caller is served", caller.Serving)
		r.require(caller.RANID() == freed, "the caller has had to ask again")
	}),
	inLanes("bug 4051: a request waits under an ID that a handover's target gives to a caller", func(r *rig) {
		gone, caller := r.served(r.a1), r.served(r.a2)
		r.waitsUnderLostID(gone)
		r.handOver(caller, r.a1)
		r.requireCallThrough(caller, func() { r.a.full = false })
	}),
	inLanes("bug 4051: or an Xn handover's", func(r *rig) {
		gone, caller := r.served(r.a1), r.served(r.a2)
		r.waitsUnderLostID(gone)
		r.a2.HandOverXn(caller.UE, r.a1.GNB)
		r.wait(second)
		r.requireCallThrough(caller, func() { r.a.full = false })
	}),
	inLanes("bug 4051: or that a later request has", func(r *rig) {
		gone, caller := r.served(r.a1), r.served(r.a1)
		r.sleep(caller)
		r.waitsUnderLostID(gone)
		r.sendUp(caller, false)
		r.wait(100 * ms)
		r.a.full = false
		r.Await(second, "the caller is served", caller.Serving)
		r.requireCallThrough(caller, func() {})
	}),
	inLanes("a UE that was never heard at its Xn handover's target is let go by the source", func(r *rig) {
		p := r.served(r.a1)
		r.a.do(func() { r.a.take(r.a2.link, pathSwitch(p, r.a2, 77)) })
		r.Await(second, "the UE knows that it is idle", func() bool { return !p.Connected() })
		r.ping(p)
	}),
	inLanes("bug 4051: a reset ends the requests that wait, also at a successor", func(r *rig) {
		p := r.served(r.a1)
		for i := range 4 {
			reset := &n2.NGReset{All: i%2 == 0}
			if id := r.waitsUnderLostID(p); !reset.All {
				reset.Some = []n2.PartialIDs{{RAN: &id}}
			}
			if i >= 2 {
				r.a.takeOver(10 * ms)
			}
			asked := r.a.count(edge.ServiceRequests)
			r.a.do(func() { r.a.take(r.a1.link, reset) })
			r.a.full = false
			r.wait(100 * ms)
			r.require(r.a.count(edge.ServiceRequests) == asked, "the request has outlived %+v", reset)
			r.switchOn(p, r.a1)
		}
	}),
	inLanes("a successor has yet to restore the connection whose ID a caller is given", func(r *rig) {
		gone, caller := r.served(r.a1), r.served(r.a1)
		r.sleep(caller)
		lost := gone.RANID()
		r.a1.Abandon(gone.UE)
		gone.LosePower()
		r.a1.GiveNext(lost)
		r.a.kill()
		r.sendUp(caller, false)
		r.wait(50 * ms)
		r.a.resume()
		r.wait(second)
		r.require(r.a.Status().GNBs[0].UEs == 1, "the gNB has one connection, and the edge %d", r.a.Status().GNBs[0].UEs)
	}),
	[]story{{"two lanes are given one ID in one turn", func(r *rig) {
		first, second := r.served(r.a2), r.served(r.a2)
		r.a.do(func() {
			for _, p := range []*phone{first, second} {
				r.a.Edge.N2(r.Now(), r.a1.link, pathSwitch(p, r.a1, 77))
			}
			r.a.TakeSignals(r.Now())
		})
		r.require(r.a.Status().GNBs[0].UEs == 1, "%d connections have one ID", r.a.Status().GNBs[0].UEs)
		r.wait(100 * ms)
		r.a2.Reset()
	}}},
)
