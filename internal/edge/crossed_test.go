package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// Bug 1478.
func TestAnEmergencyRequestThatCrossesHandoverCommandIsAnswered(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	for _, target := range []*cell{r.b1, r.a2} {
		for delay := time.Duration(0); delay < 30*ms; delay += ms {
			p := r.served(r.a1)
			r.a1.HandOver(p.UE, target.GNB, nr.Completes)
			r.wait(delay)
			r.Await(second, "it has a gNB", p.Serving)
			p.DialEmergency(r.a1.GNB)
			r.Await(2*second, fmt.Sprint("it has an emergency session, with a delay of ", delay), func() bool { return p.Serving() && p.Priority == 1 })
			p.Deregister(true)
		}
	}
}
