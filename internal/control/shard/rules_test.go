package shard

import (
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// answers reports whether a node says anything at once to a message from another core.
func (m *member) answers(from session.NodeID, message wire.Coder) bool {
	m.Receive(from, envelopeOf(message))
	for _, e := range m.post.envelopes {
		if e.node == from {
			return true
		}
	}
	return false
}

func TestOnlyALeaderWithAQuorumAnswers(t *testing.T) {
	const asker = session.NodeID(2 << 16)
	for name, message := range map[string]wire.Coder{
		"a request for a lease": &peer.LeaseRequest{},
		"a request for READY":   &peer.ReadyRequest{},
		"a phone":               &peer.Relay{Node: asker, Message: &radio.Resume{Held: session.Ref{ID: session.NewID(firstHome, 1)}}},
	} {
		w := newWorld(t, 1, threeOnGround, oneOnGround)
		leader := w.leader(firstHome)
		if !leader.answers(asker, message) {
			t.Errorf("with a quorum it does not answer %s", name)
		}
		w.lost = func(_, _ session.NodeID) bool { return true }
		for leader.status.Quorum {
			w.run(step)
		}
		if leader.lead == nil {
			t.Fatal("it no longer takes itself for the leader")
		}
		if leader.answers(asker, message) {
			t.Errorf("without a quorum it answers %s", name)
		}
	}
}

func TestAShardThatCannotAnswerARecallLetsItsLeasesRunOut(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
	plane := w.nodes[1]
	plane.leases.Want(firstHome)
	w.run(time.Second)
	if !plane.leases.Recent(w.now, firstHome) {
		t.Fatal("it has no lease")
	}
	w.lost = func(from, to session.NodeID) bool { return from.Shard() == to.Shard() }
	w.run(10 * time.Second)
	if plane.leases.Recent(w.now, firstHome) {
		t.Error("it still renews")
	}
}

func TestNoAttachWithoutRecentWordFromTheHome(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	plane := w.nodes[1]
	plane.leases.Want(firstHome)
	w.run(time.Second)
	w.lost = func(_, _ session.NodeID) bool { return true }
	w.run(2 * time.Second)
	told := plane.hear(peer.Relay{Message: w.attachOf(imsi, 0)}, time.Second)
	if !isRefusal(told, session.CauseHomeUnreachable) {
		t.Errorf("the phone is told %v", told)
	}
}

func TestOnlyItsHomeFeedsASessionAndOnlyOnce(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneOnGround, oneInOrbit, oneInOrbit)
	plane := w.nodes[2]
	held := func(from *member, position stream.Position, e wire.Coder) int {
		batch := batchOf(stream.Feed, peer.FeedEntries.Append(nil, e))
		batch.From, batch.Sum = position, plane.machine.streams.Taken(stream.Key{Peer: from.id.Shard(), Lane: stream.Feed}).Sum
		plane.Receive(from.id, envelopeOf(batch))
		w.run(time.Second)
		return plane.Status().Serving
	}
	own := func(home *member) *peer.Own {
		return &peer.Own{Context: session.Context{ID: session.NewID(home.id.Shard(), 1), Epoch: 1}}
	}
	home := w.nodes[0]
	if held(w.nodes[1], 0, own(home)) != 0 || held(w.nodes[3], 0, own(w.nodes[3])) != 0 {
		t.Error("another home, or a plane, has brought it a session")
	}
	if held(home, 0, own(home)) != 1 || held(home, 1, &peer.Drop{Ref: session.Ref{ID: own(home).Session(), Epoch: 1}}) != 0 {
		t.Error("it does not follow its home's feed")
	}
	plane.post.Propose(&inbound{firstHome, *batchOf(stream.Feed, peer.FeedEntries.Append(nil, own(home)))}, true)
	w.run(time.Second)
	if plane.Status().Serving != 0 {
		t.Error("a batch that was logged twice has revived the session")
	}
}
