package leg

import (
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Onward returns the replica of the receiver's anchor to which the sender's anchor passes a packet between two phones.
//
// Any replica can forward it. So voice keeps to the node, or else the sites, that its leg has
// already depended on, and off the other leg's: the receiver's own pair of replicas might put one on both.
func (l *Links) Onward(serving, anchor session.ShardID, f *frame.Frame) session.NodeID {
	usual := l.Pick(anchor, f.Packet.Destination, 0, f.Leg)
	if f.Packet.Class != frame.Voice {
		return usual
	}
	if anchor == l.Self.Shard() {
		return l.Self
	}
	own, others := l.sitesOfLegs(serving, f)
	merit := func(id session.NodeID) int {
		switch l.Topology.Site(id) {
		case others[0], others[1]:
			return 0
		case own[0], own[1]:
			return 2
		default:
			return 1
		}
	}
	best := usual
	for replica := range l.Topology.Replicas(anchor) {
		switch id := anchor.Node(replica); {
		case merit(id) <= merit(best):
		case l.Usable(id):
			best = id
		default: // there may only be no link to it yet
			l.Mesh.Warm(l.Now, anchor)
		}
	}
	return best
}

// sitesOfLegs returns the sites of the serving replica and the anchor replica, on an uplink frame's leg and on the other.
func (l *Links) sitesOfLegs(serving session.ShardID, f *frame.Frame) (own, other [2]federation.SiteID) {
	t, shard := l.Topology, l.Self.Shard()
	pair := f.Packet.Source.Replicas(t.Replicas(shard))
	sibling := shard.Node(pair.Of(0))
	if sibling == l.Self {
		sibling = shard.Node(pair.Of(1))
	}
	own = [...]federation.SiteID{t.Site(serving.Node(f.Replicas.Of(f.Leg))), t.Site(l.Self)}
	other = [...]federation.SiteID{t.Site(serving.Node(f.Replicas.Of(1 - f.Leg))), t.Site(sibling)}
	return own, other
}
