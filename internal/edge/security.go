package edge

import (
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/nassec"
)

// security is a UE's 5G NAS security context (TS 24.501 4.4), and the chain of keys for its gNBs (TS 33.501 6.9.2).
//
// Each NAS COUNT is used once under a key, in each direction. The edge keeps the counts and the header itself, and uses
// the library only for the algorithms: its Parse takes a plain message under a context, and loses a protected one that
// has an optional element it does not know.
type security struct {
	kamf     [32]byte
	ksi      uint8 // ngKSI
	nea, nia uint8
	uplink   uint32 // the least NAS COUNT that has not been taken
	downlink uint32 // the next to be sent
	// skipped is how many counts have been left out since the UE last answered a command, and probes how many have been used in a loan: see probe.go.
	skipped, probes uint8
	hop             n2.NextHop
	// hopsAhead is how far hop is beyond the last NH that the UE has used. hopsAheadOfXn is what that would be after an Xn
	// handover, in which the UE uses any NH that its gNB was given at a path switch.
	hopsAhead, hopsAheadOfXn uint8

	kenc, kint [16]byte // derived from the above when first needed, since most copies of a context are never used
}

const (
	protectedHeaderLen = nassec.HeaderLen
	// countLimit is where a context is given up, well before its 24 bits wrap (TS 24.501 4.4.3.5).
	countLimit = 1<<24 - 1<<10
	// maxHopsAhead keeps the chain within the 7 steps that a UE can follow, since it is told only the three low bits of NCC.
	// The step to spare is for a gNB that hands over by Xn before its path switch has been answered.
	maxHopsAhead = 6
)

// Code implements wire.Coder.
func (s *security) Code(c *wire.Codec) {
	c.Fixed(s.kamf[:])
	wire.Int(c, &s.ksi)
	wire.Int(c, &s.nea)
	wire.Int(c, &s.nia)
	wire.Int(c, &s.uplink)
	wire.Int(c, &s.downlink)
	wire.Int(c, &s.skipped)
	wire.Int(c, &s.probes)
	c.Fixed(s.hop.NH[:])
	wire.Int(c, &s.hop.NCC)
	wire.Int(c, &s.hopsAhead)
	wire.Int(c, &s.hopsAheadOfXn)
	if !c.Reading() {
		return
	}
	if s.nea > 3 || s.nia > 3 || s.hop.NCC > 7 {
		c.Fail()
	}
}

// codeKeySet codes only what the UE's messages show anyway.
func (s *security) codeKeySet(c *wire.Codec) {
	wire.Int(c, &s.ksi)
	wire.Int(c, &s.nia)
}

// codeNASKeys codes only what opens the UE's messages.
func (s *security) codeNASKeys(c *wire.Codec) {
	if !c.Reading() {
		s.deriveNASKeys()
	}
	c.Fixed(s.kenc[:])
	c.Fixed(s.kint[:])
	wire.Int(c, &s.ksi)
	wire.Int(c, &s.nea)
	wire.Int(c, &s.nia)
	wire.Int(c, &s.uplink)
	wire.Int(c, &s.downlink)
	if s.nea > 3 || s.nia > 3 {
		c.Fail()
	}
}

func (s *security) deriveNASKeys() {
	if s.kint == [16]byte{} {
		s.kenc, s.kint = aka.NASKeys(s.kamf, s.nea, s.nia)
	}
}

// borrowNASKeys spares a copy of a context their derivation, if the other still has the same ones.
func (s *security) borrowNASKeys(from *security) {
	if s.kamf == from.kamf && s.nea == from.nea && s.nia == from.nia {
		from.deriveNASKeys()
		s.kenc, s.kint = from.kenc, from.kint
	}
}

// setKey starts a new context, with the same ngKSI and algorithms.
func (s *security) setKey(kamf [32]byte) {
	*s = security{kamf: kamf, ksi: s.ksi, nea: s.nea, nia: s.nia}
}

// capabilities is the value of a UE security capability element (TS 24.501 9.11.3.54): an octet each for NEA, NIA, and
// perhaps EEA and EIA, whose highest bit is algorithm 0.
type capabilities []byte

