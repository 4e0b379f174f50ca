package aka

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

// The NAS algorithms that nearly every UE uses, for 3GPP access (TS 33.501 Annex D, TS 33.401 Annex B).

// Direction is the way that a NAS message goes.
type Direction uint8

// The directions.
const (
	Uplink Direction = iota
	Downlink
)

type aesBlock = [aes.BlockSize]byte

// startAES returns the cipher, and the block that both algorithms start from: COUNT, BEARER and DIRECTION.
func startAES(key *[16]byte, count uint32, d Direction) (c cipher.Block, start aesBlock) {
	const bearer3GPP = 1
	c, _ = aes.NewCipher(key[:]) // it refuses only a wrong length
	binary.BigEndian.PutUint32(start[:], count)
	start[4] = bearer3GPP<<3 | byte(d)<<2
	return c, start
}

// NEA2 ciphers or deciphers a message in place: AES in counter mode.
func NEA2(key *[16]byte, count uint32, d Direction, message []byte) {
	c, counter := startAES(key, count, d)
	var stream aesBlock
	for i := uint64(0); len(message) > 0; i++ {
		stream = counter
		binary.BigEndian.PutUint64(stream[8:], i)
		c.Encrypt(stream[:], stream[:])
		message = message[subtle.XORBytes(message, message, stream[:]):]
	}
}

// NIA2 returns a message's MAC: the start of its AES-CMAC (RFC 4493).
func NIA2(key *[16]byte, count uint32, d Direction, message []byte) [4]byte {
	c, start := startAES(key, count, d)
	var state aesBlock
	c.Encrypt(state[:], state[:])
	subkey := double(state)

	state = start
	const header = 8
	filled := header + copy(state[header:], message)
	for message = message[filled-header:]; len(message) > 0; message = message[filled:] {
		c.Encrypt(state[:], state[:])
		filled = subtle.XORBytes(state[:], state[:], message)
	}
	if filled < aes.BlockSize {
		state[filled] ^= 0x80
		subkey = double(subkey)
	}
	subtle.XORBytes(state[:], state[:], subkey[:])
	c.Encrypt(state[:], state[:])
	return [4]byte(state[:])
}

// double multiplies by x in GF(2^128), in constant time.
func double(b aesBlock) aesBlock {
	high, low := binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])
	binary.BigEndian.PutUint64(b[:], high<<1|low>>63)
	binary.BigEndian.PutUint64(b[8:], low<<1^0x87&-(high>>63))
	return b
}
