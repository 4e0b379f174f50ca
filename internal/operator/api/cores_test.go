package api

import (
	"context"
	"net/http"
	"testing"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// Bug 3422. A replica of 0.7.0 would begin the drain that its siblings end.
func TestNoDrainIsTheLastBelowLevel6(t *testing.T) {
	for _, l := range []level.Level{level.V5, level.V6} {
		f := newFixture(t, "ground-1.0.0")
		f.topology.Level = l
		var sent any
		f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
			sent = request
			return nil
		})
		f.do(access.Admin, http.MethodPut, "/v1/cores/plane-1/drain", `{"on":false,"last":true}`)
		if want := (admin.Drain{Last: l == level.V6}); sent != want {
			t.Errorf("at level %d the shard is sent %+v", l, sent)
		}
	}
}
