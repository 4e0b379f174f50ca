package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"baton/internal/control/home"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

const oneSubscriber = "/v1/subscribers/" + testIMSI

func (f *fixture) putPrepaid(t *testing.T, at string) {
	t.Helper()
	expect(t, f.put(at), http.StatusOK, "created")
	expect(t, f.do(access.Admin, http.MethodPut, oneSubscriber+"/balance", `{"bytes":0}`), http.StatusOK, "updated")
}

func TestMoreTopUpsThanAMessageCarriesMoveWithTheirSubscriber(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	const batches, each = 4, admin.TopUpsAtOnce/2 + 1
	pay := func(want int) {
		for batch := range batches {
			changes := make(model.Changes, each)
			for i := range changes {
				changes[i].Change = admin.Change{IMSI: [15]byte([]byte(testIMSI)), Action: admin.TopUp, Bytes: 1, Key: fmt.Sprint(batch, "-", i)}
			}
			_, err := f.server.change(t.Context(), changes)
			must(t, err)
		}
		expect(t, f.do(access.Reader, http.MethodGet, oneSubscriber, ""), http.StatusOK, fmt.Sprintf(`"balance_bytes":%d,`, want))
	}
	f.putPrepaid(t, "ground-1")
	pay(batches * each)
	expect(t, f.do(access.Admin, http.MethodDelete, oneSubscriber, ""), http.StatusOK, "updated")
	f.putPrepaid(t, "ground-2")
	pay(0)
}

func TestATopUpMayHoldOnlyForOneVersion(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.putPrepaid(t, "ground-1")
	topUp := func(key string) *httptest.ResponseRecorder {
		return f.do(access.Admin, http.MethodPost, oneSubscriber+"/top-ups", `{"bytes":5,"if_version":2,"key":"`+key+`"}`)
	}
	expect(t, topUp("first"), http.StatusOK, "updated")
	expect(t, topUp("first"), http.StatusOK, "unchanged")
	expect(t, topUp("second"), http.StatusPreconditionFailed, "has not been made")
}

func TestAKeyThatIsNotTextIsRefused(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.putPrepaid(t, "ground-1")
	for _, key := range []string{"M\xfcller", `M\ud800ller`} {
		expect(t, f.do(access.Admin, http.MethodPost, oneSubscriber+"/top-ups", `{"bytes":5,"key":"`+key+`"}`), http.StatusUnprocessableEntity, "UTF-8")
	}
	expect(t, f.do(access.Admin, http.MethodPost, oneSubscriber+"/top-ups", `{"bytes":5,"key":"Müller"}`), http.StatusOK, "updated")
}

func TestARequestFromBeforeTheRestoreIsInDoubt(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.topology.Restore.StartsClosed = true
	for shard := range f.states {
		f.states[shard] = home.New(shard, f.topology, [32]byte{}, &stream.Set{})
		f.states[shard].Provisioning.Open(&admin.Open{}, time.Now().Add(-time.Minute).UnixMilli())
	}
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	for age, want := range map[string]int{"120000": http.StatusServiceUnavailable, "1000": http.StatusOK} {
		r, w := httptest.NewRequest(http.MethodPost, oneSubscriber+"/unbar", strings.NewReader("")), httptest.NewRecorder()
		r.Header = http.Header{"Authorization": {"Bearer " + f.tokens[access.Admin]}, model.RepeatHeader: {"a"}, model.AgeHeader: {age}}
		f.server.ServeHTTP(w, r)
		if expect(t, w, want, ""); want != http.StatusOK {
			plan := httptest.NewRequest(http.MethodPatch, "/v1/plans/gold", strings.NewReader(`{"data":true}`))
			plan.Header, w = r.Header, httptest.NewRecorder()
			plan.Header.Set("Content-Type", "application/json")
			f.server.ServeHTTP(w, plan)
			expect(t, w, want, "before the restore")
		}
	}
}

func TestATopUpIsNamedByItsSubscriberAndItsKey(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "5")+","+sim(2, "ground-2", "6")), http.StatusOK, "created")
	for home, path := range map[session.CoreID]string{1: oneSubscriber, 2: "/v1/subscribers/001010000000002"} {
		f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
			if shard.Core() != home {
				return admin.ErrUnavailable
			}
			return nil
		})
		expect(t, f.do(access.Admin, http.MethodPut, path+"/balance", `{"bytes":0}`), http.StatusOK, "updated")
		expect(t, f.do(access.Admin, http.MethodPost, path+"/top-ups", `{"bytes":5,"key":"payment"}`), http.StatusOK, "updated")
		expect(t, f.do(access.Admin, http.MethodPost, path+"/top-ups", `{"bytes":5,"key":"payment"}`), http.StatusOK, "unchanged")
		expect(t, f.do(access.Admin, http.MethodPost, path+"/top-ups", `{"bytes":6,"key":"payment"}`), http.StatusConflict, "amount")
		expect(t, f.do(access.Reader, http.MethodGet, path, ""), http.StatusOK, `"balance_bytes":5,`)
	}
}

// The limit of bug 154: a key that is used for many subscribers pays one at each shard, and no more.
func TestATopUpsKeyPaysOnceAtEachShard(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	paid := map[session.ShardID]int{}
	for n := range 24 {
		home, imsi := session.CoreID(1+n%2), fmt.Sprintf("00101%010d", n)
		path := "/v1/subscribers/" + imsi
		expect(t, f.do(access.Admin, http.MethodPut, path, fmt.Sprintf(`{"k":%q,"opc":%[1]q,"home":"ground-%d","balance_bytes":0}`, testKey, home)), http.StatusOK, "created")
		for range 2 {
			f.do(access.Admin, http.MethodPost, path+"/top-ups", `{"bytes":5,"key":"payment"}`)
		}
		var got model.SubscriberView
		must(t, json.Unmarshal(f.do(access.Reader, http.MethodGet, path, "").Body.Bytes(), &got))
		paid[f.topology.HomeShard(home, session.IMSI([]byte(imsi)))] += int(got.BalanceBytes)
	}
	for shard, bytes := range paid {
		if bytes != 5 {
			t.Errorf("the key has paid %d bytes at %v", bytes, shard)
		}
	}
}
