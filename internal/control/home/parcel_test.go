package home

import (
	"reflect"
	"strings"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/billing"
)

// These say what becomes of some state on each path by which a subscriber or a home ends, or goes on elsewhere.
type (
	atRehoming int
	atRemoval  int // of the home
	atRestore  int // of a backup
	atDeletion int // of the subscriber, by the time that its IMSI has another
	atLoss     int // that the home has accepted
)

const (
	moves  atRehoming = iota + 1 // in the subscriber's parcel
	copied                       // to the taker, or to every new home
	stays
)

const (
	empty     atRemoval = iota + 1 // since all subscribers have moved
	inherited                      // by the heir
	drained                        // the removal waits for its readers
	ends                           // nobody else needs it
)

const (
	saved          atRestore = iota + 1
	savedAndRaised           // by a margin
	anew
)

const (
	kept atDeletion = iota + 1
	reset
)

const (
	asLogged atLoss = iota + 1 // as far as the log survives
	skips                      // past all that the lost entries can have used
)

type paths struct {
	rehoming atRehoming
	removal  atRemoval
	restore  atRestore
	deletion atDeletion
	loss     atLoss
}

// local is for what means nothing outside one home.
var local = paths{stays, ends, anew, kept, asLogged}

// ofAHome has a row for every field of every part of a home's state.
var ofAHome = map[reflect.Type][]struct {
	fields string
	paths
}{
	reflect.TypeFor[*subscriber](): {
		{"imsi realm ims", paths{moves, empty, saved, kept, asLogged}},
		{"msisdn barred prepaid deleted k opc plan anchor fixed", paths{moves, empty, saved, reset, asLogged}},
		{"holder month monthSize thisMonth allowance spent", paths{moves, empty, saved, reset, asLogged}},
		{"sqn epoch version", paths{moves, empty, savedAndRaised, kept, skips}},
		{"creditVersion rating chargedFrom lastMonth overdrew ranOut firstBalance grace own reported earlier denied slowed maybeDoubled", paths{moves, empty, anew, reset, asLogged}},
		{"inSession rated latest arrears gone unlisted", paths{moves, empty, anew, kept, asLogged}},
		{"planChanges edited writtenOff", paths{stays, empty, anew, reset, asLogged}},
	},
	reflect.TypeFor[*State](): {
		{"tabs", paths{moves, empty, anew, kept, asLogged}},
		{"env elapsed prefetcher", local},
		{"losses", paths{stays, ends, anew, kept, skips}},
	},
	reflect.TypeFor[*env](): {
		{"ledger", paths{stays, drained, saved, kept, skips}},
		{"mailboxes", paths{moves, empty, saved, reset, skips}},
		{"key layout level", paths{stays, ends, saved, kept, asLogged}},
		{"self founding prefix closed old booksOpen upgraded minute unixMs agreedUnixMs loggedUnixMs history epochSecrets", local},
	},
	reflect.TypeFor[*subscribers](): {
		{"pages rows deleted byIMSI terminating", paths{moves, empty, saved, kept, asLogged}},
		{"byNumber", paths{moves, empty, saved, reset, asLogged}},
		{"maybeDoubled", paths{moves, empty, anew, reset, asLogged}},
		{"planChanges erased", local},
	},
	reflect.TypeFor[*sessions](): {{"Table parked parkings", paths{moves, empty, anew, reset, asLogged}}},
	reflect.TypeFor[*feeds](): {
		{"streams", paths{stays, drained, anew, kept, asLogged}},
		{"level holders holderOf longestLease quiet scratch", local},
	},
	reflect.TypeFor[*addresses](): {
		{"blocks loans", paths{stays, inherited, anew, reset, asLogged}},
		{"quarantine", paths{stays, drained, anew, kept, asLogged}},
		{"abroad silent awaited closingTwice ended chosenAnchor", local},
	},
	reflect.TypeFor[*directory](): {
		{"notes", paths{stays, inherited, anew, kept, asLogged}},
		{"finished", local},
	},
	reflect.TypeFor[*plans](): {
		{"list", paths{copied, ends, saved, kept, asLogged}},
		{"revision", paths{copied, ends, anew, kept, asLogged}},
		{"numbers free changed monthOf", local},
	},
	reflect.TypeFor[*bundles](): {
		{"of byExpiry", paths{moves, empty, saved, reset, asLogged}},
		{"ended paid", paths{moves, empty, anew, reset, asLogged}},
	},
	reflect.TypeFor[*profiles](): {{"refresh", paths{moves, empty, anew, kept, asLogged}}, {"anyPending tellSpend remainder withdrawn", local}},
	reflect.TypeFor[*notices](): {
		{"waiting", paths{stays, drained, saved, kept, asLogged}},
		{"first inSteps", local},
	},
	reflect.TypeFor[*allowances](): {
		{"renewals", paths{copied, ends, anew, kept, asLogged}},
		{"newCredit newRating", local},
	},
	reflect.TypeFor[*topUps]():   {{"order dropped byKey latest counts pasts pastOf", paths{copied, ends, saved, kept, asLogged}}},
	reflect.TypeFor[*barriers](): {{"raised horizon passedAt", local}},
	reflect.TypeFor[*holds](): {
		{"list bySession byRescue byRow", paths{moves, empty, anew, reset, asLogged}},
		{"made reckoned round oldHolds abandonRescue", local},
	},
	reflect.TypeFor[*assignments](): {
		{"Register", paths{stays, inherited, saved, kept, asLogged}},
		{"listed whole beganUnixMs", local},
	},
	reflect.TypeFor[*books](): {
		{"slowed", paths{moves, empty, anew, reset, asLogged}},
		{"gateways refused inArrears", local},
	},
	reflect.TypeFor[*consumers](): {
		{"cursors", paths{copied, ends, saved, kept, asLogged}},
		{"forgotten", paths{copied, ends, anew, kept, asLogged}},
		{"holes", paths{stays, ends, anew, kept, skips}},
		{"cursorsKept", local},
	},
	reflect.TypeFor[*claims]():         {{"order size of round floor", local}},
	reflect.TypeFor[*authentication](): {{"serial", paths{stays, ends, savedAndRaised, kept, skips}}},
	reflect.TypeFor[*hss]():            {{"", local}},
	reflect.TypeFor[*mobility]():       {{"settlements", local}},
	reflect.TypeFor[*provisioning]():   {{"loaded restoredUnixMs operation firstOperation clock", local}},
	reflect.TypeFor[*reanchoring]():    {{"walking next asked", local}},
	reflect.TypeFor[*rehoming](): {
		{"requests", paths{stays, inherited, anew, kept, asLogged}},
		{"giving arrivals forwarders adoptedAt fragments unreadable", local},
	},
}

