package api

import (
	"errors"
	"net/http"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestATopUpsKeyIsRefusedForASubscriberOfAnotherHome(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "5")+","+sim(2, "ground-2", "6")), http.StatusOK, "created")
	var last []admin.Result
	for _, name := range []string{testIMSI, "001010000000002"} {
		imsi := session.IMSI([]byte(name))
		var err error
		last, err = f.server.change(t.Context(), model.Changes{
			{Change: admin.Change{IMSI: imsi, Action: admin.SetBalance}},
			{Change: admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: 5, Key: "payment"}},
		})
		must(t, err)
	}
	var wrong error
	if last[1].Outcome != admin.KeyReused {
		wrong = errors.New("one key has paid for two subscribers")
	}
	known.Bug(t, 154, wrong)
}
