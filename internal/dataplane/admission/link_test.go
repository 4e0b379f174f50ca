package admission

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

// settledShard has so many calls at each replica, none of them young.
func settledShard(calls int) *shard {
	s := newShard()
	s.dial(replicas*calls, TickEvery)
	s.run(2 * youngFor)
	return s
}

// Bug 924. The queue drains whenever the download yields, and two replicas carry nothing but calls.
func TestDataAtOneReplicaIsRoomForTheCallsOfAll(t *testing.T) {
	s := settledShard(10)
	s.passes = func(replica int, sent float64) session.Passage {
		if replica == 0 {
			sent += 100
		}
		return session.Passage{Queue: session.FullQueue, Drains: true, BytesPerS: 0.9 * sent * callBytesPerS}
	}
	s.run(4 * reportTakes)
	early := s.decisions(flight.Thinned)
	s.run(10 * time.Second)
	if neverRefused(s.callers) < len(s.callers) || s.decisions(flight.Thinned) > early {
		t.Errorf("%d calls were kept, and %d thinned", neverRefused(s.callers), s.decisions(flight.Thinned)-early)
	}
}

// Bug 925.
func TestThinningThatCuresNothingEndsAndLeavesNoLimit(t *testing.T) {
	for _, loss := range []float64{0.02, 0.05, 0.25} {
		s := settledShard(30)
		s.passes = func(_ int, sent float64) session.Passage {
			return session.Passage{Queue: session.FullQueue, BytesPerS: (1 - loss) * sent * callBytesPerS}
		}
		s.run(2 * time.Second)
		tried := s.decisions(flight.Thinned)
		s.dial(30, time.Second)
		s.run(10 * time.Second)
		thinned := slices.ContainsFunc(s.callers, func(c *caller) bool { return c.place.Thinned() })
		if neverRefused(s.callers) < len(s.callers) || thinned || s.decisions(flight.Thinned) > tried {
			t.Errorf("with a loss of %v, %d calls were kept, and %d thinned after the trial", loss, neverRefused(s.callers), s.decisions(flight.Thinned)-tried)
		}
	}
}

func TestDeferredReservationsDoNotAllReturnAtOnce(t *testing.T) {
	s := settledShard(300)
	book, waiting := s.books[0], make([]Place, 300)
	ask := func() (admitted int) {
		for i := range waiting {
			if book.Admit(s.now, &waiting[i], Reserving, anchor.Node(0)) == Admitted {
				admitted++
			}
		}
		return admitted
	}
	s.room = func(int) int { return 290 }
	s.run(100 * time.Millisecond)
	ask()
	s.room = func(int) int { return Unlimited }
	s.run(2 * cautiousFor)
	if admitted := ask(); admitted != 1 {
		t.Errorf("%d were admitted in one instant", admitted)
	}
	if book.Admit(s.now, &Place{}, Reserving, anchor.Node(0)) != Admitted {
		t.Error("a new reservation waits too")
	}
}

// Bug 928.
func TestLargeCallsThatComeTogetherKeepToAStatedRate(t *testing.T) {
	const g711Bytes, fit = 200, 151 // in 65% of 20 Mbit/s
	s, capacity := newShard(), federation.Capacity{FeederMbit: 20}
	s.supply = func(int) Supply { return Supply{Capacity: capacity} }
	s.run(time.Second)
	for _, c := range s.dial(2*fit, TickEvery) {
		c.bytes = g711Bytes
	}
	s.run(300 * time.Millisecond)
	admitted := s.calls()
	if admitted < fit-replicas || admitted > fit+replicas {
		t.Errorf("it has %d calls", admitted)
	}
	capacity.FeederMbit /= 2
	s.run(5 * time.Second)
	if s.calls() != admitted {
		t.Errorf("a lower limit has left %d calls of %d", s.calls(), admitted)
	}
}

// At a failover, a replica's calls count twice until its last report has lapsed.
func TestSettledCallsBeyondAStatedRateTakeNoNewCallsPlace(t *testing.T) {
	s := newShard()
	s.supply = func(int) Supply { return Supply{Capacity: federation.Capacity{FeederMbit: 2}} } // a budget of 34
	s.run(time.Second)
	s.dial(30, TickEvery)
	s.run(visitEvery)
	for range 10 {
		s.books[0].Admit(s.now, &Place{}, Settled, anchor.Node(0))
	}
	s.run(visitEvery)
	if neverRefused(s.callers) < len(s.callers) {
		t.Errorf("only %d were kept", neverRefused(s.callers))
	}
}

