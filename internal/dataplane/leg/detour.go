package leg

import (
	"cmp"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// While a session's anchor has gone, its emergency packets take a detour through the first ground shard that answers. A ground shard
// that has lost the gateways passes them on to the next. anchorpath/detour.go is a ground shard's part, gateway/detour.go a gateway's,
// and spec/detours.pml the model.

// DetourAnnouncedEvery is how often that shard tells all the gateway nodes of a detour that is in use.
const DetourAnnouncedEvery = time.Second

// MayDetour reports whether a packet between a phone and a far address may pass a ground shard that is not the phone's anchor.
func (l *Links) MayDetour(p *frame.Packet, far session.Address) bool {
	return (p.Note() || p.Emergency()) && l.Topology.ExemptionOf(far) == session.Emergency
}

// AnchorFor returns the ground shard for a packet between a phone and a far address. That is the phone's anchor, unless the packet takes a detour.
func (l *Links) AnchorFor(anchor session.ShardID, p *frame.Packet, far session.Address) session.ShardID {
	if !l.MayDetour(p, far) {
		return anchor
	}
	return cmp.Or(l.DetourOf(anchor), anchor)
}

// DetourOf returns the ground shard that takes an anchor's emergency packets in its place, or zero if none does.
func (l *Links) DetourOf(anchor session.ShardID) session.ShardID {
	if !l.Topology.HasEmergency() || l.Hears(anchor) {
		return 0
	}
	return l.GroundAfter(0, anchor)
}

// GroundAfter returns the lowest ground shard above after that is heard, leaving one out. It is zero if there is none.
func (l *Links) GroundAfter(after, not session.ShardID) (lowest session.ShardID) {
	for _, other := range l.Topology.GroundShards {
		if other > after && other != not && (lowest == 0 || other < lowest) && l.Hears(other) {
			lowest = other
		}
	}
	return lowest
}

// Hears reports whether some replica of a shard is usable.
func (l *Links) Hears(shard session.ShardID) bool { return l.Usable(l.Mesh.Pick(l.Now, shard, 0)) }
