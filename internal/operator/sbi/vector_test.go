package sbi

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestASUCIThatNamesAHomeWhichIsDownStillFindsItsOwn(t *testing.T) {
	s, homes := newServer(t)
	homes.down = 1
	_, p := s.vector(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), exampleSUCI(1), vectorRequest{ServingNetworkName: visited})
	if p != nil {
		t.Errorf("it is refused: %+v", p)
	}
}
