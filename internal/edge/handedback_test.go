package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// buffer has a UE's gNB answer for some packets, and keep them as behind a full radio. The gNB acts on them when flush is called.
func (r *rig) buffer(p *phone, at *cell, packets int) (flush func()) {
	at.buffered = []func(){}
	for i := range packets {
		if r.sendDown(p, p.Address, false); i%10 == 9 {
			r.wait(5 * ms)
		}
	}
	r.wait(200 * ms)
	held := at.buffered
	at.buffered = nil
	r.require(len(held) == packets, "the gNB has %d packets", len(held))
	return func() {
		for _, read := range held {
			read()
		}
	}
}

// Bug 4001. The third gNB has given a stranger's tunnel the TEID that the second gave its forwarding tunnel.
func TestForwardedPacketsFollowTheirUEThroughAnXnHandover(t *testing.T) {
	for _, at := range []level.Level{level.V6, level.V7} {
		file := rigFile(1, federation.Access{}, federationtest.Other.Core())
		file.Level = at
		r := newRigOf(t, file, nil)
		r.forwardData()
		p := r.served(r.b1)
		r.a1.LastTEID, r.a2.LastTEID = 100, 101
		stranger := r.served(r.a2)
		flush := r.buffer(p, r.b1, 5)
		r.b1.HandOver(p.UE, r.a1.GNB, nr.Completes)
		r.b1.wakesAt = r.Now().Add(300 * ms) // so it has yet to read the end marker
		r.Await(second, "the UE has arrived", func() bool { return p.Cell() == r.a1.GNB })
		r.wait(50 * ms)
		overheard := 0
		stranger.OnPacket = func([]byte) { overheard++ }
		r.require(r.a1.HandOverXn(p.UE, r.a2.GNB), "it cannot go on")
		r.wait(60 * ms)
		flush()
		r.wait(second)
		r.require(overheard == 0 && len(p.down.heard) == 5, "at level %d the UE has heard %d packets, and the stranger %d", at, len(p.down.heard), overheard)
		r.requireBilledAsHeard(p)
	}
}

// Bug 4021. The network repeats all that the target gNB says on N3, and the packets come after that has closed its forwarding tunnel.
func TestARepeatedErrorIndicationDoublesNoForwardedPacket(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	flush := r.buffer(p, r.a1, 4)
	early := r.buffer(p, r.a1, 4)
	r.b1.repeats = true
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.a1.wakesAt = r.Now().Add(400 * ms)
	r.Await(second, "the UE has arrived", func() bool { return p.Cell() == r.b1.GNB })
	early()
	r.wait(200 * ms)
	flush()
	r.requireBilledAsHeard(p)
	r.require(len(p.down.heard) == 8, "it has heard %d packets", len(p.down.heard))
}

// Bug 4004. The target dies as it sends the packet, or just before that comes.
func TestNobodyPaysForAForwardedPacketThatItsTargetLoses(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"its successor finds the forwarding tunnel closed": func(r *rig) { r.b.takeOver(300 * ms) },
		"the handover fails there":                         func(r *rig) { r.b1.Reset() },
		"a turn is saved and not sent": func(r *rig) {
			r.b.dying = true
			r.wait(100 * ms)
			r.b.kill()
			r.b.outbox = nonRequests(r.b.outbox)
			r.b.resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
			r.ping(p)
			r.strand(p, r.b1, false)
			fault(r)
			r.wait(5 * second)
			r.requireBilledAsHeard(p)
			r.require(r.atHome(p).BalanceBytes == 1<<20-int64(1+len(p.down.heard))*88, "its balance is %d", r.atHome(p).BalanceBytes)
		})
	}
}

// nonRequests leaves of an outbox what a mirror would know of it: the packets that have been counted.
func nonRequests(outbox []queued) (counted []queued) {
	for _, q := range outbox {
		if q.label[0] != 0 {
			counted = append(counted, q)
		}
	}
	return counted
}

