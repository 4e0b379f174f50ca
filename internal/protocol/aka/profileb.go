package aka

import (
	"crypto/ecdh"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/sha256"

	"baton/internal/model/session"
)

// Scheme is a SUCI's protection scheme (TS 33.501 Annex C.1).
type Scheme uint8

// The schemes.
const (
	Null Scheme = iota
	ProfileA
	ProfileB
)

// A profile B scheme output is laid out as profile A's, with a compressed point of P-256 as its key (TS 33.501 Annex C.3.4.2).
const (
	coordinateSize = 32
	compressedSize = 1 + coordinateSize
)

// ProfileBKey derives the homes' P-256 key from their X25519 key, so that a federation has one secret to keep.
func ProfileBKey(homePrivate [32]byte) *ecdh.PrivateKey {
	for try := byte(0); ; try++ { // about one digest in 2^32 is no scalar
		mac := hmac.New(sha256.New, homePrivate[:])
		mac.Write(append([]byte("SUCI profile B"), try))
		key, err := ecdh.P256().NewPrivateKey(mac.Sum(nil))
		if err == nil {
			return key
		}
	}
}

// Compressed returns a P-256 key as a SIM holds it, and as a scheme output begins.
func Compressed(key *ecdh.PublicKey) []byte {
	point := key.Bytes()
	return append([]byte{2 | point[len(point)-1]&1}, point[1:compressedSize]...)
}

func decompress(compressed []byte) (*ecdh.PublicKey, bool) {
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), compressed)
	if x == nil {
		return nil, false
	}
	point := [1 + 2*coordinateSize]byte{4}
	x.FillBytes(point[1:compressedSize])
	y.FillBytes(point[compressedSize:])
	key, err := ecdh.P256().NewPublicKey(point[:])
	return key, err == nil
}

// RevealB is Reveal for profile B.
func RevealB(mcc, mnc string, schemeOutput []byte, homePrivate *ecdh.PrivateKey) (session.IMSI, error) {
	size := len(schemeOutput) - compressedSize - tagSize
	if size < 1 || size > maxMSINBytes {
		return badSUCI("the scheme output has %d bytes; profile B has %d to %d", len(schemeOutput), compressedSize+1+tagSize, compressedSize+maxMSINBytes+tagSize)
	}
	ephemeral, ok := decompress(schemeOutput[:compressedSize])
	if !ok {
		return badSUCI("its public key is not a point of P-256")
	}
	shared, err := homePrivate.ECDH(ephemeral)
	if err != nil {
		return badSUCI("its public key agrees no secret")
	}
	keys := deriveSUCIKeys(shared, schemeOutput[:compressedSize])
	return keys.open(mcc, mnc, schemeOutput[compressedSize:])
}

// RevealNull returns the IMSI in the output of the null scheme, which is the MSIN itself.
func RevealNull(mcc, mnc string, schemeOutput []byte) (session.IMSI, error) {
	if len(schemeOutput) < 1 || len(schemeOutput) > maxMSINBytes {
		return badSUCI("the scheme output has %d bytes; the null scheme has 1 to %d", len(schemeOutput), maxMSINBytes)
	}
	imsi, err := session.ParseIMSI(mcc + mnc + unpackDigits(schemeOutput))
	if err != nil {
		// Quoting the digits would put in a log what a SUCI exists to hide.
		return badSUCI("it does not hold an IMSI of 6 to 15 digits")
	}
	return imsi, nil
}
