package operator

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestMoreTopUpsThanAMessageCarriesOutlastAMoveAndARestore(t *testing.T) {
	t.Parallel()
	s := start(t, "--planes", "1", "--replicas", "1")
	imsi, err := session.ParseIMSI(s.imsi(0))
	must(t, err)
	payments := make([]model.Change, 2*admin.TopUpsAtOnce+1)
	for i := range payments {
		payments[i].Change = admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: 1, Key: fmt.Sprint(i)}
	}
	create := func(home session.CoreID) {
		must(t, failureOf(s.client().PutSubscribers(t.Context(), []model.Subscriber{{Home: home, Subscriber: admin.Subscriber{IMSI: imsi, Prepaid: true}}})))
	}
	pay := func(want int) {
		t.Helper()
		must(t, failureOf(s.client().ChangeSubscribers(t.Context(), payments)))
		if got := s.subscriber(s.imsi(0)).BalanceBytes; got != int64(want) {
			t.Fatalf("the balance is %d, want %d", got, want)
		}
	}
	create(1)
	pay(len(payments))
	s.ok("subscriber", "delete", s.imsi(0))
	create(2)
	backup := s.backUp()
	s = s.successor(backup)
	s.ok("restore", backup)
	pay(0)
}
