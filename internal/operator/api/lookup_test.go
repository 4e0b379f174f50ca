package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestASearchAsksTheLastHomeWhileItAwaitsTheFirst(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	homes := f.topology.Homes
	lastAsked, asked := context.WithCancel(t.Context())
	defer asked()
	f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
		if shard == homes[len(homes)-1] {
			asked()
		}
		select {
		case <-lastAsked.Done():
			return nil
		case <-time.After(5 * time.Second):
			return admin.Refusal{Reason: "the homes are asked in turn"}
		}
	})
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers?prefix=555", ""), http.StatusOK, `"subscribers":[]`)
}

func TestPagesOfASearchHaveEachMatchOnce(t *testing.T) {
	const matches = 9
	f := newFixture(t, "ground-1.0.0")
	for i := range matches {
		expect(t, f.putAll(sim(i, fmt.Sprint("ground-", i%3+1), fmt.Sprint(5550+i))), http.StatusOK, "created")
	}
	for limit := 1; limit <= matches; limit++ {
		seen, rows := map[string]bool{}, 0
		for cursor, more := "", true; more; more = cursor != "" {
			path := fmt.Sprint("/v1/subscribers?prefix=555&limit=", limit)
			if cursor != "" {
				path += "&cursor=" + cursor
			}
			var page model.SubscriberList
			must(t, json.Unmarshal(f.do(access.Reader, http.MethodGet, path, "").Body.Bytes(), &page))
			for _, s := range page.Subscribers {
				seen[s.IMSI] = true
			}
			rows += len(page.Subscribers)
			cursor = page.Next
		}
		if rows != matches || len(seen) != matches {
			t.Errorf("in pages of %d: %d rows, of %d subscribers", limit, rows, len(seen))
		}
	}
}
