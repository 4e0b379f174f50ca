package driver

import (
	"baton/internal/base/wire"
	"baton/internal/dataplane/anchorpath"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// A ticket raises the fence of every anchor replica at once, and reaches the log up to a second later. A replica that
// restarts meanwhile would carry the old owner again. So it asks each sibling for the fences that are not logged yet.
//
// It need not wait for the answers. Its question goes ahead of all else that it sends a sibling, the sibling's packet loop answers at
// once, and a lane keeps its order. So the answer has come before that sibling's control loop can help it to a forwarding lease.
//
// These messages pass between packet loops. Their first bytes are apart from those of package shard's.
const (
	formatAskFences = 0x41
	formatFences    = 0x42
)

type fences struct{ routes []anchorpath.Fence }

func (m *fences) Code(c *wire.Codec) { wire.List(c, &m.routes, (*anchorpath.Fence).Code) }

// siblingsToAsk returns those that a replica which starts is to ask.
func siblingsToAsk(cfg *Config) map[session.NodeID]bool {
	self, t := cfg.Credentials.Node, cfg.Topology
	if cfg.FirstStart || !t.Is(self.Core(), federation.Ground) {
		return nil
	}
	siblings := map[session.NodeID]bool{}
	for replica := range t.Replicas(self.Shard()) {
		if id := self.Shard().Node(replica); id != self {
			siblings[id] = true
		}
	}
	return siblings
}

// askForFences precedes a message to a node. It asks again each time, since the mesh drops what waits for a node that is down.
func (l *PacketLoop) askForFences(to session.NodeID) {
	if l.unanswered[to] {
		l.mesh.Send(l.now, to, mesh.Urgent, []byte{formatAskFences})
	}
}

// takeFences reports whether a message is a sibling's question or answer, and acts on it.
func (l *PacketLoop) takeFences(from session.NodeID, msg []byte) bool {
	if len(msg) == 0 || from.Shard() != l.self.Shard() {
		return false
	}
	switch msg[0] {
	case formatAskFences:
		l.mesh.Send(l.now, from, mesh.Urgent, wire.Append([]byte{formatFences}, &fences{l.path.Anchor.Unlogged()}))
		return true
	case formatFences:
		var m fences
		if wire.Decode(msg[1:], &m) != nil {
			return false // the control loop counts it as malformed
		}
		delete(l.unanswered, from)
		l.path.Anchor.Recall(m.routes)
		return true
	}
	return false
}
