package edge_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func (r *rig) addressesOfA() (edge, core netip.AddrPort) {
	return r.Topology.Node(r.a.id).Address, r.Topology.Node(r.Topology.CoreOfEdge(r.a.id).Shard(0).Node(0)).Address
}

// cutOffWithCore parts edge a and its core from all others.
func (r *rig) cutOffWithCore() {
	edge, core := r.addressesOfA()
	r.Drop = func(from, to netip.AddrPort) bool {
		return (from == edge || from == core) != (to == edge || to == core)
	}
}

// Bugs 996 and 999.
func TestAUEWithLittleCreditIsRescued(t *testing.T) {
	const packet, packets = 88, 300
	due := func(r *rig) *phone {
		p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: packets * packet})[0], r.a1)
		r.announce(r.a, r.b, 0, time.Minute, 10*second)
		r.wait(5 * second)
		return p
	}
	send := func(r *rig, p *phone, n int) {
		for range n {
			r.sendUp(p, false)
			r.wait(20 * ms)
		}
	}
	turnUp := func(r *rig, p *phone) {
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(4 * second)
	}
	for name, script := range map[string]func(*rig){
		"its edge dies": func(r *rig) {
			p := due(r)
			send(r, p, 100)
			r.wait(second)
			r.a.kill()
			turnUp(r, p)
			send(r, p, 10)
			r.requireUnbroken(p)
			send(r, p, packets)
			r.require(len(p.up.heard) == packets, "it could send %d packets", len(p.up.heard))
		},
		"it has spent on board a plane that is cut off": func(r *rig) {
			p, other := due(r), r.served(r.a1)
			other.Send(r.packet(p, other.Address, p.Address, 0, false))
			p.Send(r.packet(other, p.Address, other.Address, 0, false))
			r.wait(second)
			r.cutOffWithCore()
			for i := range 98 {
				p.Send(r.packet(other, p.Address, other.Address, 1+i, false))
				r.wait(20 * ms)
			}
			r.require(len(other.down.heard) == 99, "%d packets were switched on board", len(other.down.heard))
			turnUp(r, p)
			send(r, p, packets)
			r.require(len(p.up.heard) == 0 && p.Serving(), "it has spent held credit, or has lost its session: %v", p)
			r.Drop = nil
			r.wait(6 * second)
			r.requireUnbroken(p)
			send(r, p, packets)
			r.require(len(p.up.heard) == packets-100 && !p.Address.IsValid(), "it could send %d packets, and is now %v", len(p.up.heard), p)
		},
		"its rescuer dies with the secret": func(r *rig) {
			p := due(r)
			a, b, core := r.Topology.Node(r.a.id).Address, r.Topology.Node(r.b.id).Address, r.Topology.Node(r.Topology.CoreOfEdge(r.b.id).Shard(0).Node(0)).Address
			r.Drop = func(from, to netip.AddrPort) bool { return from == a || to == a || from == b && to == core }
			turnUp(r, p)
			r.require(r.atHome(p).HeldBytes == packets*packet, "%d bytes are held", r.atHome(p).HeldBytes)
			r.b.kill()
			r.Drop = nil
			p.Camp(r.a1.GNB)
			r.wait(20 * second)
			r.ping(p)
			r.requireUnbroken(p)
		},
	} {
		t.Run(name, func(t *testing.T) { script(newRig(t, federation.Access{}, nil)) })
	}
}

const largeBytes = 1200

// sendLarge sends some large packets, at one a millisecond, or until the UE has lost its session.
func (r *rig) sendLarge(from, heardAt *phone, to netip.Addr, packets int) {
	for i := 0; i < packets && from.Address.IsValid(); i++ {
		b, be := r.packet(heardAt, from.Address, to, i, false), binary.BigEndian
		sum := uint32(^be.Uint16(b[10:])) + uint32(largeBytes-len(b))
		b = append(b, make([]byte, largeBytes-len(b))...)
		be.PutUint16(b[2:], largeBytes)
		be.PutUint16(b[10:], ^uint16(sum+sum>>16))
		be.PutUint16(b[24:], largeBytes-20)
		from.Send(b)
		r.wait(ms)
	}
}

// Bug 1335.
func TestAUEWithAmpleCreditSpendsNoneTwiceAcrossItsRescue(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: session.AmpleCreditBytes + 1<<20})[0], r.a1)
	other := r.served(r.a1)
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	other.Send(r.packet(p, other.Address, p.Address, 0, false))
	p.Send(r.packet(other, p.Address, other.Address, 0, false))
	r.wait(5 * second)
	r.cutOffWithCore()
	r.sendLarge(p, other, other.Address, 4000)
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(4 * second)
	r.sendLarge(p, p, farEnd, 60000)
	r.Drop = nil
	r.wait(20 * second)
	r.require(r.atHome(p).BalanceBytes >= 0, "its balance is %d", r.atHome(p).BalanceBytes)
	r.requireUnbroken(p)
	r.sendLarge(p, p, farEnd, 60000)
	r.wait(20 * second)
	home := r.atHome(p)
	r.require(home.BalanceBytes >= 0 && home.BalanceBytes-int64(home.HeldBytes) < largeBytes, "its balance ends at %d, with %d held", home.BalanceBytes, home.HeldBytes)
}

func TestARescuedUECanUseItsCreditWhileItsOldPlaneIsAway(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 30})[0], r.a1)
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	r.wait(5 * second)
	r.cutOffWithCore()
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(30 * second)
	r.require(p.Serving() && p.Registrations == 1, "it has not been rescued: %v", p)
	var wrong error
	if held := r.atHome(p).HeldBytes; held > 0 {
		wrong = fmt.Errorf("it has spent nothing, and %d bytes are held", held)
	}
	known.Bug(t, 999, wrong)
}
