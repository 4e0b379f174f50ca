package edge_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// stormOfHandovers has a gNB ask for a crowd's in the first 3 s of a window of 10, and returns how many end in each second.
func (r *rig) stormOfHandovers(crowd []*phone, behind bool) (perSecond []int) {
	r.announce(r.a, r.b, 7, 2*second, 10*second)
	r.wait(2 * second)
	for i, p := range crowd {
		r.After(3*second*time.Duration(i)/time.Duration(len(crowd)), func() {
			if behind {
				r.a.Behind(r.Now())
			}
			r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
		})
	}
	for before := 0; before < len(crowd); {
		r.wait(second)
		moved := int(r.b.count(edge.HandoversIn))
		perSecond, before = append(perSecond, moved-before), moved
		r.require(len(perSecond) <= 10 && r.a.count(edge.HandoversFailed) == 0, "they have moved %v", perSecond)
	}
	return perSecond
}

func (r *rig) connected(n int) []*phone {
	crowd := r.provisioned(n, admin.Subscriber{})
	for _, p := range crowd {
		p.Patch = 7
		p.SwitchOn(r.a1.GNB)
	}
	r.wait(second)
	return crowd
}

func TestAnEdgeThatIsBehindSpreadsAStormsHandoversOverTheirShareOfTheWindow(t *testing.T) {
	play(t, []story{
		{"all are connected", func(r *rig) {
			moved := r.stormOfHandovers(r.connected(420), true)
			r.require(len(moved) <= 8 && slices.Max(moved) < 420/5, "they have moved %v", moved)
		}},
		{"the idle ones keep their share", func(r *rig) {
			r.sleepers(300, 7)
			moved := r.stormOfHandovers(r.connected(100), true)
			r.require(len(moved) <= 5, "they have moved %v", moved)
		}},
		{"none waits at an edge that keeps up", func(r *rig) {
			moved := r.stormOfHandovers(r.connected(90), false)
			r.require(moved[0]+moved[1]+moved[2] >= 87, "they have moved %v", moved)
		}},
	}, federation.Access{}, nil)
}
