package driver

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// The control loop says every homesEvery which homes it has lost. It has lost them all if it has not said so for homesLast.
const (
	homesEvery = 100 * time.Millisecond
	homesLast  = 5 * homesEvery
)

// controlWord is what the control loop says for the beacons and the forecasts.
type controlWord struct {
	at         mono.Time
	lostHomes  []session.ShardID
	leads      bool
	departures []serving.Departure
}

func (c *ControlLoop) publishWord(now mono.Time) {
	if last := c.word.Load(); last == nil || now.Sub(last.at) >= homesEvery {
		word := &controlWord{at: now, lostHomes: c.shard.LostHomes()}
		word.departures, word.leads = c.shard.Departures()
		c.word.Store(word)
	}
}

// writeBeacon is called only while phones listen. It keeps its word fresh of the anchors that this replica has sessions or grants of.
func (l *PacketLoop) writeBeacon(m *radio.Beacon) {
	grounds := l.path.Topology().GroundShards
	m.Busy, m.LostHomes, m.LostAnchors, m.GroundTrip = uint8(100*min(l.pressure.Busy(), 1)), l.path.Topology().Homes, m.LostAnchors[:0], 0
	if word := l.control.word.Load(); word != nil && l.now.Sub(word.at) < homesLast {
		m.LostHomes = word.lostHomes
	}
	m.Slow = l.mesh.ShouldBeLeft(l.now)
	var answering int
	for _, anchor := range grounds {
		for replica := range l.path.Topology().Replicas(anchor) {
			if l.mesh.Usable(l.now, anchor.Node(replica)) {
				answering++
			}
			if l.path.Uses(anchor) && l.mesh.Level(anchor.Node(replica)) > 0 {
				m.Busy = 100 // there is no room on the way through it
			}
		}
		idle := radio.ListenLasts
		if l.path.Uses(anchor) {
			idle = radio.BeaconEvery
		}
		trip, usable := l.mesh.Watch(l.now, anchor, idle)
		m.GroundTrip = max(m.GroundTrip, trip)
		if !usable {
			m.LostAnchors = append(m.LostAnchors, anchor)
		}
	}
	if answering < l.anchors.answering {
		l.anchors.lostAt = l.now
	}
	l.anchors.answering, m.Rerouted = answering, min(l.now.Sub(l.anchors.lostAt), radio.ListenLasts)
}

// anchors is how many replicas of ground shards answered at the last beacon, and when there last were fewer than before.
type anchors struct {
	answering int
	lostAt    mono.Time
}
