package session

import (
	"encoding/binary"
	"iter"
)

// Network is the data network of one of a standard UE's PDU sessions. They all belong to one session, and share its epoch and its bill.
type Network uint8

// The networks. A native phone has only the first.
const (
	Internet Network = iota
	IMS
	SOS
	NetworkCount
)

// Networks is a set of them.
type Networks uint8

// AllNetworks has every one.
const AllNetworks Networks = 1<<NetworkCount - 1

// Set returns the set that has only n.
func (n Network) Set() Networks { return 1 << n }

// Has reports whether n is in s.
func (s Networks) Has(n Network) bool { return s&n.Set() != 0 }

// All yields the members in order.
func (s Networks) All() iter.Seq[Network] {
	return func(yield func(Network) bool) {
		for n := range NetworkCount {
			if s.Has(n) && !yield(n) {
				return
			}
		}
	}
}

// Within the federation every packet has its session's one address. A packet of a PDU session with a derived address is tagged,
// by the flag that RFC 791 reserves. No packet comes in or goes out with that flag: see federation.Topology.Enter.
const (
	flagsAt = 6
	tagFlag = 0x80
)

// Tagged reports whether p stands for a packet with a derived address.
func (p Packet) Tagged() bool { return p[flagsAt]&tagFlag != 0 }

// Readdress replaces p's addresses and its tag, and mends the header's checksum (RFC 1624). It leaves TCP's and UDP's checksums,
// which are right again once the far side has put the addresses back.
func (p Packet) Readdress(source, destination Address, tagged bool) {
	be := binary.BigEndian
	sum := uint32(^be.Uint16(p[10:]))
	put := func(at int, word uint16) {
		sum += uint32(^be.Uint16(p[at:])) + uint32(word)
		be.PutUint16(p[at:], word)
	}
	flags := be.Uint16(p[flagsAt:]) &^ (tagFlag << 8)
	if tagged {
		flags |= tagFlag << 8
	}
	put(flagsAt, flags)
	put(12, uint16(source>>16))
	put(14, uint16(source))
	put(16, uint16(destination>>16))
	put(18, uint16(destination))
	sum = sum&0xffff + sum>>16
	be.PutUint16(p[10:], ^uint16(sum+sum>>16))
}
