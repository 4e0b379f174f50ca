package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/replica/memdisk"
)

// feed has a home of one replica send a holder an entry that changes nothing.
func (m *member) feed(holder session.ShardID) {
	drop := &peer.Drop{Ref: session.Ref{ID: session.NewID(m.id.Shard(), 1), Epoch: 1}}
	m.machine.streams.To(stream.Key{Peer: holder, Lane: stream.Feed}).Append(peer.FeedEntries.Append(nil, drop), stream.Options{})
}

func TestAPlaneThatIsFoundedAnewIsNotSoundAndAsksForNoLease(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	home, plane := w.nodes[0], w.nodes[1]
	home.feed(plane.id.Shard())
	if w.run(3 * time.Second); plane.Status().Forgotten {
		t.Fatal("a plane that has its disk is said to have lost it")
	}
	plane.disk = memdisk.Disk{}
	plane.start(true)
	if w.run(3 * time.Second); !plane.Status().Forgotten {
		t.Error("it passes for sound")
	}
	w.lost = func(from, _ session.NodeID) bool {
		if from == plane.id {
			t.Fatal("it still asks the home for a lease")
		}
		return false
	}
	w.run(3 * time.Second)
}
