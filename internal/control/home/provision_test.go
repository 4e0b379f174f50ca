package home

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestATopUpCountsOnceAcrossABackup(t *testing.T) {
	f, sealer := newFixture(t), admin.NewKeySealer([32]byte{4})
	topUp := func(s *State, key string) admin.Outcome {
		return s.Change(&admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: 5, Key: key}, 0).Outcome
	}
	f.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance}, 0)
	topUp(f.State, "first")
	topUp(f.State, "second")
	info := f.reopened().Scan(&admin.ScanSubscribers{Limit: 1, WithKeys: true}, sealer).Subscribers[0]
	saved := admin.Subscriber{IMSI: imsi, Prepaid: true, BalanceBytes: uint64(info.BalanceBytes)}
	f.require(sealer.OpenKeys(&saved, info.SealedKeys) == nil, "the keys do not open")

	restored := New(self, f.grounds, f.key, f.streams)
	restored.Provision(&saved, 0)
	got := fmt.Sprint(topUp(restored, "first"), topUp(restored, "second"), topUp(restored, "since"), restored.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].BalanceBytes)
	f.require(got == fmt.Sprint(admin.Unchanged, admin.Unchanged, admin.Updated, 15), "the outcomes and the balance are %s", got)
}

func TestANumberIsTakenWhileAnotherSubscriberHasIt(t *testing.T) {
	f, other := newFixture(t), session.IMSI([]byte("001010000000002"))
	number, next := session.MSISDN{'1', '2'}, session.MSISDN{'1', '2', '0'}
	taken := func(by session.IMSI) bool {
		q := &admin.CheckNumbers{Numbers: []admin.Number{{IMSI: by, MSISDN: number}}}
		places := len(f.NumbersTaken(q).Places)
		f.require(len(f.reopened().NumbersTaken(q).Places) == places, "a snapshot changes the answer")
		return places == 1
	}
	f.Provision(&admin.Subscriber{IMSI: imsi, KeepKeys: true, MSISDN: number}, 0)
	f.require(taken(other) && !taken(imsi), "with one holder")
	f.Provision(&admin.Subscriber{IMSI: other, MSISDN: number}, 0)
	f.require(taken(other) && taken(imsi), "with two holders")
	f.Provision(&admin.Subscriber{IMSI: other, MSISDN: next}, 0)
	f.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
	f.require(!taken(other), "with none")
}
