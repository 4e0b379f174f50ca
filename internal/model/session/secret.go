package session

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"
	"sync"
)

// RootKey is the root of a session's keys, made from its K_AMF. The phone and the home hold it; no serving core does.
type RootKey [32]byte

// Key protects the radio under one epoch.
type Key [16]byte

// TicketKey makes and checks a session's proofs, and its tickets from before level 5. The home and the anchor hold it.
type TicketKey [16]byte

// Ticket proves that one shard may serve a session under one epoch.
type Ticket [16]byte

// Tag is a digest, a proof or a message authentication code.
type Tag [16]byte

// VoucherKey lets a session's owners vouch to one another, through the phone, for what it has spent.
type VoucherKey [16]byte

// Warrant lets one shard bill one subscriber under one epoch.
type Warrant uint64

// hasher has room for what a hash would otherwise move to the heap.
type hasher struct {
	hash.Hash
	room [sha256.BlockSize]byte
}

var hashers = sync.Pool{New: func() any { return &hasher{Hash: sha256.New()} }}

// sum256 is sha256.Sum256. In a build with a profile that allocates three times, which was a tenth of a node's garbage.
func sum256(in []byte) [sha256.Size]byte {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	h.Reset()
	h.Write(append(h.room[:0], in...))
	return [sha256.Size]byte(h.Sum(h.room[:0]))
}

// derive is a pseudorandom function of a key, a purpose and two numbers. Its
// input has one length and its output is truncated, so SHA-256 needs no HMAC.
func derive(key []byte, purpose byte, a, b uint64) [16]byte {
	var in [32 + 1 + 8 + 8]byte
	copy(in[:32], key)
	in[32] = purpose
	binary.BigEndian.PutUint64(in[33:], a)
	binary.BigEndian.PutUint64(in[41:], b)
	sum := sum256(in[:])
	return [16]byte(sum[:16])
}

// Fresh binds a K_AMF to the transaction number that the phone drew for its attach. A phone that has
// lost its SQN may accept a recorded challenge, and even then gets keys that it has never used.
func (r *RootKey) Fresh(transaction uint64) RootKey { return r.deriveLong('f', transaction) }

// EpochKey returns the radio key of an epoch.
func (r *RootKey) EpochKey(e Epoch) Key { return derive(r[:], 'k', uint64(e), 0) }

// ReportKey returns the key of the counts that a phone hands in when no core serves it.
func (r *RootKey) ReportKey() Key { return derive(r[:], 'c', 0, 0) }

// DoubtKey returns the private key to which a home proves that the session has ended.
func (r *RootKey) DoubtKey() [32]byte { return r.deriveLong('e', 0) }

// deriveLong joins two derivations into a key of 32 bytes.
func (r *RootKey) deriveLong(purpose byte, number uint64) (key [32]byte) {
	first, second := derive(r[:], purpose, number, 0), derive(r[:], purpose, number, 1)
	copy(key[copy(key[:], first[:]):], second[:])
	return key
}

// Counted authenticates the home's answer to such a report.
func (k *Key) Counted(report uint32) Tag { return derive(k[:], 'a', uint64(report), 0) }

// Wish shows the core that holds an epoch's grant that a request to resume there is the phone's own.
// It is short, since a request has several and a lucky guess wakes nothing.
func (k *Key) Wish(number uint32, core CoreID) uint32 {
	tag := derive(k[:], 'w', uint64(number), uint64(core))
	return binary.BigEndian.Uint32(tag[:])
}

// SignalKey returns the key of an epoch's signals, so that no key serves two ciphers.
func (k *Key) SignalKey() [32]byte {
	in := [1 + len(k)]byte{'s'}
	copy(in[1:], k[:])
	return sum256(in[:])
}

// CountIs authenticates the home's answer to a question about a count.
func (k *Key) CountIs(question uint32, bytes uint64) Tag {
	return derive(k[:], 'i', uint64(question), bytes)
}

// PageTag authenticates the home's word that the session is parked under an epoch.
func (r *RootKey) PageTag(fence Epoch) Tag { return derive(r[:], 'p', uint64(fence), 0) }

// ResumeTag authenticates a phone's request to resume at a core.
func (r *RootKey) ResumeTag(held Epoch, attempt uint32, core CoreID) Tag {
	return derive(r[:], 'r', uint64(held)<<32|uint64(attempt), uint64(core))
}

// Ticket returns the ticket of an owner.
func (k *TicketKey) Ticket(e Epoch, owner ShardID) Ticket {
	return derive(k[:], 't', uint64(e), uint64(owner))
}

// GroundTicket returns the ticket that a home issues from level 5 on. It derives from the homes' private key, so every ground
// node can check it, and learns from it which session has the address.
func GroundTicket(homeKey *[32]byte, r Ref, a Address, owner ShardID) Ticket {
	key := TicketKey(derive(homeKey[:], 'g', uint64(r.ID), uint64(a)))
	return key.Ticket(r.Epoch, owner)
}

// SurrenderProof returns the secret that the owner of an epoch reveals only by surrendering it.
func (k *TicketKey) SurrenderProof(e Epoch) Tag { return derive(k[:], 's', uint64(e), 0) }

// VoucherKey returns the key of the session's vouchers.
func (k *TicketKey) VoucherKey() VoucherKey { return derive(k[:], 'v', 0, 0) }

// Digest is what a target holds to recognise its ticket, and cannot make the ticket from.
func (t *Ticket) Digest() Tag { return derive(t[:], 'd', 0, 0) }

// Vouch authenticates a spend for the owner of an epoch.
func (k *VoucherKey) Vouch(to Epoch, s Spend) Tag {
	return derive(k[:], 'm', uint64(to)<<32|uint64(s.CreditVersion), s.Bytes)
}

// NewWarrant derives a warrant from the homes' private key.
func NewWarrant(homeKey *[32]byte, id ID, imsi IMSI, e Epoch, owner ShardID) Warrant {
	w := derive(homeKey[:], 'w', uint64(id)^imsi.Hash(), uint64(e)<<32|uint64(owner))
	return Warrant(binary.BigEndian.Uint64(w[:]))
}

// Same compares two secrets in constant time.
func Same[T ~[16]byte](a, b T) bool { return subtle.ConstantTimeCompare(a[:], b[:]) == 1 }
