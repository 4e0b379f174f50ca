package edge_test

import (
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// strand has a packet reach the first gNB just after a UE has left that, 200 ms after its command. It returns at that moment.
func (r *rig) strand(p *phone, to *cell, voice bool) {
	r.Helper()
	from, forwarded := r.a1, false
	from.forwarded = func([]byte) { forwarded = true }
	r.commandEarly(p, to, 200*ms)
	left := r.Now().Add(200 * ms)
	r.wait(180 * ms)
	from.wakesAt = left.Add(ms / 10)
	r.sendDown(p, p.Address, voice)
	r.wait(from.wakesAt.Sub(r.Now()))
	r.Await(ms, "the old gNB forwards the packet", func() bool { return forwarded })
}

// requireBilledAsHeard demands that a UE has heard each packet once that it pays for, and no other.
func (r *rig) requireBilledAsHeard(p *phone) {
	r.Helper()
	r.wait(3 * second)
	r.requireNothingTwice(p)
	billed, heard := r.finalBills()[p.IMSI][1], uint64(len(p.down.heard))*88
	r.require(billed == heard, "it is billed for %d bytes, and has heard %d", billed, heard)
}

// Bug 2546. The edge comes to its packets before the status transfer, and by then the target has gone on.
func TestASourceThatIsBehindOnN2DeliversNothingToAUEThatMayHaveLeft(t *testing.T) {
	for name, lingers := range map[string]time.Duration{"it has left": 350 * ms, "it is still there": 2 * second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, lingers)
			r.wait(300 * ms)
			feed := r.starve(r.a) // or it would hear the target
			r.a.deafUntil = r.Now().Add(400 * ms)
			r.wait(50 * ms)
			sent := r.a.count(edge.DownlinkPackets)
			for range 10 {
				r.sendDown(p, p.Address, false)
				r.wait(30 * ms)
			}
			r.require(r.a.count(edge.DownlinkPackets) == sent, "it has sent %d packets", r.a.count(edge.DownlinkPackets)-sent)
			feed()
			r.awaitArrival(p, r.b1)
			r.require(len(p.down.heard) == 10, "the UE has had %d packets", len(p.down.heard))
			r.requireBilledAsHeard(p)
		})
	}
}

// Bug 2546. The gNB's SCTP has stopped in the stall, so the status transfer comes some time after it.
func TestASourceThatHasStalledWaitsForItsGNBsBacklog(t *testing.T) {
	for name, speaks := range map[string]bool{"the UE has left": false, "it is heard on N3": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, map[bool]time.Duration{false: 350 * ms, true: 2 * second}[speaks])
			r.wait(300 * ms)
			feed := r.starve(r.a)
			r.a.deafUntil, r.a1.sendsAt = r.Now().Add(400*ms), r.Now().Add(500*ms)
			r.wait(100 * ms)
			sent := r.a.count(edge.DownlinkPackets)
			for range 39 {
				r.sendDown(p, p.Address, false)
				if r.wait(10 * ms); speaks {
					r.sendUp(p, false)
				}
			}
			r.require((r.a.count(edge.DownlinkPackets) > sent) == speaks, "it has sent %d packets", r.a.count(edge.DownlinkPackets)-sent)
			feed()
			r.awaitArrival(p, r.b1)
			r.require(len(p.down.heard) == 39, "the UE has had %d packets", len(p.down.heard))
			r.requireBilledAsHeard(p)
		})
	}
}

