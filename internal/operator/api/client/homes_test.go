package client

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

const pagesOfAHome, pageTakes = 3, 50 * time.Millisecond

// slowHomes gives each page one subscriber, whose plan names the page.
type slowHomes struct{}

func (slowHomes) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(pageTakes)
	cursor, err := strconv.Atoi(r.URL.Query().Get("cursor"))
	page := model.SubscriberPage{Subscribers: make([]model.Provisioned, 1), Next: uint32(cursor + 1), End: cursor+1 == pagesOfAHome}
	page.Subscribers[0].Plan = r.URL.RequestURI()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(model.Encode(&page)))}, err
}

func TestAScanReadsHomesSideBySideAndEachPageOnce(t *testing.T) {
	const homes = homesAtOnce + 2
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 1, homes, 0, 1
	c := clientOfLayout(t, layout)
	c.http.Transport = slowHomes{}
	synctest.Test(t, func(t *testing.T) {
		began, seen, pages := time.Now(), map[string]bool{}, 0
		must(t, c.Scan(t.Context(), func(page *model.SubscriberPage) error {
			seen[page.Subscribers[0].Plan] = true
			pages++
			return nil
		}))
		if took := time.Since(began); pages != homes*pagesOfAHome || len(seen) != pages || took > 2*pagesOfAHome*pageTakes {
			t.Errorf("%d pages, %d of them different, in %v", pages, len(seen), took)
		}
	})
}
