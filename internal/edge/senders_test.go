package edge_test

import (
	"testing"

	"baton/internal/model/federation"
)

// Bug 4090. Those that it has refused are heard once it has a new epoch, and all pay for what has arrived.
func TestAUEThatThousandsHaveSentToIsReachedByOthers(t *testing.T) {
	const crowd = 1900
	r := newRig(t, federation.Access{}, nil)
	hub, senders := r.served(r.b1), r.sleepers(crowd, 7)
	send := func(p *phone) {
		p.Send(r.packet(hub, p.Address, hub.Address, int(p.index), false))
		r.wait(ms)
	}
	for _, p := range senders {
		send(p)
	}
	r.wait(second)
	r.require(len(hub.down.heard) < crowd && r.b.proxyCount("edge_flows_refused") > 0, "it has heard all %d", len(hub.down.heard))
	heard := map[int]int{}
	for try := 0; len(heard) < crowd; try++ {
		r.require(try < 12, "it has heard only %d senders", len(heard))
		r.wait(5 * second)
		clear(heard)
		for _, a := range hub.down.heard {
			heard[a.number]++
		}
		for _, p := range senders {
			if heard[int(p.index)] == 0 {
				send(p)
			}
		}
	}
	r.require(len(hub.down.heard) == crowd, "%d packets have come from %d senders", len(hub.down.heard), crowd)
	r.requireUnbroken(hub)
	r.wait(60 * second)
	billed := r.finalBills()
	for _, p := range senders {
		r.require(billed[p.IMSI][0] == 88, "%v is billed %d bytes for one packet of 88", p.IMSI, billed[p.IMSI][0])
	}
}