// Bug 2546. The frames were counted in time, and then held up as by a pause. The target has gone on, with the last state or without.
func TestFramesThatReachTheOldGNBLateAreNeitherHeardNorBilled(t *testing.T) {
	for name, c := range map[string]struct{ blind, fromPhone bool }{
		"with the last state": {}, "without": {blind: true}, "from a phone": {fromPhone: true}, "from a phone, without": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p, other := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1), r.served(r.b1)
			speak := func(frames int) {
				for range frames {
					if c.fromPhone {
						other.Send(r.packet(p, other.Address, p.Address, p.down.sent, true))
						p.down.sent++
					} else {
						r.sendDown(p, p.Address, true)
					}
					r.wait(20 * ms)
				}
			}
			speak(10)
			r.commandEarly(p, r.b1, 200*ms)
			speak(7)
			r.wait(10 * ms)
			inTime := len(p.down.heard)
			r.a1.wakesAt, r.a.blindUntil = r.Now().Add(300*ms), r.Now().Add(310*ms)
			if speak(2); c.blind {
				r.a.lossy = true
				r.After(400*ms, func() { r.a.lossy = false })
			}
			r.awaitArrival(p, r.b1)
			r.require(r.a.count(edge.DownlinkPackets) == uint64(inTime+2), "the source has sent %d frames of %d", r.a.count(edge.DownlinkPackets), inTime+2)
			r.require(len(p.down.heard) == inTime && (r.b.proxyCount("edge_last_states_missed") == 1) == c.blind, "the UE has heard %d late frames", len(p.down.heard)-inTime)
			r.requireBilledAsHeard(p)
			sender := r.finalBills()[other.IMSI][0]
			r.require(!c.fromPhone || sender == uint64(inTime)*88, "the sender is billed for %d bytes", sender)
			r.require(r.atHome(p).BalanceBytes == 1<<20-int64(inTime)*88, "its balance is %d", r.atHome(p).BalanceBytes)
		})
	}
}

// Bug 2547. The frame waits among the source's messages, and the last state does not. The target spends the rest of the credit meanwhile.
func TestAUEKeepsTheCreditOfAForwardedFrameThatComesAfterTheRestIsSpent(t *testing.T) {
	behind := func(r *rig) func() { return r.starve(r.b) }
	silent := func(r *rig) func() {
		r.a.blindUntil = r.Now().Add(20 * ms)
		r.After(15*ms, func() { r.a.lossy = true })
		return func() { r.a.lossy = false }
	}
	for name, c := range map[string]struct {
		late   time.Duration
		holdUp func(*rig) (end func())
	}{"the target is behind": {second, behind}, "it is far behind": {3 * second, behind}, "the source seems dead": {4 * second, silent}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 30 * 88})[0], r.a1)
			for range 10 {
				r.sendUp(p, true)
				r.sendDown(p, p.Address, true)
				r.wait(20 * ms)
			}
			r.strand(p, r.b1, true)
			r.After(c.late, c.holdUp(r))
			r.wait(100 * ms)
			for address := p.Address; p.down.sent < 30; r.wait(20 * ms) {
				r.sendDown(p, address, true)
			}
			r.wait(c.late + 500*ms)
			r.require(len(p.down.heard) == 19 && p.Address.IsValid(), "it has heard %d frames, or has lost its session", len(p.down.heard))
			r.sendDown(p, p.Address, true)
			r.Await(second, "the UE loses its session", func() bool { return !p.Address.IsValid() })
			r.require(len(p.down.heard) == 20, "it has heard %d frames", len(p.down.heard))
			r.requireBilledAsHeard(p)
		})
	}
}

func TestAUEWhoseSourceHasDiedIsStillToldThatItsCreditHasEnded(t *testing.T) {
	r, p, _ := conditionalCall(t, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})
	r.commandEarly(p, r.b1, 100*ms)
	r.wait(110 * ms)
	r.a.kill()
	r.awaitArrival(p, r.b1)
	r.change(p, admin.Change{Action: admin.SetBalance})
	r.Await(11*second, "the UE loses its session", func() bool { return !p.Address.IsValid() })
}

// Bug 2730. The source gave up on the end marker, which waited in its socket behind the packet.
func TestAForwardedPacketOutlastsABacklogOnItsSourcesN3(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	r.ping(p)
	r.strand(p, r.b1, true)
	r.a.blindUntil = r.Now().Add(560 * ms)
	r.requireBilledAsHeard(p)
	r.require(len(p.down.heard) == 2 && r.a1.Connections() == 0, "it has heard %d packets, and its old gNB has %d UEs", len(p.down.heard), r.a1.Connections())
}

