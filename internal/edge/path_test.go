package edge_test

import (
	"math/bits"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// Bug 892.
func TestDownlinkThatACutOfN3LosesIsNotBilled(t *testing.T) {
	play(t, []story{
		{"uplink still gets through", func(r *rig) {
			p := r.served(r.a1)
			r.a1.dead = true
			hangUp := r.call(p)
			r.wait(12 * second)
			r.a1.dead = false
			r.wait(second)
			hangUp()
			r.ping(p)
			r.wait(second)
			r.requireExactBills()
		}},
		{"the cut comes before the first packet", func(r *rig) {
			p := r.served(r.a1)
			r.a1.dead = true
			r.download(p, 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the gNB sets up again", func(r *rig) {
			p := r.servedBehindDeadN3()
			r.a1.connect()
			r.download(p, 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the edge restarts", func(r *rig) {
			p := r.served(r.a1)
			r.ping(p)
			r.wait(second)
			r.a1.dead = true
			r.restart(0)
			r.download(p, 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the path has been down before, with no UE on it", func(r *rig) {
			r.a1.dead = true
			r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
			r.wait(second)
			r.a1.connect()
			r.download(r.served(r.a1), 3*second)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"the edge is killed once it knows", func(r *rig) { // bug 1221
			r.servedBehindDeadN3()
			r.restart(0)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"or stopped", func(r *rig) {
			r.servedBehindDeadN3()
			for range 3 {
				r.a.do(func() { r.a.Stop(r.Now(), true) })
				r.wait(100 * ms)
			}
			r.restart(0)
			r.wait(10 * second)
			r.requireExactBills()
		}},
		{"but all is billed if it is killed just after a stall", func(r *rig) {
			p := r.served(r.a1)
			r.a1.wakesAt = r.Now().Add(2 * second)
			r.trickle(p, 200*ms)
			r.wait(1810 * ms)
			r.restart(0)
			r.wait(second)
			r.requireExactBills()
		}},
		{"the edge's machine restarts twice in the cut", func(r *rig) { // bug 2052
			r.a1.dead = true
			r.killWithItsMachine(func() {})
			r.killWithItsMachine(func() {})
			p := r.served(r.a1)
			r.download(p, 3*second)
			r.wait(15 * second)
			r.require(p.down.bytes == 0, "N3 is not cut")
			r.requireExactBills()
		}},
		{"but all is billed if N3 has never reached the gNB", func(r *rig) {
			r.a1.dead = true
			r.killWithItsMachine(func() { r.a.names = nil })
			p := r.served(r.a1)
			r.require(r.download(p, 3*second) == 300 && r.a.Status().GNBs[0].Mute, "it is not served, or not shown as mute")
			r.wait(second)
			p.down.bytes = 300 * 88 // nothing tells it from a gNB that answers nothing
			r.requireExactBills()
		}},
		{"the cut is too short for the path to go down", func(r *rig) {
			p := r.served(r.a1)
			const round = 3 * 88 // bytes
			cuts := uint64(0)
			for lasts := 30 * ms; lasts < 600*ms; lasts += 70 * ms {
				r.trickle(p, second)
				r.a1.dead = true
				r.trickle(p, lasts)
				r.a1.dead = false
				cuts++
			}
			r.download(p, second)
			billed, heard := r.finalBills()[p.IMSI][1], uint64(len(p.down.heard))*88
			r.require(billed <= heard && billed+cuts*2*round >= heard, "%d bytes are billed, for %d", billed, heard)
		}},
	}, federation.Access{}, nil)
}

// Bug 2650.
func TestAPathThatIsUpAgainIsSentNoFlood(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	phones := r.provisioned(120, admin.Subscriber{})
	for _, p := range phones {
		r.switchOn(p, r.a1)
	}
	r.a1.dead = true
	var hangUps []func()
	for _, p := range phones[:80] {
		hangUps = append(hangUps, r.call(p))
	}
	r.wait(1500 * ms)
	const kept = 50
	for range kept {
		for _, p := range phones[60:] {
			r.sendDown(p, p.Address, false)
		}
		r.wait(10 * ms)
	}
	heard := func(some []*phone) (packets int) {
		for _, p := range some {
			packets += len(p.down.heard)
		}
		return packets
	}
	r.a1.dead = false
	before, most := heard(phones[60:80]), 0
	for range 300 {
		last := heard(phones)
		r.wait(ms)
		most = max(most, heard(phones)-last)
	}
	r.require(most <= 8*kept+80, "the gNB is sent %d packets in a millisecond", most) // one UE's from each lane, and a frame of each call
	r.require(heard(phones[80:]) == 40*kept && heard(phones[60:80])-before >= 20*(kept+5), "data is lost, or calls are still silent")
	for _, hangUp := range hangUps {
		hangUp()
	}
	r.wait(second)
	r.requireExactBills()
}

// replace puts a gNB of another make in a cell's place.
func (r *rig) replace(c *cell) {
	c.Name = "another"
	c.connect()
	r.wait(second)
}

// servedThroughARestart returns a UE of a1 that has been sent packets before and after one, and has lost none.
func (r *rig) servedThroughARestart() *phone {
	p := r.served(r.a1)
	r.download(p, 3*second)
	r.restart(0)
	r.wait(second)
	r.download(p, 3*second)
	r.ping(p)
	r.requireWhole(p, 2*second)
	return p
}

func TestAGNBWithoutEchoIsServedAndBilledFor(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a1.noEcho = true
	r.replace(r.a1)
	r.servedThroughARestart()
	r.requireExactBills()
}

// Bugs 892 and 1800. An edge cannot tell such a gNB from one that N3 has never reached.
func TestAGNBThatGivesNoUsableAnswerIsServedAndBilledFor(t *testing.T) {
	counted := uint16(0)
	for name, number := range map[string]func(uint16) uint16{
		"it answers nothing":    nil,
		"it always says zero":   func(uint16) uint16 { return 0 },
		"it counts its answers": func(uint16) uint16 { counted++; return counted },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.a1.mute, r.a1.number, r.a1.noErrors = number == nil, number, true
			r.replace(r.a1)
			r.servedThroughARestart()
			r.require(r.a.Status().GNBs[0].Mute, "it is not shown as mute")
			r.requireExactBills()
		})
	}
}

// Bug 1800.
func TestAGNBThatSwapsItsEchoNumbersIsBilledForAllButACut(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a1.number = bits.ReverseBytes16
	r.replace(r.a1)
	p := r.served(r.a1)
	r.a.SkipRounds(1<<14 - 200) // the numbers wrap during the download
	r.download(p, 6*second)
	r.a1.dead = true
	r.download(p, second)
	r.wait(12 * second)
	r.a1.dead = false
	r.require(r.a.count(edge.WriteOffs) == 1, "%d write-offs", r.a.count(edge.WriteOffs))
	r.requireExactBills()
}

// Bug 555.
func TestNobodyPaysForWhatAKilledEdgeHadYetToSend(t *testing.T) {
	r := newRigWith(t, federation.Access{}, nil, federationtest.Other.Core(), netip.PrefixFrom(dns, 32))
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
	sender := r.served(r.b1)
	p.Send(r.packet(sender, p.Address, sender.Address, 0, false))
	r.ping(p)
	sender.Send(r.packet(p, sender.Address, p.Address, 0, false))
	r.wait(2 * second)

	r.a.dying = true
	sender.Send(r.packet(p, sender.Address, p.Address, 1, false))
	r.sendDown(p, p.Address, false)
	r.SendPacket(r.packet(p, dns, p.Address, 0, false)) // it is free
	r.Await(second, "the three are queued", func() bool {
		return len(slices.DeleteFunc(slices.Clone(r.a.outbox), func(q queued) bool { return q.label == udp.Label{} })) == 3
	})
	r.a.kill()
	r.a1.Reset()
	r.wait(5 * second)
	r.a.start()
	r.a1.connect()
	r.wait(second)
	r.ping(p)

	const packet = 88
	bills := r.finalBills()
	r.require(len(p.down.heard) == 3 && bills[p.IMSI] == [2]uint64{3 * packet, 3 * packet}, "the UE has heard %d packets, and is billed %v", len(p.down.heard), bills[p.IMSI])
	r.require(bills[sender.IMSI] == [2]uint64{packet, packet}, "their sender is billed %v", bills[sender.IMSI])
}

// Bug 1283.
func TestAGNBThatOpensItsSocketLateIsBilledForAllAndSentNoEmptyPacket(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a1.dead = true
	r.replace(r.a1)
	r.a1.dead = false
	late, sound := r.served(r.a1), r.served(r.a2)
	for pause := range 30 {
		r.ping(late)
		r.ping(sound)
		r.wait(time.Duration(pause) * 7 * ms)
	}
	r.requireExactBills()
	r.require(r.a2.emptyPackets == 0, "a gNB that answers Echo is sent %d empty packets", r.a2.emptyPackets)
}

// Bug 800.
func TestAGNBIsAskedOnlyAsOftenAsItsBillsNeed(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	asked := func(meanwhile func()) uint64 {
		before := r.a.EchoRequests()
		meanwhile()
		return r.a.EchoRequests() - before
	}
	var all []*phone
	for range 10 {
		all = append(all, r.served(r.a1))
	}
	r.require(asked(func() { r.wait(10 * second) }) == 0, "it is asked with no downlink")
	r.require(asked(func() { r.ping(all[0]); r.wait(second) }) == 1, "one packet does not take one request")
	busy := asked(func() {
		for i, p := range all {
			r.After(time.Duration(i)*ms, func() { r.call(p) })
			r.After(time.Duration(i)*103*ms+2*second, func() { r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes) })
		}
		r.wait(3 * second)
	})
	r.require(all[0].Handovers == 1 && busy <= 3*50, "it is asked %d times in 3 s", busy)

	r = newRig(t, federation.Access{}, nil)
	r.a1.mute = true
	r.replace(r.a1)
	p := r.served(r.a1)
	mute := asked(func() { r.download(p, 13*second) })
	r.require(mute <= 8, "a gNB that never answers is asked %d times in 13 s", mute)
}

// Bug 2733. The gNB has yet to answer the last request, so the packet brings another, and that had the packet's label.
func TestAnUnsentPacketComesOffTheBillOnceThoughARequestWentWithIt(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.ping(p)
	r.wait(second)
	r.a1.filter = func() (time.Duration, bool) { return 120 * ms, true } // so it is asked again before its answer comes
	r.sendDown(p, p.Address, false)
	r.wait(160 * ms)
	r.a.dying, r.a1.filter = true, nil
	r.sendDown(p, p.Address, false)
	r.wait(12 * ms)
	r.require(len(r.a.outbox) >= 2, "no request is queued with the packet")
	r.a.takeOver(ms)
	r.wait(second)
	r.ping(p)
	r.requireExactBills()
}

// Bug 3100. The gNB wakes, and answers the last process's requests. Those of this one have been lost, with their packets.
func TestASuccessorTakesNoAnswerToItsPredecessorForItsOwn(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.ping(p)
	r.wait(second)
	r.a.takeOver(ms)
	r.a1.wakesAt = r.Now().Add(700 * ms)
	r.sendDown(p, p.Address, false)
	r.wait(500 * ms)
	r.a.takeOver(ms)
	r.a1.dead = true
	r.download(p, 100*ms)
	r.wait(100 * ms)
	r.a1.dead = false
	r.wait(5 * second)
	billed := r.finalBills()[p.IMSI][1]
	r.require(billed <= p.down.bytes && billed+88 >= p.down.bytes, "%d bytes are billed, for %d", billed, p.down.bytes) // the first round has the one that was inherited
}

// The gNB wakes, and answers both processes. Nothing has been lost.
func TestAGNBThatStallsThroughATakeoverProvesEveryPacket(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.ping(p)
	r.a.takeOver(ms)
	r.trickle(p, 100*ms)
	r.a1.wakesAt = r.Now().Add(1500 * ms)
	r.trickle(p, 100*ms)
	r.a.takeOver(ms)
	r.trickle(p, 2*second)
	r.wait(5 * second)
	r.require(r.a.count(edge.PathsLost) == 1, "the path has not been down")
	r.requireExactBills()
}

// Bug 3101.
func TestASilentGNBCanStillProveThePacketsOfAUEThatHasLeft(t *testing.T) {
	for name, c := range map[string]struct {
		to      func(*rig) *cell
		isCut   bool
		balance uint64
	}{
		"for another edge": {to: otherEdge, balance: 1 << 20}, "for another gNB": {to: sameEdge, balance: 1 << 20},
		"or it never does": {to: otherEdge, isCut: true, balance: 1 << 20}, "but the last credit does not wait": {to: otherEdge, isCut: true, balance: 101 * 88},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: c.balance})[0], r.a1)
			if r.a1.dead = c.isCut; !c.isCut {
				answersAt := r.Now().Add(1500 * ms)
				r.a1.filter = func() (time.Duration, bool) { return max(answersAt.Sub(r.Now()), 0), true }
			}
			r.trickle(p, 400*ms)
			r.Await(second, "the path is down", func() bool { return r.a.count(edge.PathsLost) == 1 })
			r.a1.HandOver(p.UE, c.to(r).GNB, nr.Completes)
			r.awaitArrival(p, c.to(r))
			r.require(r.download(p, second) >= 100, "the UE is not served")
			r.wait(11 * second)
			r.requireExactBills()
		})
	}
}

