package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"baton/internal/model/session"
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

// electing is a shard that elects a new leader after its first count.
type electing struct {
	Node
	term uint64
	got  []admin.LeaderTime
}

func (e *electing) Call(_ context.Context, _ session.ShardID, request any) (any, error) {
	once, changes := request.(admin.Once)
	if !changes {
		e.term++
		return admin.OperationCount{Clock: admin.LeaderTime{Term: e.term}}, nil
	}
	e.got = append(e.got, once.Deadline)
	if once.Deadline.Term < 2 {
		return admin.InDoubt{NewLeader: true}, nil
	}
	return admin.Done{OK: true}, nil
}

func TestAChangeGoesToANewLeaderWithADeadlineNoLaterThanItsCallersPatience(t *testing.T) {
	shard := &electing{}
	ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), deadlineKey{}, time.Now().Add(time.Hour)), time.Minute)
	defer cancel()
	answer, err := newOnceOnly(shard).Call(ctx, 1, admin.Drain{})
	if err != nil || answer != (admin.Done{OK: true}) || len(shard.got) != 2 {
		t.Fatalf("after %v it ended in %v, %v", shard.got, answer, err)
	}
	if left := shard.got[1].At.Sub(0); left > time.Minute || left < 30*time.Second {
		t.Errorf("the new leader is given %v", left)
	}
}

func TestARepeatFromBeforeARestoreIsKnownWhateverThisMachinesClockSays(t *testing.T) {
	now := time.Now()
	for _, shardAhead := range []time.Duration{-time.Hour, 0, time.Hour} {
		shard := &admin.Surveyed{UnixMs: now.Add(shardAhead).UnixMilli(), RestoredUnixMs: now.Add(shardAhead - time.Minute).UnixMilli()}
		before, after := repeat{firstSent: now.Add(-61 * time.Second)}, repeat{firstSent: now.Add(-59 * time.Second)}
		if !before.precedesRestore(now, shard) || after.precedesRestore(now, shard) {
			t.Errorf("it is misjudged when the shard's time is %v ahead", shardAhead)
		}
	}
}
