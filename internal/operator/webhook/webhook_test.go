package webhook

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// site is one home with 600 notices, and their receiver.
type site struct {
	*Sender
	topology *federation.Topology
	first    uint64
	waiting  []model.Notice

	mu         sync.Mutex
	answer     func(id int) int
	posts      int
	retryAfter string
}

func newSite(t *testing.T, at level.Level, answer func(id int) int) *site {
	file := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
	file.Level = at
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	s := &site{topology: topology, answer: answer}
	s.Sender = &Sender{url: "http://receiver.invalid", client: &http.Client{Transport: s}}
	for id := range 600 {
		s.waiting = append(s.waiting, model.Notice{ID: fmt.Sprint(id)})
	}
	return s
}

func (s *site) Topology() *federation.Topology { return s.topology }

func (s *site) Notices(context.Context, session.ShardID) (model.Notices, error) {
	page := s.waiting[:min(len(s.waiting), admin.NoticesAtOnce)]
	return model.Notices{Notices: page, Next: model.NoticeCursor{Position: s.first + uint64(len(page))}}, nil
}

func (s *site) CommitNotices(_ context.Context, _ session.ShardID, cursor model.NoticeCursor) error {
	for _, position := range cursor.Again {
		s.waiting = append(s.waiting, s.waiting[position-s.first])
	}
	s.first, s.waiting = cursor.Position, s.waiting[cursor.Position-s.first:]
	return nil
}

func (s *site) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.posts++
	id, err := strconv.Atoi(r.Header.Get("Webhook-Id"))
	w := httptest.NewRecorder()
	w.Header().Set("Retry-After", s.retryAfter)
	w.WriteHeader(s.answer(id))
	return w.Result(), err
}

func (s *site) delivers(t *testing.T, want uint64, left int) {
	t.Helper()
	if sent, err := s.Deliver(t.Context(), s); sent != want || len(s.waiting) != left || (err != nil) != (left > 0) {
		t.Fatalf("it sent %d and left %d, not %d and %d: %v", sent, len(s.waiting), want, left, err)
	}
}

func failsBelow(limit, status int) func(int) int {
	return func(id int) int {
		if id < limit {
			return status
		}
		return http.StatusOK
	}
}

// Bug 933.
func TestNoticesThatAreNotTakenHoldUpNoOthersAndAreNotLost(t *testing.T) {
	for status, bad := range map[int]int{http.StatusNotFound: 300, http.StatusInternalServerError: 3} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, level.V5, failsBelow(bad, status))
			s.delivers(t, uint64(600-bad), bad)
			s.delivers(t, 0, bad)
			if status == http.StatusNotFound && s.posts != 600 {
				t.Errorf("it made %d posts", s.posts)
			}
			s.answer = failsBelow(0, 0)
			time.Sleep(refusalLasts)
			s.delivers(t, uint64(bad), 0)
		})
	}
}

// Bug 933.
func TestARateLimitOnlySlowsARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := rate.NewLimiter(100, 100)
		newSite(t, level.V5, func(int) int {
			if !limit.Allow() {
				return http.StatusTooManyRequests
			}
			return http.StatusOK
		}).delivers(t, 600, 0)
	})
}

func TestARoundSoonLeavesAReceiverThatIsDown(t *testing.T) {
	s := newSite(t, level.V5, failsBelow(600, http.StatusBadGateway))
	s.Drop = func(*model.Notice, error) error { return nil }
	s.delivers(t, 0, 600)
	if s.posts > mostFailures+postsAtOnce+1 {
		t.Errorf("it made %d posts", s.posts)
	}
}

func TestRefusedNoticesAreDroppedOnceTheyAreReported(t *testing.T) {
	s := newSite(t, level.V5, failsBelow(2, http.StatusNotFound))
	s.Drop = func(n *model.Notice, why error) error {
		if n.ID == "1" {
			return why
		}
		return nil
	}
	s.delivers(t, 598, 1)
}

// Bug 4255.
func TestALongRetryAfterOutlastsItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, header := range []func() string{
			func() string { return "300" },
			func() string { return time.Now().Add(5 * time.Minute).UTC().Format(http.TimeFormat) },
		} {
			s := newSite(t, level.Newest, failsBelow(600, http.StatusTooManyRequests))
			s.retryAfter = header()
			s.delivers(t, 0, 600)
			s.answer, s.posts = failsBelow(0, 0), 0
			time.Sleep(4 * time.Minute)
			if s.delivers(t, 0, 600); s.posts > 0 {
				t.Errorf("it made %d posts before %s", s.posts, s.retryAfter)
			}
			time.Sleep(time.Minute)
			s.delivers(t, 600, 0)
		}
	})
}
