// Package nassec opens a UE's protected NAS messages (TS 24.501 4.4), and reads its answer to a challenge. An edge does that for
// its own UEs, and a home for an edge that has yet to earn a UE's keys.
package nassec

import (
	"crypto/subtle"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/wire"
)

// HeaderLen is that of a protected message: EPD, header type, MAC and sequence number (TS 24.501 9.1.1).
const HeaderLen = 7

// IsProtected reports whether a message has a MAC.
func IsProtected(pdu []byte) bool {
	header := nas.GetSecHdrType(pdu)
	return len(pdu) > HeaderLen && pdu[0] == byte(nas.Epd5GSMobilityMgmtMsg) &&
		header >= nas.SecHdrTypeIntegrityProtected && header <= nas.SecHdrTypeIntegrityProtectedAndCipheredWithNew5gNasSecCtx
}

// IsCiphered reports whether its header says so.
func IsCiphered(pdu []byte) bool {
	header := nas.GetSecHdrType(pdu)
	return header == nas.SecHdrTypeIntegrityProtectedAndCiphered || header == nas.SecHdrTypeIntegrityProtectedAndCipheredWithNew5gNasSecCtx
}

// Keys is what opens a UE's messages.
type Keys struct {
	Enc, Int [16]byte
	NEA, NIA uint8
	Uplink   uint32 // the least NAS COUNT that has not been taken
}

// Code implements wire.Coder.
func (k *Keys) Code(c *wire.Codec) {
	c.Fixed(k.Enc[:])
	c.Fixed(k.Int[:])
	wire.Int(c, &k.NEA)
	wire.Int(c, &k.NIA)
	wire.Int(c, &k.Uplink)
	if k.NEA > 3 || k.NIA > 3 {
		c.Fail()
	}
}

// At returns the library's view of the keys, for one message.
func (k *Keys) At(count uint32) *nas.SecCtx {
	c := &nas.Count{Count: count}
	return &nas.SecCtx{
		Bearer: nas.Bearer3GPP, UplinkCount: c, DownlinkCount: c,
		CipheringAlg: ie.AlgCiphering(k.NEA), IntegrityAlg: ie.AlgIntegrity(k.NIA), KnasEnc: k.Enc, KnasInt: k.Int,
	}
}

// Open returns the plain message inside one from the UE. It refuses, and changes nothing, unless the message is
// protected by these keys under a count that has not been taken (TS 24.501 4.4.3.2, 4.4.3.3).
func (k *Keys) Open(pdu []byte) (plain []byte, ok bool) {
	if !IsProtected(pdu) {
		return pdu, k.NIA == 0 // null algorithms protect nothing, and some UEs then leave the header out
	}
	count := k.Uplink + uint32(pdu[HeaderLen-1]-byte(k.Uplink)) // the first from k.Uplink with that low octet
	mac, err := k.At(count).NASMacCalculate(nas.DirectionUplink, pdu[HeaderLen-1:])
	if err != nil || subtle.ConstantTimeCompare(mac, pdu[2:6]) != 1 {
		return nil, false
	}
	k.Uplink = count + 1
	if IsCiphered(pdu) {
		return k.Decipher(pdu[HeaderLen:])
	}
	return pdu[HeaderLen:], true
}

// Decipher returns what was ciphered in the message that Open last took: all of it, or its NAS message container (TS 24.501 4.4.6).
func (k *Keys) Decipher(b []byte) (plain []byte, ok bool) {
	plain, err := k.At(k.Uplink-1).NASEncrypt(nas.DirectionUplink, b)
	return plain, err == nil
}

// Answer is what a message says to a challenge.
type Answer struct {
	Given   bool      // it says anything. A refusal of the ngKSI does not, since the next challenge has another.
	RESStar *[16]byte // nil in a refusal
}

// Code implements wire.Coder.
func (a *Answer) Code(c *wire.Codec) {
	c.Bool(&a.Given)
	if wire.Optional(c, &a.RESStar) {
		c.Fixed(a.RESStar[:])
	}
}

// AnswerIn reads a plain message (TS 24.501 8.2.2, 8.2.4).
func AnswerIn(plain []byte) Answer {
	const bodyAt, resStarIEI, resStarLen = 3, 0x2d, 16
	if len(plain) < bodyAt || plain[0] != byte(nas.Epd5GSMobilityMgmtMsg) || nas.GetSecHdrType(plain) != nas.SecHdrTypePlainNas {
		return Answer{}
	}
	switch kind, body := nas.MsgType(plain[bodyAt-1]), plain[bodyAt:]; {
	case kind == nas.MsgTypeAuthFailure:
		return Answer{Given: len(body) > 0 && body[0] != ie.Cause5GMM_NgksiAlreadyInUse}
	case kind != nas.MsgTypeAuthRsp:
		return Answer{}
	case len(body) < 2+resStarLen || body[0] != resStarIEI || body[1] != resStarLen:
		return Answer{Given: true}
	default:
		return Answer{true, new([resStarLen]byte(body[2:]))}
	}
}
