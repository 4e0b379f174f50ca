package api

import (
	"fmt"
	"net/http"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

func TestATopUpCountsOnceThoughItsSubscriberChangesHome(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	const one = "/v1/subscribers/" + testIMSI
	topUp := func(key, outcome string) {
		t.Helper()
		expect(t, f.do(access.Admin, http.MethodPost, one+"/top-ups", `{"bytes":100,"key":"`+key+`"}`), http.StatusOK, outcome)
	}
	var paid []string
	for _, home := range []string{"ground-1", "ground-2", "ground-3", "ground-1"} {
		expect(t, f.putAll(sim(1, home, "555")), http.StatusOK, "created")
		expect(t, f.do(access.Admin, http.MethodPut, one+"/balance", `{"bytes":5000}`), http.StatusOK, "updated")
		for _, key := range paid {
			topUp(key, "unchanged")
		}
		paid = append(paid, home+string(rune('a'+len(paid))))
		topUp(paid[len(paid)-1], "updated")
		expect(t, f.do(access.Reader, http.MethodGet, one, ""), http.StatusOK, `"balance_bytes":5100`)
		expect(t, f.do(access.Admin, http.MethodDelete, one, ""), http.StatusOK, "updated")
		expect(t, f.do(access.Reader, http.MethodGet, one, ""), http.StatusNotFound, "no home")
	}
}

func TestASubscribersNumbersGoOnAtItsNextHome(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	const one = "/v1/subscribers/" + testIMSI
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	expect(t, f.do(access.Admin, http.MethodPut, one, `{"sqn":640}`), http.StatusOK, "updated")
	expect(t, f.do(access.Admin, http.MethodDelete, one, ""), http.StatusOK, `"version":2`)
	expect(t, f.put("ground-2"), http.StatusOK, `"version":3`)
	expect(t, f.do(access.Reader, http.MethodGet, one, ""), http.StatusOK, `"sqn":640`)
}

func TestAFormerHomeResetsNoSQN(t *testing.T) {
	f, imsi := newFixture(t, "ground-1.0.0"), session.IMSI([]byte(testIMSI))
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	f.states[f.topology.HomeShard(1, imsi)].Provisioning.Put(&admin.Subscriber{IMSI: imsi, KeepKeys: true, SQN: aka.MaxSQN})
	createAt := func(home, sqn string) {
		t.Helper()
		expect(t, f.do(access.Admin, http.MethodDelete, oneSubscriber, ""), http.StatusOK, "updated")
		expect(t, f.put(home), http.StatusOK, "created")
		expect(t, f.do(access.Reader, http.MethodGet, oneSubscriber, ""), http.StatusOK, `"sqn":`+sqn)
	}
	createAt("ground-2", "0")
	expect(t, f.do(access.Admin, http.MethodPut, oneSubscriber, `{"sqn":640}`), http.StatusOK, "updated")
	for _, home := range []string{"ground-2", "ground-3", "ground-1"} {
		createAt(home, "640")
	}
}

func TestANewSIMHasVectorsWhateverSQNTheLastOneLeft(t *testing.T) {
	imsi := session.IMSI([]byte(testIMSI))
	for left, want := range map[uint64]uint64{aka.MaxSQN - 1: 0, aka.MaxSQN - 32: 0, aka.MaxSQN - 64: 0, 0xfffffffff000: 0xfffffffff000} {
		for _, home := range []string{"ground-1", "ground-2"} {
			f := newFixture(t, "ground-1.0.0")
			f.states[f.topology.HomeShard(1, imsi)].Provisioning.Put(&admin.Subscriber{IMSI: imsi, SQN: left})
			expect(t, f.do(access.Reader, http.MethodGet, oneSubscriber, ""), http.StatusOK, fmt.Sprint(`"sqn":`, left))
			expect(t, f.do(access.Admin, http.MethodDelete, oneSubscriber, ""), http.StatusOK, "updated")
			expect(t, f.put(home), http.StatusOK, "created")
			expect(t, f.do(access.Reader, http.MethodGet, oneSubscriber, ""), http.StatusOK, fmt.Sprint(`"sqn":`, want))
		}
	}
}
