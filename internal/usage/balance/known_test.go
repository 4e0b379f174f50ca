package balance

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
)

// Three bundles are sold, and each is used up under its own version. The first lasts longest, and all have expired when the counts come.
func TestCountsThatAreOvertakenAcrossTwoSalesLeaveNoDebt(t *testing.T) {
	const bytes = 1000
	left := func(order ...session.Version) int64 {
		var p Parts
		for i, expires := range []int64{3, 1, 2} {
			p.AddBundle(Bundle{Grant: Grant{Bytes: bytes, From: Moment{Version: session.Version(1 + i)}}, ExpiresUnix: expires})
		}
		for v := session.Version(4); v <= 6; v++ {
			p.ExpireBundle(Moment{Version: v})
		}
		for _, v := range order {
			p.Charge(bytes, Moment{Version: v})
		}
		return p.Sum()
	}
	if inOrder := left(1, 2, 3); inOrder != 0 {
		t.Fatalf("in order, they leave %d", inOrder)
	}
	var wrong error
	if overtaken := left(3, 2, 1); overtaken != 0 {
		wrong = fmt.Errorf("the latest first, they leave %d", overtaken)
	}
	known.Bug(t, 2054, wrong)
}
