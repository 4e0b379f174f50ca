package sbi

import "testing"

func TestASUCIThatNamesAHomeWhichIsDownStillFindsItsOwn(t *testing.T) {
	s, homes := newServer(t)
	homes.down = 1
	_, p := s.vector(t.Context(), exampleSUCI(1), vectorRequest{ServingNetworkName: visited})
	if p != nil {
		t.Errorf("it is refused: %+v", p)
	}
}
