package home

import (
	"time"

	"baton/internal/base/quota"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/protocol/admin"
)

// A claim that is dropped costs its request another round, and nothing else.
const (
	claimLifetime = time.Minute
	maxClaimed    = 1 << 19
)

// claims has the highest ballot for each IMSI and number that was lately claimed. admin.Claim says why.
type claims struct {
	order []*claim // oldest first
	size  int
	of    table.Table[admin.Claimed, *claim]
	round uint64
	// floor is the highest ballot that has been dropped. Any claim up to it may have been outbid.
	floor admin.Ballot
}

type claim struct {
	admin.Claim // with only what it won
	at          time.Duration
}

// ClaimIdentities gives a ballot each of its IMSIs and numbers that no higher one has claimed.
func (s *State) ClaimIdentities(r *admin.Claim) {
	t, won := &s.desk.claims, &claim{admin.Claim{Ballot: r.Ballot}, s.desk.clock}
	if t.round = max(t.round, r.Ballot.Round); r.Ballot.Compare(t.floor) <= 0 {
		return
	}
	for _, what := range r.Of {
		if rival := t.of.Get(what); rival == nil || rival.Ballot.Compare(r.Ballot) < 0 {
			won.Of = append(won.Of, what)
		}
	}
	if len(won.Of) > 0 {
		t.add(won)
	}
}

// Round is the highest of any claim.
func (s *State) Round() uint64 { return s.desk.claims.round }

func (t *claims) add(c *claim) {
	t.order, t.size = append(t.order, c), t.size+len(c.Of)
	for _, what := range c.Of {
		t.of.Put(what, c)
	}
}

// dropOld drops the claims that there is no room for, which are about as many as the last request added, and a quota of those that are old.
func (t *claims) dropOld(now time.Duration, left quota.Left) {
	for len(t.order) > 0 && (t.size > maxClaimed || left.Any() && now-t.order[0].at > claimLifetime) {
		oldest := t.order[0]
		for _, what := range oldest.Of {
			left.Change()
			if t.of.Get(what) == oldest {
				t.of.Delete(what)
			}
		}
		if oldest.Ballot.Compare(t.floor) > 0 {
			t.floor = oldest.Ballot
		}
		t.order[0], t.order, t.size = nil, t.order[1:], t.size-len(oldest.Of)
	}
}

// holds is false of a claim that the floor has passed, since a rival's that came later may have been ignored.
func (t *claims) holds(b admin.Ballot, what admin.Claimed) bool {
	c := t.of.Get(what)
	return c != nil && c.Ballot == b && b.Compare(t.floor) > 0
}

// hasClaims reports whether a part may create the subscribers and give the numbers that it does.
func (s *State) hasClaims(p *admin.Part) bool {
	for i := range p.Put.Subscribers {
		in := &p.Put.Subscribers[i]
		_, sub := s.find(in.IMSI)
		if sub == nil && s.HasRehomed() && !s.mayCreate(in) { // it will be left out
			continue
		}
		if sub == nil && !in.KeepKeys && !s.desk.claims.holds(p.Ballot, admin.ClaimedIMSI(in.IMSI)) ||
			sub.lacks(in.MSISDN) && !s.desk.claims.holds(p.Ballot, admin.ClaimedNumber(in.MSISDN)) {
			return false
		}
	}
	return true
}

func (t *claims) code(c *wire.Codec) {
	wire.Int(c, &t.round)
	t.floor.Code(c)
	order := t.order
	wire.List(c, &order, func(p **claim, c *wire.Codec) {
		if c.Reading() {
			*p = new(claim)
		}
		(*p).Code(c)
		if wire.Int(c, &(*p).at); c.Reading() {
			t.add(*p)
		}
	})
}
