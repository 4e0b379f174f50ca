package shard

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/base/wire/wiretest"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/replica/memdisk"
)

var small = federationtest.Small()

// void is an Edge and a Network that lead nowhere.
type void struct{}

func (void) Hold(*serving.Held)                                    {}
func (void) Drop(session.ID)                                       {}
func (void) Tell(session.ID, wire.Coder)                           {}
func (void) Routed(anchor.Route)                                   {}
func (void) Closed(session.ID, session.Address)                    {}
func (void) Answer(session.Endpoint, wire.Coder)                   {}
func (void) SetLease(session.ShardID, mono.Time)                   {}
func (void) SetForwardUntil(mono.Time)                             {}
func (void) ToNode(session.NodeID, bool, []byte)                   {}
func (void) InTurn(session.ShardID, int, session.Endpoint, []byte) {}
func (void) InPassing(session.NodeID, bool, bool, []byte)          {}
func (void) ToShard(session.ShardID, int, bool, []byte)            {}

// lone is the only replica of a shard, and so its leader.
type lone struct {
	*Shard
	disk memdisk.Disk
	t    testing.TB
}

func newLone(t testing.TB, self session.NodeID) *lone {
	l := &lone{t: t}
	var err error
	if l.Shard, err = New(1, Config{
		Self: self, Topology: small, HomeKey: federationtest.HomeKey, FirstStart: true, Rand: rand.NewChaCha8([32]byte{}),
		UnixMs: func() int64 { return 1 }, Edge: void{}, Network: void{}, Disk: &l.disk,
		Answered: func(uint64, []byte) {}, DescribeEdge: func(*admin.NodeStatus) {},
	}, l.disk.Saved()); err != nil {
		t.Fatal(err)
	}
	if l.run(); l.lead == nil {
		t.Fatal("it does not lead")
	}
	return l
}

// run lets a second pass.
func (l *lone) run() {
	for range 20 {
		l.Advance(l.now.Add(50 * time.Millisecond))
		for _, id := range l.disk.Sync() {
			l.Written(id)
		}
		if _, err := l.Flush(); err != nil {
			l.t.Fatal(err)
		}
	}
}

func encoded(t testing.TB, request any) []byte {
	data, err := admin.Encode(request)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

var (
	imsi      = session.IMSI([]byte("001010000000001"))
	provision = admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi}}}
)

// busyHome is a ground shard that has one session, and serves it.
func busyHome(t testing.TB) *lone {
	l, self := newLone(t, federationtest.Ground), federationtest.Ground.Shard()
	l.Call(self, 1, encoded(t, provision))
	l.run()
	l.post.Propose(&home.SessionRequest{ID: session.NewID(self, 1), Shard: self, Attach: true}, true)
	if l.run(); l.Status().Serving != 1 {
		t.Fatalf("it serves nobody: %+v", l.Status())
	}
	return l
}

func envelopeOf(m wire.Coder) []byte { return messages.Append([]byte{formatShard}, m) }

func batchOf(lane stream.Lane, entry []byte) *stream.Batch {
	c := wire.Writer(nil)
	c.Bytes(&entry)
	return &stream.Batch{Lane: lane, Count: 1, Data: c.Buffer()}
}

// FuzzReceive sends anything, from every kind of node, to a home and to a plane. Neither may
// stop, and no plane or gateway may change whose the home's session is.
func FuzzReceive(f *testing.F) {
	for _, sample := range wiretest.Samples(messages) {
		f.Add(append([]byte{formatShard}, sample...))
	}
	for lane, u := range map[stream.Lane]*wire.Union{stream.Feed: peer.FeedEntries, stream.Report: peer.Reports, stream.Usage: peer.Reports} {
		for _, sample := range wiretest.Samples(u) {
			f.Add(envelopeOf(batchOf(lane, sample)))
		}
	}
	ref := session.Ref{ID: session.NewID(federationtest.Ground.Shard(), 1), Epoch: 1}
	f.Add(envelopeOf(&serving.Surrender{Ref: ref, Detach: true}))
	f.Add(envelopeOf(batchOf(stream.Report, peer.Reports.Append(nil, &peer.Surrender{Ref: ref}))))
	f.Add(envelopeOf(batchOf(stream.Feed, peer.FeedEntries.Append(nil, &peer.Recall{Ref: ref}))))
	f.Add(envelopeOf(&call{2, encoded(f, admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: imsi, Action: admin.Delete}}})}))
	f.Fuzz(func(t *testing.T, msg []byte) {
		ground, plane := busyHome(t), newLone(t, federationtest.Plane)
		send := func(senders ...session.NodeID) {
			for _, to := range []*lone{ground, plane} {
				for _, from := range senders {
					to.Receive(from, slices.Clone(msg))
				}
				to.run()
			}
		}
		send(federationtest.Other, federationtest.Gateway, 0)
		if found := ground.machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}}); len(found) != 1 || found[0].Epoch != 1 || ground.Status().Serving != 1 {
			t.Fatalf("a stranger has changed the session: %+v", found)
		}
		send(federationtest.Ground)
	})
}

func FuzzMessages(f *testing.F) { wiretest.FuzzUnion(f, messages) }

func FuzzLogCommands(f *testing.F) { wiretest.FuzzUnion(f, commands) }

func FuzzRequest(f *testing.F) {
	f.Add(encoded(f, provision))
	f.Add(encoded(f, admin.GetSubscribers{IMSIs: []session.IMSI{imsi}}))
	f.Add(encoded(f, admin.ScanSubscribers{Cursor: 9, Limit: -1}))
	f.Add(encoded(f, admin.ReadLedger{From: 9, Limit: -1}))
	f.Add(encoded(f, admin.Done{}))
	f.Fuzz(func(t *testing.T, request []byte) {
		for _, l := range []*lone{busyHome(t), newLone(t, federationtest.Plane)} {
			answered := false
			l.cfg.Answered = func(uint64, []byte) { answered = true }
			l.Call(l.cfg.Self.Shard(), 2, request)
			if l.run(); !answered && len(request) <= MaxRequestBytes {
				t.Fatal("no answer")
			}
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	f.Add(contents(busyHome(f).Snapshot())[0])
	f.Fuzz(func(t *testing.T, tables []byte) {
		l := replicated{newLone(t, federationtest.Ground).Shard}
		before := l.Shard.Snapshot()
		if err := l.Restore(chunk.List(tables)); err != nil {
			if !sameState(l.Shard.Snapshot()[:1], before[:1]) {
				t.Fatal("a refused snapshot has changed the state")
			}
			return
		}
		first := l.Shard.Snapshot()
		if err := l.Restore(first); err != nil || !sameState(l.Shard.Snapshot()[:1], first[:1]) {
			t.Fatalf("a snapshot does not restore to itself: %v", err)
		}
	})
}

func TestUnknownFormatsAreRefusedByName(t *testing.T) {
	l := replicated{newLone(t, federationtest.Plane).Shard}
	if err := l.Restore(chunk.List([]byte{9})); err == nil || !strings.Contains(err.Error(), "snapshot format 9") {
		t.Errorf("snapshot: %v", err)
	}
	l.Apply(100, []byte{9})
	if _, err := l.Flush(); err == nil || !strings.Contains(err.Error(), "log entry format 9") {
		t.Errorf("log entry: %v", err)
	}
}
