package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestLoadsGiveOneStateInAnyOrderAndAgain(t *testing.T) {
	gone := session.IMSI([]byte("001010000000003"))
	living := admin.Saved{Subscriber: admin.Subscriber{IMSI: imsi, Plan: admin.DefaultPlan, Prepaid: true, SQN: 5}, DebtBytes: 70}
	floors := admin.Saved{Subscriber: admin.Subscriber{IMSI: imsi, SQN: 9, Barred: true}, Deleted: true}
	deleted := admin.Saved{Subscriber: admin.Subscriber{IMSI: gone, SQN: 7, TopUps: []admin.PastTopUp{{Key: session.Tag{1}}}}, Deleted: true}
	for _, order := range [][]admin.Saved{{living, floors, deleted}, {deleted, floors, living, living, deleted}} {
		f := newFixture(t)
		f.founding.Restore.StartsClosed = true
		f.State = New(self, f.founding, f.key, f.Feeds.streams)
		_, err := f.Provisioning.Load(&admin.Load{Subscribers: order})
		f.require(err == nil && f.reopened().Closed(), "the load ended in %v", err)
		f.Provisioning.Open(&admin.Open{Serial: 40}, 1)
		f.State = f.reopened()
		got := f.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi, gone}, WithDeleted: true})
		f.require(!got[0].Deleted && got[0].SQN == 9 && got[0].Profile.Barred && got[0].BalanceBytes == -70, "the living one is %+v", got[0])
		f.require(got[1].Deleted && got[1].SQN == 7 && got[1].TopUps == 1, "the deleted one is %+v", got[1])
		id, _ := f.Authentication.Issue(&Issue{})
		_, err = f.Provisioning.Load(&admin.Load{Subscribers: order})
		f.require(id.Serial() == 41 && err != nil, "once open, the first session is %d and a load ends in %v", id.Serial(), err)
	}
}

func TestAScanForEditsMissesNoneOnAReplicaThatStartedLater(t *testing.T) {
	f := newFixture(t)
	f.Provisioning.BeginOperation(8)
	f.Provisioning.Provision(&admin.Subscriber{IMSI: session.IMSI([]byte("001010000000002"))}, 0)
	edited := func(s *State, from uint64) int {
		return len(s.Provisioning.Scan(&admin.ScanSubscribers{Limit: 9, EditedFrom: from}, 8, admin.KeySealer{}).Subscribers)
	}
	f.require(edited(f.State, 9) == 0 && edited(f.State, 8) == 1 && edited(f.State, 7) == 2, "the replica that applied operation 8 is wrong")
	f.require(edited(f.reopened(), 9) == 0 && edited(f.reopened(), 8) == 2, "one that has it from a snapshot is wrong")
}
