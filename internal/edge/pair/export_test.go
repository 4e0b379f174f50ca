package pair

import (
	"baton/internal/base/mono"
	"baton/internal/network/witness"
)

// Pairing returns the one that it is in, or zero, and that one's witnesses.
func (m *Member) Pairing() (id witness.PairingID, replicas []int) {
	for _, v := range m.seat.terms.witnesses {
		replicas = append(replicas, v.node.Replica())
	}
	return m.seat.terms.id, replicas
}

// Claims reports whether the witnesses may have given it its pairing.
func (m *Member) Claims() bool { return m.claims }

// Steal returns what it has measured of its own.
func (m *Member) Steal() mono.Steal { return m.machine.steal.Steal() }
