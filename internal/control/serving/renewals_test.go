package serving

import (
	"testing"
	"time"

	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/peer"
)

// spec/lease.pml has the leader read its follower's clock before it asks. It may also read it while the answer is on its way.
func TestALeaseThatIsPassedOnEndsNoLaterThanTheLeaders(t *testing.T) {
	const ahead, delay = 7 * time.Hour, 40 * time.Millisecond // of the follower's clock, and of its request
	for _, readAfter := range []time.Duration{-time.Second, 0, time.Second} {
		leader, follower := newCore(t), newCore(t)
		askedAt := leader.now.Add(10 * time.Second)
		readAt := askedAt.Add(readAfter)
		leader.leases.AskedForRenewals(readAt, federationtest.Plane.Shard().Node(1), &peer.AskRenewals{Boot: 1, AskedAt: readAt.Add(ahead - delay)})
		leader.now = max(askedAt, readAt).Add(100 * time.Millisecond)
		leader.leases.Answer(leader.now, homeShard.Node(0), leader.renewal(askedAt))
		leader.wait(gatherAnswersFor)
		leader.sent = nil
		leader.leases.Tick(leader.now)

		follower.leases.TakeRenewals(leader.now.Add(ahead+5*time.Second), leader.sent[0].(*peer.Renewals))
		sooner := leader.leaseUntil.Add(ahead).Sub(follower.leaseUntil)
		follower.require(sooner == delay, "with its clock read after %v, it ends %v sooner", readAfter, sooner)
	}
}