// Bug 2731. The target gNB waits 100 ms for forwarded packets, and then refuses them.
func TestForwardedPacketsThatATargetGNBRefusesGoOnItsOrdinaryTunnel(t *testing.T) {
	for name, other := range map[string]func(*rig) *cell{"between edges": otherEdge, "within one": sameEdge} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.served(r.a1)
			r.After(185*ms, func() {
				for range 3 {
					r.sendDown(p, p.Address, false)
				}
			})
			r.strand(p, other(r), false)
			r.a.blindUntil = r.Now().Add(300 * ms)
			r.requireBilledAsHeard(p)
			r.require(len(p.down.heard) == 4, "it has heard %d packets", len(p.down.heard))
		})
	}
}

// Bug 2915. The source has passed the packet on, and thaws with its own copy. The target has the UE before it reads of the cancel.
func TestAPacketIsBilledOnceThoughACancelFollowsTheLastState(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.commandEarly(p, r.b1, 20*ms)
	r.sendDown(p, p.Address, false)
	feed := r.starve(r.b)
	r.wait(22 * ms)
	r.a1.Cancel(p.UE)
	r.wait(100 * ms)
	feed()
	r.requireBilledAsHeard(p)
	r.require(len(p.down.heard) == 1 && r.a.count(edge.HandoversCancelled) == 1, "it has heard %d packets", len(p.down.heard))
}

// Bug 3040. The packet waits among the source's messages, and the target gNB finds the UE inactive meanwhile.
func TestAnInactiveUEIsReleasedOnlyAfterItsForwardedPacket(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	r.ping(p)
	r.strand(p, r.b1, false)
	r.After(3*second, r.starve(r.b))
	r.wait(2 * second)
	r.b1.Release(p.UE)
	r.Await(2*second, "the UE is released", func() bool { return r.b1.Connections() == 0 })
	r.requireBilledAsHeard(p)
	r.require(len(p.down.heard) == 2, "it has heard %d packets", len(p.down.heard))
}

// Bug 3041. The source has answered the commit, and has yet to read the packet.
func TestAnInactiveUEIsNotReleasedAheadOfItsFirstForwardedPacket(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	r.ping(p)
	r.strand(p, r.b1, false)
	r.a.blindUntil = r.Now().Add(450 * ms)
	r.wait(200 * ms)
	r.b1.Release(p.UE)
	r.Await(2*second, "the UE is released", func() bool { return r.b1.Connections() == 0 })
	r.requireBilledAsHeard(p)
	r.require(len(p.down.heard) == 2, "it has heard %d packets", len(p.down.heard))
}

// Bug 3041. Even the room that is kept for such packets can run out.
func TestAForwardedPacketThatTheSourcesSocketDropsIsNotBilled(t *testing.T) {
	for name, late := range map[string]time.Duration{"it hears of that at once": 2 * ms, "or when the UE has arrived": 300 * ms} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.served(r.a1)
			r.ping(p)
			r.strand(p, r.b1, false)
			r.a.blindUntil = r.Now().Add(late)
			r.wait(late - ms/10)
			r.a.backlog = r.a.backlog[1:]
			r.a.N3Overflowed()
			r.requireBilledAsHeard(p)
			r.require(len(p.down.heard) == 1, "it has heard %d packets", len(p.down.heard))
		})
	}
}

// Bug 3102. The packet comes back when the source no longer has a way to the target.
func TestAPacketThatTheSourceCannotPassOnIsNotBilled(t *testing.T) {
	for name, after := range map[string]func(*rig){
		"it is read after the two edges have parted": func(r *rig) { r.a.blindUntil = r.Now().Add(2300 * ms) },
		"the handover has been cancelled": func(r *rig) {
			r.a.blindUntil = r.Now().Add(10 * ms)
			r.a.do(func() { r.a.AbandonDeparture(r.Now()) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.served(r.a1)
			r.ping(p)
			r.strand(p, r.b1, false)
			after(r)
			r.wait(8 * second)
			r.requireBilledAsHeard(p)
			r.require(len(p.down.heard) == 1, "it has heard %d packets", len(p.down.heard))
		})
	}
}
