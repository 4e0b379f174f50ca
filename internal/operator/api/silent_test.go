package api

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestRequestsForASilentHomeLeaveRoomForTheOthers(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "5")+","+sim(2, "ground-2", "6")), http.StatusOK, "created")
	back := make(chan struct{})
	f.setBefore(func(ctx context.Context, shard session.ShardID, _ any) error {
		if shard.Core() != 2 {
			return nil
		}
		select {
		case <-back:
			return nil
		case <-ctx.Done():
			return admin.ErrUnavailable
		}
	})
	atOnce := allowances[access.Reader].atOnce
	share, codes := atOnce/len(f.topology.Grounds), make(chan int, atOnce)
	var all sync.WaitGroup
	for range atOnce {
		all.Go(func() { codes <- f.do(access.Reader, http.MethodGet, "/v1/subscribers/001010000000002", "").Code })
	}
	for range atOnce - share {
		<-codes
	}
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers/"+testIMSI, ""), http.StatusOK, "ground-1")
	close(back)
	all.Wait()
	for range share {
		if code := <-codes; code != http.StatusOK {
			t.Errorf("a request within the share got %d, though its home came back", code)
		}
	}
}
