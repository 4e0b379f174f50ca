package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func sim(n int, home, number string) string {
	return fmt.Sprintf(`{"imsi":"00101000000000%d","k":%q,"opc":%[2]q,"home":%q,"msisdn":%q}`, n, testKey, home, number)
}

func (f *fixture) putAll(sims string) *httptest.ResponseRecorder {
	return f.do(access.Admin, http.MethodPost, "/v1/subscribers", `{"subscribers":[`+sims+`]}`)
}

func TestTwoSubscribersDoNotGetOneNumber(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "created")
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "unchanged")
	expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "number_taken")
	expect(t, f.putAll(sim(3, "ground-2", "777")+","+sim(4, "ground-3", "777")), http.StatusOK, `"created","version":1},{"outcome":"number_taken"`)
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/001010000000003", `{"msisdn":"555"}`), http.StatusConflict, "another subscriber has")
	expect(t, f.do(access.Admin, http.MethodDelete, "/v1/subscribers/"+testIMSI, ""), http.StatusOK, "updated")
	expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "created")
}

func TestOfTwoRacersOneGetsTheNumber(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.justBeforeAWrite(func() { expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "created") })
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "number_taken")
	if f.copies() != 1 {
		t.Errorf("%d subscribers", f.copies())
	}
}

func TestWithOneHomeDownTheOthersAreSearchedAndChanged(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-3", "555")), http.StatusOK, "created")
	f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
		if shard.Core() == 2 {
			return admin.ErrUnavailable
		}
		return nil
	})
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, `{"msisdn":"555","sqn":64}`), http.StatusOK, "updated")
	found := f.do(access.Reader, http.MethodGet, "/v1/subscribers?prefix=555", "")
	expect(t, found, http.StatusOK, testIMSI)
	expect(t, found, http.StatusOK, `"unreachable":["ground-2.0","ground-2.1"]`)
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers", ""), http.StatusServiceUnavailable, "ground-2")
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, `{"msisdn":"777"}`), http.StatusServiceUnavailable, "ground-2")
}