// floodedShard has 100 calls at each replica, of which 70 are young, behind links with a long queue and room for 50.
// Only those replicas have the queue for which queued says so.
func floodedShard(queued func(replica int) bool) *shard {
	s := settledShard(30)
	s.dial(replicas*70, TickEvery)
	s.passes = func(replica int, _ float64) session.Passage {
		if !queued(replica) {
			return session.Passage{}
		}
		return session.Passage{Queue: session.LongQueue, BytesPerS: 50 * callBytesPerS}
	}
	return s
}

// Bug 1321.
func TestThinnedCallsLeaveALongQueueRoomToDrain(t *testing.T) {
	s := floodedShard(func(int) bool { return true })
	s.run(round - 100*time.Millisecond)
	l := s.books[0].linkTo(anchor)
	if sent := float64(l.load.Calls) - (1-thinnedShare)*float64(l.thinned); sent > drainsAt*l.room {
		t.Errorf("the calls send as much as %.0f whole ones, into room for %.0f", sent, l.room)
	}
}

// Bug 1321.
func TestCallsStayThinnedWhileOnlyTheirOwnReplicasQueueIsLeft(t *testing.T) {
	shared := true
	s := floodedShard(func(replica int) bool { return shared || replica == 0 })
	s.run(200 * time.Millisecond)
	shared = false
	s.run(200 * time.Millisecond)
	if s.books[0].linkTo(anchor).thinned == 0 || s.books[1].linkTo(anchor).thinned != 0 {
		t.Error("the thinning does not follow each replica's queue")
	}
}

// thinTo gives each replica's link room for so many calls. It has a long queue, which stands until they send less.
func (s *shard) thinTo(room ...float64) {
	s.passes = func(replica int, sent float64) session.Passage {
		if s.books[replica].linkTo(anchor).limit != Unlimited && sent < room[replica] {
			return session.Passage{}
		}
		return session.Passage{Queue: session.LongQueue, Drains: sent < room[replica], BytesPerS: room[replica] * callBytesPerS}
	}
}

// Bug 1323.
func TestASiblingsProofLetsOlderCallsBeThinned(t *testing.T) {
	s := settledShard(100)
	s.dial(replicas*10, TickEvery)
	s.thinTo(99, 108, 108)
	s.run(3 * time.Second)
	if calls := s.books[0].load.Calls; calls > 99 {
		t.Errorf("a replica has %d calls, and room for 99", calls)
	}
}

// Bug 1323.
func TestCallsThatHaveSinceFittedDisproveALinksLastRoom(t *testing.T) {
	s := settledShard(20)
	s.dial(replicas*80, TickEvery)
	s.thinTo(50, 50, 50)
	s.run(provedAfter - 100*time.Millisecond)
	s.passes = nil
	s.run(2 * fitsAfter)
	s.passes = func(int, float64) session.Passage { return session.Passage{Queue: session.FaintQueue} }
	s.run(4 * reportTakes)
	if thinned := s.books[0].linkTo(anchor).thinned; thinned > 10 {
		t.Errorf("a faint queue has thinned %d calls of 100", thinned)
	}
}

// Bug 1501. Another shard's download takes the link and yields by turns.
func TestALinkThatDeliversAllOfItsCallsWhileItDrainsEndsNone(t *testing.T) {
	s := settledShard(100)
	s.passes = func(_ int, sent float64) session.Passage {
		if sent < 100 {
			return session.Passage{Queue: session.FullQueue, Drains: true, BytesPerS: 108 * callBytesPerS}
		}
		return session.Passage{Queue: session.FullQueue, BytesPerS: 50 * callBytesPerS}
	}
	s.run(5 * time.Second)
	if neverRefused(s.callers) < len(s.callers) {
		t.Errorf("only %d were kept", neverRefused(s.callers))
	}
}

// Bug 3002. One replica of the anchor is slow, and the way to another has a queue for a moment, as in any storm.
func TestAQueueThatWasSharedOnlyForAMomentEndsNoCall(t *testing.T) {
	s := settledShard(30)
	s.dial(replicas*70, TickEvery)
	passedAt := s.now.Add(100 * time.Millisecond)
	s.passes = func(replica int, sent float64) session.Passage {
		if replica == 0 || replica == 1 && s.now < passedAt {
			return session.Passage{Queue: session.LongQueue, Drains: sent < 50, BytesPerS: 50 * callBytesPerS}
		}
		return session.Passage{}
	}
	s.run(2 * time.Second)
	s.dial(replicas*20, time.Second)
	s.run(3 * time.Second)
	if neverRefused(s.callers) < len(s.callers) {
		t.Errorf("only %d calls of %d were kept", neverRefused(s.callers), len(s.callers))
	}
}
