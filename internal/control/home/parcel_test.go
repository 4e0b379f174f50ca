package home

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/usage/billing"
)

// ofAHome says of each field of each part of a home's state whether a parcel takes a subscriber's share of it.
var ofAHome = map[reflect.Type]struct{ travels, stays string }{
	reflect.TypeFor[*State]():          {"tabs", "env elapsed losses prefetcher"},
	reflect.TypeFor[*env]():            {"ledger mailboxes", "self founding key layout prefix level closed old booksOpen upgraded minute unixMs agreedUnixMs loggedUnixMs history"},
	reflect.TypeFor[*subscribers]():    {"pages rows deleted maybeDoubled byIMSI byNumber planChanges", ""},
	reflect.TypeFor[*sessions]():       {"Table parked parkings", ""},
	reflect.TypeFor[*feeds]():          {"", "level streams holders holderOf longestLease quiet scratch"},
	reflect.TypeFor[*addresses]():      {"", "blocks abroad silent awaited closingTwice ended loans chosenAnchor"},
	reflect.TypeFor[*directory]():      {"tabs", "notes finished"},
	reflect.TypeFor[*plans]():          {"list", "revision numbers free changed monthOf"},
	reflect.TypeFor[*bundles]():        {"of byExpiry ended", ""},
	reflect.TypeFor[*profiles]():       {"refresh", ""},
	reflect.TypeFor[*notices]():        {"", "first waiting"},
	reflect.TypeFor[*allowances]():     {"renewals", "newCredit"},
	reflect.TypeFor[*topUps]():         {"order dropped byKey latest counts pasts pastOf", ""},
	reflect.TypeFor[*barriers]():       {"tabs", "raised horizon passedAt"},
	reflect.TypeFor[*holds]():          {"tabs list bySession", "made reckoned round oldHolds"},
	reflect.TypeFor[*assignments]():    {"", "Register listed whole beganUnixMs"},
	reflect.TypeFor[*books]():          {"tabs slowed", "gateways refused inArrears"},
	reflect.TypeFor[*consumers]():      {"cursors", "cursorsKept forgotten holes"},
	reflect.TypeFor[*claims]():         {"", "order size of round floor"},
	reflect.TypeFor[*authentication](): {"", "serial"},
	reflect.TypeFor[*mobility]():       {"", "settlements"},
	reflect.TypeFor[*provisioning]():   {"", "loaded restoredUnixMs operation firstOperation clock"},
	reflect.TypeFor[*reanchoring]():    {"", "walking next asked"},
	reflect.TypeFor[*rehoming]():       {"tabs", "giving arrivals forwarders adoptedAt requests fragments unreadable"},
}

// fill gives every field a value that is not zero.
func fill(v reflect.Value) {
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	default:
		v.Set(reflect.ValueOf(uint8('7')).Convert(v.Type()))
	}
}

func TestAllOfASubscriberTravels(t *testing.T) {
	for part, of := range ofAHome {
		for field := range part.Elem().Fields() {
			_, isPart := ofAHome[field.Type]
			if !isPart && !slices.Contains(strings.Fields(of.travels+" "+of.stays), field.Name) {
				t.Errorf("%v has the field %s: if any of it is a subscriber's, move that in pack and unpack; then list it here", part, field.Name)
			}
		}
	}

	var sent, got belongings
	fill(reflect.ValueOf(&sent).Elem())
	sent.statement = billing.Statement{} // its own package tests that
	// A snapshot has none of these either, and a session with a waiter does not move.
	sent.sub.planChanges, sent.sub.edited, sent.sub.writtenOff = 0, 0, 0
	sent.ofLevel4 = false
	sent.live.id, sent.live.row, sent.live.waiter = 0, 0, nil
	w := wire.Writer(nil)
	sent.code(&w)
	r := wire.Reader(w.Buffer())
	got.code(&r)
	if r.Err() != nil || !reflect.DeepEqual(sent, got) {
		t.Errorf("a parcel turns\n%+v %+v into\n%+v %+v", sent, sent.live, got, got.live)
	}
}
