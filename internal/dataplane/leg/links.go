// Package leg keeps the two copies of a voice packet apart. A leg is a serving
// replica, a route and an anchor replica. Each hop picks the next by one rule, with
// no word from the other leg, so that the two meet only when nothing else is left.
package leg

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Mesh is the links to other nodes.
type Mesh interface {
	Carry(now mono.Time, to session.NodeID, c session.Carriage, size int) []byte
	Pick(now mono.Time, shard session.ShardID, preferred int) session.NodeID
	Usable(now mono.Time, id session.NodeID) bool
	Gone(now mono.Time, id session.NodeID) bool
	FarSlower(id, than session.NodeID) bool
	Level(id session.NodeID) uint8
	Warm(now mono.Time, shard session.ShardID)
}

// Links is one node's way to the others, at one moment.
type Links struct {
	Self     session.NodeID
	Topology *federation.Topology
	Now      mono.Time
	Mesh     Mesh
	Level    triage.Level // this node's
	// Counts, unless it is nil, counts what is shed for other nodes.
	Counts *stats.Counts
	// Turn counts the packets of the present turn.
	Turn triage.Turn
	// Transit is this node's budget as an anchor or a gateway.
	Transit triage.Transit
	// Copying is set while what is sent is for the target of a handover.
	Copying bool
	// Local takes the frames that this node sends to itself.
	Local func(from session.NodeID, f frame.Frame)

	header [frame.MaxHeader]byte
	kept   Ring              // see resend.go
	shards []session.ShardID // ever kept
	users  map[session.ShardID]int
	warmAt mono.Time
}

// Usable reports whether a node answers and is forwarding.
func (l *Links) Usable(id session.NodeID) bool { return l.Mesh.Usable(l.Now, id) }

// Pick returns the replica of a shard that should get one leg of an address's packets, or zero if there is
// no such shard. chosen is what the phone uses there, if that is known. In place of a replica that
// is down, it prefers one that the other leg does not use.
func (l *Links) Pick(shard session.ShardID, a session.Address, chosen session.Replicas, leg session.Leg) session.NodeID {
	n := l.Topology.Replicas(shard)
	if n == 0 {
		return 0
	}
	if !chosen.Within(n) {
		chosen = a.Replicas(n)
		if l.swapsLegs(shard, a, chosen) {
			leg = 1 - leg
		}
	}
	own, other := chosen.Of(leg), chosen.Of(1-leg)
	if l.Usable(shard.Node(own)) {
		return shard.Node(own)
	}
	for step := 1; step < n; step++ {
		// Each leg searches the shard in its own direction.
		replica := (own + step) % n
		if leg == 1 {
			replica = (own + n - step) % n
		}
		if replica != other && l.Usable(shard.Node(replica)) {
			return shard.Node(replica)
		}
	}
	if l.Usable(shard.Node(other)) {
		return shard.Node(other)
	}
	return l.Mesh.Pick(l.Now, shard, own)
}

// swapsLegs reports whether an address's legs change places at an anchor whose replica for leg 0 is down. Half of them do.
// Second legs may be shed, and one replica would otherwise get all of that one's first legs on top of its own.
func (l *Links) swapsLegs(shard session.ShardID, a session.Address, usual session.Replicas) bool {
	return !l.Usable(shard.Node(usual.Of(0))) && a/session.Address(l.Topology.Replicas(shard))%2 == 1 &&
		l.Usable(shard.Node(usual.Of(1))) && l.Topology.AnchorOf(a) == shard
}

// VoiceAnchor returns the anchor replica to which this serving replica sends one leg of a call. used is the phone's replicas here, if known.
//
// In a plane, each replica sends to the anchor replica of its own index, whichever leg the phone has made it. That link already carries frames,
// so a fault of it is known or soon will be. On another link the wait for a verdict would begin anew, just when the call has lost its other leg.
func (l *Links) VoiceAnchor(anchor session.ShardID, a session.Address, used session.Replicas, leg session.Leg) session.NodeID {
	serving, n := l.Self.Shard(), l.Topology.Replicas(anchor)
	switch {
	case l.Topology.Is(serving.Core(), federation.Ground):
		return l.Pick(anchor, a, 0, l.Across(serving, anchor, a, used, leg))
	case n != l.Topology.Replicas(serving) || used == a.Replicas(n) || used.Of(0) == used.Of(1):
		return l.Pick(anchor, a, 0, leg)
	default:
		return l.Pick(anchor, a, used, leg)
	}
}

