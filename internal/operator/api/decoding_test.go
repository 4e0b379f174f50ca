package api

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"baton/internal/operator/api/access"
)

func TestALargeBodyWaitsItsTurnToBeDecodedAndASmallOneDoesNot(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	places := f.server.decoders
	for range cap(places) {
		places <- struct{}{}
	}
	padding := strings.Repeat(" ", smallBodyBytes)
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		expect(t, f.do(access.Admin, http.MethodPost, "/v1/changes", `{"changes":[]}`+padding), http.StatusOK, "results")
		expect(t, f.do(access.Admin, http.MethodPost, "/v1/changes", `{"changes":1}`+padding), http.StatusUnprocessableEntity, "changes")
	}()
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	select {
	case <-answered:
		t.Fatal("it was decoded with no place")
	case <-time.After(100 * time.Millisecond):
	}
	<-places
	<-answered
	if len(places) != cap(places)-1 {
		t.Error("it has kept its place")
	}
}
