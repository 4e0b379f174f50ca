package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"
)

// A standard UE's session is relayed: an edge speaks for the UE, and knows its K_AMF and so its RootKey. If the keys of all
// epochs came from that root, an edge could take back a UE that had left it. So each epoch of a relayed session has a
// root of its own, its epoch secret, which only the home can make. Its radio key, its renunciation and its requests come from that.

// EpochSecrets derives epochs' secrets. It keeps the last key prepared, which costs several times what a secret does.
// The zero value is ready, and only one goroutine may use it.
type EpochSecrets struct {
	key  [32]byte
	mac  hash.Hash
	room [sha256.Size + 4]byte
}

// Of derives an epoch's secret from the homes' private key and the session's root.
func (s *EpochSecrets) Of(homeKey *[32]byte, root *RootKey, e Epoch) RootKey {
	if s.mac == nil || s.key != *homeKey {
		s.key = *homeKey
		s.mac = hmac.New(sha256.New, s.key[:])
	}
	s.mac.Reset()
	s.mac.Write(binary.BigEndian.AppendUint32(append(s.room[:0], root[:]...), uint32(e)))
	return RootKey(s.mac.Sum(s.room[:0]))
}

// SecretTag shows the home that an edge which asks for the next epoch's secret has this one.
func (r *RootKey) SecretTag(edge NodeID, number uint64) Tag {
	return derive(r[:], 'y', uint64(edge), number)
}

// Branch tells apart the counts that a phone itself adds to. It is the Receiver of a Received or a SentToPhones count, and is zero for the first.
//
// Two readings of a count are merged by taking the greater, so only one edge at a time may add to it. An edge that cannot
// be sure of being the only one begins a new branch. Its high half says how many came before it, and its low half is random.
type Branch uint64

// MaxBranches is how many a home keeps for an account. From level 6 it ends a session if half of them may still be reported.
const MaxBranches = 1024

// Next returns a branch that follows b, and is greater.
func (b Branch) Next(random uint32) Branch { return (b>>32+1)<<32 | Branch(random) }

// CopyKey returns the key under which an edge seals the copy of a UE for its keeper, while the UE is in this secret's epoch.
func (r *RootKey) CopyKey() Key { return derive(r[:], 'x', 0, 0) }

// Claim returns what a keeper has in place of this secret. Its SecretTag gets a challenge for the SIM, and never an epoch.
func (r *RootKey) Claim() RootKey { return r.deriveLong('z', 0) }

// LockedBy hides a key from whoever lacks the K_AMF of a challenge, which only the SIM's answer unlocks. It is its own inverse.
func (k Key) LockedBy(kamf [32]byte) Key {
	pad := derive(kamf[:], 'u', 0, 0)
	subtle.XORBytes(k[:], k[:], pad[:])
	return k
}
