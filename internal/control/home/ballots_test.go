package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestOnlyTheHighestClaimCreates(t *testing.T) {
	other := session.IMSI([]byte("001010000000002"))
	claim := func(s *State, round uint64) {
		s.Provisioning.ClaimIdentities(&admin.Claim{Ballot: admin.Ballot{Round: round}, Of: []admin.Claimed{admin.ClaimedIMSI(other)}})
	}
	creates := func(s *State, round uint64) bool {
		put := admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: other}}}
		return len(s.Provisioning.Part(&admin.Part{Places: []int{0}, Put: put, Ballot: admin.Ballot{Round: round}}, 0).Places) > 0
	}
	f := newFixture(t)
	f.require(!creates(f.State, 1), "with no claim")
	for _, round := range []uint64{1, 3, 2} {
		claim(f.State, round)
	}
	f.require(!creates(f.State, 1) && !creates(f.reopened(), 2) && creates(f.reopened(), 3), "with three")
	f.SetClock(2 * claimLifetime)
	s := f.reopened()
	claim(s, 2)
	f.require(!creates(s, 2) && !creates(s, 3), "after the highest was dropped")
	claim(s, s.Ballots.Round()+1)
	f.require(creates(s, 4), "with a new one")
}

func TestAClaimThatTheFloorHasPassedCreatesNothing(t *testing.T) {
	f, wanted := newFixture(t), session.IMSI([]byte("001010000000002"))
	claim := func(round uint64, imsi session.IMSI) {
		f.Provisioning.ClaimIdentities(&admin.Claim{Ballot: admin.Ballot{Round: round}, Of: []admin.Claimed{admin.ClaimedIMSI(imsi)}})
	}
	claim(5, imsi)
	f.SetClock(claimLifetime)
	claim(3, wanted)
	f.SetClock(claimLifetime + claimLifetime/2) // the first is dropped
	claim(4, wanted)                            // a rival, who now finds nobody here and creates it at another home
	put := admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: wanted}}}
	done := f.Provisioning.Part(&admin.Part{Places: []int{0}, Put: put, Ballot: admin.Ballot{Round: 3}}, 0)
	f.require(len(done.Places) == 0, "it was created under a ballot that had been outbid")
}
