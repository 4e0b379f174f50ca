package edge_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/base/checksum"
	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const dontFragment, moreFragments = 0x4000, 0x2000

// long returns a UE's packet of some size, with IP options and a fragment field.
func long(p *phone, size int, fragment uint16, options []byte, random *rand.Rand) []byte {
	b, be, header := make([]byte, size), binary.BigEndian, 20+len(options)
	for i := header; i < size; i++ {
		b[i] = byte(random.Uint32())
	}
	b[0], b[8], b[9] = 0x40|byte(header/4), 64, 17
	be.PutUint16(b[2:], uint16(size))
	be.PutUint16(b[4:], uint16(random.Uint32()))
	be.PutUint16(b[6:], fragment)
	copy(b[12:], slices.Concat(p.Address.AsSlice(), farEnd.AsSlice(), options))
	be.PutUint16(b[10:], ^checksum.Sum(b[:header], 0))
	return b
}

// Bug 1841.
func TestALongUplinkPacketArrivesInFragments(t *testing.T) {
	r, random, be := newRig(t, federation.Access{}, nil), rand.New(rand.NewPCG(1841, 0)), binary.BigEndian
	p := r.served(r.a1)
	var parts [][]byte
	r.OnPacket = func(b []byte) { parts, p.up.bytes = append(parts, slices.Clone(b)), p.up.bytes+uint64(len(b)) }
	const recordRoute, routerAlert = "\x07\x07\x04\x00\x00\x00\x00\x01", "\x94\x04\x00\x00" // only the second is copied
	for _, size := range []int{1300, 1301, 1308, 1400, 1500, 1500, 1500, 1301 + random.IntN(200)} {
		for _, options := range []string{"", recordRoute + routerAlert} {
			field, header := []uint16{0, 185, moreFragments}[random.IntN(3)], 20+len(options) // it may be a fragment itself
			sent := long(p, size, field, []byte(options), random)
			parts = nil
			p.Send(sent)
			r.wait(300 * ms)
			var data []byte
			for i, part := range parts {
				want, kept := field+uint16(len(data)/8), options
				if i < len(parts)-1 {
					want |= moreFragments
				}
				if i > 0 && options != "" {
					kept = "\x01\x01\x01\x01\x01\x01\x01\x01" + routerAlert
				}
				r.require(len(part) <= session.MTU && int(be.Uint16(part[2:])) == len(part) && checksum.Sum(part[:header], 0) == 0xffff &&
					be.Uint16(part[6:]) == want && string(part[20:header]) == kept && len(data)%8 == 0, "of %d bytes, part %d begins %x", size, i, part[:header])
				data = append(data, part[header:]...)
			}
			r.require(bytes.Equal(data, sent[header:]) && len(parts) == 1+min(size-session.MTU, 1), "of %d bytes, %d came in %d parts", size, len(data), len(parts))
		}
	}
	r.requireExactBills()
}

// Bug 1841.
func TestTheSenderOfAPacketThatMayNotBeFragmentedIsTold(t *testing.T) {
	r, random := newRig(t, federation.Access{MTU: 1280}, nil), rand.New(rand.NewPCG(1841, 1))
	p := r.served(r.a1)
	var told []session.Packet
	p.OnPacket = func(b []byte) { told = append(told, slices.Clone(b)) }
	sent := long(p, 1500, dontFragment, nil, random)
	garbled := long(p, 1500, 0, nil, random)
	garbled[10]++
	for _, b := range [][]byte{sent, garbled, long(p, 1500, dontFragment|185, nil, random), long(p, 1500, 0x1fff, nil, random)} {
		p.Send(b)
	}
	r.wait(second)
	r.require(len(told) == 1 && len(p.up.heard) == 0, "it has had %d answers, and %d packets have arrived", len(told), len(p.up.heard))
	m := told[0]
	r.require(m.Destination().Addr() == p.Address && checksum.Sum(m[:20], 0) == 0xffff && checksum.Sum(m[20:], 0) == 0xffff &&
		m[20] == 3 && m[21] == 4 && binary.BigEndian.Uint16(m[26:]) == 1280 && bytes.HasPrefix(sent, m.Quoted()) && len(m.Quoted()) >= 28, "it is told %x", m)
	r.require(r.a.count(edge.UplinkTooBig) == 2 && r.a.count(edge.UplinkRefused) == 2, "the counters are %v", r.a.Status().Counters)
	r.requireExactBills()
}
