package home

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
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
