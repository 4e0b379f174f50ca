package edge_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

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

// A limit. The UE may have spent everything on board, as in TestAUEWithAmpleCreditSpendsNoneTwiceAcrossItsRescue.
func TestARescuedUEHasOnlyTopUpsUntilItsOldPlaneIsHeard(t *testing.T) {
	const balance, topUp = 1 << 30, 50_000
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: balance})[0], r.a1)
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	r.wait(5 * second)
	r.cutOffWithCore()
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(30 * second)
	r.require(p.Serving() && p.Registrations == 1, "it has not been rescued: %v", p)
	r.change(p, admin.Change{Action: admin.TopUp, Bytes: topUp, Key: "a"})
	r.wait(second)
	r.ping(p)
	r.require(r.atHome(p).HeldBytes <= balance, "%d bytes are held", r.atHome(p).HeldBytes)
	r.Drop = nil
	r.Await(5*second, "its credit is back", func() bool { return r.atHome(p).HeldBytes == 0 })
}

// rescuedInACall has a prepaid UE talk to another, also for 4 s after a fault, and be rescued. Any cut ends 10 s later.
func (r *rig) rescuedInACall(other *phone, fault func()) *phone {
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
	talk := func(frames int) {
		for range frames {
			p.Send(r.packet(other, p.Address, other.Address, p.up.sent, true))
			p.up.sent++
			r.wait(20 * ms)
		}
	}
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	talk(200)
	fault()
	talk(200)
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(10 * second)
	r.Drop = nil
	r.wait(time.Minute)
	r.require(p.Sessions == 1, "it has had %d sessions", p.Sessions)
	return p
}

// Bug 999. The other UE has taken all that the old core carried, and the old edge has died before it heard that.
func TestARescuedUEHasNothingHeldForWhatAnotherHasTaken(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.rescuedInACall(r.served(r.b1), r.a.kill)
	r.require(r.atHome(p).HeldBytes == 0, "%d bytes are held", r.atHome(p).HeldBytes)
}

// A limit. An edge that is only cut off would have that downlink billed.
func TestWhatADeadEdgeHadNotReportedIsHeldUntilItIsHeardOrRetired(t *testing.T) {
	for _, after := range []time.Duration{0, 11 * time.Minute} { // the first is bug 2262
		t.Run(fmt.Sprint("it returns with no memory after ", after), func(t *testing.T) { heldUntil(t, after, func(r *rig) { r.reboot(r.a) }) })
		t.Run(fmt.Sprint("it is retired after ", after), func(t *testing.T) { heldUntil(t, after, func(r *rig) { r.retire(r.a) }) })
	}
}

func heldUntil(t *testing.T, after time.Duration, then func(r *rig)) {
	t.Parallel()
	const aSecond = 50 * 88
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	hangUp := r.call(p)
	r.wait(5300 * ms)
	r.a.kill()
	r.wait(2 * second)
	hangUp()
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(time.Minute)
	held := r.atHome(p).HeldBytes
	r.require(held > 0 && held <= 3*aSecond/2 && p.Sessions == 1, "%d bytes are held, and it has had %d sessions", held, p.Sessions)
	r.wait(after)
	r.require(r.atHome(p).HeldBytes == held, "%d bytes are held, of %d", r.atHome(p).HeldBytes, held)
	then(r)
	r.wait(15 * second)
	r.require(r.atHome(p).HeldBytes == 0, "%d bytes are still held", r.atHome(p).HeldBytes)
}
