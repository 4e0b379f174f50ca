package pair

import "baton/internal/network/witness"

// Pairing returns the one that it is in, or zero, and that one's witnesses.
func (m *Member) Pairing() (id witness.PairingID, replicas []int) {
	for _, v := range m.seat.terms.witnesses {
		replicas = append(replicas, v.node.Replica())
	}
	return m.seat.terms.id, replicas
}

// Claims reports whether the witnesses may have given it its pairing.
func (m *Member) Claims() bool { return m.claims }
