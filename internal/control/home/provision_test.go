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
		return s.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: 5, Key: key}, 0).Outcome
	}
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance}, 0)
	topUp(f.State, "first")
	topUp(f.State, "second")
	info := f.reopened().Provisioning.Scan(&admin.ScanSubscribers{Limit: 1, WithKeys: true}, 0, sealer).Subscribers[0]
	saved := admin.Subscriber{IMSI: imsi, Prepaid: true, BalanceBytes: uint64(info.BalanceBytes)}
	f.require(sealer.OpenKeys(&saved, info.SealedKeys) == nil, "the keys do not open")

	restored := New(self, f.founding, f.key, f.Feeds.streams)
	restored.Provisioning.Provision(&saved, 0)
	got := fmt.Sprint(topUp(restored, "first"), topUp(restored, "second"), topUp(restored, "since"), restored.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].BalanceBytes)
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
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, KeepKeys: true, MSISDN: number}, 0)
	f.require(taken(other) && !taken(imsi), "with one holder")
	f.Provisioning.Provision(&admin.Subscriber{IMSI: other, MSISDN: number}, 0)
	f.require(taken(other) && taken(imsi), "with two holders")
	f.Provisioning.Provision(&admin.Subscriber{IMSI: other, MSISDN: next}, 0)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
	f.require(!taken(other), "with none")
}

func TestATopUpCountsOnceHoweverManyFollow(t *testing.T) {
	defer func(was int) { maxTopUps = was }(maxTopUps)
	maxTopUps = 2
	f := newFixture(t)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance}, 0)
	topUp := func(s *State, key int, bytes uint64) admin.Outcome {
		return s.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: bytes, Key: fmt.Sprint(key)}, 0).Outcome
	}
	for key := range 5 {
		f.require(topUp(f.State, key, 1) == admin.Updated, "top-up %d was refused", key)
	}
	for _, s := range []*State{f.State, f.reopened()} {
		for key := range 5 {
			f.require(topUp(s, key, 1) == admin.Unchanged && topUp(s, key, 2) == admin.KeyReused, "top-up %d was forgotten", key)
		}
	}
	f.TopUps.inherit(imsi, func() (pasts []admin.PastTopUp) {
		for i := range admin.MaxTopUps - 5 {
			pasts = append(pasts, admin.PastTopUp{Key: session.Tag{byte(i), byte(i >> 8), byte(i >> 16)}})
		}
		return pasts
	}())
	f.require(topUp(f.State, 5, 1) == admin.TopUpsFull && topUp(f.State, 0, 1) == admin.Unchanged, "a full table takes more, or forgets")
}
