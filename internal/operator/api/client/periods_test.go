package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/operator/api/model"
)

// Bug 1130.
func TestAPeriodsHoldersAreFoundAtANodeOfLevel4(t *testing.T) {
	second := func(s int64) time.Time { return time.Unix(1e9+s, 0).UTC() }
	held := func(imsi string, from, until int64) model.Assignment {
		return model.Assignment{IMSI: imsi, Session: imsi, From: second(from), Until: second(until)}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query, list := r.URL.Query(), []model.Assignment{held("3", 70, 80), held("2", 10, 20), held("1", -10, 5)}
		if at, err := time.Parse(time.RFC3339, query.Get("at")); err == nil {
			list = slices.DeleteFunc(list, func(a model.Assignment) bool { return at.Before(a.From) || at.After(a.Until) })
		}
		switch {
		case query.Has("at_until"):
			http.Error(w, `{"detail":"at_until is unknown"}`, http.StatusUnprocessableEntity)
		case len(list) == 0:
			http.Error(w, `{"detail":"nobody"}`, http.StatusNotFound)
		case query.Has("imsi"):
			must(t, json.NewEncoder(w).Encode(model.History{IMSI: query.Get("imsi")}))
		default:
			must(t, json.NewEncoder(w).Encode(model.Assignments{Assignments: list}))
		}
	}))
	defer server.Close()
	c := clientOf(t, server.Listener.Addr().String())
	file := c.Topology().Clone()
	file.Level = level.V4
	old, err := federation.New(file)
	must(t, err)
	c.SetTopology(old)
	for start, want := range map[int64]string{-60: "1 <nil>", 0: "both 1 and 2", 60: "3 <nil>", 120: "nobody"} {
		query := url.Values{"address": {"100.64.0.1"}, "at": {second(start).Format(time.RFC3339)}, "at_until": {second(start + 60).Format(time.RFC3339)}}
		history, err := c.History(t.Context(), query)
		if got := fmt.Sprintln(history.IMSI, err); !strings.Contains(got, want) {
			t.Errorf("the minute from %d gives %s", start, got)
		}
	}
}
