package api

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// Bug 1135.
func TestTheAuditLogListsOnlyABarThatWasSet(t *testing.T) {
	for _, c := range []struct {
		terms   admin.Terms
		outcome admin.Outcome
		listed  int
	}{{0, admin.Created, 1}, {0, admin.Updated, 0}, {admin.GivesBar | admin.ReplaceStanding, admin.Updated, 1}} {
		in := admin.Subscriber{Barred: true, Terms: c.terms}
		if got := appendStanding(nil, &in, c.outcome); len(got) != c.listed {
			t.Errorf("%+v lists %d", c, len(got))
		}
	}
}

// Bug 1461.
func TestARepeatedPUTWithReplaceKeepsALaterTopUp(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	const replace = `{"balance_bytes":12,"bar_and_balance":"replace"}`
	balanceIs := func(bytes string) {
		t.Helper()
		expect(t, f.do(access.Admin, http.MethodGet, oneSubscriber, ""), http.StatusOK, `"balance_bytes":`+bytes+",")
	}
	expect(t, f.do(access.Admin, http.MethodPut, oneSubscriber, replace), http.StatusOK, "updated")
	expect(t, f.do(access.Admin, http.MethodPut, oneSubscriber, replace), http.StatusOK, "unchanged")
	expect(t, f.do(access.Admin, http.MethodPost, oneSubscriber+"/top-ups", `{"bytes":5,"key":"later"}`), http.StatusOK, "updated")
	expect(t, f.do(access.Admin, http.MethodPut, oneSubscriber, replace), http.StatusPreconditionRequired, "Idempotency-Key")
	balanceIs("17")

	expect(t, f.putUnderNewKey(replace), http.StatusOK, "updated")
	balanceIs("12")
}

func (f *fixture) putUnderNewKey(body string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(http.MethodPut, oneSubscriber, strings.NewReader(body))
	r.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.tokens[access.Admin]}, model.RepeatHeader: {rand.Text()}}
	w := httptest.NewRecorder()
	f.server.ServeHTTP(w, r)
	return w
}