// thin gives all that an edge sends one rate, whichever way it goes, and a queue of 100 ms.
func (r *rig) thin(s *site, perDatagram time.Duration) {
	own := r.Topology.MeshAddress(s.id)
	var freeAt mono.Time
	r.Drop = func(from, _ netip.AddrPort) bool { return from == own && freeAt.Sub(r.Now()) > 100*ms }
	r.Latency = func(from, _ netip.AddrPort) time.Duration {
		if from != own {
			return edgetest.Delay
		}
		freeAt = max(freeAt, r.Now()).Add(perDatagram)
		return freeAt.Sub(r.Now()) + edgetest.Delay
	}
}

// Bug 4006. The buffer takes seconds to cross, which is longer than the two edges remember a handover.
func TestAForwardedBufferHoldsUpNoHandoverAndArrivesWhole(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"with no fault":             func(*rig) {},
		"or a source that restarts": func(r *rig) { r.a.takeOver(ms) },
	} {
		t.Run(name, func(t *testing.T) {
			const packets = 12000
			r := newRig(t, federation.Access{}, nil)
			r.inOneLane()
			r.forwardData()
			p, caller := r.served(r.a1), r.served(r.a1)
			r.sendUp(p, false) // or the far end would be a stranger
			r.wait(50 * ms)
			flush := r.buffer(p, r.a1, packets)
			r.thin(r.a, 3*ms)
			r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
			r.Await(second, "the UE has left", func() bool { return p.Cell() != r.a1.GNB || p.Handovers > 0 })
			flush()
			r.wait(100 * ms)
			r.a1.HandOver(caller.UE, r.b1.GNB, nr.Completes)
			r.Await(700*ms, "the next UE has moved", func() bool { return caller.Cell() == r.b1.GNB })
			meanwhile(r)
			r.wait(2500 * ms)
			r.require(len(p.down.heard) < packets, "the link is not thin")
			r.Await(30*second, "the buffer has come", func() bool { return len(p.down.heard) == packets })
			r.requireBilledAsHeard(p)
		})
	}
}

// Bug 2546. The packets were counted in time, and then held up as by a pause until the target had gone on.
func TestDataThatReachesTheOldGNBLateIsNeitherHeardNorBilled(t *testing.T) {
	for name, direct := range map[string]bool{"through the edges": false, "though the gNBs could forward directly": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			r.a1.Direct = direct
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, 200*ms)
			r.wait(150 * ms)
			r.a1.wakesAt = r.Now().Add(160 * ms)
			r.trickle(p, 20*ms)
			r.awaitArrival(p, r.b1)
			r.require(r.a.count(edge.DownlinkPackets) == 2 && len(p.down.heard) == 0, "the UE has heard %d late packets", len(p.down.heard))
			r.requireBilledAsHeard(p)
		})
	}
}

// A cancel follows the last state, and the target reads it before the UE comes all the same. A gNB that has cancelled says that it has
// the UE, so what it then takes and cannot send is the radio's loss.
func TestAPacketIsBilledOnceThoughTheTargetReadsACancelFirst(t *testing.T) {
	for _, forwards := range []bool{false, true} {
		for after := 20 * ms; after < 50*ms; after += 6 * ms {
			r := newRig(t, federation.Access{}, nil)
			r.a1.Forwards, r.b1.Forwards = forwards, forwards
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, 20*ms)
			r.sendDown(p, p.Address, false)
			r.wait(after)
			r.a1.Cancel(p.UE)
			taken := 0
			r.a1.OnDownlink = func(*nr.UE, uint8, []byte) { taken++ }
			r.wait(3 * second)
			billed, heard := r.finalBills()[p.IMSI][1], len(p.down.heard)
			r.require(taken+heard <= 1 && billed == uint64(taken+heard)*88, "after %v it is billed for %d bytes; the old gNB took %d packets, and it heard %d", after, billed, taken, heard)
		}
	}
}

