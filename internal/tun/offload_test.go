package tun

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"
)

// slowSum is RFC 1071 as it is written.
func slowSum(parts ...[]byte) uint16 {
	var total uint32
	for i, b := range bytes.Join(parts, nil) {
		total += uint32(b) << (8 * (1 - i%2))
	}
	for total > 0xffff {
		total = total>>16 + total&0xffff
	}
	return uint16(total)
}

// stream returns what the kernel offers for a run of TCP with timestamps, to be cut into segments of that size.
func stream(payload []byte, size int) []byte {
	offered := make([]byte, offloadBytes, maxJoined)
	offered[0], offered[1] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4
	native.PutUint16(offered[segmentSizeAt:], uint16(size))
	offered = append(offered, 0x45, 0, 0, 0, 0xff, 0xfe, 0x40, 0, 64, tcpProtocol, 0, 0, 192, 0, 2, 1, 100, 64, 0, 1)
	offered = append(offered, 0, 80, 0x80, 1, 0xff, 0xff, 0xff, 0, 0, 0, 0, 9, 0x80, ack|psh, 1, 0, 0, 0, 0, 0, 1, 1, 8, 10, 0, 0, 0, 5, 0, 0, 0, 6)
	return append(offered, payload...)
}

func withOffloads(segments *packets) *packets {
	var batch packets
	for _, ip := range segments.all() {
		batch.add(make([]byte, offloadBytes), ip)
	}
	return &batch
}

func TestTCPIsCutIntoSoundSegmentsAndJoinedAgain(t *testing.T) {
	const headers, size = 52, 1248
	for _, length := range []int{size + 1, 3 * size, 60_001} {
		payload := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
		var segments, again packets
		if !cut(&segments, stream(payload, size)) || segments.len() != (length+size-1)/size {
			t.Fatalf("%d bytes were cut into %d segments", length, segments.len())
		}
		for i, ip := range segments.all() {
			tcp, last := ip[ipHeader:], i == segments.len()-1
			sound := slowSum(ip[:ipHeader]) == 0xffff && slowSum(ip[addressesAt:ipHeader], be.AppendUint16([]byte{0, tcpProtocol}, uint16(len(tcp))), tcp) == 0xffff
			if !sound || be.Uint32(tcp[sequenceAt:]) != 0xffffff00+uint32(i*size) || tcp[flagsAt]&psh != 0 != last || !bytes.Equal(ip[headers:], payload[i*size:min((i+1)*size, length)]) {
				t.Fatalf("segment %d is %x", i, ip[:headers])
			}
		}
		joined, next := join(withOffloads(&segments), 0, segments.len(), make([]byte, offloadBytes+maxJoined))
		if next != segments.len() || !cut(&again, joined) || !bytes.Equal(again.bytes, segments.bytes) {
			t.Errorf("%d of %d segments were joined, or they came back changed", next, segments.len())
		}
	}
}

func TestASegmentThatDiffersInAnyBitIsNotJoined(t *testing.T) {
	var segments packets
	cut(&segments, stream(make([]byte, 200), 100))
	for bit := range 8 * len(segments.at(1)) {
		batch := withOffloads(&segments)
		batch.at(1)[offloadBytes+bit/8] ^= 1 << (bit % 8)
		if _, next := join(batch, 0, batch.len(), make([]byte, maxJoined)); next != 1 {
			t.Fatalf("it is joined with bit %d flipped", bit)
		}
	}
}

// A phone chooses every byte of what is joined.
func FuzzOffloads(f *testing.F) {
	f.Add(stream(make([]byte, 300), 100))
	f.Add(stream(nil, 0))
	f.Fuzz(func(_ *testing.T, offered []byte) {
		var segments packets
		if len(offered) <= maxJoined && cut(&segments, offered) {
			batch, room := withOffloads(&segments), make([]byte, offloadBytes+maxJoined)
			for i := 0; i < batch.len(); {
				_, i = join(batch, i, batch.len(), room)
			}
		}
	})
}
