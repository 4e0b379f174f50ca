package shard

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/known"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// save has a plane of one replica send a home a record that bills nothing.
func (m *member) save(home session.ShardID) {
	bill := &peer.Bill{Usage: session.Usage{Session: session.NewID(home, 1), Kind: session.UsageEvent}}
	m.machine.streams.To(stream.Key{Peer: home, Lane: stream.Usage}).Append(wire.Append(nil, bill), stream.Options{})
}

func (m *member) warns(code string) bool {
	return slices.ContainsFunc(m.Status().Warnings, func(w admin.Warning) bool { return w.Code == code })
}

func TestAShardThatHasLostWhatAPeerActedOnSaysSoAndHasNoLeaseWithIt(t *testing.T) {
	feed := func(home, plane *member) { home.feed(plane.id.Shard()) }
	save := func(home, plane *member) { plane.save(home.id.Shard()) }
	for name, c := range map[string]struct {
		loser int
		entry func(home, plane *member)
	}{
		"a home, an entry that it had sent":  {0, feed},
		"a home, one that it had taken":      {0, save},
		"a plane, an entry that it had sent": {1, save},
		"a home, nothing that a peer saw":    {0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, oneOnGround, oneInOrbit, oneInOrbit)
			home, plane, other, loser := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[c.loser]
			before := loser.Snapshot()
			if c.entry != nil {
				c.entry(home, plane)
			}
			w.run(3 * time.Second)
			restore := func(snapshot []*chunk.Chunk) {
				if err := (replicated{loser.Shard}).Restore(snapshot); err != nil {
					t.Fatal(err)
				}
				w.run(3 * time.Second)
			}
			check := func(when string) {
				leased := func(m *member) bool { return m.leases.Recent(w.now, home.id.Shard()) }
				if lost := c.entry != nil; (loser.warns("state_lost") || loser.Status().Forgotten) != lost || leased(plane) == lost || !leased(other) {
					t.Fatalf("%s it warns of %v; the plane has a lease: %v, and the other: %v", when, loser.Status().Warnings, leased(plane), leased(other))
				}
			}
			restore(before)
			check("at first")
			if c.entry != nil {
				c.entry(home, plane)
				c.entry(home, plane)
			}
			restore(loser.Snapshot())
			check("once its stream is as long again")
		})
	}
}

func TestALossIsFoundThoughItsOnlyWitnessIsCutOffForLong(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	home, plane := w.nodes[0], w.nodes[1]
	before := home.Snapshot()
	home.feed(plane.id.Shard())
	w.run(3 * time.Second)
	w.lost = func(from, to session.NodeID) bool { return from != to }
	if err := (replicated{home.Shard}).Restore(before); err != nil {
		t.Fatal(err)
	}
	home.feed(plane.id.Shard())
	w.run(3 * time.Second)
	w.heal()
	var wrong error
	if w.run(3 * time.Second); !home.warns("state_lost") {
		wrong = errors.New("the plane passes over the new entry of its feed, and the home does not warn")
	}
	known.Bug(t, 295, wrong)
}
