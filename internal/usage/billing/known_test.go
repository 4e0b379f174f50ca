package billing

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
)

func TestACountIsBilledBehindAnyNumberOfLaterBranches(t *testing.T) {
	const bytes = 5000
	lateCount := func(later uint64) error {
		b := newBooks(1)
		for branch := range later {
			b.merge(branchOf(2+branch, 1), owner)
		}
		before := b.charged[2]
		b.merge(branchOf(1, bytes), owner)
		if charged := b.charged[2] - before; charged != bytes {
			return fmt.Errorf("%d bytes of %d are charged", charged, bytes)
		}
		return nil
	}
	if wrong := lateCount(session.MaxBranches - 1); wrong != nil {
		t.Fatalf("with room for its branch, %v", wrong)
	}
	known.Bug(t, 480, lateCount(session.MaxBranches))
}
