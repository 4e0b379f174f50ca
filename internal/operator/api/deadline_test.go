package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestAChangeThatWaitedAtAPausedNodeIsNotMade(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	const one = "/v1/subscribers/" + testIMSI
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	expect(t, f.do(access.Admin, http.MethodPost, one+"/bar", ""), http.StatusOK, "updated")
	f.server.pulse.beat(time.Now().Add(-30 * time.Second))
	expect(t, f.do(access.Admin, http.MethodPost, one+"/unbar", ""), http.StatusServiceUnavailable, "in time")
	f.server.pulse.beat(time.Now())
	expect(t, f.do(access.Admin, http.MethodPost, one+"/unbar", ""), http.StatusServiceUnavailable, "in time")
	expect(t, f.do(access.Reader, http.MethodGet, one, ""), http.StatusOK, `"barred":true`)
}

func TestAPauseIsForgottenOnceItsBacklogIsRead(t *testing.T) {
	var p pulse
	paused := time.Now()
	now := paused.Add(time.Minute)
	p.beat(paused)
	for end := now.Add(backlogTime); now.Before(end); now = now.Add(pulseEvery) {
		if p.beat(now); p.arrival(now) != paused {
			t.Fatalf("%v before the backlog's end, a request counts as new", end.Sub(now))
		}
	}
	if p.beat(now); p.arrival(now) != now {
		t.Errorf("a request counts as %v old", now.Sub(p.arrival(now)))
	}
}

func TestAChangeBearsItsDeadlineByItsShardsClock(t *testing.T) {
	shard := &forgetful{}
	ctx := context.WithValue(t.Context(), deadlineKey{}, time.Now().Add(time.Hour))
	_, err := newOnceOnly(shard).Call(ctx, 1, admin.Drain{})
	if left := time.Duration(shard.got.DeadlineUnixMs-1000) * time.Millisecond; left > time.Hour || left < 59*time.Minute {
		t.Errorf("%+v ended in %v", shard.got, err)
	}
}
