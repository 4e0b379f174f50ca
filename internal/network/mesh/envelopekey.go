package mesh

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"baton/internal/model/session"
)

// envelopeKey shows who sent an envelope its last step. What its methods return is valid until the next call.
type envelopeKey struct {
	macs   hash.Hash
	passes cipher.Block
	sum    [sha256.Size]byte
	block  [aes.BlockSize]byte
}

func newEnvelopeKey(secret []byte) *envelopeKey {
	passes, _ := aes.NewCipher(derive(secret, []byte("hop passes"))) // no envelope begins so, and a hash is a key's length
	return &envelopeKey{macs: hmac.New(sha256.New, secret), passes: passes}
}

// pass is one AES block, cut short. It covers who sends to whom, through which relay, and the nonce.
func (k *envelopeKey) pass(relay, target session.NodeID, sealed []byte) []byte {
	binary.BigEndian.PutUint32(k.block[0:], uint32(relay))
	binary.BigEndian.PutUint32(k.block[4:], uint32(target))
	copy(k.block[8:12], sealed[2:])
	copy(k.block[12:], sealed[linkHeader:])
	k.passes.Encrypt(k.block[:], k.block[:])
	return k.block[:4]
}

// mac is HMAC-SHA-256, cut short.
func (k *envelopeKey) mac(data []byte) []byte {
	k.macs.Reset()
	k.macs.Write(data)
	return k.macs.Sum(k.sum[:0])[:macSize]
}

// sign fills in the mac at the end of an envelope, and returns the envelope.
func (k *envelopeKey) sign(data []byte) []byte {
	end := len(data) - macSize
	copy(data[end:], k.mac(data[:end]))
	return data
}

func (k *envelopeKey) signed(data []byte) bool {
	end := len(data) - macSize
	return hmac.Equal(k.mac(data[:end]), data[end:])
}
