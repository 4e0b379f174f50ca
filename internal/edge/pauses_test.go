package edge_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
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
	const calls, pairs, bound = 72, 24, 260 * ms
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
	dead := o.Topology.MeshAddress(federationtest.Plane.Shard().Node(0))
	o.Drop = func(from, to netip.AddrPort) bool { return from == dead || to == dead }
	o.wait(2 * second)
	for _, p := range all {
		for way, d := range map[string]*direction{"uplink": &p.up, "downlink": &p.down} {
			if silence := d.longestSilence(o.Now()); silence > bound {
				t.Errorf("the %s of UE %d is silent for %v", way, p.index, silence)
			}
		}
	}
}