// Bug 3103. One UE is restored at once, and the other only when its packets have been decided.
func TestASilentGNBCanStillProveItsPacketsToASuccessor(t *testing.T) {
	for name, c := range map[string]struct {
		isCut     bool
		takeovers int
	}{"it had stalled": {takeovers: 1}, "twice": {takeovers: 2}, "N3 was cut": {true, 1}, "and twice": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			caller, other := r.served(r.a1), r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
			hangUp := r.call(caller)
			r.download(other, 4*second)
			r.wait(25 * ms)
			hangUp()
			r.wait(100 * ms)
			if r.a1.dead = c.isCut; !c.isCut {
				r.a1.wakesAt = r.Now().Add(second)
			}
			r.trickle(caller, 200*ms)
			r.trickle(other, 200*ms)
			r.wait(500 * ms)
			r.require(r.a.count(edge.PathsLost) == 1, "the path is not down")
			for range c.takeovers {
				r.a.takeOver(ms)
				r.a.Yield(true)
				r.wait(10 * ms)
			}
			r.a1.dead = false
			r.wait(second)
			r.a.Yield(false)
			r.require(r.download(other, second) == 100, "the path is not up")
			r.requireExactBills()
		})
	}
}

// Bug 3101. A gNB that wakes reads N2 first, so its answers come just behind its Handover Required.
func TestAUEWithLittleCreditPaysForWhatItsGNBProvesBeforeItLeaves(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 101 * 88})[0], r.a1)
	answersAt := r.Now().Add(second)
	r.a1.filter = func() (time.Duration, bool) { return max(answersAt.Sub(r.Now()), 0), true }
	r.trickle(p, 400*ms)
	r.wait(598 * ms)
	r.require(r.a.count(edge.PathsLost) == 1, "the path is not down")
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.awaitArrival(p, r.b1)
	r.requireExactBills()
}
