package mesh

import (
	"encoding/binary"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A relay needs no keys and keeps no state for those it serves, so any node can
// be one at no notice. It sees only ciphertext, inside an envelope that names
// the whole path and bears the members' mac.

// The parts of a datagram that an envelope may carry.
const (
	partWhole = iota
	partFirst
	partSecond
	partHedge // whole, and a copy of one that was sent along the route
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
	var imposed byte
	switch e.detail {
	case partWhole:
	case partHedge:
		imposed = flagStray
	default:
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
	m.deliver(now, inner, e.via, imposed)
	return true
}

// passSearch plays a relay's part in another node's search.
func (m *Mesh) passSearch(now mono.Time, e *envelope, body []byte) bool {
	here := m.self.Core()
	if len(body) < searchFixed || len(body) < searchFixed+int(body[9]) || len(e.via) == maxPath ||
		!m.mayDetour(here, e.origin.Core()) || !m.mayDetour(here, e.target.Core()) || e.via.crosses(here) {
		return false
	}
	id, rollCall := binary.BigEndian.Uint64(body), body[8] != 0
	unreached, scouts := body[searchFixed:][:body[9]], body[searchFixed+int(body[9]):]
	if firstHand := len(e.via) == 0; firstHand && !m.helping.take(now) || !firstHand && (m.overloaded(now) || !m.passing.take(now)) {
		m.count[searchesShed]++
		return true
	}
	if rollCall && len(e.via) == 0 {
		m.count[searchDatagramsSent]++
		m.sendTo(e.origin, m.wrap(&envelope{kindPresent, 0, m.self, e.origin, nil}, body[:8]))
	}
	m.passed = grow(m.passed, 1021)
	seen := &m.passed[id%uint64(len(m.passed))]
	if *seen == id {
		return true
	}
	*seen = id
	e.via = append(e.via, m.self)
	for len(scouts) > 0 {
		if len(scouts) < scoutHeader {
			return false
		}
		target, end := session.NodeID(binary.BigEndian.Uint32(scouts)), scoutHeader+int(binary.BigEndian.Uint16(scouts[4:]))
		if end > len(scouts) || target.Core() != e.target.Core() {
			return false
		}
		m.count[searchDatagramsSent]++
		m.sendTo(target, m.wrap(&envelope{kindRelay, partWhole, e.origin, target, e.via}, scouts[scoutHeader:end]))
		scouts = scouts[end:]
	}
	// A node that is short of time does not spread a search: overload looks like
	// silence, and a flood would turn a slow machine into a stopped one.
	if len(unreached) == 0 || len(e.via) == maxPath || m.overloaded(now) || now < m.passing.readyAt() {
		return true
	}
	data := m.wrap(e, body)
	for _, core := range m.others {
		wanted := unreached[int(core)/8%len(unreached)]&(1<<(core%8)) != 0
		if wanted && core != e.origin.Core() && core != e.target.Core() && !e.via.crosses(core) {
			m.passing.spend(now, 1)
			m.count[searchDatagramsSent]++
			m.sendTo(m.relayIn(core, e.origin, e.detail), data)
		}
	}
	return true
}
