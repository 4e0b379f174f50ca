package edge_test

import (
	"testing"
	"time"

	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// cancelAfterStatusTransfer has a gNB say that a UE has left, and then cancel, as it does when the UE fails at its target and comes back.
func (r *rig) cancelAfterStatusTransfer(p *phone, meanwhile func()) {
	var status *n2.UplinkRANStatusTransfer
	var ids n2.IDs
	r.a1.garble = func(b []byte) []byte {
		switch m := n2.Decode(b).(type) {
		case *n2.UplinkRANStatusTransfer:
			status = m
		case *n2.HandoverRequired:
			ids = m.IDs
		}
		return b
	}
	r.handOver(r.served(r.a1), r.b1) // for a message to copy
	r.commandEarly(p, r.b1, time.Hour)
	status.IDs = ids
	for association, c := range r.a.links {
		if c == r.a1 {
			r.a.do(func() { r.a.take(association, status) })
		}
	}
	meanwhile()
	r.wait(50 * ms)
	r.a1.Cancel(p.UE)
}

// requireDownlinkWithin sends a frame to a UE that is silent.
func (r *rig) requireDownlinkWithin(p *phone, limit time.Duration) {
	r.Helper()
	r.sendDown(p, p.Address, true)
	r.wait(limit)
	r.require(len(p.down.heard) == 1, "it has heard %d frames after %v", len(p.down.heard), limit)
	r.requireBilledAsHeard(p)
}

// Bug 3020.
func TestAUEThatComesBackFromADeadTargetHasItsDownlinkThoughItSendsNothing(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.cancelAfterStatusTransfer(p, r.b.kill)
	r.requireDownlinkWithin(p, 100*ms)
}

func TestASuccessorProbesAUEThatHasComeBackFromADeadTarget(t *testing.T) {
	for after := time.Duration(0); after < 70*ms; after += 2 * ms {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.cancelAfterStatusTransfer(p, r.b.kill)
		r.wait(after)
		r.a.takeOver(10 * ms)
		r.requireDownlinkWithin(p, 200*ms)
	}
}

// The rig fails on a count that is used twice. The source probes in vain, since the target cannot say that it has the UE.
func TestATargetLeavesItsSourceTheCountsOfItsProbes(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.commandEarly(p, r.b1, 20*ms)
	r.cutOff(r.b.id)
	r.wait(22 * ms)
	sealed := len(r.sealed)
	r.a1.Cancel(p.UE)
	r.wait(time.Second)
	r.require(len(r.sealed) == sealed+3, "the source has sealed %d messages", len(r.sealed)-sealed)
	r.Drop = nil
	r.wait(time.Second)
	r.sleep(p)
	r.ping(p)
}

func TestAUEOpensAMessageAfterAnyNumberOfHandovers(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	for range 50 {
		r.handOver(p, r.b1)
		r.handOver(p, r.a1)
	}
	r.sleep(p)
	r.ping(p)
}

// Bug 3420. Its satellite is still setting, so its gNB asks again at once, or again and again.
func TestAUEIsProbedWhileItsGNBAsksForAnotherHandover(t *testing.T) {
	for _, after := range []time.Duration{ms, 20 * ms, 45 * ms} {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.cancelAfterStatusTransfer(p, r.b.kill)
		r.wait(after)
		r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the gNB cannot ask again")
		r.requireDownlinkWithin(p, 100*ms-after)
	}
}

// Bug 3421. The 43rd brings a command that keeps the UE's count near the edge's. Its gNB loses that, and nobody repeats it.
func TestAUEOpensAMessageThoughOneWasLostAmongManyHandovers(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	for n := 1; n <= 90; n++ {
		to := [...]*cell{r.a1, r.b1}[n%2]
		r.commandEarly(p, to, 0)
		to.deaf = n == 43
		r.Await(second, "the UE arrives", func() bool { return p.Handovers == n })
		r.wait(300 * ms)
		to.deaf = false
	}
	r.sleep(p)
	r.ping(p)
}
