package witness

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// A datagram has no secret, and two MACs. The first is under a key that only its two ends have, from their mesh keys. It is zero until
// the sender has seen the receiver's certificate. The second is under the federation's member key, so that outsiders cause no work.
//
//	version priority from to certificate body mac:16 mac:16
const (
	version = udp.ProtocolWitness | 1
	macSize = 16
	// verifyEvery bounds the time that one peer's new certificates may take.
	verifyEvery = 50 * time.Millisecond
)

// Is reports whether a datagram is of this protocol.
func Is(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0]&udp.ProtocolMask == udp.ProtocolWitness
}

type envelope struct {
	from, to          session.NodeID
	certificate, body []byte
}

func (e *envelope) Code(c *wire.Codec) {
	wire.Int(c, &e.from)
	wire.Int(c, &e.to)
	c.Bytes(&e.certificate)
	c.Bytes(&e.body)
}

// Keys is one end of the protocol: a node, or a member.
type Keys struct {
	Self        session.NodeID
	Credentials *pki.Credentials
	peers       map[session.NodeID]*peer
	member      *signer
}

type peer struct {
	certificate []byte
	key         *signer
	serial      uint32
	verifyAt    mono.Time
}

// signer keeps a key's HMAC, which takes longer to set up than to use.
type signer struct {
	hash.Hash
	sum [sha256.Size]byte
}

func newSigner(key []byte) *signer { return &signer{Hash: hmac.New(sha256.New, key)} }

var macContext = []byte("baton witness\x00")

// mac returns one that is valid until the next call.
func (s *signer) mac(text []byte) []byte {
	s.Reset()
	s.Write(macContext)
	s.Write(text)
	return s.Sum(s.sum[:0])[:macSize]
}

func (k *Keys) memberMAC(text []byte) []byte {
	if k.member == nil {
		k.member = newSigner(k.Credentials.MemberKey[:])
	}
	return k.member.mac(text)
}

// Send sends a message to a node's own address. A nil one only shows the sender's certificate.
func (k *Keys) Send(out udp.Sender, t *federation.Topology, to session.NodeID, m wire.Coder) {
	out.Send(t.Node(to).Address, k.seal(to, m))
}

func (k *Keys) seal(to session.NodeID, m wire.Coder) []byte {
	e := envelope{from: k.Self, to: to, certificate: k.Credentials.Certificate.Raw}
	if m != nil {
		e.body = wire.Append(nil, m)
	}
	datagram, inner := wire.Append([]byte{version, udp.Priority}, &e), make([]byte, macSize)
	if p := k.peers[to]; p != nil && p.key != nil {
		inner = p.key.mac(datagram)
	}
	datagram = append(datagram, inner...)
	return append(datagram, k.memberMAC(datagram)...)
}

// Open returns the sender of a datagram, or zero if it is not from a node for which expects is true. It reads m only if that is surely
// the sender's, and reports whether it has. If it has not, one of the two ends has had to learn the other's certificate.
func (k *Keys) Open(now mono.Time, t *federation.Topology, datagram []byte, expects func(session.NodeID) bool, m wire.Coder) (from session.NodeID, read bool) {
	var e envelope
	inner, outer := len(datagram)-2*macSize, len(datagram)-macSize
	if inner < 2 || datagram[0] != version || !hmac.Equal(datagram[outer:], k.memberMAC(datagram[:outer])) ||
		wire.Decode(datagram[2:inner], &e) != nil || e.to != k.Self || t.Node(e.from) == nil || !expects(e.from) {
		return 0, false
	}
	p := k.learn(now, t, &e)
	if p == nil || !t.Admits(e.from, p.serial) {
		return 0, false
	}
	return e.from, hmac.Equal(datagram[inner:outer], p.key.mac(datagram[:inner])) && wire.Decode(e.body, m) == nil
}

// learn returns the sender, if its certificate is good.
func (k *Keys) learn(now mono.Time, t *federation.Topology, e *envelope) *peer {
	if k.peers == nil {
		k.peers = map[session.NodeID]*peer{}
	}
	if k.peers[e.from] == nil {
		k.peers[e.from] = new(peer)
	}
	p := k.peers[e.from]
	if p.key != nil && bytes.Equal(p.certificate, e.certificate) {
		return p
	}
	if now < p.verifyAt {
		return nil
	}
	p.verifyAt = now.Add(verifyEvery)
	who, err := k.Credentials.Verify(e.certificate)
	if err != nil || who.Node != t.Identity(e.from) || !t.Admits(e.from, who.Serial) {
		return nil
	}
	theirs, _ := ecdh.X25519().NewPublicKey(who.MeshKey[:]) // it has the right length
	agreed, err := k.Credentials.MeshKey.ECDH(theirs)
	if err != nil {
		return nil
	}
	p.certificate, p.key, p.serial = slices.Clone(e.certificate), newSigner(newSigner(agreed).mac(nil)), who.Serial
	return p
}
