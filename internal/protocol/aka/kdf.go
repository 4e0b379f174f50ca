package aka

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"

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
	return newKDF(kausf).derive(fcKSEAF, []byte(servingNetwork))
}

// KAMF derives the serving core's key, with an ABBA of zero (TS 33.501 Annex A.7).
func KAMF(kseaf [32]byte, imsi session.IMSI) [32]byte {
	return newKDF(kseaf).derive(fcKAMF, []byte(imsi.String()), []byte{0, 0})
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
	k, name := newKDF(ckAndIK), []byte(servingNetwork)
	long := k.derive(fcRESStar, name, rand[:], res[:])
	return [16]byte(long[16:]), k.derive(fcKAUSF, name, hiddenSQN[:])
}

// kdf is the key derivation function of TS 33.220 Annex B.2, under one key.
type kdf struct {
	mac  hash.Hash
	used bool
	buf  [96]byte // holds the input, then the output
}

func newKDF(key [32]byte) *kdf { return &kdf{mac: hmac.New(sha256.New, key[:])} }

func (k *kdf) derive(fc byte, params ...[]byte) [32]byte {
	if k.used {
		k.mac.Reset()
	}
	k.used = true
	in := append(k.buf[:0], fc)
	for _, p := range params {
		in = binary.BigEndian.AppendUint16(append(in, p...), uint16(len(p)))
	}
	k.mac.Write(in)
	return [32]byte(k.mac.Sum(k.buf[:0]))
}
