package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestAFilterThatIsNotUnderstoodWithdrawsNothing(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var asked atomic.Int32
	f.setBefore(func(context.Context, session.ShardID, any) error {
		asked.Add(1)
		return admin.ErrUnavailable
	})
	const moves = "/v1/cores/plane-1/moves"
	for _, c := range []struct{ path, body, want string }{
		{moves + "?cell=1", "", "to, opens, cells"},
		{moves + "?cells=", "", "cells is empty"},
		{moves + "?cells=1&cells=2", "", "twice"},
		{moves + "?to=ground-1;cells=1", "", "does not parse"},
		{moves + "?opens=0001-01-01T00:00:00Z", "", "1970"},
		{moves, `{"cells":[1]}`, "no body"},
		{"/v1/subscribers/" + testIMSI + "?dry_run=1", "", "dry_run"},
	} {
		expect(t, f.do(access.Admin, http.MethodDelete, c.path, c.body), http.StatusUnprocessableEntity, c.want)
	}
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers?prefx=1", ""), http.StatusUnprocessableEntity, "prefx")
	if asked.Load() != 0 {
		t.Errorf("%d calls reached a shard", asked.Load())
	}
	expect(t, f.do(access.Admin, http.MethodDelete, moves+"?cells=1,2", ""), http.StatusServiceUnavailable, "plane-1")
}
