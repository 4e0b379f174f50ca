package home

import (
	"math"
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
//
// Invariant: at most one ballot holds each, and the floor only rises.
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
func (pv *provisioning) ClaimIdentities(r *admin.Claim) { pv.claims.take(r, pv.clock) }

func (t *claims) take(r *admin.Claim, now time.Duration) {
	won := &claim{admin.Claim{Ballot: r.Ballot}, now}
	t.round = max(t.round, r.Ballot.Round)
	if r.Ballot.Compare(t.floor) <= 0 {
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
func (t *claims) Round() uint64 { return t.round }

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
		t.raiseFloor(oldest.Ballot)
		t.order[0], t.order, t.size = nil, t.order[1:], t.size-len(oldest.Of)
	}
}

func (t *claims) raiseFloor(b admin.Ballot) {
	if b.Compare(t.floor) > 0 {
		t.floor = b
	}
}

// outbid ends the claims of every ballot up to a round.
func (t *claims) outbid(round uint64) {
	t.round = max(t.round, round)
	t.raiseFloor(admin.Ballot{Round: round, Draw: math.MaxUint64})
}

// holds is false of a claim that the floor has passed, since a rival's that came later may have been ignored.
func (t *claims) holds(b admin.Ballot, what admin.Claimed) bool {
	c := t.of.Get(what)
	return c != nil && c.Ballot == b && b.Compare(t.floor) > 0
}

// hasClaims reports whether a part may create the subscribers and give the numbers that it does.
func (pv *provisioning) hasClaims(p *admin.Part) bool {
	for i := range p.Put.Subscribers {
		in := &p.Put.Subscribers[i]
		_, sub := pv.subscribers.find(in.IMSI)
		if sub == nil && pv.HasRehomed() && !pv.directory.mayCreate(in) { // it will be left out
			continue
		}
		if sub == nil && !in.KeepKeys && !pv.claims.holds(p.Ballot, admin.ClaimedIMSI(in.IMSI)) ||
			sub.lacks(in.MSISDN) && !pv.claims.holds(p.Ballot, admin.ClaimedNumber(in.MSISDN)) {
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
		wire.Int(c, &(*p).at)
		if c.Reading() {
			t.add(*p)
		}
	})
}
