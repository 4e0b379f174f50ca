package edge_test

import (
	"slices"
	"testing"
)

// Bug 1821. OpenAirInterface's gNB crashes at the release of a flow beside one of 5QI 9, and srsRAN's cannot be given one twice.
func TestOnlyAnIMSSessionsVoiceFlowIsReleasedAtItsGNB(t *testing.T) {
	r := newIMSRig(t)
	p := r.handset(r.a1)
	data, ims := p.ways()[0], p.ways()[1]
	requireFlows := func(w way, flows ...int64) {
		r.Helper()
		r.require(slices.Equal(p.FlowsAtGNB(w.PDUSession), flows), "its gNB has the flows %v, and not %v", p.FlowsAtGNB(w.PDUSession), flows)
	}
	call := func(w way) {
		r.Helper()
		r.up(p, w, true)
		r.Await(second, "the UE has a voice flow", func() bool { return w.HasVoiceFlow })
		requireFlows(w, 1, 2)
		r.Await(21*second, "the UE has none", func() bool { return !w.HasVoiceFlow })
		r.wait(100 * ms)
	}
	for range 2 {
		call(data)
		requireFlows(data, 1, 2)
		call(ims)
		requireFlows(ims, 1)
	}
	r.handOver(p, r.b1)
	requireFlows(data, 1)
	call(data)
	r.sleep(p)
	r.pingAll(p)
	requireFlows(data, 1)
}
