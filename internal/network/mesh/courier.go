package mesh

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"
	"slices"

	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// The parts of a datagram that a traced envelope may carry.
const (
	partWhole = iota
	partFirst
	partSecond
)

// courier puts datagrams on the wire, its own node's and those that it relays.
//
// A relay needs no keys and keeps no state for those it serves, so any node can be
// one at no notice. It sees only ciphertext, in one of two envelopes:
//
//   - A hop envelope goes through one relay, which takes it off. Half of all voice
//     travels so. Its pass is one AES block under a key of all members, cut short,
//     and covers who sends to whom, through which relay, and the nonce. The relay
//     never reads the rest, which the target authenticates.
//   - A traced envelope names a path of any length, and stays on to the end. Its
//     mac is HMAC-SHA-256 of all of it under the member key, cut short.
type courier struct {
	*chart
	out    udp.Sender
	count  *tally
	member hash.Hash
	passes cipher.Block

	wrapping [udp.MaxPayload]byte
	sum      [sha256.Size]byte
	block    [aes.BlockSize]byte
	relays   [maxPath + 1]session.NodeID
}

// envelope is the head of a traced envelope, or of a part of a search.
type envelope struct {
	kind, detail   byte
	origin, target session.NodeID
	via            path
	mark           udp.Mark
}

func newCourier(c *chart, memberKey []byte, out udp.Sender, count *tally) (*courier, error) {
	member := hmac.New(sha256.New, memberKey)
	member.Write([]byte("hop passes")) // no envelope begins so
	passes, err := aes.NewCipher(member.Sum(nil))
	return &courier{chart: c, out: out, count: count, member: member, passes: passes}, err
}

// post sends a datagram straight to a node. A revoked node gets none, so it has nothing to relay.
func (c *courier) post(to session.NodeID, data []byte) {
	node := c.topology.Node(to)
	if node != nil && to != c.self && !c.topology.Revoked(to) && len(data) <= udp.MaxPayload {
		c.count[datagramsSent]++
		c.out.Send(node.Address, data)
	}
}

// send sends a sealed datagram along a path, as cheaply as it can.
func (c *courier) send(to session.NodeID, via path, sealed []byte) {
	switch len(via) {
	case 0:
		c.post(to, sealed)
	case 1:
		b := binary.BigEndian.AppendUint32(append(c.wrapping[:0], version, sealed[1]&udp.MarkMask|kindHop), uint32(to))
		c.post(via[0], append(append(b, c.pass(via[0], to, sealed)...), sealed...))
	default:
		c.sendTraced(to, via, sealed)
	}
}

// sendTraced sends a datagram so that its target learns the path, and that a member sent it.
func (c *courier) sendTraced(to session.NodeID, via path, inner []byte) {
	e, first := envelope{kindTraced, partWhole, c.self, to, via, udp.MarkOf(inner)}, to
	if len(via) > 0 {
		first = via[0]
	}
	if envelopeFixed+4*len(via)+len(inner) > udp.MaxPayload {
		e.detail = partFirst
		c.post(first, c.wrap(&e, inner[:len(inner)/2]))
		e.detail, inner = partSecond, inner[len(inner)/2:]
	}
	c.post(first, c.wrap(&e, inner))
}

// pass is valid until the next call.
func (c *courier) pass(relay, target session.NodeID, sealed []byte) []byte {
	binary.BigEndian.PutUint32(c.block[0:], uint32(relay))
	binary.BigEndian.PutUint32(c.block[4:], uint32(target))
	copy(c.block[8:12], sealed[2:])
	copy(c.block[12:], sealed[linkHeader:])
	c.passes.Encrypt(c.block[:], c.block[:])
	return c.block[:4]
}

// relayHop passes on what a hop envelope holds.
func (c *courier) relayHop(data []byte) {
	if len(data) < hopHeader+sealedHeader {
		c.count[malformed]++
		return
	}
	target, sealed := session.NodeID(binary.BigEndian.Uint32(data[2:])), data[hopHeader:]
	markedAlike := (data[1]^sealed[1])&udp.MarkMask == 0
	switch {
	case subtle.ConstantTimeCompare(data[6:hopHeader], c.pass(c.self, target, sealed)) == 0:
		c.count[forged]++
	case sealed[0] != version || !markedAlike || kindOf(sealed) != kindSealed || !c.mayRelay(c.self, session.NodeID(binary.BigEndian.Uint32(sealed[2:])), target):
		c.count[malformed]++
	default:
		c.count[relayed]++
		c.post(target, sealed)
	}
}

// relayTraced passes on a traced envelope, if this node is on its path.
func (c *courier) relayTraced(e *envelope, data []byte) bool {
	// Going by the last mention of this node, no path can loop.
	next := e.target
	for _, hop := range slices.Backward(e.via) {
		if hop == c.self && c.mayRelay(hop, e.origin, e.target) {
			c.count[relayed]++
			c.post(next, data)
			return true
		}
		next = hop
	}
	return false
}

// mac is valid until the next call.
func (c *courier) mac(data []byte) []byte {
	c.member.Reset()
	c.member.Write(data)
	return c.member.Sum(c.sum[:0])[:macSize]
}

// wrap returns a signed envelope, which is valid until the next call.
func (c *courier) wrap(e *envelope, body []byte) []byte {
	b := binary.BigEndian.AppendUint32(append(c.wrapping[:0], version, byte(e.mark)|e.kind, e.detail), uint32(e.origin))
	b = append(e.via.appendTo(binary.BigEndian.AppendUint32(b, uint32(e.target))), body...)
	return append(b, c.mac(b)...)
}

// unwrap is the inverse of wrap. The path is valid until the next call.
func (c *courier) unwrap(data []byte) (e envelope, body []byte, ok bool) {
	end := len(data) - macSize
	if len(data) < envelopeFixed || !hmac.Equal(c.mac(data[:end]), data[end:]) {
		c.count[forged]++
		return e, nil, false
	}
	e = envelope{
		kind:   kindOf(data),
		mark:   udp.MarkOf(data),
		detail: data[2],
		origin: session.NodeID(binary.BigEndian.Uint32(data[3:])),
		target: session.NodeID(binary.BigEndian.Uint32(data[7:])),
	}
	e.via, body, ok = readPath(c.relays[:0], data[11:end])
	if !ok {
		c.count[malformed]++
	}
	return e, body, ok
}
