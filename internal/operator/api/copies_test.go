package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestABarReachesASecondCopyButNoSuccessor(t *testing.T) {
	imsi := session.IMSI([]byte(testIMSI))
	for what, c := range map[string]struct {
		terms         admin.Terms
		fails, barred bool
	}{
		"a copy that 0.4.0 left":         {barred: true},
		"one whose home takes no write":  {fails: true},
		"one that has since moved there": {terms: admin.Moved},
	} {
		f := newFixture(t, "ground-1.0.0")
		near, far := f.topology.HomeShard(1, imsi), f.topology.HomeShard(2, imsi)
		f.states[near].Put(&admin.Subscriber{IMSI: imsi})
		f.states[far].SetClock(time.Second)
		f.states[far].Put(&admin.Subscriber{IMSI: imsi, Terms: c.terms})
		f.before = func(ctx context.Context, shard session.ShardID, request any) error {
			if shard == far {
				time.Sleep(300 * time.Millisecond)
			}
			if _, writes := request.(admin.Part); writes && shard == far && c.fails {
				return admin.ErrUnavailable
			}
			return ctx.Err()
		}
		synctest.Test(t, func(t *testing.T) {
			_, err := f.server.change(t.Context(), model.Changes{{Change: admin.Change{IMSI: imsi, Action: admin.Bar}}})
			barred := f.states[far].Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].Profile.Barred
			if barred != c.barred || (err != nil) != c.fails {
				t.Errorf("%s: barred is %t, and the error %v", what, barred, err)
			}
		})
	}
}
