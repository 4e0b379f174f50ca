package admin

import (
	"context"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/base/wire/wiretest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

var imsi = session.IMSI([]byte("001010000000001"))

func FuzzChanges(f *testing.F) { wiretest.FuzzUnion(f, Changes) }

func FuzzAnswers(f *testing.F) { wiretest.FuzzUnion(f, Answers) }

// Logs hold these bytes.
func TestChangesKeepTheirStoredForm(t *testing.T) {
	const name = "303031303130303030303030303031"
	zeros := func(n int) string { return hex.EncodeToString(make([]byte, n)) }
	for want, request := range map[string]any{
		"0001" + name + zeros(47) + "01017002010301040506" + "0107" + zeros(15) + "08": PutSubscribers{[]Subscriber{{
			IMSI: imsi, KeepKeys: true, Plan: "p", Anchor: 2, Prepaid: true, BalanceBytes: 3, Barred: true,
			SQN: 4, Epoch: 5, Version: 6, TopUps: []PastTopUp{{session.Tag{7}, 8}},
		}}},
		"0101" + name + "05017002016b03":          ChangeSubscribers{[]Change{{imsi, TopUp, "p", 2, "k", 3, 0, 0}}},
		"02" + name + "016e01" + zeros(30) + "09": NewVector{IMSI: imsi, ServingNetwork: "n", Resync: true, RefusedSQN: 9},
		"030170010002":           PutPlan{Plan{"p", session.Service{Voice: true, RateBitsPerS: 2}, session.Tariff{}}},
		"0407":                   CommitLedger{Position: 7},
		"05010109020304":         Announce{[]session.Move{{Cells: []session.Cell{9}, To: 2, OpensUnixMs: 3, ClosesUnixMs: 4}}},
		"09017001000201000101":   DefinePlan{Plan{"p", session.Service{Voice: true, RateBitsPerS: 2}, session.Tariff{}}, true, false, true, true, 0},
		"0801020203070801040000": Part{Number: 1, Places: []int{2, 5}, Ballot: Ballot{7, 8}, Refusals: []Outcome{NoSubscriber}},
		"0c07080109":             Claim{Ballot{7, 8}, []Claimed{9}},
		"0b07":                   Open{7},
		"0601":                   Drain{On: true},
	} {
		stored := Changes.Append(nil, AsChange(request))
		if hex.EncodeToString(stored) != want || !reflect.DeepEqual(Changes.Decode(stored), AsChange(request)) {
			t.Errorf("%T is stored as %x", request, stored)
		}
	}
}

func TestAnAnswerIsTheSameAfterItWasStored(t *testing.T) {
	vector := Vector{1, [16]byte{2}, [16]byte{3}, [16]byte{4}, [32]byte{5}}
	for stored, want := range map[wire.Coder]any{
		&Results{{Updated, 2}}: []Result{{Updated, 2}}, &vector: vector, &Done{true}: Done{true}, &Refusal{"no"}: Refusal{"no"},
	} {
		got := AsAnswer(Answers.Decode(Answers.Append(nil, stored)))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%+v became %+v", want, got)
		}
	}
}

func TestSealedKeysOpenOnlyForTheirSubscriberAndTheirHomes(t *testing.T) {
	sealer := NewKeySealer([32]byte{1})
	for _, topUps := range [][]PastTopUp{nil, {{session.Tag{4}, 5}}} {
		sub := Subscriber{IMSI: imsi, K: [16]byte{2}, OPc: [16]byte{3}, TopUps: topUps}
		keys, opened := sealer.SealKeys(&sub), Subscriber{IMSI: imsi}
		if sealer.OpenKeys(&opened, keys) != nil || !reflect.DeepEqual(opened, sub) {
			t.Errorf("they open as %+v", opened)
		}
		if sealer.OpenKeys(&Subscriber{}, keys) == nil || NewKeySealer([32]byte{}).OpenKeys(&opened, keys) == nil {
			t.Error("they open for another subscriber, or under another key")
		}
	}
}

// homes has the subscriber at one core, if any, and does not answer at another.
type homes struct{ holder, down session.CoreID }

func (h homes) Call(ctx context.Context, shard session.ShardID, _ any) (any, error) {
	switch {
	case shard.Core() == h.holder:
		return Surveyed{Held: []SubscriberInfo{{IMSI: imsi}}}, nil
	case shard.Core() != h.down:
		return Surveyed{Held: []SubscriberInfo{}}, nil
	case h.holder != 0:
		<-ctx.Done()
	}
	return nil, ErrUnavailable
}

func TestFindNeedsOnlyTheHomeButGuessesNoAbsence(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	topology, err := federation.New(federationtest.File(64, ground, ground, ground))
	if err != nil {
		t.Fatal(err)
	}
	for h, want := range map[homes]struct {
		core session.CoreID
		err  error
	}{{holder: 3, down: 1}: {3, nil}, {down: 2}: {2, ErrUnavailable}, {}: {0, nil}} {
		_, shard, err := Find(t.Context(), h, topology, imsi)
		if shard.Core() != want.core || !errors.Is(err, want.err) {
			t.Errorf("%+v: %v, %v", h, shard, err)
		}
	}
}
