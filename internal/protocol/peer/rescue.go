package peer

import (
	"baton/internal/base/gcm"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/nassec"
)

// SealedKeys is a UE's NAS keys as its keeper has them, under the epoch's CopyKey. The seal covers the digest of the rest of the copy.
type SealedKeys []byte

// NonceBytes is the length of a seal's nonce. Nonces are drawn, since an edge and its successors seal under one key.
const NonceBytes = 12

type keyList []nassec.Keys

func (l *keyList) Code(c *wire.Codec) { wire.List(c, (*[]nassec.Keys)(l), (*nassec.Keys).Code) }

// SealKeys seals those of each security context that a UE may be using.
func SealKeys(keys []nassec.Keys, copyKey session.Key, nonce [NonceBytes]byte, digest [32]byte) SealedKeys {
	return gcm.New([16]byte(copyKey)).Seal(nonce[:], nonce[:], wire.Append(nil, (*keyList)(&keys)), digest[:])
}

// AskRescue shows a session's home a keeper's copy, and the first message of a stranger. If the copy is whole and current, and its keys
// verify that message, a KeeperVector has a challenge. Otherwise it has a cause. Any edge may ask, since only the SIM's answer unlocks anything.
type AskRescue struct {
	Held   session.Ref
	Number uint64 // the edge's name for the request
	Digest [32]byte
	Keys   SealedKeys
	First  []byte
	// Ciphered is the stranger's answer to that challenge, if the edge cannot read it. Deciphered then follows, and no new challenge.
	Ciphered []byte
}

// Code implements wire.Coder.
func (m *AskRescue) Code(c *wire.Codec) {
	m.Held.Code(c)
	wire.Int(c, &m.Number)
	c.Fixed(m.Digest[:])
	c.Bytes((*[]byte)(&m.Keys))
	c.Bytes(&m.First)
	c.Bytes(&m.Ciphered)
}

// Verifier returns the sealed keys that verify the first message, with its count taken, or nil.
func (m *AskRescue) Verifier(copyKey session.Key) *nassec.Keys {
	const mostContexts = 2
	if len(m.Keys) < NonceBytes || !nassec.IsProtected(m.First) {
		return nil
	}
	var all keyList
	plain, err := gcm.New([16]byte(copyKey)).Open(nil, m.Keys[:NonceBytes], m.Keys[NonceBytes:], m.Digest[:])
	if err != nil || wire.Decode(plain, &all) != nil || len(all) > mostContexts {
		return nil
	}
	for _, keys := range all {
		if _, verified := keys.Open(m.First); verified {
			return &keys
		}
	}
	return nil
}

// Deciphered says only how a message answers a challenge.
type Deciphered struct {
	Session session.ID
	Number  uint64
	nassec.Answer
}

// Code implements wire.Coder.
func (m *Deciphered) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Number)
	m.Answer.Code(c)
}

// AskRelayedVector is AskVector for a challenge that another edge is to put. Its RAND is marked for that one, and its Vector locks no key.
type AskRelayedVector struct {
	AskVector
	At session.NodeID
}

// Code implements wire.Coder.
func (m *AskRelayedVector) Code(c *wire.Codec) {
	m.AskVector.Code(c)
	wire.Int(c, &m.At)
}
