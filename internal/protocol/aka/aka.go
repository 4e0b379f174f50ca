// Package aka is 5G-AKA for both the home and the SIM: identity concealment
// (TS 33.501 Annex C, profiles A and B), Milenage (TS 35.206), resynchronisation
// (TS 33.102 clause 6.3) and the key chain (TS 33.501 Annex A).
//
// It is pure computation. Callers supply every random value and keep every SQN.
package aka

import (
	"crypto/subtle"
	"encoding/binary"
)

// MaxSQN is the highest sequence number: they have 48 bits.
const MaxSQN = 1<<48 - 1

// sqnStep raises SEQ by one and keeps the 5-bit IND (TS 33.102 Annex C.3).
const sqnStep = 32

// MaxStep is the most by which a SIM lets one challenge raise its SQN (TS 33.102 Annex C.2.1),
// so that no challenge can use up its range.
const MaxStep = 1 << 28

// separationBit marks, in the first byte of the AMF field, a challenge that is
// not for 3G (TS 33.102 Annex H).
const separationBit = 0x80

// NextSQN returns the sequence number to use after sqn, or false if sqn is the last.
//
// It raises SEQ, which every SIM accepts whatever it remembers for each IND. In
// the last SEQ it raises IND instead, so that the whole range can be used.
func NextSQN(sqn uint64) (uint64, bool) {
	switch {
	case sqn <= MaxSQN-sqnStep:
		return sqn + sqnStep, true
	case sqn < MaxSQN:
		return sqn + 1, true
	}
	return sqn, false
}

// spareChallenges is how many a new SIM is sure of. It needs one to tell its own SQN, but any may be lost.
const spareChallenges = 64

// UsedUp reports whether too few challenges can follow sqn for another SIM to start from it.
func UsedUp(sqn uint64) bool { return sqn > MaxSQN-spareChallenges*sqnStep }

// Vector is a 5G home environment authentication vector.
type Vector struct {
	RAND, AUTN, XRESStar [16]byte
	KAUSF                [32]byte
}

// NewVector makes the home's challenge. The sqn must not exceed MaxSQN.
func NewVector(k Keys, sqn uint64, rand [16]byte, servingNetwork string) Vector {
	return newVector(k, sqn, [2]byte{separationBit}, rand, servingNetwork)
}

func newVector(k Keys, sqn uint64, amf [2]byte, rand [16]byte, servingNetwork string) Vector {
	m := newMilenage(k, rand)
	res, ak := m.resAndAK()
	v := Vector{RAND: rand, AUTN: m.autn(sqn, ak, amf)}
	v.XRESStar, v.KAUSF = homeKeys(m.ckAndIK(), servingNetwork, rand, res, [6]byte(v.AUTN[:6]))
	return v
}

func (m *milenage) autn(sqn uint64, ak [6]byte, amf [2]byte) (autn [16]byte) {
	plain := sqnBytes(sqn)
	hidden := xorSQN(plain, ak)
	mac, _ := m.macs(plain, amf)
	copy(autn[:], hidden[:])
	copy(autn[6:], amf[:])
	copy(autn[8:], mac[:])
	return autn
}

// Outcome is what a SIM makes of a challenge. The zero value accepts nothing.
type Outcome uint8

// The outcomes.
const (
	Accepted    Outcome = iota + 1
	MACFailure          // not a 5G challenge from this SIM's home
	SyncFailure         // genuine, but its SQN is not fresh
)

// Response is a SIM's answer to a challenge.
type Response struct {
	Outcome Outcome
	SQN     uint64   // the SIM's highest SQN from now on, whatever the outcome
	RESStar [16]byte // if Accepted
	KAUSF   [32]byte // if Accepted
	AUTS    [14]byte // after SyncFailure
}

// Respond answers a challenge as a SIM that accepts an SQN above highestSQN, by at most MaxStep.
func Respond(k Keys, highestSQN uint64, rand, autn [16]byte, servingNetwork string) Response {
	m := newMilenage(k, rand)
	res, ak := m.resAndAK()
	r := m.verify(highestSQN, autn, ak, false)
	if r.Outcome == Accepted {
		r.RESStar, r.KAUSF = homeKeys(m.ckAndIK(), servingNetwork, rand, res, [6]byte(autn[:6]))
	}
	return r
}

// verify judges a challenge. Only the IMS's may have the separation bit clear.
func (m *milenage) verify(highestSQN uint64, autn [16]byte, ak [6]byte, forIMS bool) Response {
	amf := [2]byte(autn[6:8])
	plain := xorSQN([6]byte(autn[:6]), ak)
	mac, _ := m.macs(plain, amf)

	r := Response{SQN: highestSQN}
	switch sqn := sqnNumber(plain); {
	case subtle.ConstantTimeCompare(mac[:], autn[8:]) != 1 || amf[0]&separationBit == 0 && !forIMS:
		r.Outcome = MACFailure
	case sqn <= highestSQN || sqn-highestSQN > MaxStep:
		r.Outcome, r.AUTS = SyncFailure, m.auts(sqnBytes(highestSQN))
	default:
		r.Outcome, r.SQN = Accepted, sqn
	}
	return r
}

// Resync returns the highest SQN of the SIM that answered rand with auts, or
// false if auts is not genuine. An old AUTS is still genuine, so a home may lower
// its SQN to this one only if rand is of its latest challenge.
func Resync(k Keys, rand [16]byte, auts [14]byte) (sqn uint64, ok bool) {
	m := newMilenage(k, rand)
	plain := xorSQN([6]byte(auts[:6]), m.akStar())
	if want := m.auts(plain); subtle.ConstantTimeCompare(want[:], auts[:]) != 1 {
		return 0, false
	}
	return sqnNumber(plain), true
}

// auts is the resynchronisation token. Its MAC takes an AMF of zero (TS 33.102 clause 6.3.3).
func (m *milenage) auts(sqn [6]byte) (auts [14]byte) {
	hidden := xorSQN(sqn, m.akStar())
	_, mac := m.macs(sqn, [2]byte{})
	copy(auts[:], hidden[:])
	copy(auts[6:], mac[:])
	return auts
}

func sqnBytes(sqn uint64) [6]byte {
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], sqn)
	return [6]byte(b[2:])
}

func sqnNumber(sqn [6]byte) uint64 {
	var b [8]byte
	copy(b[2:], sqn[:])
	return binary.BigEndian.Uint64(b[:])
}

func xorSQN(sqn, ak [6]byte) [6]byte {
	subtle.XORBytes(sqn[:], sqn[:], ak[:])
	return sqn
}
