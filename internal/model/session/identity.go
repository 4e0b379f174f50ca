// Package session is Baton's vocabulary: subscribers, places, epochs, tickets,
// profiles and usage records. It holds values and pure functions only.
package session

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"
)

// IMSI is a subscriber's identity: 6 to 15 ASCII digits, padded with zero bytes.
// It is an array so that tables of millions hold no pointers.
type IMSI [15]byte

// MSISDN is a telephone number of up to 15 digits, stored like an IMSI. It may be empty.
type MSISDN [15]byte

// ParseIMSI checks and converts an IMSI.
func ParseIMSI(s string) (IMSI, error) { return parseDigits("IMSI", s, 6) }

// ParseMSISDN checks and converts a telephone number without its plus sign.
func ParseMSISDN(s string) (MSISDN, error) { return parseDigits("MSISDN", s, 0) }

func parseDigits(what, s string, least int) (d [15]byte, err error) {
	for i := range len(s) {
		if s[i] < '0' || s[i] > '9' {
			return d, fmt.Errorf("%s %q must be digits only", what, s)
		}
	}
	if len(s) < least || len(s) > len(d) {
		return d, fmt.Errorf("%s %q has %d digits; it must have %d to %d", what, s, len(s), least, len(d))
	}
	copy(d[:], s)
	return d, nil
}

func (i IMSI) String() string { return string(bytes.TrimRight(i[:], "\x00")) }

// International returns the number without the 00 that is dialled before a country code.
func (m MSISDN) International() (bare MSISDN) {
	if m[0] != '0' || m[1] != '0' || m[2] < '1' {
		return m
	}
	copy(bare[:], m[2:])
	return bare
}

// Key returns a number that only ways of writing this MSISDN have, or zero if it is empty.
func (m MSISDN) Key() uint64 { return IMSI(m.International()).Key() }

func (m MSISDN) String() string { return IMSI(m).String() }

// Key returns a number that no other IMSI has, or zero if i is empty or is not digits.
func (i IMSI) Key() (key uint64) {
	for _, digit := range i {
		key <<= 4
		if digit != 0 {
			if digit < '0' || digit > '9' {
				return 0
			}
			key |= uint64(digit-'0') + 1
		}
	}
	return key
}

// IMSIOfKey is the inverse of IMSI.Key.
func IMSIOfKey(key uint64) (i IMSI) {
	for place := len(i) - 1; place >= 0; place-- {
		if digit := byte(key & 0xf); digit != 0 {
			i[place] = '0' + digit - 1
		}
		key >>= 4
	}
	return i
}

// Hash spreads subscribers over shards. It is part of the stored format.
func (i IMSI) Hash() uint64 {
	return mix(mix(binary.LittleEndian.Uint64(i[:8])) ^ binary.LittleEndian.Uint64(i[7:]))
}

// ID names a session, on the air too, where the IMSI must not appear. Like a
// 5G-GUTI it says where to ask: the home shard, then a serial number.
type ID uint64

const serialBits = 40

// NewID returns the home shard's session with that serial number.
func NewID(home ShardID, serial uint64) ID {
	return ID(home)<<serialBits | ID(serial&(1<<serialBits-1))
}

// Home returns the id's prefix. That names the session's home unless subscribers have changed homes: see federation.Issuers.
func (id ID) Home() ShardID { return ShardID(id >> serialBits) }

// Serial returns the session's number at its home.
func (id ID) Serial() uint64 { return uint64(id) & (1<<serialBits - 1) }

// Shard picks which of a core's n shards serves the session.
func (id ID) Shard(n int) int { return int(uint32(mix(uint64(id))) % uint32(n)) }

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Epoch numbers a subscriber's owners. Only the home issues one, and never twice.
type Epoch uint32

// EveryEpoch is the fence of a session that will never have an owner again.
const EveryEpoch = ^Epoch(0)

// Address is a session's IPv4 address. Zero is no address.
type Address uint32

// AddressLifetime is how long a phone keeps its address without an answer from any core.
const AddressLifetime = 30 * time.Minute

// MTU is the largest IP packet that a session carries. With every header, it fits a 1,450-byte path.
const MTU = 1300

// AddressOf converts an IPv4 address.
func AddressOf(a netip.Addr) Address {
	b := a.As4()
	return Address(binary.BigEndian.Uint32(b[:]))
}

// Addr converts to the standard library's type.
func (a Address) Addr() netip.Addr {
	var b [4]byte
	binary.BigEndian.PutUint32(b[:], uint32(a))
	return netip.AddrFrom4(b)
}

func (a Address) String() string { return a.Addr().String() }
