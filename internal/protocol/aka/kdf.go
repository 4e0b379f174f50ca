package aka

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"
	"sync"

	"baton/internal/model/session"
)

// The function codes of TS 33.501 Annex A.
const (
	fcKAUSF   = 0x6A
	fcRESStar = 0x6B
	fcKSEAF   = 0x6C
	fcKAMF    = 0x6D
)

// KSEAF derives the serving network's anchor key (TS 33.501 Annex A.6).
func KSEAF(kausf [32]byte, servingNetwork string) [32]byte {
	return kdf(kausf).derive(fcKSEAF, []byte(servingNetwork))
}

// KAMF derives the serving core's key, with an ABBA of zero (TS 33.501 Annex A.7).
func KAMF(kseaf [32]byte, imsi session.IMSI) [32]byte {
	return kdf(kseaf).derive(fcKAMF, []byte(imsi.String()), []byte{0, 0})
}

// HRESStar hashes a response, so that a serving network can check it without
// being able to make it (TS 33.501 Annex A.5).
func HRESStar(rand, resStar [16]byte) [16]byte {
	var in [32]byte
	copy(in[:], rand[:])
	copy(in[16:], resStar[:])
	sum := sha256.Sum256(in[:])
	return [16]byte(sum[16:])
}

// LockKAMF hides a challenge's K_AMF from whoever lacks the SIM's answer. Applied again with that answer, it gives the key back.
func LockKAMF(kamf [32]byte, resStar [16]byte) [32]byte {
	pad := sha256.Sum256(append([]byte("baton locked K_AMF"), resStar[:]...))
	subtle.XORBytes(kamf[:], kamf[:], pad[:])
	return kamf
}

// homeKeys derives RES* and K_AUSF (TS 33.501 Annexes A.4 and A.2).
func homeKeys(ckAndIK [32]byte, servingNetwork string, rand [16]byte, res [8]byte, hiddenSQN [6]byte) (resStar [16]byte, kausf [32]byte) {
	k, name := kdf(ckAndIK), []byte(servingNetwork)
	long := k.derive(fcRESStar, name, rand[:], res[:])
	return [16]byte(long[16:]), k.derive(fcKAUSF, name, hiddenSQN[:])
}

// kdf is the key derivation function of TS 33.220 Annex B.2, under one key.
type kdf [32]byte

// A hasher is pooled, since crypto/hmac makes seven objects for each key, and most keys are used once.
type hasher struct {
	hash.Hash
	room [3 * sha256.BlockSize]byte
}

var hashers = sync.Pool{New: func() any { return &hasher{Hash: sha256.New()} }}

// derive is HMAC-SHA-256 (RFC 2104) of a function code and its parameters.
func (k kdf) derive(fc byte, params ...[]byte) [32]byte {
	const innerPad, outerPad = 0x36, 0x5c
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	in := append(h.padded(&k, innerPad), fc)
	for _, p := range params {
		in = binary.BigEndian.AppendUint16(append(in, p...), uint16(len(p)))
	}
	inner := h.sum(in)
	return h.sum(append(h.padded(&k, outerPad), inner[:]...))
}

func (h *hasher) padded(k *kdf, pad byte) []byte {
	block := h.room[:sha256.BlockSize]
	for i := range block {
		block[i] = pad
	}
	subtle.XORBytes(block, block, k[:])
	return block
}

func (h *hasher) sum(in []byte) [32]byte {
	h.Reset()
	h.Write(in)
	return [32]byte(h.Sum(h.room[:0]))
}
