package edge_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// longestSilence returns the longest time with no frame since a direction's first, whatever its sender did meanwhile.
func (d *direction) longestSilence(until mono.Time) (longest time.Duration) {
	for _, a := range slices.Backward(d.heard) {
		longest, until = max(longest, until.Sub(a.at)), a.at
	}
	return longest
}

// Bug 4382. One lost frame in a pause of speech is a silence of 320 ms, and an edge that is pressed keeps each call to one replica.
func TestNoCallThatPausesDropsAsItsOnlyReplicaDies(t *testing.T) {
	for name, queue := range map[string]time.Duration{"with no queue": 0, "as the edge falls behind its core": 40 * ms} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			killOnlyReplica(t, queue)
		})
	}
}

// killOnlyReplica has the edge read its core's datagrams so late, from just before then.
func killOnlyReplica(t *testing.T, queue time.Duration) {
	const calls, pairs = 72, 24
	o := newOrbit(t)
	o.pauses = true
	all := o.provisioned(calls+2*pairs, admin.Subscriber{})
	for _, p := range all {
		p.SwitchOn(o.a1.GNB)
	}
	o.wait(second)
	for _, p := range all[:calls] {
		o.speakToFarEnd(p)
	}
	for i := calls; i < len(all); i += 2 {
		o.speakTo(all[i], all[i+1])
		o.speakTo(all[i+1], all[i])
	}
	o.a.afterTurn = func() { o.a.Pressed(o.Now()) }
	o.wait(2 * second)
	latency, reader := o.Latency, o.Topology.MeshAddress(o.a.id)
	o.Latency = func(from, to netip.AddrPort) time.Duration {
		if to == reader {
			return latency(from, to) + queue
		}
		return latency(from, to)
	}
	o.a.behindBy = queue
	o.wait(400 * ms)
	o.killReplica()
	o.wait(2 * second)
	for _, p := range all {
		for way, d := range map[string]*direction{"uplink": &p.up, "downlink": &p.down} {
			if silence := d.longestSilence(o.Now()); silence > 260*ms+queue {
				t.Errorf("the %s of UE %d is silent for %v", way, p.index, silence)
			}
		}
	}
}

// Bug 4383. The frame was counted just before its UE left, and came back from the gNB at once. The source was slow to read it.
func TestAFrameThatIsHandedBackToABusyEdgeFollowsItsUE(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	for range 3 {
		r.sendUp(p, true)
		r.sendDown(p, p.Address, true)
		r.wait(160 * ms)
	}
	r.commandEarly(p, r.b1, 200*ms)
	r.wait(175 * ms)
	r.a1.wakesAt, r.a.blindUntil = r.Now().Add(35*ms), r.Now().Add(90*ms)
	r.sendDown(p, p.Address, true)
	r.awaitArrival(p, r.b1)
	r.require(r.a.count(edge.DownlinkPackets) == 4, "the source has sent only %d frames", r.a.count(edge.DownlinkPackets))
	r.requireWhole(p, second)
	r.requireBilledAsHeard(p)
}

// Bug 4384. A long retune stands for edges that are behind.
func TestCallsThatPauseOutliveASlowMoveAsSteadyOnesDo(t *testing.T) {
	o := newOrbit(t)
	o.pauses = true
	all := o.callers(60)
	o.wait(2 * second)
	o.network.Retune += 160 * ms
	o.handOverAll(all, second)
	o.wait(2 * second)
	o.requireMoved(all, session.DropsAfter)
}

// Bug 4384. A descriptor that went to a dead replica is on its way by another when its call's turn comes.
func TestNoMoveHoldsUpADescriptorThatIsAlreadyLate(t *testing.T) {
	o := newOrbit(t)
	o.pauses = true
	all := o.callers(300)
	o.a.afterTurn = func() { o.a.Pressed(o.Now()) }
	o.wait(2 * second)
	o.network.Retune += 60 * ms
	o.handOverAll(all, 300*ms)
	o.wait(300 * ms)
	o.killReplica()
	o.wait(second)
	o.requireMoved(all, 270*ms)
}

// callers returns UEs that have begun calls to the data network.
func (o *orbit) callers(count int) []*phone {
	all := o.provisioned(count, admin.Subscriber{})
	for _, p := range all {
		p.SwitchOn(o.a1.GNB)
	}
	o.wait(second)
	for _, p := range all {
		o.speakToFarEnd(p)
	}
	return all
}

func (o *orbit) handOverAll(all []*phone, within time.Duration) {
	for _, p := range all {
		o.After(o.within(within), func() { o.a1.HandOver(p.UE, o.b1.GNB, nr.Completes) })
	}
}

func (o *orbit) requireMoved(all []*phone, mostSilence time.Duration) {
	for _, p := range all {
		o.require(p.Handovers == 1, "UE %d has not moved", p.index)
		if silence := max(p.up.longestSilence(o.Now()), p.down.longestSilence(o.Now())); silence > mostSilence {
			o.Errorf("UE %d has a silence of %v", p.index, silence)
		}
	}
}

func (o *orbit) killReplica() {
	dead := o.Topology.MeshAddress(federationtest.Plane.Shard().Node(0))
	o.Drop = func(from, to netip.AddrPort) bool { return from == dead || to == dead }
}
