package gossip

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/signed"
)

// MeshPeer is the Peer of a gateway or an edge, on the goroutine that runs its mesh. One that is nil does nothing.
type MeshPeer struct {
	*Peer
	now mono.Time
}

// OnMesh returns a MeshPeer. See Config for fetched.
func OnMesh(m *mesh.Mesh, self session.NodeID, s State, fetched func(signed.Document)) *MeshPeer {
	p := &MeshPeer{}
	toNode := func(to session.NodeID, msg []byte) { m.Send(p.now, to, mesh.Bulk, msg) }
	toShard := func(to session.ShardID, preferred int, msg []byte) { toNode(m.Pick(p.now, to, preferred), msg) }
	p.Peer = NewPeer(Config{Self: self, ToNode: toNode, ToShard: toShard, Fetched: fetched}, s)
	return p
}

// Takes reports whether a mesh message was for the Peer.
func (p *MeshPeer) Takes(now mono.Time, from session.NodeID, msg []byte) bool {
	if p == nil || !signed.IsMessage(msg) {
		return false
	}
	p.now = now
	p.Receive(now, from, msg)
	return true
}

// Flush must precede the mesh's. It returns when to call it again.
func (p *MeshPeer) Flush(now mono.Time) mono.Time {
	if p == nil {
		return mono.Never
	}
	p.now = now
	return p.Peer.Flush(now, true)
}
