package gcm

import (
	"crypto/cipher"
	"crypto/fips140"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// This is GCM as NIST SP 800-38D gives it, two blocks to a vector. No branch and no address depends on a key or a message's bytes.
//
// The vectors have 256 bits. Intel's processors switch their 512-bit units off within microseconds, and waking those takes longer than sealing a datagram.

const (
	blockBytes = 16
	nonceBytes = 12
	tagBytes   = 16
	// powers is how many blocks are hashed with one reduction: eight of text, and the lengths.
	powers = 9
)

var kind = choose()

// choose takes the vectors if the processor has them. A process in FIPS mode keeps to the validated module.
func choose() implementation {
	if fips140.Enabled() || !cpu.X86.HasAVX2 || !cpu.X86.HasAES || !cpu.X86.HasVPCLMULQDQ || !hasVAES() {
		return standard
	}
	return implementation{expandVector, 1<<(unsafe.Sizeof(aes128{})/64) - 1}
}

// hashKey is the powers of GHASH's key, highest first. The assembly finds the round keys just after it.
type hashKey [powers][blockBytes]byte

// The number of rounds is in the type, so that a key of 16 bytes expands to five cache lines.
type (
	aes128 struct {
		hashKey
		roundKeys [4 * 11]uint32
	}
	aes256 struct {
		hashKey
		roundKeys [4 * 15]uint32
	}
)

func expandVector(secret []byte) cipher.AEAD {
	if len(secret) == 16 {
		c := new(aes128)
		expandRounds(c.roundKeys[:], secret)
		expandPowers(&c.hashKey, 10)
		return c
	}
	c := new(aes256)
	expandRounds(c.roundKeys[:], secret)
	expandPowers(&c.hashKey, 14)
	return c
}

// expandRounds is the key expansion of FIPS 197, section 5.2.
func expandRounds(words []uint32, secret []byte) {
	length, constant := len(secret)/4, uint32(1)
	for i := range length {
		words[i] = binary.LittleEndian.Uint32(secret[4*i:])
	}
	for i := length; i < len(words); i++ {
		w := words[i-1]
		switch i & (length - 1) {
		case 0:
			w = subWord(bits.RotateLeft32(w, -8)) ^ constant
			constant = constant<<1 ^ constant>>7*0x11b
		case 4:
			w = subWord(w)
		}
		words[i] = w ^ words[i-length]
	}
}

func (*hashKey) NonceSize() int { return nonceBytes }
func (*hashKey) Overhead() int  { return tagBytes }

func (c *aes128) Seal(dst, nonce, plain, data []byte) []byte {
	return c.seal(10, dst, nonce, plain, data)
}

func (c *aes256) Seal(dst, nonce, plain, data []byte) []byte {
	return c.seal(14, dst, nonce, plain, data)
}

func (c *aes128) Open(dst, nonce, sealed, data []byte) ([]byte, error) {
	return c.open(10, dst, nonce, sealed, data)
}

func (c *aes256) Open(dst, nonce, sealed, data []byte) ([]byte, error) {
	return c.open(14, dst, nonce, sealed, data)
}

func nonceOf(nonce []byte) *[nonceBytes]byte {
	if len(nonce) != nonceBytes {
		panic("gcm: a nonce has 12 bytes")
	}
	return (*[nonceBytes]byte)(nonce)
}

func (k *hashKey) seal(rounds int, dst, nonce, plain, data []byte) []byte {
	all := slices.Grow(dst, len(plain)+tagBytes)[:len(dst)+len(plain)+tagBytes]
	tag := (*[tagBytes]byte)(all[len(all)-tagBytes:])
	crypt(k, rounds, nonceOf(nonce), &all[len(dst)], plain, data, tag, true)
	return all
}

var errForged = errors.New("gcm: the message is not authentic")

func (k *hashKey) open(rounds int, dst, nonce, sealed, data []byte) ([]byte, error) {
	if len(sealed) < tagBytes {
		return nil, errForged
	}
	text, given := sealed[:len(sealed)-tagBytes], (*[tagBytes]byte)(sealed[len(sealed)-tagBytes:])
	all := slices.Grow(dst, len(text))[:len(dst)+len(text)]
	var tag [tagBytes]byte
	crypt(k, rounds, nonceOf(nonce), unsafe.SliceData(all[len(dst):]), text, data, &tag, false)
	le := binary.LittleEndian
	if (le.Uint64(tag[:])^le.Uint64(given[:]))|(le.Uint64(tag[8:])^le.Uint64(given[8:])) != 0 {
		clear(all[len(dst):])
		return nil, errForged
	}
	return all, nil
}

// crypt encrypts or decrypts src into as many bytes at dst, and writes the tag of the ciphertext and the data.
//
//go:noescape
func crypt(k *hashKey, rounds int, nonce *[nonceBytes]byte, dst *byte, src, data []byte, tag *[tagBytes]byte, sealing bool)

// expandPowers fills in k from the round keys that follow it.
//
//go:noescape
func expandPowers(k *hashKey, rounds int)

func subWord(w uint32) uint32

// hasVAES reads the processor's flag, which package cpu gives only together with AVX-512.
func hasVAES() bool
