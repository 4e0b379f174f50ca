package aka

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cloudflare/circl/dh/x25519"

	"baton/internal/model/session"
)

// A profile A scheme output is the phone's ephemeral public key, the encrypted
// MSIN and a tag (TS 33.501 Annex C.3.4.1).
const (
	mccDigits    = 3
	tagSize      = 8
	maxMSINBytes = 5
	filler       = 0xF // completes the last byte of an MSIN with an odd number of digits

	// MaxSchemeOutput is the length of the longest scheme output.
	MaxSchemeOutput = compressedSize + maxMSINBytes + tagSize
)

// ErrBadSUCI is wrapped by every error from Reveal.
var ErrBadSUCI = errors.New("bad SUCI")

// PublicKey returns the X25519 public key of a home's or a phone's private key.
func PublicKey(private [32]byte) [32]byte {
	var public x25519.Key
	x25519.KeyGen(&public, (*x25519.Key)(&private))
	return public
}

// Conceal returns the profile A scheme output that hides the digits of imsi
// after its MCC and MNC. The ephemeral key must be random and used once.
//
// It returns nil, which no home accepts, if the MNC does not have 2 or 3 digits,
// if nothing follows it, or if homePublic is a point that would hide nothing.
func Conceal(imsi session.IMSI, mncDigits int, homePublic, ephemeralPrivate [32]byte) []byte {
	digits := imsi.String()
	if mncDigits < 2 || mncDigits > 3 || len(digits) <= mccDigits+mncDigits {
		return nil
	}
	return seal(packDigits(digits[mccDigits+mncDigits:]), homePublic, ephemeralPrivate)
}

func seal(msin []byte, homePublic, ephemeralPrivate [32]byte) []byte {
	ephemeralPublic := PublicKey(ephemeralPrivate)
	keys, ok := agree(ephemeralPrivate, homePublic, ephemeralPublic)
	if !ok {
		return nil
	}
	out := append(append(make([]byte, 0, MaxSchemeOutput), ephemeralPublic[:]...), msin...)
	hidden := out[x25519.Size:]
	keys.crypt(hidden, hidden)
	return append(out, keys.tag(hidden)...)
}

// Reveal returns the IMSI in a profile A scheme output, at the cost of one
// scalar multiplication. The MCC and MNC travel beside it, in clear.
func Reveal(mcc, mnc string, schemeOutput []byte, homePrivate [32]byte) (session.IMSI, error) {
	if len(mcc) != mccDigits || len(mnc) < 2 || len(mnc) > 3 {
		return badSUCI("the MCC must have 3 digits and the MNC 2 or 3, not %d and %d", len(mcc), len(mnc))
	}
	size := len(schemeOutput) - x25519.Size - tagSize
	if size < 1 || size > maxMSINBytes {
		return badSUCI("the scheme output has %d bytes; profile A has %d to %d", len(schemeOutput), x25519.Size+1+tagSize, x25519.Size+maxMSINBytes+tagSize)
	}
	ephemeralPublic := [32]byte(schemeOutput)
	keys, ok := agree(homePrivate, ephemeralPublic, ephemeralPublic)
	if !ok {
		return badSUCI("its public key is a point of low order")
	}
	return keys.open(mcc, mnc, schemeOutput[x25519.Size:])
}

// open checks and decrypts what follows the public key in a scheme output.
func (k *suciKeys) open(mcc, mnc string, sealed []byte) (session.IMSI, error) {
	hidden, tag := sealed[:len(sealed)-tagSize], sealed[len(sealed)-tagSize:]
	if !hmac.Equal(tag, k.tag(hidden)) {
		return badSUCI("its tag is wrong; check the SIM's home network key")
	}
	msin := make([]byte, len(hidden))
	k.crypt(msin, hidden)
	return RevealNull(mcc, mnc, msin)
}

func badSUCI(format string, args ...any) (session.IMSI, error) {
	return session.IMSI{}, fmt.Errorf("%w: %s", ErrBadSUCI, fmt.Sprintf(format, args...))
}

// suciKeys are the keys of one scheme output.
type suciKeys struct {
	keyAndCounter [32]byte // the AES key, then the initial counter block
	macKey        [32]byte
}

// agree is X25519 followed by the key derivation. It reports false
// for a peer's key of low order, whose shared secret anyone knows.
func agree(private, peer, ephemeralPublic [32]byte) (keys suciKeys, ok bool) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(&private), (*x25519.Key)(&peer)) {
		return keys, false
	}
	return deriveSUCIKeys(shared[:], ephemeralPublic[:]), true
}

// deriveSUCIKeys is the ANSI X9.63 key derivation, from a shared secret of 32 bytes.
func deriveSUCIKeys(shared, ephemeralPublic []byte) (keys suciKeys) {
	var room [32 + 4 + compressedSize]byte
	copy(room[:], shared)
	in := append(room[:36], ephemeralPublic...)
	in[35] = 1
	keys.keyAndCounter = sha256.Sum256(in)
	in[35] = 2
	keys.macKey = sha256.Sum256(in)
	return keys
}

func (k *suciKeys) crypt(dst, src []byte) {
	cipher.NewCTR(newAES(k.keyAndCounter[:16]), k.keyAndCounter[16:]).XORKeyStream(dst, src)
}

func (k *suciKeys) tag(hidden []byte) []byte {
	mac := hmac.New(sha256.New, k.macKey[:])
	mac.Write(hidden)
	return mac.Sum(nil)[:tagSize]
}

// packDigits puts two digits in a byte, the first in the low half (TS 24.501 clause 9.11.3.4).
func packDigits(digits string) []byte {
	packed := make([]byte, 0, maxMSINBytes)
	for i := 0; i < len(digits); i += 2 {
		high := byte(filler)
		if i+1 < len(digits) {
			high = digits[i+1] - '0'
		}
		packed = append(packed, high<<4|(digits[i]-'0'))
	}
	return packed
}

// unpackDigits undoes packDigits. A half above 9 comes out as a character that is no digit.
func unpackDigits(packed []byte) string {
	digits := make([]byte, 0, 2*maxMSINBytes)
	for _, b := range packed {
		digits = append(digits, '0'+b&0xF, '0'+b>>4)
	}
	if last := len(digits) - 1; digits[last] == '0'+filler {
		digits = digits[:last]
	}
	return string(digits)
}
