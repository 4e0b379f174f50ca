package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

func TestGNBsThatFail(t *testing.T) { play(t, pathStories, federation.Access{}, nil) }
func TestRestarts(t *testing.T)     { play(t, restartStories, federation.Access{}, nil) }

// trickle sends a UE a packet every 10 ms, for a while.
func (r *rig) trickle(p *phone, d time.Duration) {
	for range d / (10 * ms) {
		r.sendDown(p, p.Address, false)
		r.wait(10 * ms)
	}
}

// download is trickle, and returns how many of the packets the UE's edge has sent on N3.
func (r *rig) download(p *phone, d time.Duration) int {
	before := len(r.onN3)
	r.trickle(p, d)
	r.wait(20 * ms)
	return len(r.onN3) - before
}

// servedBehindDeadN3 returns a UE of a1, whose edge has given that gNB's path up after packets were lost on it.
func (r *rig) servedBehindDeadN3() *phone {
	p := r.served(r.a1)
	r.download(p, second)
	r.wait(50 * ms)
	r.a1.dead = true
	r.require(r.download(p, 2*second) > 0 && r.a.count(edge.PathsLost) == 1, "nothing was lost, or the path is not down")
	return p
}

var pathStories = []story{
	{"nothing is billed for a gNB that has died and ended its association", func(r *rig) {
		p := r.served(r.a1)
		r.download(p, second)
		r.a1.dead = true
		r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
		sent := r.download(p, 3*second)
		r.require(sent == 0, "%d packets were sent to it", sent)
		r.a1.dead = false
		r.a1.connect()
		r.wait(100 * ms)
		r.ping(p)
		r.requireWhole(p, 4*second)
		r.requireExactBills()
	}},
	{"nor for one that has died without a word", func(r *rig) {
		p := r.served(r.a1)
		r.download(p, second)
		r.wait(50 * ms)
		r.a1.dead = true
		sent := r.download(p, 3*second)
		r.require(sent <= 70, "%d packets were sent to it", sent)
		r.a1.dead = false
		r.wait(200 * ms)
		r.require(len(p.down.heard) == p.down.sent-sent, "of %d packets %d were lost, and %d came", p.down.sent, sent, len(p.down.heard))
		r.requireExactBills()
	}},
	{"nor if it never comes back, and its UE goes on under another gNB or another edge", func(r *rig) {
		stays, leaves := r.served(r.a1), r.served(r.a1)
		r.download(stays, second)
		r.wait(50 * ms)
		r.a1.dead = true
		r.download(stays, 200*ms)
		r.require(r.download(leaves, second) > 0, "nothing was sent to it")
		stays.Camp(r.a2.GNB)
		leaves.Camp(r.b1.GNB)
		r.ping(stays)
		r.ping(leaves)
		r.handOver(stays, r.b1)
		r.requireExactBills()
	}},
	{"nor for one that has lost only N3, and hands its UE to another edge", func(r *rig) {
		p := r.servedBehindDeadN3()
		r.handOver(p, r.b1)
		r.requireExactBills()
	}},
	{"or first to a neighbour, over Xn", func(r *rig) {
		p := r.servedBehindDeadN3()
		r.require(r.a1.HandOverXn(p.UE, r.a2.GNB), "the UE cannot be handed over")
		r.wait(second)
		r.handOver(p, r.b1)
		r.requireExactBills()
	}},
	{"nor if its UE is barred meanwhile", func(r *rig) {
		p := r.served(r.a1)
		r.download(p, second)
		r.wait(50 * ms)
		r.a1.dead = true
		r.download(p, 200*ms)
		r.change(p, admin.Change{Action: admin.Bar})
		r.wait(15 * second)
		r.requireExactBills()
	}},
	{"all is billed that a gNB takes after a stall", func(r *rig) {
		p, barred := r.served(r.a1), r.served(r.a1)
		r.download(p, second)
		r.a1.wakesAt = r.Now().Add(5 * second)
		r.download(barred, 200*ms)
		r.download(p, 2*second)
		r.change(barred, admin.Change{Action: admin.Bar})
		r.wait(4 * second)
		r.require(r.a.count(edge.PathsLost) == 1 && len(p.down.heard) == p.down.sent, "the path was never down, or packets are lost")
		r.requireExactBills()
	}},
	{"one that has stopped answering is sent no more, though it sends uplink", func(r *rig) {
		p := r.served(r.a1)
		r.download(p, second)
		r.wait(50 * ms)
		r.a1.mute = true
		proven := p.down.bytes
		hangUp := r.call(p)
		r.wait(12 * second)
		hangUp()
		r.wait(second)
		r.require(len(p.down.heard) <= 100+35, "%d packets were sent to it", len(p.down.heard))
		p.down.bytes = proven // the edge cannot tell it from a gNB that N3 no longer reaches
		r.requireExactBills()
	}},
}

