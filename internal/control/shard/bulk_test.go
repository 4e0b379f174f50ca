package shard

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

func numberedIMSI(n int) (imsi session.IMSI) {
	copy(imsi[:], fmt.Sprintf("001017%09d", n))
	return imsi
}

func manySubscribers(first, count int) (put admin.PutSubscribers) {
	for n := range count {
		put.Subscribers = append(put.Subscribers, admin.Subscriber{IMSI: numberedIMSI(first + n)})
	}
	return put
}

func TestABarPassesTheBatchesAndScansThatCameFirst(t *testing.T) {
	const requests = 20
	for name, request := range map[string]func(n int) any{
		"batches": func(n int) any { return manySubscribers(n*5000, 5000) },
		"scans":   func(int) any { return admin.ScanSubscribers{Limit: 1} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, threeOnGround)
			door := w.leader(firstHome)
			w.ask(door, firstHome, provision)
			answered := 0
			for n := range requests {
				w.send(door, firstHome, request(n), func(any) { answered++ })
			}
			w.ask(door, firstHome, changeOf(imsi, admin.Bar))
			if answered > requests/2 {
				t.Errorf("the bar waited for %d of them", answered)
			}
			w.run(2 * time.Second)
			if answered != requests {
				t.Errorf("only %d were ever answered", answered)
			}
		})
	}
}

func TestAChangeThatWaitsPastItsDeadlineIsNotMade(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	door := w.nodes[0]
	deadline := w.ask(door, firstHome, admin.CountOperations{}).(admin.OperationCount).Clock
	deadline.At = w.now.Add(4 * step)
	for n := range 10 {
		w.send(door, firstHome, manySubscribers(n*5000, 5000), func(any) {})
	}
	if got := w.ask(door, firstHome, admin.Once{Deadline: deadline, Request: manySubscribers(100_000, 100)}); got != (admin.InDoubt{Late: true}) {
		t.Errorf("it was answered %.100v", got)
	}
}

func TestBulkWorkWaitsForAFeedOnlyWhileThatMoves(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	home, plane := w.nodes[0], w.nodes[1].id.Shard()
	w.lost = func(from, _ session.NodeID) bool { return from.Shard() == plane }
	feed := home.machine.streams.To(stream.Key{Peer: plane, Lane: stream.Feed})
	applied := home.lead.watchFeeds()
	for range 2 * feedWindow {
		feed.Append(nil, stream.Options{})
	}
	applied()

	answers := 0
	put := func() { w.send(home, firstHome, manySubscribers(100*answers, 100), func(any) { answers++ }) }
	put()
	for acked := range stream.Position(3) {
		w.run(feedPatience / 2)
		home.lead.bulk.fed(w.now, plane, acked+1)
	}
	if answers != 0 {
		t.Fatal("a batch went ahead while a feed was behind")
	}
	w.run(feedPatience + 2*tickEvery)
	if answers != 1 {
		t.Fatal("a batch waits for a core that takes nothing")
	}
	home.lead.bulk.fed(w.now, plane, feedWindow)
	put()
	w.run(10 * step)
	if answers != 2 {
		t.Fatal("a batch waits for a feed that has caught up")
	}
}

// Bug 4009.
func TestWhatACoreHasReadEarlyMakesRoomForBulkWork(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	home, plane := w.nodes[0], w.nodes[1].id
	w.lost = func(from, _ session.NodeID) bool { return from == plane }
	feed := home.machine.streams.To(stream.Key{Peer: plane.Shard(), Lane: stream.Feed})
	applied := home.lead.watchFeeds()
	for range 2 * feedWindow {
		feed.Append(peer.FeedEntries.Append(nil, &peer.Update{}), stream.Options{})
	}
	applied()
	for range 20 {
		home.take(plane, &peer.AskProfiles{}, false)
	}
	if len(home.lead.feedsForBulk().Full) == 0 {
		t.Fatal("answers that were lost have made room")
	}
	home.take(plane, &peer.AskProfiles{From: feedWindow}, false)
	if full := home.lead.feedsForBulk().Full; len(full) > 0 {
		t.Fatal("a feed is full of what its core has read")
	}
}
