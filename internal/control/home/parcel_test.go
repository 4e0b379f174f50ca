package home

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/usage/billing"
)

// ofAHome says of each part of a home's state whether a parcel takes a subscriber's share of it.
var ofAHome = []struct {
	part           any
	travels, stays string
}{
	{State{}, "subscribers deleted maybeDoubled plans topUps sessions parked parkings mailboxes",
		"self founding layout key streams old level desk books assignments rehoming reanchoring abroad history serial minute elapsed addresses awaited ended " +
			"holders holderOf silent longestLease chosenAnchor settlements scratch prefetcher"},
	{desk{}, "pasts pastOf refresh renewals bundles cursors",
		"closed loaded restoredUnixMs planRevision cursorsKept forgotten claims losses loggedUnixMs holes notices " +
			"planNumbers freePlans operation firstOperation clock"},
	{books{}, "tabs holds slowed ledger", "open upgraded barriers oldHolds gateways unixMs refused inArrears"},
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
	for _, of := range ofAHome {
		for field := range reflect.TypeOf(of.part).Fields() {
			if !slices.Contains(strings.Fields(of.travels+" "+of.stays), field.Name) {
				t.Errorf("%T has the field %s: if any of it is a subscriber's, move that in pack and unpack; then list it here", of.part, field.Name)
			}
		}
	}

	var sent, got belongings
	fill(reflect.ValueOf(&sent).Elem())
	sent.statement = billing.Statement{} // its own package tests that
	// A snapshot has none of these either, and a session with a waiter does not move.
	sent.sub.planChanges, sent.sub.edited, sent.sub.writtenOff = 0, 0, 0
	sent.live.id, sent.live.row, sent.live.waiter = 0, 0, nil
	w := wire.Writer(nil)
	sent.code(&w)
	r := wire.Reader(w.Buffer())
	got.code(&r)
	if r.Err() != nil || !reflect.DeepEqual(sent, got) {
		t.Errorf("a parcel turns\n%+v %+v into\n%+v %+v", sent, sent.live, got, got.live)
	}
}
