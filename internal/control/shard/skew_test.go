package shard

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/control/calendar"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 1261.
func TestUsageIsDatedByItsHomesClockWhateverItsCoresReads(t *testing.T) {
	const day, bundle, each = 24 * time.Hour, 100_000, 1000
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	a := &absence{world: w, home: w.nodes[0], other: w.nodes[1]}
	setClock(a.home, 0)
	setClock(a.other, -40*day)
	w.run(serving.AskTimeEvery)
	home := a.home.id.Shard()
	w.ask(a.home, home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(0)}}})
	a.home.machine.home.Provisioning.Change(&admin.Change{IMSI: numbered(0), Action: admin.AddBundle, Key: "a", Bytes: bundle, ExpiresUnix: w.trueUnixMs()/1000 + 3600}, 0)
	x := a.attach(0, a.other)
	var bytes uint64
	for i, ahead := range []time.Duration{-40 * day, 0, 40 * day, 0, -time.Minute} {
		setClock(a.other, ahead)
		from, carriedUnixMs := a.home.machine.ledger.End(), w.trueUnixMs()
		bytes += each
		a.other.Signal(&serving.Drafts{Readings: reading(x, bytes-1)})
		a.submit(a.other, x, session.RecordID(1+i))
		w.run(5 * time.Second)
		setClock(a.other, ahead+day)
		a.other.Signal(&serving.Readings{Readings: reading(x, bytes)})
		w.run(5 * time.Second)
		records := a.home.machine.ledger.Read(from, 10).Records
		if len(records) < 2 {
			t.Fatalf("with a clock that is %v ahead, the records are %+v", ahead, records)
		}
		for _, r := range records {
			if off := time.Duration(r.Usage.SavedUnixMs-carriedUnixMs) * time.Millisecond; off.Abs() > time.Second {
				t.Errorf("with a clock that is %v ahead, a record of kind %v is dated %v late", ahead, r.Usage.Kind, off)
			}
		}
	}
	left := a.home.machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{numbered(0)}})[0].Allowances
	if left.Bytes() != bundle-bytes {
		t.Errorf("after %d bytes, its bundle of %d has %d left", bytes, bundle, left.Bytes())
	}
}

// datedWithNoAnswer changes how far a cut-off plane's clock is ahead, and judges the date of its next leader's first record.
func datedWithNoAnswer(t *testing.T, before, after time.Duration) error {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	a := &absence{world: w, home: w.nodes[0], other: w.nodes[1]}
	setClock(a.home, 0)
	setClock(a.other, before)
	w.run(serving.AskTimeEvery)
	w.ask(a.home, a.home.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(0)}}})
	x := a.attach(0, a.other)
	w.lost = func(from, to session.NodeID) bool { return from != to }
	setClock(a.other, after)
	s := a.other.Shard
	*s.leases = *serving.NewLeases(s.boot, &s.post, s.fed, s.witness, s.cfg.Edge.SetLease) // as after a restart
	carriedUnixMs := w.trueUnixMs()
	a.submit(a.other, x, 1)
	w.run(time.Second)
	w.heal()
	w.run(5 * time.Second)
	records := a.home.machine.ledger.Read(0, 10).Records
	if len(records) != 1 {
		t.Fatalf("the records are %+v", records)
	}
	if off := time.UnixMilli(records[0].Usage.SavedUnixMs).Sub(time.UnixMilli(carriedUnixMs)); off.Abs() > time.Second {
		return fmt.Errorf("with a clock that was %v ahead, and is %v, a record is dated %v late", before, after, off)
	}
	return nil
}

// Bug 1330.
func TestALeaderWithNoAnswerKeepsASkewOnlyIfItsClocksHaveRunOn(t *testing.T) {
	for _, wrong := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		succeed(t, datedWithNoAnswer(t, wrong, 0))
		succeed(t, datedWithNoAnswer(t, wrong, wrong))
	}
}

// Bug 1261. The plane is cut off, and its clocks have stepped. Its leader has just started, and a follower that has run on carries the usage.
func TestALeaderWithNoAnswerYetDatesUsageRightly(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
	a, plane := &absence{world: w, home: w.nodes[0]}, w.nodes[1].id.Shard()
	for _, m := range w.nodes {
		setClock(m, 0)
	}
	w.run(11 * time.Second)
	w.ask(a.home, a.home.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(0)}}})
	x := a.attach(0, w.nodes[1])
	w.lost = func(from, to session.NodeID) bool { return from.Shard() != to.Shard() }
	for _, m := range w.nodes[1:] {
		setClock(m, time.Hour)
	}
	leader := w.leader(plane)
	s := leader.Shard
	*s.leases, s.lead.beganAt = *serving.NewLeases(s.boot, &s.post, s.fed, s.witness, s.cfg.Edge.SetLease), s.now
	s.SetTopology(w.topology)
	carriedUnixMs, follower := w.trueUnixMs(), w.node(w.topology.Siblings(leader.id)[0])
	for range 2 { // it repeats the record, as its phone would
		a.submit(follower, x, 1)
		w.run(500 * time.Millisecond)
	}
	w.heal()
	w.run(5 * time.Second)
	records := a.home.machine.ledger.Read(0, 10).Records
	if len(records) != 1 || (time.Duration(records[0].Usage.SavedUnixMs-carriedUnixMs)*time.Millisecond).Abs() > time.Second {
		t.Errorf("it was carried at %d, and the records are %+v", carriedUnixMs, records)
	}
}

// Bug 1261. A shard that restarts whole while it is cut off has no lease, and so no usage.
func TestUsageKeepsItsDateThoughACutOffCoreRestartsWithWrongClocks(t *testing.T) {
	for _, trouble := range []string{"an election", "each node restarts in turn"} {
		w := newWorld(t, 1, oneOnGround, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
		a, plane := &absence{world: w, home: w.nodes[0]}, w.nodes[1].id.Shard()
		for _, m := range w.nodes {
			setClock(m, 0)
		}
		w.run(11 * time.Second)
		w.ask(a.home, a.home.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(0)}}})
		x := a.attach(0, w.nodes[1])
		cut := func(from, to session.NodeID) bool { return from.Shard() != to.Shard() }
		w.lost = cut
		for _, m := range w.nodes[1:] {
			if trouble != "an election" {
				m.start(false)
			}
			setClock(m, time.Hour)
			w.run(5 * time.Second)
		}
		deposed := w.leader(plane)
		w.lost = func(from, to session.NodeID) bool { return cut(from, to) || from == deposed.id || to == deposed.id }
		w.run(5 * time.Second)
		carriedUnixMs := w.trueUnixMs()
		a.submit(w.leader(plane), x, 1)
		w.run(time.Second)
		w.heal()
		w.run(5 * time.Second)
		records := a.home.machine.ledger.Read(0, 10).Records
		if len(records) != 1 {
			t.Fatalf("%s: the records are %+v", trouble, records)
		}
		if off := time.Duration(records[0].Usage.SavedUnixMs-carriedUnixMs) * time.Millisecond; off.Abs() > time.Second {
			t.Errorf("%s: a record is dated %v late", trouble, off)
		}
	}
}

// setClock is startClock for a world of several shards.
func setClock(m *member, ahead time.Duration) {
	m.stepClock(ahead)
	m.calendar = calendar.New(m.w.now, m.cfg.UnixMs(), m.w.topology.Replicas(m.id.Shard()))
}