// Across returns the leg on the far side of the hop between a serving shard and an anchor. That is the same leg, unless
// both are on the ground and their sites overlap so that one site would be on both legs. used is the phone's replicas, if known.
func (l *Links) Across(serving, anchor session.ShardID, a session.Address, used session.Replicas, leg session.Leg) session.Leg {
	t := l.Topology
	if !t.Is(serving.Core(), federation.Ground) {
		return leg
	}
	if !used.Within(t.Replicas(serving)) {
		used = a.Replicas(max(t.Replicas(serving), 1))
	}
	anchors := a.Replicas(t.Replicas(anchor))
	together := func(near, far session.Leg) bool {
		return t.Site(serving.Node(used.Of(near))) == t.Site(anchor.Node(anchors.Of(far)))
	}
	if (together(0, 1) || together(1, 0)) && !together(0, 0) && !together(1, 1) {
		return 1 - leg
	}
	return leg
}

// Send sends a frame by its leg's route. A frame for no node is dropped.
// It returns false, and sends nothing, if the node would shed the frame, or the link to it has no room.
func (l *Links) Send(to session.NodeID, f *frame.Frame) bool { return l.SendBy(f.Leg, to, f) }

// SendBy sends a frame by the route of either leg.
func (l *Links) SendBy(route session.Leg, to session.NodeID, f *frame.Frame) bool {
	return l.send(route, to, f, f.Packet.Class == frame.Voice || f.Packet.Bytes == nil)
}

// SendWithVoice is Send for a note about a call. It shares a datagram with voice, which is going that way anyway.
func (l *Links) SendWithVoice(to session.NodeID, f *frame.Frame) bool {
	return l.send(f.Leg, to, f, true)
}

func (l *Links) send(route session.Leg, to session.NodeID, f *frame.Frame, voice bool) bool {
	rank := triage.RankOf(&f.Packet, f.Leg)
	switch {
	case rank < l.levelOf(to):
		return l.shed(rank)
	case to == 0:
	case to == l.Self:
		l.Local(to, *f)
	default:
		header, rest := f.Split(l.header[:])
		c := session.Carriage{Route: route, Voice: voice, Rank: uint8(rank), Copy: l.Copying}
		room := l.Mesh.Carry(l.Now, to, c, len(header)+len(rest))
		if room == nil {
			return l.shed(rank)
		}
		copy(room[copy(room, header):], rest)
	}
	return true
}

// shed counts a frame that is not sent, and returns false.
func (l *Links) shed(rank triage.Level) bool {
	if l.Counts != nil {
		l.Counts.Add(stats.Shed(rank))
	}
	return false
}

// SendToAll sends a frame to each replica of a shard.
func (l *Links) SendToAll(shard session.ShardID, f *frame.Frame) {
	for replica := range l.Topology.Replicas(shard) {
		l.Send(shard.Node(replica), f)
	}
}

// Keep adds to, or takes from, the users of a shard. Links to a shard that has any
// are kept open, so that a handover or a failover needs no handshake.
func (l *Links) Keep(shard session.ShardID, users int) {
	if shard == 0 {
		return
	}
	had, known := l.users[shard]
	if !known {
		if l.users == nil {
			l.users = map[session.ShardID]int{}
		}
		l.shards = append(l.shards, shard)
	}
	l.users[shard] = had + users
	if had == 0 {
		l.warmAt = 0
	}
}

// Keeps reports whether a shard has users.
func (l *Links) Keeps(shard session.ShardID) bool { return l.users[shard] > 0 }

// Flush keeps those links open, and returns when to call it again.
func (l *Links) Flush() mono.Time {
	if l.Now < l.warmAt {
		return l.warmAt
	}
	l.warmAt = l.Now.Add(time.Second)
	for _, shard := range l.shards {
		if l.users[shard] > 0 {
			l.Mesh.Warm(l.Now, shard)
		}
	}
	return l.warmAt
}
