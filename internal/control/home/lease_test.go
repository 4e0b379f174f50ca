package home

import (
	"testing"
	"time"

	"baton/internal/protocol/peer"
)

// renewal returns the length of a renewal that is asked for now, which is zero if it is refused.
func (f *fixture) renewal() time.Duration {
	answer := f.renew(source, peer.Echo{Term: f.leader.term, At: f.now})
	if !answer.Renewed {
		return 0
	}
	return answer.Length
}

func TestNoRenewalIsLongerThanTheLogSays(t *testing.T) {
	f := newFixture(t)
	f.Feeds.longestLease = 0 // as in a log of the first release
	f.elect(2)
	for _, length := range []time.Duration{time.Minute, time.Hour} {
		was := f.Feeds.longestLease
		f.leader.WantLease(length)
		f.leader.Tick(f.now)
		f.require(f.renewal() == was, "a renewal of %v was given while the log says %v", f.renewal(), was)
		f.commit()
		f.require(f.renewal() == length, "a renewal of %v was given, not %v", f.renewal(), length)
	}
}

func TestALeaseOfTheFirstReleaseOutlastsTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.attach(source)
	f.Feeds.longestLease = 0
	f.elect(2)
	f.run(f.founding.Lease)
	f.require(!f.Feeds.holder(source).expired, "the session can be taken from a core that may still serve it")
	f.run(2 * time.Second)
	f.require(f.Feeds.holder(source).expired, "the lease never ends")
}

func TestALongLeaseOutlastsAChangeToAShortOne(t *testing.T) {
	for _, elections := range []uint64{0, 1} {
		f := newFixture(t)
		f.attach(source)
		f.leader.WantLease(time.Minute)
		f.run(time.Second, source)
		f.leader.WantLease(5 * time.Second)
		f.require(f.renewal() == 5*time.Second, "the short lease does not hold at once") // and this answer is lost
		f.run(10 * time.Second)
		if elections > 0 {
			f.State = f.reopened()
			f.elect(2)
		}
		f.run(50 * time.Second)
		f.require(!f.Feeds.holder(source).expired, "%d elections: the session can be taken under a lease of a minute", elections)
		f.run(12 * time.Second)
		f.require(f.Feeds.holder(source).expired && f.Feeds.longestLease == 5*time.Second, "%d elections: the long lease never ends", elections)
	}
}

func TestNoRenewalIsLongerThanAProposedLength(t *testing.T) {
	f := newFixture(t)
	f.leader.WantLease(time.Minute)
	f.run(time.Second)
	f.leader.WantLease(5 * time.Second)
	f.leader.Tick(f.now.Add(time.Minute))
	f.leader.WantLease(time.Minute)
	f.require(f.renewal() == 5*time.Second, "a renewal of %v would outlast what the log is about to say", f.renewal())
}
