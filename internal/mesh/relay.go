package mesh

import (
	"encoding/binary"
	"slices"

	"baton/internal/federation"
	"baton/internal/mono"
	"baton/internal/session"
	"baton/internal/udp"
)

// A relay needs no keys and keeps no state for those it serves, so any node can
// be one at no notice. It sees only ciphertext, inside an envelope that names
// the whole path and bears the members' mac.

// The parts of a datagram that an envelope may carry.
const (
	partWhole = iota
	partFirst
	partSecond
)

type envelope struct {
	kind, detail   byte
	origin, target session.NodeID
	via            path
}

func (e *envelope) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, version, e.kind, e.detail), uint32(e.origin))
	return e.via.appendTo(binary.BigEndian.AppendUint32(b, uint32(e.target)))
}

// sendTo sends an envelope straight to a node, if that is one that may have it.
func (m *Mesh) sendTo(id session.NodeID, data []byte) {
	if node := m.topology.Node(id); node != nil && id != m.self && m.mayRelay(id.Core()) && len(data) <= udp.MaxPayload {
		m.count[datagramsSent]++
		m.out.Send(node.Address, data)
	}
}

// transmit sends a datagram to a peer through those relays.
func (m *Mesh) transmit(p *peer, via path, inner []byte) {
	if len(via) == 0 {
		m.count[datagramsSent]++
		m.out.Send(p.address, inner)
		return
	}
	e := envelope{kindRelay, partWhole, m.self, p.id, via}
	if envelopeFixed+4*len(via)+len(inner) > udp.MaxPayload {
		e.detail = partFirst
		m.sendTo(via[0], m.wrap(&e, inner[:len(inner)/2]))
		e.detail, inner = partSecond, inner[len(inner)/2:]
	}
	m.sendTo(via[0], m.wrap(&e, inner))
}

// wrap returns a signed envelope, which is valid until the next call.
func (m *Mesh) wrap(e *envelope, body []byte) []byte {
	return m.sign(append(e.appendTo(m.wrapping[:0]), body...))
}

func (m *Mesh) unwrap(now mono.Time, data []byte) {
	signed, ok := m.verify(data, envelopeFixed-macSize)
	if !ok {
		return
	}
	e := envelope{
		kind:   data[1],
		detail: data[2],
		origin: session.NodeID(binary.BigEndian.Uint32(data[3:])),
		target: session.NodeID(binary.BigEndian.Uint32(data[7:])),
	}
	var body []byte
	e.via, body, ok = readPath(m.relays[:0], signed[11:])
	switch {
	case !ok || !m.mayDetour(e.origin.Core(), e.target.Core()):
	case e.kind == kindRelay && e.target == m.self:
		ok = m.arrive(now, &e, body)
	case e.kind == kindRelay:
		ok = m.forward(&e, data)
	case e.kind == kindSearch:
		ok = m.passSearch(now, &e, body)
	case e.kind == kindPresent:
		ok = m.takePresent(now, &e, body)
	default:
		ok = false
	}
	if !ok {
		m.count[malformed]++
	}
}

// mayRelay reports whether a core takes part in detours.
func (m *Mesh) mayRelay(core session.CoreID) bool {
	c := m.topology.Core(core)
	return c != nil && c.Kind != federation.Gateway
}

func (m *Mesh) mayDetour(a, b session.CoreID) bool { return a != b && m.mayRelay(a) && m.mayRelay(b) }

func (m *Mesh) forward(e *envelope, data []byte) bool {
	// Going by the last mention of this node, no path can loop.
	next := e.target
	for _, hop := range slices.Backward(e.via) {
		if hop == m.self && m.mayRelay(m.self.Core()) {
			m.count[relayed]++
			m.sendTo(next, data)
			return true
		}
		next = hop
	}
	return false
}

func (m *Mesh) arrive(now mono.Time, e *envelope, inner []byte) bool {
	if e.detail != partWhole {
		p := m.peer(e.origin)
		if p == nil {
			return true
		}
		if e.detail == partFirst {
			p.half = append(p.half[:0], inner...)
			return true
		}
		if len(p.half) == 0 {
			return true
		}
		inner = append(p.half, inner...)
		p.half = inner[:0]
	}
	if len(e.via) == 0 || len(inner) < linkHeader || len(inner) > maxInner || binary.BigEndian.Uint32(inner[2:]) != uint32(e.origin) {
		return false
	}
	m.deliver(now, inner, e.via)
	return true
}
