package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/gtpu"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// Bug 3144. The cut is too short for the path to go down, and ends with the takeover.
func TestACutThatAnEdgeDiesInIsNotBilled(t *testing.T) {
	for _, lasts := range []time.Duration{100 * ms, 460 * ms} {
		for takeovers := 1; takeovers <= 3; takeovers++ {
			t.Run(fmt.Sprint(lasts, takeovers), func(t *testing.T) {
				r := newRig(t, federation.Access{}, nil)
				p := r.served(r.a1)
				r.download(p, 4*second)
				r.wait(100 * ms)
				r.a1.dead = true
				r.trickle(p, lasts)
				r.wait(10 * ms)
				r.a1.dead = false
				for range takeovers { // the UE is restored only by the last
					r.a.takeOver(ms)
					r.a.Yield(true)
					r.wait(400 * ms)
				}
				r.a.Yield(false)
				r.requireBilledAsHeard(p)
			})
		}
	}
}

// Bug 4005. The gNB wakes and answers every request, and the process that reads those answers never saves its turn.
func TestAnswersThatAPredecessorHasReadStillProveTheirPackets(t *testing.T) {
	for _, stall := range []time.Duration{300 * ms, second} {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.download(p, 4*second)
		r.a1.wakesAt = r.Now().Add(stall)
		r.a.blindUntil = r.Now().Add(stall + 10*ms)
		r.trickle(p, stall)
		r.wait(5 * ms)
		read := r.a.backlog
		r.a.backlog = nil
		r.a.takeOver(0)
		for _, d := range read {
			gtpu.EachTrace(d.From, d.Data, func(each gtpu.Trace) { r.a.Overheard(r.Now(), each) })
		}
		r.download(p, second)
		r.require(len(read) > 10, "it had read %d answers", len(read))
		r.requireExactBills()
	}
}

// The answer that would prove the packet is read behind it, and must not.
func TestAForwardedPacketThatAPredecessorHasReadIsNotBilled(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	r.ping(p)
	r.strand(p, r.b1, false)
	r.a.blindUntil = r.Now().Add(30 * ms)
	r.wait(25 * ms)
	read := r.a.backlog
	r.a.backlog = nil
	r.a.takeOver(0)
	for _, d := range read {
		gtpu.EachTrace(d.From, d.Data, func(each gtpu.Trace) { r.a.Overheard(r.Now(), each) })
	}
	r.requireBilledAsHeard(p)
	r.require(len(p.down.heard) == 1, "it has heard %d packets", len(p.down.heard))
}

// Bug 4003. The host drops the packets of a turn that has waited, and sends the rest.
func TestPacketsThatHaveExpiredComeOffEveryBill(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p, sender := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1), r.served(r.b1)
	p.Send(r.packet(sender, p.Address, sender.Address, 0, false))
	hangUp := r.call(p)
	r.wait(second)
	r.a.dying = true
	sender.Send(r.packet(p, sender.Address, p.Address, 1000, false))
	r.trickle(p, 100*ms)
	r.a.dying = false
	var expired []udp.Label
	for _, q := range r.a.outbox {
		if q.label[0] != 0 {
			expired = append(expired, q.label)
		} else {
			output{r.a}.N3(q.to, q.datagram)
		}
	}
	r.a.outbox = nil
	r.a.TakeBackExpired(r.Now(), expired)
	r.wait(second)
	hangUp()
	r.require(len(expired) > 14, "%d packets have expired", len(expired))
	r.requireBilledAsHeard(p)
	r.require(r.finalBills()[sender.IMSI][0] == 0, "their sender is billed")
	r.require(r.atHome(p).BalanceBytes == 1<<20-int64(p.up.sent+1+len(p.down.heard))*88, "its balance is %d", r.atHome(p).BalanceBytes)
}

// Bug 4102.
func TestWhatAGNBHadYetToProveIsNotBilledIfItLeavesTheFileDuringARestart(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a2)
	r.download(p, second)
	r.wait(100 * ms)
	r.a2.dead = true
	r.download(p, second)
	r.a.kill()
	settings := r.file.Cores[r.a.id.Core()-1].Edge
	settings.GNBs = settings.GNBs[:1]
	var err error
	r.Topology, err = federation.New(r.file)
	r.require(err == nil, "%v", err)
	r.a.resume()
	r.a2.SetUp()
	p.Camp(r.a1.GNB)
	r.requireBilledAsHeard(p)
}