// Bug 4106. The target has gone on without the last state, and so has forgotten the phone that had sent the packet.
func TestAPhonesPacketThatComesBackIsDeliveredOnlyIfItsSenderCanBeBilled(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p, sender := r.served(r.a1), r.served(r.b1)
	send := func(number int) { sender.Send(r.packet(p, sender.Address, p.Address, number, false)) }
	send(0)
	r.commandEarly(p, r.b1, 200*ms)
	r.wait(170 * ms)
	r.a1.wakesAt = r.Now().Add(31 * ms)
	send(1)
	r.wait(28 * ms)
	r.a.lossy = true
	r.wait(1500 * ms)
	r.a.lossy = false
	r.requireBilledAsHeard(p)
	r.require(r.a.count(edge.DownlinkPackets) == 2 && r.b.proxyCount("edge_last_states_missed") == 1, "the story is another")
	billed := r.finalBills()[sender.IMSI][0]
	r.require(billed == uint64(len(p.down.heard))*88, "the sender is billed for %d bytes, of which %d packets were heard", billed, len(p.down.heard))
}

// crossingBuffer returns a UE that has just reached the other edge, with a buffer that takes about 5 s to follow it.
func (r *rig) crossingBuffer(terms admin.Subscriber, packets int) *phone {
	r.inOneLane()
	r.forwardData()
	p := r.switchOn(r.provisioned(1, terms)[0], r.a1)
	r.sendUp(p, false) // or the far end would be a stranger
	r.wait(50 * ms)
	flush := r.buffer(p, r.a1, packets)
	r.thin(r.a, 45*second/time.Duration(packets))
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.Await(second, "the UE has left", func() bool { return p.Handovers > 0 })
	flush()
	r.wait(300 * ms)
	return p
}

// Bug 4109.
func TestABufferThatIsStillCrossingReachesItsUE(t *testing.T) {
	const packets = 9000
	for name, c := range map[string]struct {
		terms     admin.Subscriber
		meanwhile func(*rig, *phone)
	}{
		"its credit ends":       {admin.Subscriber{Prepaid: true, BalanceBytes: (packets + 10) * 88}, func(r *rig, p *phone) { r.trickle(p, 200*ms) }},
		"it is found inactive":  {meanwhile: func(r *rig, p *phone) { r.b1.Release(p.UE) }},
		"it is handed on again": {meanwhile: func(r *rig, p *phone) { r.handOver(p, r.c1) }},
		"the target restarts": {meanwhile: func(r *rig, p *phone) {
			r.wait(3 * second)
			p.Update(false)
			r.wait(100 * ms)
			r.b.takeOver(ms)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRigOfThree(t)
			p := r.crossingBuffer(c.terms, packets)
			c.meanwhile(r, p)
			r.require(len(p.down.heard) < packets, "the link is not thin")
			r.Await(30*second, "the buffer has come", func() bool { return len(p.down.heard) >= packets })
			r.requireBilledAsHeard(p)
			r.require(r.b.count(edge.Pages) == 0, "it has been released ahead of its buffer")
		})
	}
}

// Bugs 4110 and 4400. The edge wakes, and another has rescued the UE meanwhile, which it has yet to hear.
func TestAnEdgeThatHasStalledForTooLongForACallDropsTheDownlinkThatHasWaited(t *testing.T) {
	for stall, delivered := range map[time.Duration]int{280 * ms: 2, 600 * ms: 0, 1100 * ms: 0} {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.ping(p)
		r.wait(second)
		r.a.stall(stall)
		r.wait(stall - 200*ms)
		r.trickle(p, 20*ms)
		r.wait(second)
		r.require(len(p.down.heard) == 1+delivered, "after %v it has sent %d packets", stall, len(p.down.heard)-1)
		r.ping(p)
		r.requireBilledAsHeard(p)
	}
}