// choose picks the NAS algorithms. AES comes first, since processors have instructions for it. Null integrity is never
// picked, and null ciphering only if the operator asks for it.
func (c capabilities) choose(nullCiphering bool) (nea, nia uint8, ok bool) {
	first := func(octet byte, order ...uint8) (uint8, bool) {
		for _, algorithm := range order {
			if octet&(0x80>>algorithm) != 0 {
				return algorithm, true
			}
		}
		return 0, false
	}
	if len(c) < 2 {
		return 0, 0, false
	}
	nia, hasNIA := first(c[1], 2, 1, 3)
	if nullCiphering {
		return 0, nia, hasNIA
	}
	nea, hasNEA := first(c[0], 2, 1, 3)
	return nea, nia, hasNEA && hasNIA
}

// include reports whether they have both algorithms. Every UE has NEA0.
func (c capabilities) include(nea, nia uint8) bool {
	return len(c) >= 2 && (nea == 0 || c[0]&(0x80>>nea) != 0) && c[1]&(0x80>>nia) != 0
}

// forGNB returns them as NGAP lists them, without algorithm 0 (TS 38.413 9.3.1.86).
func (c capabilities) forGNB() n2.Algorithms {
	var octets [4]byte
	copy(octets[:], c)
	list := func(i int) uint16 { return uint16(octets[i]&0x70) << 9 }
	return n2.Algorithms{NEA: list(0), NIA: list(1), EEA: list(2), EIA: list(3)}
}

func (s *security) keys() nassec.Keys {
	s.deriveNASKeys()
	return nassec.Keys{Enc: s.kenc, Int: s.kint, NEA: s.nea, NIA: s.nia, Uplink: s.uplink}
}

// at returns the library's view of the context, for one message.
func (s *security) at(count uint32) *nas.SecCtx {
	keys := s.keys()
	return keys.At(count)
}

// seal protects a plain message for the UE.
func (s *security) seal(header nas.SecHdrType, plain []byte) (pdu []byte, err error) {
	keys := s.at(s.downlink)
	if header == nas.SecHdrTypeIntegrityProtectedAndCiphered {
		plain, err = keys.NASEncrypt(nas.DirectionDownlink, plain)
		if err != nil {
			return nil, err
		}
	}
	pdu = append([]byte{byte(nas.Epd5GSMobilityMgmtMsg), byte(header), 0, 0, 0, 0, byte(s.downlink)}, plain...)
	s.downlink++
	mac, err := keys.NASMacCalculate(nas.DirectionDownlink, pdu[protectedHeaderLen-1:])
	copy(pdu[2:6], mac)
	return pdu, err
}

func isProtected(pdu []byte) bool { return nassec.IsProtected(pdu) }
func isCiphered(pdu []byte) bool  { return nassec.IsCiphered(pdu) }

// open is that of nassec.Keys.
func (s *security) open(pdu []byte) (plain []byte, ok bool) {
	keys := s.keys()
	plain, ok = keys.Open(pdu)
	s.uplink = keys.Uplink
	return plain, ok
}

// decipher is that of nassec.Keys.
func (s *security) decipher(b []byte) (plain []byte, ok bool) {
	keys := s.keys()
	return keys.Decipher(b)
}

func (s *security) usedUp() bool { return max(s.uplink, s.downlink) >= countLimit }

// firstKgNB returns the key for a new connection, from the count of the message that open last took, and starts the chain
// of next hops from it (TS 33.501 6.9.2.1.1).
func (s *security) firstKgNB() [32]byte {
	kgnb := aka.KgNB(s.kamf, s.uplink-1)
	s.hop = n2.NextHop{NH: aka.NH(s.kamf, kgnb), NCC: 1}
	s.hopsAhead, s.hopsAheadOfXn = 1, 1
	return kgnb
}

// nextHop returns a fresh key for the UE's next gNB (TS 33.501 6.9.2.3). A handover that fails leaves the UE where it was in
// the chain. So after several in a row the last key is given again, or the UE would derive another and lose its radio link.
func (s *security) nextHop() n2.NextHop {
	if s.hopsAhead < maxHopsAhead {
		s.hop = n2.NextHop{NH: aka.NH(s.kamf, s.hop.NH), NCC: (s.hop.NCC + 1) % 8}
		s.hopsAhead++
		s.hopsAheadOfXn++
	}
	return s.hop
}

// hopped notes that an N2 handover has taken the UE to the last hop.
func (s *security) hopped() { s.hopsAhead, s.hopsAheadOfXn = 0, 0 }

// switched notes an Xn handover, and returns the key for the one after (TS 33.501 6.9.2.3.2).
func (s *security) switched() n2.NextHop {
	s.hopsAhead = s.hopsAheadOfXn
	hop := s.nextHop()
	s.hopsAheadOfXn = 0
	return hop
}
