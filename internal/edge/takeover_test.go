package edge_test

import (
	"testing"

	"baton/internal/edge"
	"baton/internal/model/federation"
)

func TestASuccessorGoesOnUnseen(t *testing.T) { play(t, takeoverStories, federation.Access{}, nil) }

var takeoverStories = []story{
	{"a call and an idle UE go on, and their gNB is told nothing", func(r *rig) {
		p, idle := r.served(r.a1), r.sleepers(1, 7)[0]
		hangUp := r.call(p)
		r.wait(second)
		told := r.a1.toldOfUEs()
		for range 3 {
			r.a.takeOver(50 * ms)
			r.wait(second)
		}
		r.require(r.a1.toldOfUEs() == told && r.a.Status().GNBs[0].Up, "the gNB has heard %v", r.a1.Heard)
		r.require(r.a.count(edge.UnknownTunnels) == 0, "a packet was refused")
		r.handOver(p, r.b1)
		r.requireCall(p, 120*ms)
		hangUp()
		r.reach(idle, second)
		r.requireUnbroken(p)
		r.requireUnbroken(idle)
		r.requireExactBills()
	}},
}

// toldOfUEs counts the N2 messages that a gNB has heard.
func (c *cell) toldOfUEs() (messages int) {
	for _, count := range c.Heard {
		messages += count
	}
	return messages
}
