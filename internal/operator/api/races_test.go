package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// justBeforeAWrite runs a rival once, when a request has done all its looking.
func (f *fixture) justBeforeAWrite(rival func()) {
	var ran atomic.Bool
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if _, writes := request.(admin.Part); writes && ran.CompareAndSwap(false, true) {
			rival()
		}
		return nil
	})
}

func outcomesOf(t *testing.T, w *httptest.ResponseRecorder) string {
	t.Helper()
	var list resultList
	must(t, json.Unmarshal(w.Body.Bytes(), &list))
	var outcomes []string
	for _, r := range list.Results {
		outcomes = append(outcomes, r.Outcome)
	}
	return strings.Join(outcomes, " ")
}

func TestACreateThatIsCutOffAfterItsWriteLeavesNoSecondCopy(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var cut atomic.Bool
	f.justBeforeAWrite(func() {
		expect(t, f.put("ground-2"), http.StatusOK, "created")
		cut.Store(true)
	})
	race := *f.before.Load()
	f.setBefore(func(ctx context.Context, shard session.ShardID, request any) error {
		if cut.Load() && shard.Core() != 1 {
			return admin.ErrUnavailable
		}
		return race(ctx, shard, request)
	})
	if w := f.put("ground-1"); w.Code != http.StatusServiceUnavailable || f.copies() != 1 {
		t.Errorf("the answer is %d, and there are %d copies", w.Code, f.copies())
	}
}

func TestTheLoserOfARaceIsNeverSeen(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.justBeforeAWrite(func() { expect(t, f.put("ground-2"), http.StatusOK, "created") })
	race := *f.before.Load()
	f.setBefore(func(ctx context.Context, shard session.ShardID, request any) error {
		if f.copies() > 1 {
			t.Error("a top-up could reach a copy that is to be withdrawn")
		}
		return race(ctx, shard, request)
	})
	expect(t, f.put("ground-1"), http.StatusConflict, "another home")
}

func TestARestatedNumberIsNotPutBackAfterItWasPorted(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "created")
	f.justBeforeAWrite(func() {
		expect(t, f.putAll(sim(1, "ground-1", "777")), http.StatusOK, "updated")
		expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "created")
	})
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "number_taken")
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers/"+testIMSI, ""), http.StatusOK, `"msisdn":"777"`)
}

func TestRowsOfOneBatchCompeteInOrder(t *testing.T) {
	noPlan := strings.Replace(sim(1, "ground-1", "555"), "{", `{"plan":"gold",`, 1)
	for want, rows := range map[string][]string{
		"created unchanged other_home":      {sim(1, "ground-1", "5"), sim(1, "ground-1", "5"), sim(1, "ground-2", "5")},
		"no_plan created number_taken":      {noPlan, sim(2, "ground-2", "555"), sim(3, "ground-3", "555")},
		"no_plan created":                   {noPlan, sim(1, "ground-2", "555")},
		"created number_taken number_taken": {sim(1, "ground-1", "5"), sim(2, "ground-1", "5"), sim(3, "ground-1", "5")},
	} {
		f := newFixture(t, "ground-1.0.0")
		if got := outcomesOf(t, f.putAll(strings.Join(rows, ","))); got != want || f.copies() != 1 {
			t.Errorf("got %s and %d subscribers, want %s and one", got, f.copies(), want)
		}
	}
}

func TestARowThatRestatesANumberDoesNotWriteUnderAnotherRowsClaim(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "555")+","+sim(2, "ground-2", "6")), http.StatusOK, "created")
	var ran atomic.Bool
	var rival sync.WaitGroup
	rival.Add(1)
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		switch request.(type) {
		case admin.Claim:
			if ran.CompareAndSwap(false, true) {
				defer rival.Done()
				imsi := session.IMSI([]byte(testIMSI))
				f.mu.Lock()
				defer f.mu.Unlock()
				f.states[f.topology.HomeShard(1, imsi)].Provisioning.Put(&admin.Subscriber{IMSI: imsi, KeepKeys: true, Terms: admin.NoNumber})
			}
		case admin.CheckNumbers:
			rival.Wait()
		}
		return nil
	})
	if got := outcomesOf(t, f.putAll(sim(2, "ground-2", "555")+","+sim(1, "ground-1", "555"))); got != "updated number_taken" {
		t.Errorf("got %s", got)
	}
}

func TestEveryHomeLogsThatASubscriberWasAbsent(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var parts atomic.Int32
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if _, isPart := request.(admin.Part); isPart {
			parts.Add(1)
		}
		return nil
	})
	expect(t, f.send(t, "key", http.MethodPost, oneSubscriber+"/unbar", ""), http.StatusNotFound, "")
	if int(parts.Load()) != len(f.topology.Grounds) {
		t.Errorf("%d homes would stop an earlier attempt's part", parts.Load())
	}
}
