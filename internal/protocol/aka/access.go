package aka

import "encoding/binary"

// The keys below K_AMF, which only standard UEs use.

// The function codes of TS 33.501 Annex A.
const (
	fcAlgorithmKey = 0x69
	fcKgNB         = 0x6E
	fcNH           = 0x6F
)

// NASKeys derives the keys of NAS ciphering and integrity, for the algorithms with those numbers (TS 33.501 Annex A.8).
func NASKeys(kamf [32]byte, nea, nia uint8) (kenc, kint [16]byte) {
	const ciphering, integrity = 1, 2
	k := newKDF(kamf)
	longEnc := k.derive(fcAlgorithmKey, []byte{ciphering}, []byte{nea})
	longInt := k.derive(fcAlgorithmKey, []byte{integrity}, []byte{nia})
	return [16]byte(longEnc[16:]), [16]byte(longInt[16:])
}

// KgNB derives a gNB's key from an uplink NAS COUNT (TS 33.501 Annex A.9).
func KgNB(kamf [32]byte, uplinkCount uint32) [32]byte {
	const access3GPP = 1
	return newKDF(kamf).derive(fcKgNB, binary.BigEndian.AppendUint32(nil, uplinkCount), []byte{access3GPP})
}

// NH derives the next hop's key from the last, or at first from K_gNB (TS 33.501 Annex A.10).
func NH(kamf, last [32]byte) [32]byte { return newKDF(kamf).derive(fcNH, last[:]) }
