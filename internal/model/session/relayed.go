package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

// A standard UE's session is relayed: an edge speaks for the UE, and knows its K_AMF and so its RootKey. If the keys of all
// epochs came from that root, an edge could take back a UE that had left it. So each epoch of a relayed session has a
// root of its own, its epoch secret, which only the home can make. Its radio key, its renunciation and its requests come from that.

// EpochSecrets derives epochs' secrets from the homes' private key. Only one goroutine may use it.
type EpochSecrets struct {
	mac  hash.Hash
	room [sha256.Size + 4]byte
}

// NewEpochSecrets prepares the key, which costs several times what a secret does.
func NewEpochSecrets(homeKey *[32]byte) *EpochSecrets {
	return &EpochSecrets{mac: hmac.New(sha256.New, homeKey[:])}
}

// Of returns the secret of an epoch of the session that has some root.
func (s *EpochSecrets) Of(root *RootKey, e Epoch) RootKey {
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
