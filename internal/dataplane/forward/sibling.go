package forward

import (
	"encoding/binary"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A replica that reaches its shard and not the next hop is still given frames, since
// its peers cannot see that. It asks its siblings, and hands the frames to one that
// says it has the way. No frame is copied or handed on twice, and nobody's choice of
// replica changes, so an overloaded shard gets no more frames and nothing to flap over.
const (
	// askAfter leaves the mesh's own detour the time to work first.
	askAfter = 40 * time.Millisecond
	askEvery = 50 * time.Millisecond
	// offerFor outlasts two lost answers.
	offerFor = 3*askEvery + askEvery/2
	// outageGap is the pause after which an outage counts as a new one.
	outageGap = 10 * time.Second
)

// outage is a shard that has no replica which this one can use.
type outage struct {
	askAt, seenAt mono.Time
	sibling       session.NodeID
	offerUntil    mono.Time
}

// handToSibling reports whether a sibling was given a frame that this replica cannot send to that shard.
func (p *Path) handToSibling(shard session.ShardID, f *frame) bool {
	if shard == p.self.Shard() || len(f.ip) == 0 {
		return false
	}
	o := p.outages[shard]
	if p.now.Sub(o.seenAt) > outageGap {
		o.askAt = p.now.Add(askAfter)
	}
	if o.seenAt = p.now; p.now >= o.askAt {
		o.askAt = p.now.Add(askEvery)
		for replica := range p.topology.Replicas(p.self.Shard()) {
			if replica != p.self.Replica() {
				p.send(p.self.Shard().Node(replica), &frame{kind: kindAsk, number: session.Number(shard)})
			}
		}
	}
	if p.outages[shard] = o; p.now >= o.offerUntil {
		return false
	}
	p.count(packetsHanded)
	b := p.mesh.Frame(p.now, o.sibling, 0, handedHeader+f.size())
	b[0] = handedMark
	binary.BigEndian.PutUint32(b[1:], uint32(shard))
	f.put(b[handedHeader:])
	return true
}

// confer takes a sibling's question or offer.
func (p *Path) confer(from session.NodeID, f *frame) {
	shard := session.ShardID(f.number)
	switch o, known := p.outages[shard]; {
	case from.Shard() != p.self.Shard():
		p.count(droppedUnauthentic)
	case f.kind == kindAsk:
		if p.Forwarding() && p.mesh.Usable(p.now, p.pick(shard, 0)) {
			p.send(from, &frame{kind: kindOffer, number: f.number})
		}
	case known && (from == o.sibling || p.now >= o.offerUntil):
		o.sibling, o.offerUntil = from, p.now.Add(offerFor)
		p.outages[shard] = o
	}
}

// IsHanded reports whether a frame is one that a replica hands to its sibling.
func IsHanded(b []byte) bool { return len(b) > handedHeader && b[0] == handedMark }

// splitHanded returns the shard that a handed frame is for, or zero for any other, and the frame itself.
func splitHanded(b []byte) (session.ShardID, []byte) {
	if !IsHanded(b) {
		return 0, b
	}
	return session.ShardID(binary.BigEndian.Uint32(b[1:])), b[handedHeader:]
}

// sendHanded sends a sibling's frame to the replica that it would have picked.
func (p *Path) sendHanded(from session.NodeID, shard session.ShardID, f *frame) {
	if from.Shard() != p.self.Shard() || shard == p.self.Shard() || len(f.ip) == 0 {
		p.count(droppedUnauthentic)
		return
	}
	address := f.ip.Destination()
	switch {
	case p.topology.Is(shard.Core(), federation.Gateway):
		address = 0
	case f.kind == kindUplink || f.kind == kindOnBoard:
		address = f.ip.Source()
	}
	if to := p.pick(shard, address); to != 0 {
		f.put(p.mesh.Frame(p.now, to, 0, f.size()))
	}
}
