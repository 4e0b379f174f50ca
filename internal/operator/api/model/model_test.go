package model

import (
	"reflect"
	"strings"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func samples() []wire.Coder {
	imsi := session.IMSI([]byte("001010000000001"))
	full := Subscriber{Home: 2, Subscriber: admin.Subscriber{
		IMSI: imsi, MSISDN: session.MSISDN{'4', '4'}, K: [16]byte{1}, OPc: [16]byte{2}, Plan: "gold", Anchor: 1,
		Prepaid: true, BalanceBytes: 3, Barred: true, SQN: 4, Epoch: 5, Version: 6, Terms: admin.ReplaceKeys,
	}}
	sealed := Provisioned{admin.Saved{Subscriber: admin.Subscriber{IMSI: imsi}, DebtBytes: 3, FixedAddress: 8, Deleted: true}, 1, []byte{7}, [][]byte{{7}, {8, 9}}, true}
	return []wire.Coder{
		&Subscribers{full},
		&Changes{{admin.Change{IMSI: imsi, Action: admin.TopUp, Plan: "p", Bytes: 1, Key: "k", Address: 2}, 3, 4}},
		&Results{{Outcome: admin.Updated, Version: 9}},
		&SubscriberPage{[]Provisioned{sealed}, 9, true, 10, 11, []admin.Plan{{Name: "gold"}}, []admin.Departed{{IMSI: 12, Realm: 13}}, 14},
		&LedgerPage{First: 1, Committed: 2, End: 3, Records: []admin.Charge{{Usage: session.Usage{IMSI: imsi, UplinkBytes: 4}, Served: 5}}},
	}
}

func emptyLike(v wire.Coder) wire.Coder {
	return reflect.New(reflect.TypeOf(v).Elem()).Interface().(wire.Coder)
}

func TestCompactBodiesRoundTrip(t *testing.T) {
	for _, want := range samples() {
		got := emptyLike(want)
		if err := Decode(Encode(want), got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestUnknownFormatAndOversizedBatchAreRefused(t *testing.T) {
	if err := Decode([]byte{9, 0}, new(Results)); err == nil || !strings.Contains(err.Error(), "format 9") {
		t.Errorf("got %v", err)
	}
	tooMany := make(Results, admin.MaxBatch+1)
	if Decode(Encode(&tooMany), new(Results)) == nil {
		t.Error("a batch over the limit was taken")
	}
}

func TestEveryOutcomeHasAName(t *testing.T) {
	for o := admin.Created; o <= admin.BalanceFull; o++ {
		if OutcomeName(o) == "" || (Failure(o) == nil) != (o <= admin.Unchanged) {
			t.Errorf("outcome %d is %q, with failure %v", o, OutcomeName(o), Failure(o))
		}
	}
}

func TestMarginsNeverWrap(t *testing.T) {
	s := admin.Subscriber{Epoch: 1<<32 - 10}
	if err := MarginsFor(1).Raise(&s); err == nil {
		t.Errorf("epoch was raised to %d", s.Epoch)
	}
}

func FuzzDecode(f *testing.F) {
	for i, v := range samples() {
		f.Add(uint8(i), Encode(v))
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		first := emptyLike(samples()[int(kind)%len(samples())])
		if Decode(body, first) != nil {
			return
		}
		second := emptyLike(first)
		if err := Decode(Encode(first), second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestAKeyOfTheRightLengthIsNotBlamedOnItsLength(t *testing.T) {
	_, err := ParseKey("k", "\u0441"+strings.Repeat("0", 31)) // a Cyrillic letter, which looks like a hex digit
	if err == nil || !strings.Contains(err.Error(), "not a hex digit") {
		t.Errorf("the error is %v", err)
	}
}
