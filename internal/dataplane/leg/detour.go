package leg

import (
	"time"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// While a session's anchor has gone, its emergency packets take a detour through the first ground shard that answers.
// anchorpath/detour.go is that shard's part, and gateway/detour.go a gateway's.

// DetourAnnouncedEvery is how often that shard tells all the gateway nodes of a detour that is in use.
const DetourAnnouncedEvery = time.Second

// MayDetour reports whether a packet between a phone and a far address may pass a ground shard that is not the phone's anchor.
func (l *Links) MayDetour(p *frame.Packet, far session.Address) bool {
	return (p.Note() || p.Emergency()) && l.Topology.ExemptionOf(far) == session.Emergency
}

// AnchorFor returns the ground shard for a packet between a phone and a far address. That is the phone's anchor, unless the packet takes a detour.
func (l *Links) AnchorFor(anchor session.ShardID, p *frame.Packet, far session.Address) session.ShardID {
	if !l.MayDetour(p, far) || l.Hears(anchor) || !l.Topology.AtLevel(level.V5) {
		return anchor
	}
	for _, other := range l.Topology.GroundShards {
		if l.Hears(other) {
			return other
		}
	}
	return anchor
}

// Hears reports whether some replica of a shard is usable.
func (l *Links) Hears(shard session.ShardID) bool { return l.Usable(l.Mesh.Pick(l.Now, shard, 0)) }
