package admission

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/network/flight"
)

// These are of bug 95. A replica of that supply measures a budget of slowBudget.
const slowBudget = 900

var slowSupply = Supply{PacketsPerS: 50_000, Level: triage.NewCalls}

func (s *shard) queue(waited time.Duration) {
	supply := slowSupply
	supply.Queue, supply.Waited = waited, waited
	s.supply = func(int) Supply { return supply }
}

// filledSlowly returns a shard with a proved budget, which a storm has taken 4 s to reach.
func filledSlowly() (s *shard, settled []*caller) {
	s = newShard()
	s.queue(0)
	settled = s.dial(slowBudget/3, TickEvery)
	s.run(3 * time.Second)
	s.dial(slowBudget*3/2, 5*time.Second)
	s.run(5 * time.Second)
	return s, settled
}

func TestTheWholeOfALongSurgeGivesWayToTheSettledCalls(t *testing.T) {
	for waited, within := range map[time.Duration]time.Duration{80 * time.Millisecond: 2 * time.Second, 120 * time.Millisecond: 2 * TickEvery} {
		s, settled := filledSlowly()
		s.queue(waited)
		s.run(within)
		if neverRefused(settled) < len(settled) || s.calls() != slowBudget/2 {
			t.Errorf("behind a queue of %v, %d calls are left, %d of them settled", waited, s.calls(), neverRefused(settled))
		}
	}
}

func TestAQueueThatCostsPacketsDefersReservationsWhateverTheirCount(t *testing.T) {
	s := newShard()
	for _, c := range []struct {
		waited time.Duration
		want   Verdict
	}{{triage.Prompt / 2, Admitted}, {triage.Prompt, Deferred}, {0, Admitted}} {
		s.queue(c.waited)
		s.run(2 * strainLasts)
		if got := s.books[0].Admit(s.now, &Place{}, Reserving, anchor.Node(0)); got != c.want {
			t.Errorf("behind a queue of %v the verdict is %d, and should be %d", c.waited, got, c.want)
		}
	}
}

func TestTheSurvivorsOfADeathGiveTheirSlackToNoNewCall(t *testing.T) {
	s, _ := filledSlowly()
	s.gone = plane.Node(2)
	faster := slowSupply
	faster.PacketsPerS *= 2
	s.supply = func(int) Supply { return faster }
	s.run(6 * time.Second)
	if budget := s.books[0].budget; budget < 1190 || budget > 1210 {
		t.Errorf("the budget is %d, where two replicas could just carry 1,800", budget)
	}
}

func TestAReplicaThatHasRestartedKeepsToItsSiblingsBudget(t *testing.T) {
	s, _ := filledSlowly()
	s.supply = func(calls int) (supply Supply) {
		if calls >= slowBudget/4 { // or it has time to spare, and so no measure
			supply = slowSupply
		}
		return supply
	}
	s.dial(10*slowBudget, time.Second)
	s.run(2 * time.Second)
	s.books[0] = NewBook(plane.Node(0), replica{s, 0}, flight.New())
	for i := 0; i < len(s.callers); i += replicas {
		c := s.callers[i]
		c.place, c.speaksAt = Place{Session: c.place.Session}, s.now.Add(2*reportEvery)
	}
	for range time.Second / TickEvery {
		if s.run(TickEvery); s.calls() > slowBudget*105/100 {
			t.Fatalf("the shard has %d calls", s.calls())
		}
	}
	for _, c := range s.callers {
		c.speaksAt = mono.Never
	}
	s.run(2 * budgetLasts)
	for i, b := range s.books {
		if b.machine.provedAt != 0 {
			t.Errorf("replica %d still has a budget, long after the last call", i)
		}
	}
}

// Bug 3021. Each offered a budget that it had only taken over as if it had just reached it.
func TestReplicasThatRestartInTurnKeepNoBudgetAlive(t *testing.T) {
	s, _ := filledSlowly()
	supply := slowSupply
	s.supply = func(int) Supply { return supply }
	s.run(time.Second)
	supply.Level = 0
	kept := 0
	for _, c := range s.callers {
		if c.place.Held() && kept < slowBudget*2/3 {
			kept++
		} else {
			c.speaksAt = mono.Never
		}
	}
	for restarted := range replicas - 1 {
		s.run(budgetLasts * 2 / 5)
		s.books[restarted] = NewBook(plane.Node(restarted), replica{s, restarted}, flight.New())
		for i := restarted; i < len(s.callers); i += replicas {
			s.callers[i].place = Place{Session: s.callers[i].place.Session}
		}
	}
	s.run(6 * budgetLasts)
	for i, b := range s.books {
		if b.machine.provedAt != 0 {
			t.Errorf("replica %d still has a budget, a minute after the shortage", i)
		}
	}
}
