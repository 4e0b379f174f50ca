package api

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestACopyThatAnEarlierReleaseDoubledIsBarredToo(t *testing.T) {
	f, imsi := newFixture(t, "ground-1.0.0"), session.IMSI([]byte(testIMSI))
	var homes []session.ShardID
	for _, ground := range f.topology.Grounds[:2] {
		homes = append(homes, f.topology.HomeShard(ground, imsi))
		f.states[f.topology.HomeShard(ground, imsi)].Put(&admin.Subscriber{IMSI: imsi})
	}
	f.before = func(ctx context.Context, shard session.ShardID, _ any) error {
		if shard != homes[1] {
			return nil
		}
		select { // it is further away
		case <-ctx.Done():
			return admin.ErrUnavailable
		case <-time.After(time.Second):
			return nil
		}
	}
	expect(t, f.do(access.Admin, http.MethodPost, oneSubscriber+"/bar", ""), http.StatusOK, "updated")
	var wrong error
	for _, home := range homes {
		if !f.states[home].Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].Profile.Barred {
			wrong = errors.New("one copy is not barred")
		}
	}
	known.Bug(t, 150, wrong)
}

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
