package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"baton/internal/texts/text"
)

// Procedures meet in every order while either edge is taken over, again and again, and its gNBs keep their associations. No NAS COUNT
// is used twice, which the rig demands of every test. No packet comes twice, none is billed that did not arrive, and each
// UE is then reached within a second, with the session that it had. `-seeds 20000` plays it at length.
func TestProceduresThatCrossTakeovers(t *testing.T) { underChaos(t, crossingTakeovers) }

func crossingTakeovers(r *rig, random *rand.Rand) {
	r.unprovenFor = 500 * ms // a request or its answer is lost in each takeover, and those may come in a row
	cells := []*cell{r.a1, r.a2, r.b1}
	crowd := []*texter{r.texter(r.a1), r.texter(r.a1), r.texter(r.b1)}
	addresses := []netip.Addr{crowd[0].Address, crowd[1].Address, crowd[2].Address}
	for step := range 300 {
		switch p := crowd[random.IntN(len(crowd))]; random.IntN(40) {
		case 0, 1:
			[]*site{r.a, r.b}[random.IntN(2)].dieSoon(random)
		case 2:
			p.SendText(crowd[random.IntN(len(crowd))].number, fmt.Sprint(step), "", text.Terms{})
		case 3:
			if random.IntN(4) == 0 && p.Serving() {
				p.AskForSessionAgain()
			}
		case 4:
			if random.IntN(8) == 0 {
				r.announce(r.a, r.b, 0, 0, second)
			}
		default:
			r.act(random, p.phone, cells)
		}
		r.wait(time.Duration(random.IntN(8000)) * time.Microsecond)
	}
	r.requireRecovery(crowd, addresses)
	r.requireExactBills()
}

// requireRecovery follows chaos. Each UE must be reached at the address that it had, and have had no packet twice.
func (r *rig) requireRecovery(crowd []*texter, addresses []netip.Addr) {
	r.wait(16 * second) // the UEs and gNBs have lost each other at will, and only their timers mend that
	for i, p := range crowd {
		r.requireNothingTwice(p.phone)
		r.require(p.Address == addresses[i] && p.MMCause == 0, "it has lost its session: %v", p)
		r.sendUp(p.phone, false)
		r.Await(12*second, "it is served", p.Serving)
		r.wait(100 * ms)
		r.reach(p.phone, second)
	}
}

// dieSoon has the edge taken over after its next turn, which may have left the process only on N2.
func (s *site) dieSoon(random *rand.Rand) {
	if s.Edge == nil || s.afterTurn != nil {
		return
	}
	gap := []time.Duration{0, 5 * ms, 60 * ms, 200 * ms}[random.IntN(4)]
	s.lossy = random.IntN(2) == 0
	s.dying = s.lossy
	s.afterTurn = func() {
		s.afterTurn = nil
		s.kill()
		s.r.After(gap, func() { s.resume() })
	}
}

func (r *rig) requireNothingTwice(p *phone) {
	r.Helper()
	for _, d := range []direction{p.up, p.down} {
		seen := map[int]bool{}
		for _, a := range d.heard {
			r.require(!seen[a.number], "packet %d came twice", a.number)
			seen[a.number] = true
		}
	}
}
