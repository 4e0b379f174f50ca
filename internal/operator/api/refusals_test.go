package api

import (
	"net/http"
	"strings"
	"testing"

	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestAHugeBadBodyGetsAShortRefusal(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	items := func(n int, item string) string { return `{"changes":[` + strings.Repeat(item+",", n-1) + item + "]}" }
	for body, want := range map[string]string{
		items(1_300_000, "{}"):                       "10000 items at most",
		items(admin.MaxBatch, `{"key":"{}"}`):        "the first 20 of 20000 faults",
		items(2_000_000, "0"):                        "10000 items at most",
		items(100_000, "0"):                          "the first 20 of",
		`{"` + strings.Repeat("x", 1<<20) + `":"x"}`: "unexpected property",
	} {
		got := f.do(access.Admin, http.MethodPost, "/v1/changes", body)
		if got.Code/100 != 4 || got.Body.Len() > 8<<10 || !strings.Contains(got.Body.String(), want) {
			t.Errorf("%.30s gave %d and %d bytes: %.300s", body, got.Code, got.Body.Len(), got.Body)
		}
	}
}

func TestAMoveMayHaveManyCellsAndOnlyTimesThatCanBeReadBack(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	move := func(cell, closes string) string {
		return `{"moves":[{"to":"ground-2","opens":"2027-01-01T00:00:00Z","closes":"` + closes + `","cells":[` + strings.Repeat(cell+",", 400_000) + `1]}]}`
	}
	const path = "/v1/cores/plane-1/moves"
	expect(t, f.do(access.Admin, http.MethodPost, path, move("1", "2027-01-02T00:00:00Z")), http.StatusConflict, "Announce is not part of this test")
	expect(t, f.do(access.Admin, http.MethodPost, path, move("-1", "2027-01-02T00:00:00Z")), http.StatusBadRequest, "at most")
	expect(t, f.do(access.Admin, http.MethodPost, path, move("1", "9999-12-31T23:00:00-05:00")), http.StatusUnprocessableEntity, "the years 1970 to 9999")
}