// Bug 4101. Some of the requests were lost in a cut, and the answers to the others in the edge's own socket.
func TestACutThatMeetsAnOverflowIsNotBilled(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.download(p, 4*second)
	r.a1.dead = true
	r.trickle(p, 300*ms)
	r.a.N3Overflowed()
	r.a1.dead = false
	r.download(p, second)
	billed, heard := r.finalBills()[p.IMSI][1], uint64(len(p.down.heard))*88
	r.require(billed <= heard && billed+6*88 >= heard, "%d bytes are billed, for %d", billed, heard)
}

// Bug 2260. The packets have all arrived.
func TestAnOverflowLeavesUnbilledOnlyTheRoundsWhoseAnswersItHasLost(t *testing.T) {
	misbilled(t, -packetsIn(100*ms, 20*ms), 0, func(r *rig, p *phone) {
		r.a1.mute = true
		r.trickle(p, 100*ms)
		r.a.N3Overflowed()
		r.a1.mute = false
		r.trickle(p, second)
	})
}

// Bug 3426. N3 comes back from a cut, and the successor writes off rounds of UEs that it has yet to restore.
func TestAWriteOffAfterATakeoverRestoresNobody(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	phones := r.provisioned(40, admin.Subscriber{})
	for _, p := range phones {
		r.switchOn(p, r.a1)
	}
	r.download(phones[0], 4*second)
	r.wait(100 * ms)
	r.a1.dead = true
	for _, p := range phones {
		r.sendDown(p, p.Address, false)
	}
	r.wait(second)
	r.a.takeOver(ms)
	r.a.Yield(true)
	r.a1.dead = false
	r.Await(second, "the cut is written off", func() bool { return r.a.count(edge.WriteOffs) > 0 })
	r.require(r.a.Unrestored() == len(phones), "only %d UEs are still to be restored", r.a.Unrestored())
	r.a.takeOver(ms)
	r.wait(second)
	r.requireExactBills()
}

// Bug 4042. No connection's record is read twice for Error Indications, however many gNBs send them.
func TestErrorIndicationsAfterATakeoverReadEachConnectionOnce(t *testing.T) {
	const gnbs, each = 16, 2
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	listed := &file.Cores[slices.IndexFunc(file.Cores, func(c federation.Core) bool { return c.Edge != nil })].Edge.GNBs
	for id := uint32(10); len(*listed) < gnbs; id++ {
		*listed = append(*listed, federation.GNB{ID: id, Address: (*listed)[len(*listed)-1].Address.Next()})
	}
	r := newRigOf(t, file, nil)
	cells := []*cell{r.a1, r.a2}
	for len(cells) < gnbs {
		cells = append(cells, r.listedCell(r.a, len(cells)))
	}
	r.wait(100 * ms)
	for i := range gnbs * each {
		r.served(cells[i%gnbs])
	}
	r.a.takeOver(ms)
	r.a.Yield(true)
	for i, c := range cells {
		r.carry(c.address, r.a.n3, gtpu.AppendErrorIndication(nil, 12345, c.address))
		r.wait(2 * ms)
		r.require(r.a.HeadsRead() == (i+1)*each, "the first indications of %d gNBs have read %d records", i+1, r.a.HeadsRead())
	}
}

// overbilled returns an error if a UE pays for more than it has heard.
func (r *rig) overbilled(p *phone) error {
	r.wait(3 * second)
	if billed, heard := r.finalBills()[p.IMSI][1], uint64(len(p.down.heard))*88; billed > heard {
		return fmt.Errorf("it is billed for %d bytes, and has heard %d", billed, heard)
	}
	return nil
}

// Bug 4104. The queue passes the start of each burst, and then a steady rate, just as a limit on Echo does.
func TestLossInAFullQueueOnN3IsNotTakenForALimitOnEcho(t *testing.T) {
	for _, each := range []time.Duration{8 * ms, 12 * ms, 17 * ms} {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.download(p, 4*second)
		r.a1.queue = bucket(each, 10)(r)
		r.download(p, 20*second)
		err := r.overbilled(p)
		r.require(err == nil && len(p.down.heard) < 2400, "with a datagram in each %v, %v", each, err)
	}
}

// bufferLostInATakeover returns a UE whose old gNB has answered for a buffer, so that a core has been told of it. The target's active member
// sends one piece of that, and dies.
func bufferLostInATakeover(t *testing.T, terms admin.Subscriber) (*rig, *phone) {
	const buffered, piece = 40, 32
	r := newPairedRig(t, 0)
	r.forwardData()
	p := r.switchOn(r.provisioned(1, terms)[0], r.a1)
	flush := r.buffer(p, r.a1, buffered)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.a1.wakesAt = r.Now().Add(300 * ms)
	r.Await(second, "the UE has arrived", func() bool { return p.Cell() == r.b1.GNB })
	r.wait(50 * ms)
	r.b.turnAt, r.b.pair.diesAfterPiece = r.Now().Add(50*ms), func() bool { return true }
	flush()
	r.wait(second)
	r.require(len(p.down.heard) == piece, "the UE has heard %d packets", len(p.down.heard))
	return r, p
}

