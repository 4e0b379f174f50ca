package api

import (
	"context"
	"net/http"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestAShardIsToldThatADrainIsItsLast(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var sent any
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		sent = request
		return nil
	})
	f.do(access.Admin, http.MethodPut, "/v1/cores/plane-1/drain", `{"on":false,"last":true}`)
	if sent != (admin.Drain{Last: true}) {
		t.Errorf("the shard is sent %+v", sent)
	}
}