// pathsOf returns a part's rows, by field.
func pathsOf(part reflect.Type) map[string]paths {
	of := map[string]paths{}
	for _, row := range ofAHome[part] {
		for name := range strings.FieldsSeq(row.fields) {
			of[name] = row.paths
		}
	}
	return of
}

func TestEveryFieldOfAHomeHasAFateOnEveryPath(t *testing.T) {
	for part := range ofAHome {
		of := pathsOf(part)
		for field := range part.Elem().Fields() {
			isPart := ofAHome[field.Type] != nil || field.Type == reflect.TypeFor[*billing.Tabs]()
			if p := of[field.Name]; !isPart && (p.rehoming == 0 || p.removal == 0 || p.restore == 0 || p.deletion == 0 || p.loss == 0) {
				t.Errorf("%v has the field %s: see to it in pack, bequeath, load, remove and SkipAhead, and then give it a row", part, field.Name)
			}
			delete(of, field.Name)
		}
		for name := range of {
			t.Errorf("%v has no field %s", part, name)
		}
	}
}

func TestASubscribersRowFaresAsTheTableSays(t *testing.T) {
	for name, path := range map[string]struct {
		take    func(f *fixture) subscriber
		changes func(paths) bool
	}{
		"rehoming": {func(f *fixture) subscriber {
			var got belongings
			w := wire.Writer(nil)
			(&belongings{sub: *f.sub()}).code(&w)
			r := wire.Reader(w.Buffer())
			got.code(&r)
			return got.sub
		}, func(p paths) bool { return p.rehoming == stays }},
		"deletion": {func(f *fixture) subscriber {
			version := f.sub().version
			f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
			f.Provisioning.Put(&admin.Subscriber{IMSI: imsi})
			got := *f.sub()
			got.version = min(got.version, version) // it goes on from there
			return got
		}, func(p paths) bool { return p.deletion == reset }},
		"loss": {func(f *fixture) subscriber {
			f.SkipAhead(&SkipAhead{1}, f.ledger, 0)
			return *f.sub()
		}, func(p paths) bool { return p.loss == skips }},
	} {
		f := newFixture(t)
		sub := f.sub()
		fill(reflect.ValueOf(sub).Elem())
		sub.imsi, sub.realm, sub.fixed = imsi, self.Core(), 0
		sub.deleted, sub.gone, sub.unlisted = false, false, false
		sub.ims.State = session.IMSTerminating // as a deletion leaves it
		f.Plans.store(admin.Plan{Name: "other"})
		f.subscribers.planChanged(1)
		f.subscribers.setPlan(sub, 1)
		f.Provisioning.fixAddress(sub, f.Addresses.poolFor(&subscriber{}, self).First)
		before := reflect.ValueOf(*sub)
		after := reflect.ValueOf(path.take(f))
		for field, p := range pathsOf(reflect.TypeFor[*subscriber]()) {
			was, is := before.FieldByName(field), after.FieldByName(field)
			if !was.IsZero() && was.Equal(is) == path.changes(p) {
				t.Errorf("%s takes %s from %v to %v", name, field, was, is)
			}
		}
	}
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