var restartStories = []story{
	{"a call goes on before the other UEs have been restored, and none of those is denied", func(r *rig) {
		crowd := r.provisioned(3500, admin.Subscriber{})
		for _, p := range crowd {
			p.SwitchOn(r.a1.GNB)
		}
		r.wait(second)
		first, caller := crowd[0], crowd[300]
		hangUp := r.call(caller)
		r.wait(second)
		r.a.kill()
		r.require(r.a.resume() == 3500, "not all are to be restored")
		r.a.Flush(r.Now())
		r.require(r.a.FirstProxy().Restoring(), "they are restored in one turn")
		for _, p := range []*phone{first, caller} {
			r.a.FromGNBs(r.Now(), []udp.Datagram{{From: r.Topology.EdgeOf(r.a.id).GNBs[0].Tunnel(), Data: nr.Uplink(p.Tunnel(), 1, nil)}}, patience)
		}
		r.require(r.a.count(edge.UplinkPackets) == 2 && r.a.count(edge.UnknownTunnels) == 0, "the edge counts %v", r.a.Status().Counters)
		r.wait(1500 * ms)
		r.requireCall(caller, 150*ms)
		hangUp()
		r.require(r.a.Status().Connected == 3500, "%d UEs are connected", r.a.Status().Connected)
		r.ping(first)
	}},
	{"a call is restored before any input, and no other UE for a packet that is too old to carry", func(r *rig) {
		crowd := r.provisioned(1000, admin.Subscriber{})
		for _, p := range crowd {
			p.SwitchOn(r.a1.GNB)
		}
		r.wait(second)
		hangUp := r.call(crowd[300])
		r.wait(second)
		hangUp()
		r.wait(100 * ms)
		r.a.kill()
		r.a.resume()
		r.require(r.a.Unrestored() == 999, "%d are still to be restored", r.a.Unrestored())
		for _, p := range crowd {
			frame := nr.Uplink(p.Tunnel(), 1, r.packet(p, p.Address, farEnd, 0, false))
			r.a.FromGNBs(r.Now(), []udp.Datagram{{From: r.Topology.EdgeOf(r.a.id).GNBs[0].Tunnel(), Data: frame, Waited: 3 * patience}}, patience)
		}
		r.require(r.a.Unrestored() == 999, "stale uplink leaves %d to be restored", r.a.Unrestored())
		r.a.stale = true
		for _, p := range crowd {
			r.sendDown(p, p.Address, false)
		}
		r.Await(second, "the downlink is dropped", func() bool { return r.a.shed >= 999 })
		r.require(r.a.Unrestored() > 0, "stale downlink has restored them all")
		r.a.stale = false
		r.ping(crowd[999])
	}},
	{"a call keeps its voice flow, though its core answers before its next frame", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(second)
		hangUp()
		r.wait(50 * ms)
		r.restart(300 * ms)
		var flows []uint8
		r.a1.OnDownlink = func(_ *nr.UE, qfi uint8, _ []byte) { flows = append(flows, qfi) }
		hangUp = r.call(p)
		r.wait(second)
		hangUp()
		r.require(slices.Equal(slices.Compact(flows), []uint8{2}), "its voice is not all on flow 2")
	}},
	{"a UE whose handover a restart has cut short is reached again within a second", func(r *rig) {
		p := r.served(r.a1)
		for i := range 80 {
			cells := map[*nr.GNB][]*cell{r.a1.GNB: {r.a1, r.b1}, r.b1.GNB: {r.b1, r.a1}}[p.Cell()]
			r.require(p.Cell().HandOver(p.UE, cells[1].GNB, nr.Completes), "the UE cannot be handed over")
			r.wait(time.Duration(i/2) * 3 * ms / 2)
			victim := cells[i%2]
			victim.site.takeOver(0)
			r.wait(200 * ms)
			p.Cell().Cancel(p.UE) // its gNB's own timer would
			r.sendDown(p, p.Address, false)
			r.Await(second, fmt.Sprint("packet ", i, " arrives"), func() bool { return len(p.down.heard) == i+1 })
			r.wait(3 * second)
			r.requireUnbroken(p)
		}
		r.a2.connect()
		r.a1.Reset()
		r.b1.Reset()
		r.wait(20 * second)
		r.requireExactBills()
	}},
}
