package home

import (
	"testing"
	"time"

	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestASilentAnchorGetsNoNewSession(t *testing.T) {
	f := newFixture(t)
	anchorNow := func() any {
		l := f.attach(source)
		f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
		return f.founding.AnchorOf(l.address)
	}
	f.run(2*time.Second, source, otherGround)
	f.require(anchorNow() == otherGround, "the source's usual anchor is not the other ground core")
	f.run(2*time.Second, source)
	f.require(f.reopened().Addresses.silent[otherGround], "a snapshot forgets the silence")
	f.require(anchorNow() == self, "an attach keeps an address at a silent anchor")
	f.run(time.Second, source, otherGround)
	f.require(f.Addresses.poolFor(f.sub(), source) == f.Addresses.logged[1], "an anchor that is back gets no sessions")
}

func TestSessionsOfAnOwnerThatStaysAwayAreParkedAndThenFreed(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	f.Mobility.Request(f.resume(l, l.epoch, target), 0) // by a phone that has since gone
	f.run(reclaimAfter)
	f.require(l.owner == source, "it was taken before the link could come back")
	f.run(time.Minute)
	f.require(l.owner == 0, "it is at %v", l.owner)
	f.run(34 * time.Minute)
	f.require(f.sessions.Len() == 1, "it has ended while the phone may keep its address")
	f.run(3 * time.Minute)
	f.require(f.sessions.Len() == 0 && f.sessions.parked == 0, "it is held for ever")
}

func TestADeletedSubscribersSessionIsParkedWhenItsOwnersLeaseEnds(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
	f.run(f.founding.Lease + 2*time.Second)
	f.require(l.owner == 0, "it is at %v", l.owner)
}

func TestReclaimingLeavesASessionWithATargetThatMayServeIt(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	f.run(reclaimAfter+time.Minute, target)
	f.require(l.owner == target && !l.recalled, "it is at %v, recalled: %v", l.owner, l.recalled)
}
