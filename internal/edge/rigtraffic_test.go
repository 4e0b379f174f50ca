package edge_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/edgetest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

type direction struct {
	sent  int
	heard []arrival
	bytes uint64 // that the gateway passed on, or that edges sent to a living gNB and it did not refuse or hand back
}

type arrival struct {
	number int
	at     mono.Time
}

// packet returns a UDP datagram that names its phone and its number.
func (r *rig) packet(p *phone, from, to netip.Addr, number int, voice bool) []byte {
	b, be := make([]byte, 88), binary.BigEndian
	b[0], b[3], b[8], b[9] = 0x45, 88, 64, 17
	if voice {
		b[1] = 46 << 2
	}
	copy(b[12:], from.AsSlice())
	copy(b[16:], to.AsSlice())
	var sum uint32
	for i := 0; i < 20; i += 2 {
		sum += uint32(be.Uint16(b[i:]))
	}
	sum = sum&0xffff + sum>>16
	be.PutUint16(b[10:], ^uint16(sum+sum>>16))
	be.PutUint32(b[20:], 40000<<16|40000)
	be.PutUint16(b[24:], 88-20)
	be.PutUint32(b[28:], p.index)
	be.PutUint32(b[32:], uint32(number))
	return b
}

func (r *rig) phoneIn(packet []byte) *phone { return r.phones[binary.BigEndian.Uint32(packet[28:])] }

func (d *direction) hear(now mono.Time, packet []byte) {
	d.heard = append(d.heard, arrival{int(binary.BigEndian.Uint32(packet[32:])), now})
}

func (r *rig) reachedFarEnd(packet []byte) {
	p := r.phoneIn(packet)
	p.up.hear(r.Now(), packet)
	p.up.bytes += uint64(len(packet))
}

func (r *rig) sendUp(p *phone, voice bool) {
	p.Send(r.packet(p, p.Address, farEnd, p.up.sent, voice))
	p.up.sent++
}

func (r *rig) sendDown(p *phone, to netip.Addr, voice bool) {
	r.SendPacket(r.packet(p, farEnd, to, p.down.sent, voice))
	p.down.sent++
}

// ping demands that a packet gets through each way.
func (r *rig) ping(p *phone) {
	r.Helper()
	up, down := len(p.up.heard), len(p.down.heard)
	r.sendUp(p, false)
	r.Await(second, "a packet from the UE arrives", func() bool { return len(p.up.heard) > up })
	r.sendDown(p, p.Address, false)
	r.Await(second, "a packet for the UE arrives", func() bool { return len(p.down.heard) > down })
}

// call sends a voice frame each way every 20 ms, until it is hung up.
func (r *rig) call(p *phone) (hangUp func()) {
	over, address := false, p.Address
	var frame func()
	frame = func() {
		if !over {
			r.sendUp(p, true)
			r.sendDown(p, address, true)
			r.After(20*ms, frame)
		}
	}
	frame()
	return func() { over = true }
}

// requireWhole demands that every packet came once, and that the receiver never waited longer than gap.
func (r *rig) requireWhole(p *phone, gap time.Duration) {
	r.Helper()
	r.wait(second)
	r.requireHeard(p, gap)
}

// requireHeard is requireWhole once no packet is on its way.
func (r *rig) requireHeard(p *phone, gap time.Duration) {
	r.Helper()
	for name, d := range map[string]*direction{"uplink": &p.up, "downlink": &p.down} {
		copies := make([]int, d.sent)
		for i, a := range d.heard {
			copies[a.number]++
			r.require(i == 0 || a.at.Sub(d.heard[i-1].at) <= gap, "the %s is silent for %v before packet %d", name, a.at.Sub(d.heard[max(i, 1)-1].at), a.number)
		}
		wrong := slices.IndexFunc(copies, func(n int) bool { return n != 1 })
		r.require(d.sent > 0, "nothing was sent")
		r.require(wrong < 0, "%s packet %d of %d came %d times", name, wrong, d.sent, copies[max(wrong, 0)])
	}
}

// requireExactBills deregisters every UE, and compares the ledger with what crossed the gateway and N3.
func (r *rig) requireExactBills() {
	r.Helper()
	billed := r.finalBills()
	for _, p := range r.phones {
		up, down := billed[p.IMSI][0], billed[p.IMSI][1]
		r.require(up == p.up.bytes && down <= p.down.bytes && down+r.takenBesideRefused(p) >= p.down.bytes,
			"%v is billed %v, for %d up and %d down", p.IMSI, billed[p.IMSI], p.up.bytes, p.down.bytes)
	}
}

// takenBesideRefused returns how much a gNB took of a UE's downlink just before a packet that it refused. That was unproven, and may go unbilled.
func (r *rig) takenBesideRefused(p *phone) (bytes uint64) {
	for packet, at := range r.onN3 {
		near := slices.ContainsFunc(p.refusedAt, func(refused mono.Time) bool { return at <= refused && refused.Sub(at) <= r.unprovenFor })
		if near && r.phoneIn([]byte(packet)) == p {
			bytes += uint64(len(packet))
		}
	}
	return bytes - min(bytes, uint64(len(p.refusedAt))*88)
}

// finalBills deregisters every UE, and returns the uplink and the downlink that the ledger then has for each.
func (r *rig) finalBills() map[session.IMSI][2]uint64 {
	for _, p := range r.phones {
		p.Deregister(false)
	}
	r.wait(8 * second)
	billed := map[session.IMSI][2]uint64{}
	for from := uint64(0); ; {
		page := edgetest.Ask(r.World, home, admin.ReadLedger{From: from, Limit: admin.MaxBatch})
		for _, c := range page.Records {
			sum := billed[c.Usage.IMSI]
			billed[c.Usage.IMSI] = [2]uint64{sum[0] + c.Usage.UplinkBytes, sum[1] + c.Usage.DownlinkBytes}
		}
		from = page.First + uint64(len(page.Records))
		if from >= page.End {
			return billed
		}
	}
}
