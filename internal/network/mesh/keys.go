package mesh

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/replay"
	"baton/internal/model/session"
)

const (
	maxKeys = 4 // of each kind, per peer: both sides may start a handshake at once, while old keys are in use
	// renewAfter datagrams, a new handshake starts. It keeps AES-GCM within the limits of RFC 9001 appendix B.1.
	renewAfter     = 1 << 27
	noncesPerClass = 1 << 32 / classes
	windowWords    = 64 // a datagram may be overtaken by 64 times this many, less a word
)

// keysID names the outcome of one handshake. Its initiator draws it at random.
type keysID uint32

// keys protects one peer's datagrams. Every handshake makes new ones, so no restart repeats a nonce.
type keys struct {
	id         keysID
	serial     uint32 // of the peer's certificate
	life       uint64 // the peer's
	send, open cipher.AEAD
	sent       uint32
	nonce      [12]byte
	sentBy     [classes]uint32
	seen       [classes]window

	madeAt     mono.Time
	welcome    []byte // until the peer has used these keys: the answer to its hello
	welcomedAt [2]mono.Time
	welcomedBy path // the way that the answer was sent: direct, if it was at all
}

// keyring is a peer's keys, and the handshake under way.
type keyring struct {
	// life is random for each peer struct. When the other side's changes, it has
	// restarted or forgotten this node, and the streams start afresh.
	life    uint64
	former  []uint64 // the other side's last few lives
	current *keys    // for sending
	all     []*keys
	hello   *hello
}

// keys returns a peer's keys by name, or nil.
func (m *Mesh) keys(node session.NodeID, id keysID) (*peer, *keys) {
	if p := m.peer(node); p != nil {
		for _, k := range p.all {
			if k.id == id {
				return p, k
			}
		}
	}
	return nil, nil
}

func (r *keyring) add(k *keys) {
	r.all = append(r.all, k)
	r.trim()
}

// trim drops the oldest keys past maxKeys, of those that the peer has used and of those that it has not.
// The two are counted apart. Replayed hellos then displace no keys in use, and when both sides
// start a handshake at once, neither drops the keys that the other is about to send under.
func (r *keyring) trim() {
	var used, unused int
	for i, k := range slices.Backward(r.all) {
		count := &used
		if k.welcome != nil {
			count = &unused
		}
		*count++
		if *count > maxKeys && k != r.current {
			r.all = slices.Delete(r.all, i, i+1)
		}
	}
}

// window remembers which recent nonces of one class have been accepted.
type window struct {
	high uint64
	bits [windowWords]uint64
}

// admit reports whether a nonce is new, and remembers it.
func (k *keys) admit(nonce uint32) bool {
	w, n := &k.seen[nonce/noncesPerClass], uint64(nonce%noncesPerClass)
	ring := replay.Ring(w.bits[:])
	if ring.Has(w.high, n) {
		return false
	}
	ring.Take(w.high, n)
	w.high = max(w.high, n)
	return true
}

// nextNonce counts each class's datagrams apart, since one may overtake another by any amount.
func (k *keys) nextNonce(c class) uint32 {
	i := c.index()
	k.sent, k.sentBy[i] = k.sent+1, k.sentBy[i]+1
	return uint32(i)*noncesPerClass + k.sentBy[i]
}

// seal fills in the head of plain and encrypts it. The result is valid until the next call.
func (m *Mesh) seal(now mono.Time, p *peer, c class, flags byte, number uint16, plain []byte) []byte {
	if m.claimsReady(now) && !m.strandedFrom(now, p) {
		flags |= flagReady
	}
	if !p.answering || p.table.primary.late(now.Add(-p.table.lateness.Lately(now))) {
		flags |= flagDoubt
	}
	plain[0] = flags
	binary.BigEndian.PutUint32(plain[1:], uint32(stampOf(now)))
	binary.BigEndian.PutUint16(plain[5:], number)
	k := p.current
	header := appendLinkHeader(m.sealing[:0], byte(c)+kindSealed, m.self, k.id)
	if k.sent >= noncesPerClass-1 { // no renewal has succeeded, and no nonce is left: the peer will reject this
		return append(header, 0, 0, 0, 0)
	}
	binary.BigEndian.PutUint32(k.nonce[8:], k.nextNonce(c))
	header = append(header, k.nonce[8:]...)
	return k.send.Seal(header, k.nonce[:], plain, header)
}

// open takes a sealed datagram, and opens it in place. It returns false if the keys are not, or no longer, shared.
func (m *Mesh) open(now mono.Time, from session.NodeID, id keysID, data []byte, via path) (shared bool) {
	if len(data) < sealedHeader+plainHeader+tagSize {
		m.count[malformed]++
		return true
	}
	p, k := m.keys(from, id)
	if k == nil {
		m.count[unknownKeys]++
		return false
	}
	copy(k.nonce[8:], data[linkHeader:])
	plain, err := k.open.Open(data[sealedHeader:sealedHeader], k.nonce[:], data[sealedHeader:], data[:sealedHeader])
	switch {
	case err != nil:
		m.count[forged]++
		return k.welcome == nil // if not, the peer may have taken another answer to the same hello, from before a restart
	case !k.admit(binary.BigEndian.Uint32(data[linkHeader:])):
		m.count[replayed]++
	default:
		if k.welcome != nil && !m.establish(now, p, k, k.welcomedBy) {
			return false
		}
		m.unbundle(now, p, classOf(data), plain, via)
	}
	return true
}
