package driver

import (
	"slices"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// describeNewAnchors says which of the links that a switch of anchors will need this node lacks.
func (l *PacketLoop) describeNewAnchors(st *admin.Reanchoring) {
	t := l.path.Topology()
	if t.Reanchoring() != federation.Joining {
		return
	}
	for _, m := range t.PendingAnchorMoves() {
		if m.To == l.self.Shard() {
			st.UnheardGateways = slices.DeleteFunc(slices.Clone(t.GatewaysInService()), l.mesh.Reachable)
		} else if !l.mesh.Usable(l.now, l.mesh.Pick(l.now, m.To, 0)) {
			st.Unreached = m.To
		}
	}
}
