package tun

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/sys/unix"

	"baton/internal/base/checksum"
)

// A TCP stream crosses the interface in packets of up to 64 KiB, which saves most of the kernel's work. This file cuts
// those into segments on the way in, and joins segments on the way out. An offload header precedes every packet:
//
//	flags(1) kind(1) headers' length(2) segment size(2) checksum's start(2) checksum's offset(2)
//
// It is the kernel's struct virtio_net_hdr, in the machine's own byte order.
const (
	offloadBytes  = 10
	segmentSizeAt = 4
	sumStartAt    = 6
	sumOffsetAt   = 8

	maxJoined = 1<<16 - 1

	ipHeader    = 20
	tcpHeader   = 20
	tcpProtocol = 6
	// Places in an IP header, and in a TCP header.
	lengthAt, idAt, fragmentAt, protocolAt, ipSumAt, addressesAt = 2, 4, 6, 9, 10, 12
	sequenceAt, acknowledgedAt, dataAt, flagsAt, windowAt, sumAt = 4, 8, 12, 13, 14, 16

	dontFragment       = 0x4000
	fin, psh, ack, cwr = 0x01, 0x08, 0x10, 0x80
)

var be, native = binary.BigEndian, binary.NativeEndian

// pseudoSum is the part of a TCP checksum that comes from the IP header.
func pseudoSum(ip []byte, tcpBytes int) uint16 {
	return checksum.Sum(ip[addressesAt:ipHeader], uint64(tcpProtocol+tcpBytes))
}

func setLength(header []byte, total int) {
	be.PutUint16(header[lengthAt:], uint16(total))
	be.PutUint16(header[ipSumAt:], 0)
	be.PutUint16(header[ipSumAt:], ^checksum.Sum(header, 0))
}

// cut adds what the kernel has given to a batch, as whole packets with their checksums. It reports whether it made sense.
func cut(into *packets, offered []byte) bool {
	if len(offered) < offloadBytes+ipHeader {
		return false
	}
	offload, ip := offered[:offloadBytes], offered[offloadBytes:]
	if offload[1] == unix.VIRTIO_NET_HDR_GSO_TCPV4 {
		return cutTCP(into, ip, int(native.Uint16(offload[segmentSizeAt:])))
	}
	if offload[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 {
		start := int(native.Uint16(offload[sumStartAt:]))
		at := start + int(native.Uint16(offload[sumOffsetAt:]))
		if at+2 > len(ip) {
			return false
		}
		sum := ^checksum.Sum(ip[start:], 0)
		if sum == 0 {
			sum = 0xffff // to UDP, zero means none
		}
		be.PutUint16(ip[at:], sum)
	}
	into.add(ip, nil)
	return true
}

func cutTCP(into *packets, ip []byte, size int) bool {
	tcpAt := int(ip[0]&0xf) * 4
	if size == 0 || tcpAt < ipHeader || len(ip) < tcpAt+tcpHeader {
		return false
	}
	headers := tcpAt + int(ip[tcpAt+dataAt]>>4)*4
	if headers < tcpAt+tcpHeader || headers > len(ip) {
		return false
	}
	for i, from := 0, headers; from < len(ip); i, from = i+1, from+size {
		segment := into.add(ip[:headers], ip[from:min(from+size, len(ip))])
		tcp := segment[tcpAt:]
		be.PutUint16(segment[idAt:], be.Uint16(ip[idAt:])+uint16(i))
		setLength(segment[:tcpAt], len(segment))
		be.PutUint32(tcp[sequenceAt:], be.Uint32(tcp[sequenceAt:])+uint32(from-headers))
		if i > 0 {
			tcp[flagsAt] &^= cwr
		}
		if from+size < len(ip) {
			tcp[flagsAt] &^= fin | psh
		}
		be.PutUint16(tcp[sumAt:], 0)
		be.PutUint16(tcp[sumAt:], ^checksum.Sum(tcp, uint64(pseudoSum(segment, len(tcp)))))
	}
	return true
}

// plainSegment returns the length of a packet's headers if it is sound TCP with data and nothing unusual, and otherwise zero.
// The kernel will not check the segments of a joined packet, so a damaged one must stay apart.
func plainSegment(ip []byte) (headers int) {
	if len(ip) <= ipHeader+tcpHeader || ip[protocolAt] != tcpProtocol || ip[0] != 0x45 ||
		be.Uint16(ip[fragmentAt:]) != dontFragment || int(be.Uint16(ip[lengthAt:])) != len(ip) {
		return 0
	}
	tcp := ip[ipHeader:]
	headers = ipHeader + int(tcp[dataAt]>>4)*4
	if headers < ipHeader+tcpHeader || headers >= len(ip) || tcp[flagsAt]&^psh != ack ||
		checksum.Sum(ip[:ipHeader], 0) != 0xffff || checksum.Sum(tcp, uint64(pseudoSum(ip, len(tcp)))) != 0xffff {
		return 0
	}
	return headers
}

// follows reports whether next continues a segment, with headers that differ only as they must.
func follows(last, next []byte, headers int) bool {
	same := func(from, to int) bool { return bytes.Equal(last[from:to], next[from:to]) }
	return len(next) > headers && last[ipHeader+flagsAt] == ack &&
		be.Uint32(next[ipHeader+sequenceAt:]) == be.Uint32(last[ipHeader+sequenceAt:])+uint32(len(last)-headers) &&
		same(addressesAt, ipHeader+sequenceAt) && same(0, lengthAt) && same(fragmentAt, ipSumAt) &&
		same(ipHeader+acknowledgedAt, ipHeader+flagsAt) && same(ipHeader+windowAt, ipHeader+sumAt) && same(ipHeader+tcpHeader, headers) &&
		plainSegment(next) == headers
}

// join returns a batch's packet i, joined in room with the segments that follow it before end, and the place of the first that it has left.
// The packets of the batch have an empty offload header each.
func join(batch *packets, i, end int, room []byte) (offered []byte, next int) {
	first := batch.at(i)
	last := first[offloadBytes:]
	size, headers := len(last), plainSegment(last)
	offered = first
	for next = i + 1; headers > 0 && next < end && len(last) == size; next++ {
		ip := batch.at(next)[offloadBytes:]
		if len(ip) > size || len(offered)+len(ip) > maxJoined || !follows(last, ip, headers) {
			break
		}
		if next == i+1 {
			offered = append(room[:0], first...)
		}
		offered, last = append(offered, ip[headers:]...), ip
	}
	if next == i+1 {
		return first, next
	}
	offload, ip := offered[:offloadBytes], offered[offloadBytes:]
	offload[0], offload[1] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_TCPV4
	for at, value := range [...]int{headers, size - headers, ipHeader, sumAt} {
		native.PutUint16(offload[2+2*at:], uint16(value))
	}
	setLength(ip[:ipHeader], len(ip))
	ip[ipHeader+flagsAt] = last[ipHeader+flagsAt]
	be.PutUint16(ip[ipHeader+sumAt:], pseudoSum(ip, len(ip)-ipHeader))
	return offered, next
}
