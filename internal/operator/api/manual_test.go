package api

import (
	"net/http"
	"testing"

	"baton/internal/operator/api/access"
)

func TestNoFieldIsTakenForSomethingElse(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	for _, step := range []struct {
		method, path, body string
		status             int
		want               string
	}{
		{http.MethodPut, oneSubscriber + "/balance", `{"bytes":500}`, http.StatusOK, "updated"},
		{http.MethodPost, oneSubscriber + "/top-ups", `{"bytes":1,"key":"a","if_version":0}`, http.StatusUnprocessableEntity, "if_version"},
		{http.MethodPost, "/v1/changes", `{"changes":[{"imsi":"` + testIMSI + `","action":"top_up","bytes":1,"key":"a","if_version":0}]}`, http.StatusUnprocessableEntity, "if_version"},
		{http.MethodGet, oneSubscriber, "", http.StatusOK, `"balance_bytes":500`},
		{http.MethodDelete, oneSubscriber + "/balance", "", http.StatusOK, "updated"},
		{http.MethodGet, oneSubscriber, "", http.StatusOK, `"balance_bytes":0`},
		{http.MethodPut, oneSubscriber, `{"msisdn":"+00123456"}`, http.StatusOK, "updated"},
		{http.MethodGet, oneSubscriber, "", http.StatusOK, `"msisdn":"123456"`},
		{http.MethodPut, "/v1/plans/p", `{"voice":true,"data":true,"rate_bits_per_s":1000000000001}`, http.StatusUnprocessableEntity, "rate_bits_per_s"},
		{http.MethodPatch, "/v1/plans/p", `{"rate_bits_per_s":18446744073709551615}`, http.StatusUnprocessableEntity, "rate_bits_per_s"},
	} {
		expect(t, f.do(access.Admin, step.method, step.path, step.body), step.status, step.want)
	}
}