// Bug 4105. The piece that had left is in doubt too.
func TestAUEHasAsManyBytesFreeAsATakeoverHasLostOfItsBuffer(t *testing.T) {
	for _, terms := range []admin.Subscriber{{}, {Prepaid: true, BalanceBytes: 1 << 20}} {
		r, p := bufferLostInATakeover(t, terms)
		r.trickle(p, second)
		r.wait(3 * second)
		billed := r.finalBills()[p.IMSI][1]
		r.require(len(p.down.heard) == 132 && billed == 100*88, "it pays for %d packets, and has heard %d", billed/88, len(p.down.heard))
		r.require(!terms.Prepaid || r.atHome(p).BalanceBytes == 1<<20-int64(billed), "its balance is %d", r.atHome(p).BalanceBytes)
	}
}

// Nothing more is sent to the UE.
func TestAForwardedBufferThatATakeoverLosesIsNotBilled(t *testing.T) {
	r, p := bufferLostInATakeover(t, admin.Subscriber{})
	known.Bug(t, 4105, r.overbilled(p))
}

// Bug 4107. The member dies before its loop has heard of the packet, or long after that.
func TestAPacketThatHasExpiredIsNotBilledThoughItsMemberIsLost(t *testing.T) {
	for _, after := range []time.Duration{5 * ms, 2 * second} {
		r := newPairedRig(t, 0)
		p := r.served(r.a1)
		r.ping(p)
		r.wait(second)
		active, _ := r.a.pair.Paired()
		r.a.pair.expires = func() {
			r.a.turnAt = r.Now().Add(10 * ms)
			r.After(after, func() { active.Die(time.Hour) })
		}
		r.sendDown(p, p.Address, false)
		r.wait(second)
		r.ping(p)
		r.requireBilledAsHeard(p)
		r.require(len(p.down.heard) == 2, "it has heard %d packets", len(p.down.heard))
	}
}

// The network repeats each datagram that the old gNB forwards. Nothing in it tells a copy from a second packet with the same bytes.
func TestAForwardedPacketThatN3RepeatsIsHeardOnce(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	p := r.served(r.a1)
	flush := r.buffer(p, r.a1, 4)
	r.a1.repeats = true
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.a1.wakesAt = r.Now().Add(400 * ms)
	r.Await(second, "the UE has arrived", func() bool { return p.Cell() == r.b1.GNB })
	flush()
	r.wait(2 * second)
	billed, heard := r.finalBills()[p.IMSI][1], len(p.down.heard)
	r.require(billed == 4*88 && heard >= 4, "it is billed for %d bytes, and has heard %d packets", billed, heard)
	var wrong error
	if heard > 4 {
		wrong = fmt.Errorf("it has heard 4 packets %d times", heard)
	}
	known.Bug(t, 4113, wrong)
}

// Bug 4401. The answers come in one batch, as after a stall, so one turn proves some rounds and writes off a later one.
func TestRoundsThatAreProvenBetweenTwoLostRequestsStayBilled(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.download(p, 4*second)
	requests := 0
	r.a1.filter = func() (time.Duration, bool) {
		requests++
		return 0, requests != 3 && requests != 18
	}
	r.a.blindUntil = r.Now().Add(450 * ms)
	r.trickle(p, 440*ms)
	r.wait(3 * second)
	unbilled := len(p.down.heard) - int(r.finalBills()[p.IMSI][1]/88)
	r.require(requests > 18 && unbilled > 0 && unbilled <= packetsIn(40*ms, 40*ms), "%d packets are unbilled", unbilled)
}

// Bug 4402. The gNB reads N3 ever later, and its socket overflows now and then, which begins a trial and takes its burst.
func TestAGNBThatIsBehindIsNotTakenForOneThatLimitsEcho(t *testing.T) {
	for _, lag := range []time.Duration{1500 * ms, 3300 * ms} {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.download(p, 4*second)
		began := r.Now()
		r.a1.filter = func() (time.Duration, bool) { return min(lag, r.Now().Sub(began)), true }
		r.a1.queue = func() (time.Duration, bool) { return 0, r.Now().Sub(began)%(2500*ms) < 2100*ms }
		r.download(p, 20*second)
		r.a1.queue = nil
		r.wait(5 * second)
		err := r.overbilled(p)
		r.require(err == nil && len(p.down.heard) < p.down.sent, "with answers %v late, %v", lag, err)
	}
}
