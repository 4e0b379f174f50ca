package home

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// questions keeps the latest AskToAttest for each home.
type questions struct {
	*fixture
	to map[session.ShardID]*AskToAttest
}

func (q questions) ToLeader(home session.ShardID, m wire.Coder) { q.to[home], _ = m.(*AskToAttest) }

// Bug 1262. The issuer has sent a count to the giver, in whose feed to this home it still waits.
func TestAnIssuersWordCountsOnlyOnceTheGiversFeedHasFollowedIt(t *testing.T) {
	for _, finished := range []int{1, 2} {
		post := questions{newFixture(t), map[session.ShardID]*AskToAttest{}}
		issuer, giver := otherGround, session.CoreID(9).Shard(0)
		homes := &federation.Topology{Homes: []session.ShardID{self, issuer, giver}}
		post.layout.Finished = finished
		b, since := NewBookkeeper(post.State, post), mono.Time(time.Hour)
		now := since
		hasAll := func() bool {
			return b.forwardedSince(since, []session.ShardID{issuer}, partiesOf([]session.ShardID{giver}))
		}
		answers := func(homesThatAnswer ...session.ShardID) bool {
			hasAll()
			now = now.Add(time.Second)
			b.askToAttest(now, homes)
			for _, home := range homesThatAnswer {
				if q := post.to[home]; q != nil {
					b.takeAttestation(home, &attestation{*q, make([]time.Duration, len(q.Parties))})
				}
			}
			return hasAll()
		}
		answers(issuer)
		if early := answers(issuer); early != (finished == 1) {
			t.Errorf("after %d moves, the issuer's word is enough: %v", finished, early)
		}
		if !answers(issuer, giver) {
			t.Errorf("after %d moves, it waits though every home has answered", finished)
		}
		for range 3 {
			clear(post.to)
			answers(issuer, giver)
		}
		if len(post.to) > 0 {
			t.Errorf("after %d moves, it never stops asking", finished)
		}
	}
}

// Bug 1262. A dead gateway's count has come from its anchor, and waits in the issuer's feed to the giver.
func TestAnIssuerAttestsOnlyOnceTheGiverHasHadItsFeed(t *testing.T) {
	for _, loggedTheEnd := range []bool{false, true} {
		f := newFixture(t)
		giver, taker, anchor := otherGround, session.CoreID(9).Shard(0), firstPlane
		homes := &federation.Topology{Homes: []session.ShardID{self, giver, taker}}
		f.layout.Open, f.layout.Finished = true, 1
		if loggedTheEnd {
			f.layout.Open, f.layout.Finished = false, 2
		}
		b := NewBookkeeper(f.State, f)
		f.Feeds.send(giver, &forwarded{from: anchor, lane: stream.Counts}, false)
		b.inquiries[anchor] = inquiry{reckonedAt: f.now}
		b.AskedToAttest(f.now, homes, taker, &AskToAttest{Parties: []session.NodeID{anchor.Node(0)}})
		attests := func() bool {
			f.now = f.now.Add(time.Second)
			b.Tick(f.now, homes)
			return slices.ContainsFunc(f.proposed, func(c wire.Coder) bool {
				_, attest := c.(*Attest)
				return attest
			})
		}
		if attests() {
			t.Errorf("having logged the round's end (%v), it attests ahead of the count", loggedTheEnd)
		}
		f.Feeds.streams.To(feedKey(giver)).Trim(f.Feeds.end(giver))
		f.Feeds.send(giver, &forwarded{from: anchor, lane: stream.Counts}, false)
		f.require(attests(), "it waits though the giver has that count")
	}
}
