package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestAnIMSILivesAtOneHome(t *testing.T) {
	for _, home := range []string{"ground-1", "ground-2"} { // at least one is not the default
		f := newFixture(t, "ground-1.0.0")
		expect(t, f.put(home), http.StatusOK, "created")
		expect(t, f.put(""), http.StatusOK, "unchanged")
		expect(t, f.put("ground-3"), http.StatusConflict, "another home")
		expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers/"+testIMSI, ""), http.StatusOK, `"home":"`+home)
		if f.copies() != 1 {
			t.Errorf("%d copies", f.copies())
		}
	}
}

func TestRacingCreatesLeaveNoSecondCopy(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var bothHaveLooked, done sync.WaitGroup
	var writes atomic.Int32
	bothHaveLooked.Add(2)
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if part, _ := request.(admin.Part); len(part.Put.Subscribers) > 0 && writes.Add(1) <= 2 {
			bothHaveLooked.Done()
			bothHaveLooked.Wait()
		}
		return nil
	})
	created := make(chan bool, 2)
	for _, home := range []string{"ground-1", "ground-2"} {
		done.Go(func() {
			if f.put(home).Code == http.StatusOK {
				created <- true
			}
		})
	}
	done.Wait()
	if f.copies() != 1 || len(created) != 1 {
		t.Errorf("%d copies after %d successes", f.copies(), len(created))
	}
}

func TestASilentHomeHoldsUpNobodyElsesBar(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.put("ground-2"), http.StatusOK, "created")
	f.setBefore(func(ctx context.Context, shard session.ShardID, _ any) error {
		if shard.Core() == 2 {
			return nil
		}
		<-ctx.Done()
		if ctx.Err() == context.DeadlineExceeded {
			t.Error("the request waited for a home that did not matter")
		}
		return admin.ErrUnavailable
	})
	expect(t, f.do(access.Admin, http.MethodPost, "/v1/subscribers/"+testIMSI+"/bar", ""), http.StatusOK, "updated")
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers/"+testIMSI, ""), http.StatusOK, testIMSI)
}

func TestNothingIsGuessedWhileAHomeIsSilent(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
		if shard.Core() == 3 {
			return admin.ErrUnavailable
		}
		return nil
	})
	expect(t, f.put("ground-1"), http.StatusServiceUnavailable, "ground-3")
	expect(t, f.do(access.Admin, http.MethodPost, "/v1/subscribers/"+testIMSI+"/bar", ""), http.StatusServiceUnavailable, "ground-3")
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers/"+testIMSI, ""), http.StatusServiceUnavailable, "ground-3")
	if f.copies() != 0 {
		t.Error("a subscriber was created that ground-3 may already have")
	}
}

func TestBadInputIsRefusedByNameAndWritesNothing(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	keys := `"k":"` + testKey + `","opc":"` + testKey + `"`
	one := "/v1/subscribers/" + testIMSI
	for _, c := range []struct{ method, path, body, want string }{
		{http.MethodPut, "/v1/subscribers/310150000000001", "{" + keys + "}", "must be MCC 001, MNC 01"},
		{http.MethodPut, "/v1/subscribers/3.1E+14", "{" + keys + "}", "digits only"},
		{http.MethodPut, one, "{" + keys + `,"op":"` + testKey + `"}`, "both op and opc"},
		{http.MethodPut, one, `{"k":"` + testKey + `"}`, "neither op nor opc"},
		{http.MethodPut, one, "{" + keys + `,"home":"plane-1"}`, "not a ground core"},
		{http.MethodPut, one, "{" + keys + `,"pln":"gold"}`, "unexpected property"},
		{http.MethodPost, "/v1/subscribers", `{"subscribers":[{"imsi":"` + testIMSI + `",` + keys + `},{"imsi":"1"}]}`, "item 1"},
		{http.MethodPost, one + "/top-ups", `{"bytes":5,"key":""}`, "needs a key"},
		{http.MethodPost, one + "/top-ups", `{"bytes":-5,"key":"a"}`, "bytes"},
		{http.MethodPost, "/v1/changes", `{"changes":[{"imsi":"` + testIMSI + `","action":"set_balance"}]}`, "needs bytes"},
		{http.MethodPut, one + "/address", `{"address":"::1"}`, "not an IPv4 address"},
		{http.MethodPut, "/v1/plans/=1+1", `{"voice":true,"data":true}`, "must begin with a letter"},
		{http.MethodPut, "/v1/ledgers/ground-1.0/cursor", `{}`, "position"},
		{http.MethodPost, "/v1/compact/subscribers", "\x07", "format 7"},
	} {
		expect(t, f.do(access.Admin, c.method, c.path, c.body), http.StatusUnprocessableEntity, c.want)
	}
	if f.copies() != 0 {
		t.Errorf("%d subscribers were written", f.copies())
	}
}
