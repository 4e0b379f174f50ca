package gateway

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// Each drop that a gateway counts goes into its subscriber's history. It is the only witness of a phone that is never served again.

// maxDrops bounds those of one second. More are only counted, and every home is told that its history lacks some.
const maxDrops = 1 << 15

// drop is a silence that has been counted.
type drop struct {
	session session.ID
	from    mono.Time
	length  time.Duration
	symptom session.Symptom
	lasting bool
}

func (cs *calls) dropped(d drop) {
	cs.total.Drops++
	if len(cs.drops) < maxDrops {
		cs.drops = append(cs.drops, d)
	}
}

// reportDrops tells every replica of each one's home.
func (g *Gateway) reportDrops(now mono.Time) {
	t, drops := g.links.Topology, g.calls.drops
	g.calls.drops = nil
	if len(drops) == 0 {
		return
	}
	byHome := map[session.ShardID][]event.Sighting{}
	for _, d := range drops {
		byHome[t.Issuer(d.session)] = append(byHome[t.Issuer(d.session)], event.Sighting{
			Session: d.session, Ago: now.Sub(d.from),
			Event: event.Event{Kind: event.Silence, Symptom: d.symptom, LengthMs: event.Milliseconds(d.length), Lasting: d.lasting, Serial: uint32(d.from) | 1},
		})
	}
	for _, home := range t.Homes {
		if len(drops) == maxDrops {
			byHome[home] = append(byHome[home], event.Sighting{Ago: overAfter, Event: event.Event{Kind: event.Shed, LengthMs: event.Milliseconds(overAfter)}})
		}
		for some := range slices.Chunk(byHome[home], event.MaxSightings) {
			message := (&event.Sightings{List: some}).Message()
			for replica := range t.Replicas(home) {
				g.counts.messenger.Send(now, home.Node(replica), mesh.Bulk, message)
			}
		}
	}
}
