package edge_test

import (
	"time"

	"baton/internal/edge"
	"baton/internal/model/session"
	"baton/internal/verify/nr"
)

// restart has edge a taken over 20 ms after its death, and then waits.
func (r *rig) restart(then time.Duration) (restored int) {
	r.a.kill()
	r.wait(20 * ms)
	restored = r.a.resume()
	r.wait(then)
	return restored
}

// longestGap returns the longest that a receiver has waited between packets, or has waited since the last.
func (r *rig) longestGap(d direction) time.Duration {
	longest := r.Now().Sub(d.heard[len(d.heard)-1].at)
	for i := 1; i < len(d.heard); i++ {
		longest = max(longest, d.heard[i].at.Sub(d.heard[i-1].at))
	}
	return longest
}

func (r *rig) requireCall(p *phone, limit time.Duration) {
	r.Helper()
	up, down := r.longestGap(p.up), r.longestGap(p.down)
	r.require(max(up, down) <= limit, "the call is silent for %v up and %v down", up, down)
}

// reboot starts an edge with an empty memory.
func (r *rig) reboot(s *site) {
	s.memory, r.mayKeepCopies = nil, true
	s.start()
}

// killWithItsMachine leaves edge a dead for a while, and then starts it with an empty memory.
func (r *rig) killWithItsMachine(meanwhile func()) {
	r.a.kill()
	meanwhile()
	r.reboot(r.a)
	r.a1.connect()
	r.a2.connect()
	r.wait(second)
}

