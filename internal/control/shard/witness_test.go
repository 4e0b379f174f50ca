package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
	"baton/internal/replica/memdisk"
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

// Bug 295. The first home feeds its plans to the second. By the time that they meet again it has made as many entries as it lost, or more, and has had an election.
func TestALossIsFoundThoughItsOnlyWitnessIsCutOffForLong(t *testing.T) {
	const empty, old = "empty", "old"
	for _, c := range []struct {
		disks               string
		before, lost, after int
	}{
		{empty, 0, 1, 1}, {empty, 1, 1, 1}, {empty, 1, 1, 3}, {empty, 0, 0, 2}, {empty, 1, 0, 2},
		{old, 0, 1, 1}, {old, 1, 1, 1}, {old, 1, 1, 3}, {old, 1, 0, 2},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t, 1, threeOnGround, oneOnGround)
			home, laggard, witness, plans := w.nodes[0].id.Shard(), w.nodes[2], w.nodes[3], 0
			define := func(count int) {
				for range count {
					plans++
					w.ask(w.leader(home), home, admin.DefinePlan{Plan: admin.Plan{Name: fmt.Sprint("plan-", plans)}})
				}
				w.run(2 * time.Second)
			}
			cutOff := func(m *member) { w.lost = func(from, to session.NodeID) bool { return (from == m.id) != (to == m.id) } }
			define(c.before)
			copies := []*memdisk.Disk{w.nodes[0].disk.Clone(), w.nodes[1].disk.Clone()}
			cutOff(laggard)
			define(c.lost)
			fed := witness.fed(home)
			cutOff(witness)
			for i, m := range w.nodes[:2] {
				if m.disk = *copies[i]; c.disks == empty {
					m.disk, m.acceptsLoss = memdisk.Disk{}, i == 0
				}
				m.start(false)
			}
			w.run(5 * time.Second)
			define(c.after)
			w.leader(home).start(false)
			w.run(5 * time.Second)
			for _, m := range w.nodes {
				succeed(t, replicated{m.Shard}.Restore(m.Snapshot()))
			}
			w.heal()
			w.run(3 * time.Second)

			lost := c.lost > 0
			if warns, leased := w.leader(home).warns("state_lost"), witness.leases.Recent(w.now, home); warns != lost || leased == lost {
				t.Errorf("the home warns: %v, and its peer has a lease: %v", warns, leased)
			}
			if now := witness.fed(home); (now == fed) != lost {
				t.Errorf("the peer's feed has gone from %d to %d", fed, now)
			}
		})
	}
}

// Bug 304. Its inputs are those of a home that was only switched off for as long, so it must skip ids then too. The lost time has elections of its own.
func TestAHomeWhoseDisksAreAllOldIssuesNoSessionAgain(t *testing.T) {
	w := newDatedWorld(t)
	home := w.nodes[0].id.Shard()
	w.ask(w.leader(home), home, provision)
	w.run(time.Second)
	var copies []*memdisk.Disk
	for _, m := range w.nodes {
		copies = append(copies, m.disk.Clone())
	}
	challenged := func() session.ID {
		told := w.leader(home).hear(peer.Relay{Message: w.attachOf(imsi, 0)}, 2*time.Second)
		if !isChallenge(told) {
			t.Fatalf("the phone is told %v", told)
		}
		return told[0].(*radio.Challenge).Session
	}
	for range 3 {
		w.depose(w.leader(home))
		w.heal()
		w.run(3 * time.Second)
	}
	lost := challenged()
	for i, m := range w.nodes {
		m.disk = *copies[i]
		m.start(false)
		m.startClock(0)
	}
	w.run(5 * time.Second)
	if next := challenged(); next <= lost {
		t.Errorf("session %v is issued after %v", next, lost)
	}
}

// The limit of bug 304. Only what the lost time gave out can be given out again.
func TestAHomeWhoseDisksAreAllOldIssuesNoAddressThatTheyRecord(t *testing.T) {
	const each = 3 // subscribers get addresses before the copy, in the lost time, and after it
	w := newDatedWorld(t)
	home := w.nodes[0].id.Shard()
	all := manySubscribers(0, 3*each)
	w.ask(w.leader(home), home, all)
	addressOf := func(imsi session.IMSI) session.Address {
		return w.ask(w.leader(home), home, admin.GetSubscribers{IMSIs: []session.IMSI{imsi}}).([]admin.SubscriberInfo)[0].FixedAddress
	}
	fix := func(group int) {
		for _, sub := range all.Subscribers[group*each:][:each] {
			w.ask(w.leader(home), home, admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: sub.IMSI, Action: admin.FixAddress}}})
		}
		w.run(time.Second)
	}
	fix(0)
	var copies []*memdisk.Disk
	for _, m := range w.nodes {
		copies = append(copies, m.disk.Clone())
	}
	fix(1)
	for i, m := range w.nodes {
		m.disk = *copies[i]
		m.start(false)
		m.startClock(0)
	}
	w.run(5 * time.Second)
	fix(2)
	given := map[session.Address]bool{}
	for i, sub := range all.Subscribers {
		address, lost := addressOf(sub.IMSI), i/each == 1
		if lost != (address == 0) || !lost && given[address] {
			t.Errorf("subscriber %d has %v, and the earlier ones %v", i, address, given)
		}
		given[address] = true
	}
}
