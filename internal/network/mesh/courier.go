package mesh

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"baton/internal/base/mono"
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
// A relay keeps no state for a route, so any node can be one at no notice. It sees
// only ciphertext, in one of two envelopes:
//
//   - A hop envelope goes through one relay, which takes it off. Half of all voice
//     travels so. The relay checks its pass and never reads the rest, which the target authenticates.
//   - A traced envelope names a path of any length, and stays on to the end. Each
//     node on the path checks the mac of the one before, and puts its own in its place.
//
// cards.go says under which keys.
type courier struct {
	*cards
	out   udp.Sender
	count *tally

	wrapping [udp.MaxPayload]byte
	relays   [maxPath + 1]session.NodeID
}

// envelope is the head of a traced envelope, or of a part of a search.
type envelope struct {
	kind, detail   byte
	origin, target session.NodeID
	via            path
	mark           udp.Mark
}

// isCard reports whether an envelope has its sender's own card, which is always under the member key.
func (e *envelope) isCard() bool { return e.kind == kindCard && e.detail <= cardEnds }

func (e *envelope) isRelayedCard() bool { return e.kind == kindCard && e.detail == cardRelayed }

// before returns the node from which an envelope comes to that one. Going by the last mention of a relay, no path can loop.
func (e *envelope) before(node session.NodeID) session.NodeID {
	via := e.via
	for i, hop := range e.via {
		if hop == node && e.kind == kindTraced && e.target != node {
			via = e.via[:i]
		}
	}
	if len(via) == 0 {
		return e.origin
	}
	return via[len(via)-1]
}

// post sends a datagram straight to a node. A revoked node gets none, so it has nothing to relay.
func (c *courier) post(to session.NodeID, data []byte) {
	if c.topology.Node(to) != nil && to != c.self && !c.topology.Revoked(to) && len(data) <= udp.MaxPayload {
		c.count[datagramsSent]++
		c.out.Send(c.topology.MeshAddress(to), data)
	}
}

// postEnvelope signs an envelope for a node, in place, and sends it straight there.
func (c *courier) postEnvelope(to session.NodeID, data []byte) { c.post(to, c.keyTo(to).sign(data)) }

// send sends a sealed datagram along a path, as cheaply as it can.
func (c *courier) send(to session.NodeID, via path, sealed []byte) {
	switch len(via) {
	case 0:
		c.post(to, sealed)
	case 1:
		b := binary.BigEndian.AppendUint32(append(c.wrapping[:0], version, byte(classOf(sealed))|kindHop), uint32(to))
		c.post(via[0], append(append(b, c.keyTo(via[0]).pass(via[0], to, sealed)...), sealed...))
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
	priority := inner[1] & udp.Priority
	post := func(part []byte) {
		wrapped := c.wrap(&e, part)
		wrapped[1] |= priority
		c.postEnvelope(first, wrapped)
	}
	if envelopeFixed+4*len(via)+len(inner) > udp.MaxPayload {
		e.detail = partFirst
		post(inner[:len(inner)/2])
		e.detail, inner = partSecond, inner[len(inner)/2:]
	}
	post(inner)
}

// relayHop passes on what a hop envelope holds.
func (c *courier) relayHop(now mono.Time, data []byte) {
	if len(data) < hopHeader+sealedHeader {
		c.count[malformed]++
		return
	}
	target, sealed := session.NodeID(binary.BigEndian.Uint32(data[2:])), data[hopHeader:]
	markedAlike := classOf(data) == classOf(sealed)
	origin := session.NodeID(binary.BigEndian.Uint32(sealed[2:]))
	fits := func(k *envelopeKey) bool {
		return subtle.ConstantTimeCompare(data[6:hopHeader], k.pass(c.self, target, sealed)) == 1
	}
	switch {
	case c.topology.Revoked(origin), c.lacks(origin), c.lacks(target):
		c.count[unknownNode]++
	case !c.genuine(now, origin, fits):
		c.count[forged]++
	case sealed[0] != version || !markedAlike || kindOf(sealed) != kindSealed || !c.mayRelay(c.self, origin, target):
		c.count[malformed]++
	default:
		c.count[relayed]++
		c.post(target, sealed)
	}
}

// relayTraced passes on a traced envelope, if this node is on its path.
func (c *courier) relayTraced(e *envelope, data []byte) bool {
	next := e.target
	for _, hop := range slices.Backward(e.via) {
		if hop == c.self && c.mayRelay(hop, e.origin, e.target) {
			c.count[relayed]++
			c.postEnvelope(next, data)
			return true
		}
		next = hop
	}
	return false
}

// wrap returns an envelope with room for its mac. It is valid until the next call.
func (c *courier) wrap(e *envelope, body []byte) []byte {
	b := binary.BigEndian.AppendUint32(append(c.wrapping[:0], version, byte(e.mark)|e.kind, e.detail), uint32(e.origin))
	b = append(e.via.appendTo(binary.BigEndian.AppendUint32(b, uint32(e.target))), body...)
	return append(b, make([]byte, macSize)...)
}

// unwrap is the inverse of wrap, for an envelope that is genuine. The path is valid until the next call.
func (c *courier) unwrap(now mono.Time, data []byte) (e envelope, body []byte, ok bool) {
	if len(data) >= envelopeFixed {
		e = envelope{
			kind:   kindOf(data),
			mark:   udp.MarkOf(data),
			detail: data[2],
			origin: session.NodeID(binary.BigEndian.Uint32(data[3:])),
			target: session.NodeID(binary.BigEndian.Uint32(data[7:])),
		}
		e.via, body, ok = readPath(c.relays[:0], data[11:len(data)-macSize])
	}
	fits := func(k *envelopeKey) bool { return k.signed(data) }
	switch sender := e.before(c.self); {
	case !ok:
		c.count[malformed]++
	case c.topology.Revoked(sender):
		c.count[unknownNode]++
	case e.isCard() && fits(c.member), e.isRelayedCard() && c.admitsRelayedCard(now, &e, sender, data), !e.isCard() && !e.isRelayedCard() && c.genuine(now, sender, fits):
		return e, body, true
	default:
		c.count[forged]++
	}
	return e, nil, false
}
