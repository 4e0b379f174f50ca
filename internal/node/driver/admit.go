package driver

import (
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/radio"
)

// These messages pass between packet loops, as fences do.
const (
	formatMove   = 0x4b // an admission.Move, from its source
	formatPlaces = 0x4c // an admission.Report, from a sibling
)

// datagramsEvery is the span over which a node's datagrams are counted.
const datagramsEvery = 100 * time.Millisecond

// places is the packet loop's part in admitting calls.
type places struct {
	book               *admission.Book
	full               atomic.Bool // the book is; for the control loop
	tickAt, forecastAt mono.Time
	rationUntil        mono.Time // see rationBeacons
	byLot              bool      // the loop has been drowning, and its level has shed established calls since

	transitFull bool // as an anchor, or by a gateway's

	// The datagrams since countedAt, and their rate before then.
	received, dataBytes int
	sentBefore          uint64
	countedAt           mono.Time
	datagramsPerS       float64
}

// bookHost is the packet loop as its book sees it: an admission.Host.
type bookHost struct{ *PacketLoop }

func (l bookHost) Gone(id session.NodeID) bool        { return l.mesh.Gone(l.now, id) }
func (l bookHost) Replicas(shard session.ShardID) int { return l.path.Topology().Replicas(shard) }
func (l bookHost) Thin(id session.ID, thinned bool)   { l.path.Serving.Thin(id, thinned) }
func (l bookHost) Displace(id session.ID)             { l.path.Serving.Displace(id) }

func (l bookHost) TellAge(id session.ID, age time.Duration) { l.path.Serving.TellAge(id, age) }

func (l bookHost) Passes(id session.NodeID) (up, down session.Passage) {
	return l.mesh.Passes(l.now, id)
}

func (l bookHost) Full(id session.NodeID) bool {
	return id == l.self && l.places.transitFull || l.mesh.Full(id)
}

func (l bookHost) Tell(sibling session.NodeID, r *admission.Report) {
	l.mesh.Send(l.now, sibling, mesh.Urgent, wire.Append([]byte{formatPlaces}, r))
}

// tickBook gives the book its Tick if that is due. It needs no timer: a call's frames bring turns, and with none nothing asks for a place.
func (l *PacketLoop) tickBook() {
	p := &l.places
	if l.now < p.tickAt {
		return
	}
	p.tickAt = l.now.Add(admission.TickEvery)
	if span := l.now.Sub(p.countedAt); span >= datagramsEvery {
		sent := l.mesh.DatagramsSent() + l.path.DatagramsSent()
		count := max(p.received, int(sent-p.sentBefore)) - p.dataBytes/session.MTU
		p.datagramsPerS = float64(max(count, 0)) / span.Seconds()
		p.received, p.dataBytes, p.sentBefore, p.countedAt = 0, 0, sent, l.now
	}
	core := l.path.Topology().Core(l.self.Core())
	p.book.Tick(l.now, admission.Supply{
		Capacity: core.Capacity, Shards: max(len(core.ShardIDs()), 1), Replicas: l.replicas,
		PacketsPerS: l.pressure.Capacity(), Level: l.governor.Level(), Unfit: l.governor.Unfit(),
		Queue: l.pressure.Queue(), Waited: l.pressure.Waited(), DatagramsPerS: p.datagramsPerS,
	})
	p.full.Store(p.book.Full())
	if !l.inOrbit {
		p.transitFull = l.path.Transit().Full(l.now, core.Capacity.TransitCalls, l.replicas) || slices.ContainsFunc(l.path.Topology().GatewaysInService(), l.mesh.Full)
		l.mesh.SetFull(p.transitFull)
	}
	l.rationBeacons()
	var floor triage.Level
	if p.book.NeedsSlack(l.now) || p.book.Swamped() {
		floor = triage.NewCalls
	}
	drowning := l.pressure.Drowning() && !p.book.Waits(l.pressure.Queue())
	p.byLot = drowning || p.byLot && l.governor.Level() > triage.Established
	// On the ground it also anchors calls that are in no book of its own. Nor are those whose packets it drops unread.
	l.governor.Bound(floor, l.inOrbit && p.book.EndsCalls() && !p.byLot)
}

// rationBeacons keeps the optional beacons of a node that is short of time to a small part of its work.
func (l *PacketLoop) rationBeacons() {
	const lasts, share = time.Second, 0.02
	p := &l.places
	if l.pressure.Queue() > 0 || l.governor.Level() > triage.SecondLegs || p.book.EndsCalls() {
		p.rationUntil = l.now.Add(lasts)
	}
	ration := admission.Unlimited
	if l.now < p.rationUntil {
		ration = int(share * l.pressure.Capacity() * radio.BeaconEvery.Seconds())
	}
	l.path.RationBeacons(ration, p.byLot && l.pressure.Waited() > triage.Prompt)
}

// takePlaces reports whether a message is one of those, and acts on it. The control loop counts any that is malformed.
func (l *PacketLoop) takePlaces(from session.NodeID, msg []byte) bool {
	switch {
	case len(msg) == 0:
	case msg[0] == formatPlaces && from.Shard() == l.self.Shard():
		var r admission.Report
		if wire.Decode(msg[1:], &r) == nil {
			l.places.book.Take(l.now, from, &r)
			return true
		}
	case msg[0] == formatMove && !l.path.Topology().Stateless(from):
		var m admission.Move
		if wire.Decode(msg[1:], &m) == nil {
			l.places.book.Expect(l.now, from.Shard(), m)
			return true
		}
	}
	return false
}
