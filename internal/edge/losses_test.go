package edge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/edge/edgetest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Procedures lose their messages at any step, as associations end, edges restart and an edge loses its core. A minute after the last
// fault a packet reaches each UE that believes it has a session, though it sends nothing, and that UE has its plan's rate.
func TestUEsAreReachableAfterAnyLoss(t *testing.T) {
	underChaos(t, func(r *rig, random *rand.Rand) {
		cells := []*cell{r.a1, r.a2, r.b1}
		for _, c := range cells {
			r.served(c)
		}
		rates := []uint64{1e6, 5e6, 50e6}
		for _, rate := range rates {
			plan := admin.Plan{Name: fmt.Sprint("rate", rate), Service: session.Service{Voice: true, Data: true, RateBitsPerS: rate}}
			edgetest.Ask(r.World, home, admin.PutPlan{Plan: plan})
		}
		crowd, rateOf := r.provisioned(6, admin.Subscriber{}), map[*phone]uint64{}
		replan := func(p *phone) {
			rateOf[p] = rates[(slices.Index(rates, rateOf[p])+1+random.IntN(2))%len(rates)]
			r.change(p, admin.Change{Action: admin.SetPlan, Plan: fmt.Sprint("rate", rateOf[p])})
		}
		for _, p := range crowd {
			replan(r.switchOn(p, r.a1))
		}
		for range 3 {
			for range 150 {
				switch p := crowd[random.IntN(len(crowd))]; random.IntN(12) {
				case 0:
					r.lose(random, cells)
				case 1:
					replan(p)
				case 2:
					r.upsetRarely(random, p)
				default:
					r.act(random, p, cells)
				}
				r.wait(time.Duration(random.IntN(8000)) * time.Microsecond)
			}
			r.wait(time.Minute)
			for _, p := range crowd {
				if p.MMCause != 0 && !p.Registered() { // it has been told of a bar
					r.switchOn(p, r.a1)
				}
				r.require(p.Address.IsValid(), "it has no session: %v", p)
				r.reach(p, 8*second)
				r.awaitRate(p, rateOf[p])
			}
		}
	})
}

// upsetRarely bars a UE for a moment, or announces a move.
func (r *rig) upsetRarely(random *rand.Rand, p *phone) {
	switch random.IntN(12) {
	case 0, 1:
		r.change(p, admin.Change{Action: admin.Bar})
		r.wait(time.Duration(random.IntN(20)) * ms)
		r.change(p, admin.Change{Action: admin.Unbar})
	case 2:
		r.announce(r.a, r.b, 0, 0, 200*ms)
	case 3:
		r.announce(r.b, r.a, 0, 0, 200*ms)
	}
}

// lose causes a fault that ends within 15 s.
func (r *rig) lose(random *rand.Rand, cells []*cell) {
	c := cells[random.IntN(len(cells))]
	lasts := []time.Duration{0, 30 * ms, 200 * ms, 15 * second}[random.IntN(4)]
	sever := func(c *cell) {
		if c.link == 0 {
			return
		}
		c.link = 0
		r.After(lasts, c.connect)
	}
	switch random.IntN(5) {
	case 4:
		c.site.kill()
		c.site.resume()
	case 0:
		c.site.kill()
		c.site.start()
		for _, other := range cells {
			if other.site == c.site {
				sever(other)
			}
		}
	case 1:
		r.cutFromCore()
		r.After(lasts, func() { r.Drop = nil })
	default:
		sever(c)
	}
}