var failureStories = []story{
	{"a restart drops no call", func(r *rig) {
		p, idle := r.served(r.a1), r.sleepers(1, 7)[0]
		hangUp := r.call(p)
		for range 3 {
			r.wait(second)
			r.require(r.restart(3*second) == 2, "not both UEs are restored")
		}
		r.wait(second)
		r.handOver(p, r.b1)
		r.requireCall(p, 150*ms)
		hangUp()
		r.sendDown(idle, idle.Address, false)
		r.Await(second, "the idle UE is paged", func() bool { return len(idle.down.heard) == 1 })
		r.require(r.a1.Heard["InitialContextSetupRequest"] == 3, "the call had to connect again")
		r.requireUnbroken(p)
		r.requireUnbroken(idle)
		r.requireExactBills()
	}},
	{"if the associations are lost with it, the call is back as soon as its gNB has set up", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(second)
		r.a.kill()
		r.wait(20 * ms)
		r.a.start()
		r.a1.connect()
		r.a2.connect()
		r.wait(second)
		r.requireCall(p, 150*ms)
		hangUp()
		r.wait(100 * ms)
		r.requireUnbroken(p)
		r.requireExactBills()
	}},
	{"a restart takes no message again, and uses no count again", func(r *rig) {
		p, other := r.served(r.a1), r.newPhone()
		for wait := range 12 { // the UE reports any downlink count that it has seen before
			r.sleep(p)
			r.sendUp(p, false)
			r.wait(time.Duration(6+wait) * ms)
			request := p.LastNAS()
			r.restart(0)
			r.wait(500 * ms)
			other.Camp(r.a2.GNB)
			other.SendNAS(request)
			r.wait(500 * ms)
			r.require(r.a.count(edge.NASRefused) == 1, "a replay is taken")
			r.ping(p)
		}
		r.requireUnbroken(p)
	}},
	{"a restart of either edge at every moment of a handover", func(r *rig) {
		p := r.served(r.a1)
		for wait := range 40 {
			to := map[*nr.GNB]*cell{r.a1.GNB: r.b1, r.b1.GNB: r.a1}[p.Cell()]
			r.require(p.Cell().HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
			r.wait(time.Duration(wait) * 3 * ms / 2)
			victim := []*cell{r.a1, r.b1}[wait/2%2]
			victim.site.kill()
			victim.site.start()
			victim.connect()
			r.wait(300 * ms)
			p.Camp(p.Cell()) // its radio link fails, whatever has become of it
			r.sendUp(p, false)
			r.Await(5*second, "the UE is served", p.Serving)
			r.wait(3 * second)
			r.ping(p)
			r.requireUnbroken(p)
		}
		r.a2.connect()
		r.a1.Reset()
		r.b1.Reset()
		r.wait(20 * second)
		r.requireExactBills()
	}},
	{"a restart of either edge at every moment of an idle move", func(r *rig) {
		p, cells := r.served(r.a1), []*cell{r.a1, r.b1}
		for i := range 4 * 20 {
			victim, speaksAt, wait := cells[i%2], cells[i/2%2], time.Duration(i/4)*ms
			r.sleep(p)
			p.Camp(r.a1.GNB)
			r.ping(p)
			r.sleep(p)
			r.a.MoveIdle(r.Now(), r.b.id)
			r.a.wake()
			r.wait(wait)
			victim.site.kill()
			victim.site.start()
			victim.connect()
			r.wait(5 * ms)
			p.Camp(speaksAt.GNB)
			r.sendUp(p, false)
			r.Await(1500*ms, "the UE is served", p.Serving)
			r.wait(4 * second)
			r.require(p.Serving() && r.a.Status().Registered+r.b.Status().Registered == 1, "case %d: not one edge has it", i)
			r.ping(p)
			r.requireUnbroken(p)
		}
		r.a2.connect()
		r.requireExactBills()
	}},
	{"a gNB that offers to retain its UEs is told to drop them, and they keep their sessions", func(r *rig) {
		r.a1.Retains = true
		p := r.served(r.a1)
		r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
		r.a1.connect()
		r.wait(10 * ms)
		r.require(r.a1.Connections() == 0, "it has kept them")
		r.reach(p, second)
		r.requireUnbroken(p)
	}},
	{"the UEs of a dead edge are served at the next, on their addresses", func(r *rig) {
		crowd := r.sleepers(20, 7)
		speaker := crowd[0]
		r.setPlan(speaker, "slow", session.Service{Data: true, RateBitsPerS: 1_000_000})
		r.wait(second)
		r.ping(speaker)
		r.announce(r.a, r.b, 7, 10*second, 5*second)
		r.wait(2 * second)
		r.killWithItsMachine(func() {
			for _, p := range crowd {
				p.Camp(r.b1.GNB)
			}
			r.sendUp(speaker, false)
			r.Await(1200*ms, "one that speaks is served", func() bool { return len(speaker.up.heard) == 2 })
			r.Await(18*second, "the others are, once their window has closed", func() bool { return r.b.count(edge.Rescues) == 20 })
			r.wait(100 * ms)
			r.require(r.b1.Heard["PDUSessionResourceModifyRequest"] == 0, "a rescued UE's rate is changed")
			for _, p := range crowd {
				r.ping(p)
				r.requireUnbroken(p)
			}
		})
	}},
	{"a message that an edge has taken unheard rescues nobody", func(r *rig) {
		p, other := r.sleepers(1, 7)[0], r.newPhone()
		r.announce(r.a, r.b, 7, time.Minute, 5*second)
		r.wait(2 * second)
		r.cutOff(r.b.id)
		r.ping(p)
		r.a.kill() // or the standby edge would catch up, once it is back
		r.Drop = nil
		r.wait(second)
		other.IgnoresNAS = true
		other.Camp(r.b1.GNB)
		other.SendNAS(p.LastNAS())
		r.wait(2 * second)
		r.require(r.b1.Heard["DownlinkNASTransport"] == 1 && other.Connected(), "the sender is not challenged")
		other.SendNAS(p.LastNAS())
		r.wait(3 * second)
		r.a.resume()
		r.wait(5 * second)
		r.require(r.b.count(edge.Rescues) == 0 && p.Serving(), "the UE was taken from its edge")
		r.ping(p)
	}},
}
