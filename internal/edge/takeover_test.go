package edge_test

import (
	"testing"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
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
	{"a call between two of its UEs waits for no answer from the core", func(r *rig) {
		from, to := r.served(r.a1), r.served(r.a1)
		speak := func() {
			from.Send(r.packet(to, from.Address, to.Address, to.down.sent, true))
			to.down.sent++
		}
		for range 50 {
			speak()
			r.wait(20 * ms)
		}
		r.wait(100 * ms)
		began := r.Now()
		speak()
		r.wait(100 * ms)
		usual := to.down.heard[50].at.Sub(began)

		r.a.kill()
		began = r.Now()
		speak()
		r.wait(r.network.Radio + hop - hop/10) // the frame is all but at the edge
		r.a.resume()
		r.wait(100 * ms)
		r.require(len(to.down.heard) == 52, "the frame is lost")
		took := to.down.heard[51].at.Sub(began)
		r.require(took <= usual+hop/2, "a frame took %v, and as a rule %v", took, usual)
		r.requireNothingTwice(to)
	}},
	{"first messages that wait are answered by the successor", func(r *rig) {
		crowd := r.sleepers(40, 7)
		r.a.full = true
		for _, p := range crowd {
			r.sendUp(p, false)
		}
		r.wait(50 * ms)
		r.a.takeOver(50 * ms)
		r.wait(5 * ms)
		r.require(r.a.Waking() == len(crowd), "%d wait", r.a.Waking())
		r.a.takeOver(0)
		r.a.full = false
		r.wait(200 * ms)
		for _, p := range crowd {
			r.require(len(p.up.heard) == 1, "not served: %v", p)
		}
	}},
	{"so are registrations that wait, and the gNBs hear of the overload's end once", func(r *rig) {
		r.inOneLane()
		p := r.newPhone()
		r.flood(2000)
		p.SwitchOn(r.a1.GNB)
		r.wait(10 * ms)
		r.flood(40_000)
		r.wait(10 * ms)
		r.require(r.a1.Heard["OverloadStart"] == 1 && !p.Registered(), "the gNB has heard %v", r.a1.Heard)
		r.a.takeOver(50 * ms)
		r.Await(second, "the UE has a session", p.Serving)
		r.require(r.a1.Heard["OverloadStop"] == 0, "the overload is over with 30,000 waiting")
		r.wait(15 * second)
		r.require(r.a1.Heard["OverloadStart"] == 1 && r.a1.Heard["OverloadStop"] == 1, "the gNB has heard %v", r.a1.Heard)
	}},
	{"a message that a UE has missed is repeated by the successor", func(r *rig) {
		keyed, released := r.newPhone(), r.served(r.a2)
		released.ReleaseSession()
		r.a2.deaf = true
		keyed.SwitchOn(r.a1.GNB)
		r.Await(second, "it is challenged", func() bool { return r.a1.Heard["DownlinkNASTransport"] == 1 })
		r.a1.deaf = true
		r.wait(100 * ms)
		r.a1.deaf, r.a2.deaf = false, false
		r.a.takeOver(0)
		r.Await(6500*ms, "the one has its keys", keyed.Serving)
		r.Await(10*second, "the other has been told, after T3592", func() bool { return !released.Address.IsValid() })
	}},
	{"a gNB that resets its UEs before they are restored has them idle", func(r *rig) {
		crowd := r.provisioned(100, admin.Subscriber{})
		for _, p := range crowd {
			p.SwitchOn(r.a1.GNB)
		}
		r.wait(second)
		r.a.kill()
		r.a1.Reset()
		r.wait(10 * ms)
		r.a.resume()
		r.wait(100 * ms)
		r.require(r.a.Status().Registered == 100 && r.a.Status().Connected == 0, "the edge has %+v", r.a.Status())
		r.reach(crowd[99], second)
	}},
	{"or has them searched for, if they have missed their end", func(r *rig) { // bug 2638
		p := r.served(r.a1)
		r.a1.deaf = true
		r.change(p, admin.Change{Action: admin.Delete})
		r.wait(second)
		r.a.kill()
		r.a1.deaf = false
		r.a1.Reset()
		r.wait(10 * ms)
		r.require(p.Registered(), "the UE has heard of its end")
		r.a.resume()
		r.Await(10*second, "the UE has heard of its end", func() bool { return !p.Registered() })
	}},
}

// toldOfUEs counts the N2 messages that a gNB has heard.
func (c *cell) toldOfUEs() (messages int) {
	for _, count := range c.Heard {
		messages += count
	}
	return messages
}
