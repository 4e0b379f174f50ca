package home

import (
	"math"

	"baton/internal/model/level"
	"baton/internal/protocol/admin"
)

// A first balance gets the allowance on top, and one that replaces another includes it. So a repeat of the request that gave the first
// would lower it. Level 5 guesses at such a repeat by its figure. From level 6 only an Idempotency-Key tells one: see admin.Unkeyed.

// noteFirstBalance follows a request for a subscriber that had no balance.
func (al *allowances) noteFirstBalance(sub *subscriber, in *admin.Subscriber) {
	sub.firstBalance = al.guessesRepeats() && sub.prepaid && in.Terms.Has(admin.ReplaceStanding) && in.Terms.Has(admin.WholeBalance)
}

func (al *allowances) guessesRepeats() bool { return al.AtLevel(level.V5) && !al.AtLevel(level.V6) }

func (al *allowances) level5RepeatsFirstBalance(sub *subscriber, in *admin.Subscriber, lasting int64) bool {
	return al.guessesRepeats() && sub.firstBalance && int64(min(in.BalanceBytes, math.MaxInt64)) == lasting && !al.changesPlan(sub, in)
}
