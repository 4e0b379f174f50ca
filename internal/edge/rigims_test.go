package edge_test

import (
	"fmt"
	"net/netip"
	"testing"

	"baton/internal/base/checksum"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/verify/nr"
)

var (
	pcscf  = netip.MustParseAddr("198.51.100.60")
	relay  = netip.MustParseAddr("198.51.100.61")
	centre = netip.MustParseAddr("198.51.100.112")

	withIMS = federation.Access{IMS: federation.IMS{
		PCSCF: []netip.Addr{pcscf, centre}, Hosts: []netip.Prefix{netip.PrefixFrom(relay, 32)},
		Addresses: new(netip.MustParsePrefix("172.16.0.0/14")), EmergencyAddresses: new(netip.MustParsePrefix("172.20.0.0/14")),
	}}
)

func newIMSRig(t *testing.T) *rig {
	r := newRigWith(t, withIMS, nil, federationtest.Other.Core(), netip.PrefixFrom(centre, 32))
	r.OnPacket = func(b []byte) {
		r.requireSound(b)
		r.reachedFarEnd(b)
		if session.Packet(b).Destination().Addr() == centre {
			r.phoneIn(b).up.bytes -= uint64(len(b))
		}
	}
	return r
}

// requireSound demands that a packet is as its sender made it.
func (r *rig) requireSound(b session.Packet) {
	r.require(checksum.Sum(b[:20], 0) == 0xffff && !b.Tagged(), "a packet begins %x", b[:20])
}

// way is one of a phone's sessions, and the host that it talks to.
type way struct {
	*nr.PDUSession
	far netip.Addr
}

// ways returns its data and IMS sessions, and its emergency session if it has dialled.
func (p *phone) ways() []way {
	if p.Data.Address.IsValid() {
		return []way{{&p.Data, farEnd}, {&p.IMS, relay}, {&p.PDUSession, centre}}
	}
	return []way{{&p.PDUSession, farEnd}, {&p.IMS, relay}}
}

// handset returns a UE that has a data session and an IMS session.
func (r *rig) handset(at *cell) *phone {
	r.Helper()
	p := r.newPhone()
	p.WantsIMS = true
	p.OnPacket = func(b []byte) {
		r.requireSound(b)
		r.phoneIn(b).down.hear(r.Now(), b)
		if session.Packet(b).Source().Addr() == centre {
			p.down.bytes -= uint64(len(b))
		}
	}
	r.switchOn(p, at)
	r.require(p.ServingOn(&p.IMS), "it has no IMS session: cause %d", p.IMS.SMCause)
	return p
}

func (r *rig) up(p *phone, w way, voice bool) {
	p.SendOn(w.PDUSession, r.packet(p, w.Address, w.far, p.up.sent, voice))
	p.up.sent++
}

func (r *rig) down(p *phone, w way, voice bool) {
	r.SendPacket(r.packet(p, w.far, w.Address, p.down.sent, voice))
	p.down.sent++
}

// pingAll demands that a packet gets through each way on each session, downlink first.
func (r *rig) pingAll(p *phone) {
	r.Helper()
	for _, w := range p.ways() {
		up, down := len(p.up.heard), w.Packets
		r.down(p, w, false)
		r.Await(3*second, fmt.Sprint("a packet from ", w.far, " arrives by its session"), func() bool { return w.Packets > down })
		r.up(p, w, false)
		r.Await(second, fmt.Sprint("a packet for ", w.far, " arrives"), func() bool { return len(p.up.heard) > up })
	}
}

// talk sends a packet each way on each session every 20 ms, until it is stopped. Only the last session's are voice.
// It then demands that each session has had all its own, and no other's.
func (r *rig) talk(p *phone) (stop func()) {
	over, frames, ways := false, 0, p.ways()
	before := make([]int, len(ways))
	for i, w := range ways {
		before[i] = w.Packets
	}
	var frame func()
	frame = func() {
		if over {
			return
		}
		frames++
		for i, w := range ways {
			r.up(p, w, i == len(ways)-1)
			r.down(p, w, i == len(ways)-1)
		}
		r.After(20*ms, frame)
	}
	frame()
	return func() {
		r.Helper()
		over = true
		r.wait(second)
		for i, w := range ways {
			r.require(w.Packets-before[i] == frames, "the session with %v has had %d of %d packets", w.far, w.Packets-before[i], frames)
		}
	}
}
