package model

import (
	"errors"
	"fmt"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// outcomes gives each outcome's name in JSON and, for a failure, its cause.
var outcomes = map[admin.Outcome]struct{ name, cause string }{
	admin.Created:        {"created", ""},
	admin.Updated:        {"updated", ""},
	admin.Unchanged:      {"unchanged", ""},
	admin.NoSubscriber:   {"no_subscriber", "no home has this IMSI"},
	admin.NoPlan:         {"no_plan", "the plan does not exist; create it first"},
	admin.NotPrepaid:     {"not_prepaid", "the subscriber is postpaid; set a balance to make it prepaid"},
	admin.KeyReused:      {"key_reused", "the top-up's key was used for another subscriber or amount"},
	admin.AddressTaken:   {"address_taken", "the address is taken, or none is free"},
	admin.AddressForeign: {"address_foreign", "the address is outside the blocks of the subscriber's home shard"},
	admin.FeedFull:       {"feed_full", "a core that holds the session has missed too many changes; try again when it is back"},
	admin.Invalid:        {"invalid", "the home found the request invalid"},
	admin.OtherHome:      {"other_home", "the IMSI lives at another home; name that home or none, or delete it there first"},
	admin.NumberTaken:    {"number_taken", "another subscriber has this MSISDN, or an application has; give that one another first, or delete it"},
	admin.OtherKeys:      {"other_keys", "the subscriber has other keys; to replace its SIM, give --replace-keys (replace_keys in JSON)"},
	admin.OtherStanding:  {"other_bar_or_balance", "the subscriber exists, with another bar or balance; say --bar-and-balance keep or replace (bar_and_balance in JSON)"},
	admin.TopUpsFull:     {"top_ups_full", "this IMSI has had the most top-ups that a home remembers, 524,288; set its balance instead"},
	admin.BalanceFull:    {"balance_full", "the balance would pass the most, 2^53 bytes"},
	admin.BalanceTooLow:  {"balance_too_low", "balance_bytes includes the allowance and the bundles, and is less than those; PUT /v1/subscribers/{imsi}/balance sets the rest alone"},
	admin.KeyNeeded:      {"key_needed", "this would replace the subscriber's balance, and may be a repeat of an earlier request; if it is new, send it with an Idempotency-Key"},
	admin.OtherVersion:   {"other_version", "this change has not been made, and the subscriber no longer has the version in if_version"},
	admin.Expired:        {"expired", "the bundle's time has passed"},
	admin.BundlesFull:    {"bundles_full", "the subscriber has the most bundles, 16"},
	admin.AccountsFull:   {"accounts_full", "the balance has been set 65,536 times in this session within a week; top it up instead"},
}

// OutcomeName returns an outcome's name in JSON.
func OutcomeName(o admin.Outcome) string { return outcomes[o].name }

// Failure returns why a subscriber or change was refused, or nil if it was not.
func Failure(o admin.Outcome) error {
	switch known, ok := outcomes[o]; {
	case !ok:
		return errors.New("the outcome is unknown to this build")
	case known.cause != "":
		return errors.New(known.cause)
	}
	return nil
}

// ForeignAddress is the Failure of admin.AddressForeign, with the addresses that the subscriber could have had.
func ForeignAddress(t *federation.Topology, home session.CoreID, imsi session.IMSI) error {
	var ranges []string
	for _, b := range t.Blocks(t.HomeShard(home, imsi)) {
		if b.Size > 0 {
			ranges = append(ranges, fmt.Sprintf("%v-%v", b.First, b.First+session.Address(b.Size-1)))
		}
	}
	return fmt.Errorf("%w: choose one in %s, or none", Failure(admin.AddressForeign), strings.Join(ranges, ", "))
}

// Result says how one subscriber or change fared.
type Result struct {
	Outcome string `json:"outcome" doc:"created, updated or unchanged; anything else is a refusal"`
	Version uint32 `json:"version" doc:"The profile version afterwards"`
	Cause   string `json:"cause,omitempty" doc:"Why it was refused"`
}

// ResultOf converts a shard's result.
func ResultOf(r admin.Result) Result {
	known := outcomes[r.Outcome]
	return Result{known.name, uint32(r.Version), known.cause}
}
