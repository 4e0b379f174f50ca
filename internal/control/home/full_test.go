package home

import (
	"strings"
	"testing"

	"baton/internal/protocol/admin"
)

func TestAFullAnchorIsReportedThoughOthersHaveRoom(t *testing.T) {
	s := newFixture(t)
	for second := s.Addresses.logged[1]; second.held < second.Size; {
		second.allocate()
		st := admin.NodeStatus{Counters: map[string]uint64{}}
		s.Addresses.WarnOfFullAnchors(&st, s.founding)
		warned := len(st.Warnings) == 1 && strings.Contains(st.Warnings[0].Text, "no address left at ground-2")
		if warned != (second.held == second.Size) {
			t.Errorf("with %d of %d held: %v", second.held, second.Size, st.Warnings)
		}
	}
}
