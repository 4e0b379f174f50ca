//go:build goexperiment.simd && amd64

package gcm

import (
	"bytes"
	"crypto/cipher"
	"crypto/fips140"
	"errors"
	"simd/archsimd"
	"slices"
	"unsafe"
)

// This is GCM as NIST SP 800-38D gives it, four blocks to a vector. No branch and no address depends on a key or a message's bytes.

const (
	blockBytes  = 16
	vectorBytes = 4 * blockBytes
	nonceBytes  = 12
	tagBytes    = 16
)

var kind = choose()

// choose takes the vectors if the processor has them, and they agree with the standard library here. A process in FIPS mode keeps to the validated module.
func choose() implementation {
	if fips140.Enabled() || !archsimd.X86.AVX512() || !archsimd.X86.AVX512VAES() || !archsimd.X86.AVX512VPCLMULQDQ() || !archsimd.X86.AVXAES() {
		return standard
	}
	text := make([]byte, 600)
	for i := range text {
		text[i] = byte(i * 37)
	}
	for _, key := range [][]byte{text[:16], text[:32]} {
		ours, theirs := expandVector(key), expandStandard(key)
		for _, size := range []int{0, 90, len(text)} {
			if !bytes.Equal(ours.Seal(nil, text[:nonceBytes], text[:size], text[:30]), theirs.Seal(nil, text[:nonceBytes], text[:size], text[:30])) {
				panic("gcm: this build's vector cipher is wrong; build without GOEXPERIMENT=simd")
			}
		}
	}
	return implementation{expandVector, 1<<1 | 1<<2 | 1<<3 | 1<<4 | 1<<5 | 1<<6}
}

// key is the powers of the hash key, highest first, and then the round keys. A vector may be read across the two, since its other blocks are not used.
type key [powers + 15][blockBytes]byte

// vectorFrom returns four of its blocks. Slicing them would cost more than the round that uses them.
func (k *key) vectorFrom(block int) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64((*[vectorBytes]byte)(unsafe.Pointer(&k[:len(k)-3][block])))
}

// The number of rounds is in the type, which spares a cache line.
type (
	aes128 struct{ key }
	aes256 struct{ key }
)

func expandVector(secret []byte) cipher.AEAD {
	defer archsimd.ClearAVXUpperBits()
	if len(secret) == 16 {
		c := new(aes128)
		c.expand(secret, 10)
		return c
	}
	c := new(aes256)
	c.expand(secret, 14)
	return c
}

func (k *key) expand(secret []byte, rounds int) {
	k.expandRounds(secret, rounds)
	k.expandPowers(k.encrypt(rounds, archsimd.Uint8x16{}))
}

func (*key) NonceSize() int { return nonceBytes }
func (*key) Overhead() int  { return tagBytes }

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

func (k *key) seal(rounds int, dst, nonce, plain, data []byte) []byte {
	all := slices.Grow(dst, len(plain)+tagBytes)[:len(dst)+len(plain)+tagBytes]
	text, counters := all[len(dst):len(all)-tagBytes], countersOf(nonce)
	mask := k.tagMask(rounds, counters)
	k.stream(rounds, counters, text, plain)
	k.hash(data, text).Xor(mask).StoreSlice(all[len(all)-tagBytes:])
	archsimd.ClearAVXUpperBits()
	return all
}

var errForged = errors.New("gcm: the message is not authentic")

// open decrypts nothing until the tag is right.
func (k *key) open(rounds int, dst, nonce, sealed, data []byte) ([]byte, error) {
	if len(sealed) < tagBytes {
		return nil, errForged
	}
	text, counters := sealed[:len(sealed)-tagBytes], countersOf(nonce)
	wrong := k.tagMask(rounds, counters).Xor(k.hash(data, text)).Xor(archsimd.LoadUint8x16Slice(sealed[len(text):])).AsUint64x2()
	if wrong.GetElem(0)|wrong.GetElem(1) != 0 {
		archsimd.ClearAVXUpperBits()
		return nil, errForged
	}
	all := slices.Grow(dst, len(text))[:len(dst)+len(text)]
	k.stream(rounds, counters, all[len(dst):], text)
	archsimd.ClearAVXUpperBits()
	return all, nil
}
