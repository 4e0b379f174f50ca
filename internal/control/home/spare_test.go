package home

import (
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// upgraded returns a home whose grants have locks, with a session at the source and a grant to the target.
func upgraded(t *testing.T) (*fixture, *liveSession) {
	t.Helper()
	f := newFixture(t)
	f.Upgrade()
	return f, f.staged()
}

func (f *fixture) renounceFor(l *liveSession, g session.Grant) {
	woken := peer.Confirm{Ref: session.Ref{ID: l.id, Epoch: g.Epoch}, Ticket: f.Mobility.ticket(l, g.Epoch, g.Target)}
	f.Rehoming.Report(g.Target, &peer.Renounced{Confirm: woken}, 0)
}

// confirmFeeds is the shards' word that they have applied all that they were fed.
func (f *fixture) confirmFeeds(shards ...session.ShardID) {
	for _, shard := range shards {
		f.Feeds.streams.To(feedKey(shard)).Trim(f.Feeds.end(shard))
		f.Addresses.FeedTrimmed(shard)
	}
}

func (f *fixture) addressesHeld() int {
	st := admin.NodeStatus{Counters: map[string]uint64{}}
	f.Describe(&st)
	return st.AddressesHeld
}

func TestOnlyThePhonesRenunciationOfThatGrantUnlocksIt(t *testing.T) {
	f, l := upgraded(t)
	stage := fed[*peer.LockedStage](f, target)[0]
	held, e := session.Held{Ticket: stage.Lock, Digest: stage.Digest}, l.grant.Epoch
	ticket, unlocked := held.Unlock(l.root.Renunciation(e, target))
	f.require(unlocked && ticket == f.Mobility.ticket(l, e, target), "the renunciation does not yield the ticket")
	for _, wrong := range []session.Ticket{{}, ticket, l.root.Renunciation(e, source), l.root.Renunciation(e+1, target)} {
		_, unlocked = held.Unlock(wrong)
		f.require(!unlocked, "%x unlocks it", wrong)
	}
	held.Ticket = session.Ticket{}
	_, unlocked = held.Unlock(ticket)
	f.require(!unlocked, "a ticket with no voucher wakes a grant that has no lock")
}

func TestARequestOpensASpareAndDisturbsNobody(t *testing.T) {
	f, l := upgraded(t)
	before, request := *l, f.resume(l, l.epoch, otherGround)
	f.Mobility.Request(request, 0)
	spare := l.spare
	f.require(spare.Target == otherGround && l.owner == source && l.grant == before.grant && !l.recalled, "the session is now %+v", l)

	f.Mobility.Request(f.resume(l, l.epoch, self), 0)
	f.Mobility.Request(request, 0)
	f.require(l.spare.Target == self && len(fed[*peer.Drop](f, otherGround)) == 1, "a replay has moved the spare to %v", l.spare)
}

func TestARenunciationWithdrawsOnlyTheGrantsThatItPasses(t *testing.T) {
	f, l := upgraded(t)
	f.Rehoming.Report(source, &peer.AskBack{Ref: l.ref()}, 0)
	planned, back := l.grant, l.spare
	f.Rehoming.Report(source, &peer.Renounced{Confirm: peer.Confirm{Ref: l.grantRef(), Ticket: f.Mobility.ticket(l, planned.Epoch, target)}}, 0)
	f.require(l.owner == source && l.grant == planned, "the source has woken its target's grant")

	f.renounceFor(l, planned)
	f.require(l.owner == target && l.spare == back && len(fed[*peer.Drop](f, source)) == 1, "the session is now %+v", l)
	f.Rehoming.Report(target, &peer.Ask{Ref: l.ref(), Target: otherGround}, 0)
	f.renounceFor(l, back)
	f.require(l.ref().Epoch == back.Epoch && l.owner == source && len(fed[*peer.Drop](f, otherGround)) == 1, "the session is now %+v", l)
}

func TestASurrenderThatThePhoneMissedLeavesItsSpare(t *testing.T) {
	f, l := upgraded(t)
	f.Mobility.Request(f.resume(l, l.epoch, otherGround), 0)
	spare := l.spare
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
	f.require(l.owner == 0 && l.epoch < spare.Epoch && l.spare == spare, "the session is now %+v", l)
	f.renounceFor(l, spare)
	f.require(l.owner == otherGround && f.sessions.parked == 0, "the session is now %+v", l)
}

func TestAReleasedGrantIsWokenOnlyOnceNoEarlierOneCanBe(t *testing.T) {
	f, l := upgraded(t)
	f.Rehoming.Report(source, &peer.Abort{Ref: l.grantRef()}, 0)
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: otherGround}, 0)
	released := &peer.Released{Ref: l.grantRef()}
	f.Rehoming.Report(source, released, 0)
	f.require(l.owner == source, "the first target may be awake too")
	f.confirmFeeds(target)
	f.Rehoming.Report(source, released, 0)
	f.require(l.owner == otherGround, "the grant is still dormant")
}

func TestAnAddressWaitsForEveryCoreThatMayStillServeIt(t *testing.T) {
	for name, leave := range map[string]func(*fixture, *liveSession) (awaited session.ShardID){
		"a renounced owner": func(f *fixture, l *liveSession) session.ShardID { f.renounceFor(l, l.grant); return source },
		"a withdrawn grant": func(*fixture, *liveSession) session.ShardID { return target },
	} {
		for _, expires := range []bool{false, true} {
			f, l := upgraded(t)
			awaited := leave(f, l)
			f.Rehoming.Report(l.owner, &peer.Surrender{Ref: l.ref(), Detach: true}, 0)
			f.confirmFeeds(self, otherGround)

			snapshot, streams := wire.Writer(nil), &stream.Set{}
			f.Feeds.streams.Code(&snapshot)
			f.Code(&snapshot)
			reader := wire.Reader(snapshot.Buffer())
			f.State = New(self, f.founding, f.key, streams)
			streams.Code(&reader)
			f.Code(&reader)
			f.require(reader.Err() == nil && f.addressesHeld() == 1, "%s: the address is free", name)

			if expires {
				f.SetExpired(&SetExpired{Shard: awaited, Expired: true})
			} else {
				f.confirmFeeds(awaited)
			}
			f.require(f.addressesHeld() == 0 && len(f.Addresses.awaited) == 0, "%s: the address is still held", name)
		}
	}
}

func TestANewSessionIsNotGivenAnAddressThatIsAwaited(t *testing.T) {
	f, l := upgraded(t)
	f.renounceFor(l, l.grant)
	f.attach(otherGround)
	f.Rehoming.Report(target, &peer.Surrender{Ref: l.ref()}, 0)
	next := f.sessions.Get(f.sub().latest)
	f.require(next.id != l.id && next.address != l.address, "the new session is %+v", next)

	f, l = upgraded(t)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.FixAddress}, 0)
	f.renounceFor(l, l.grant)
	f.attach(otherGround)
	f.Rehoming.Report(target, &peer.Surrender{Ref: l.ref()}, 0)
	f.require(f.sessions.Len() == 0, "a fixed address is in use again while its old owner has a lease")
	f.confirmFeeds(source)
	f.require(f.attach(otherGround).address == l.address, "the fixed address has not come back")
}

func TestADeadOwnerThatThePhoneHasLeftDelaysNoLaterGrant(t *testing.T) {
	f, l := upgraded(t)
	f.renounceFor(l, l.grant)
	f.Rehoming.Report(target, &peer.Ask{Ref: l.ref(), Target: otherGround}, 0)
	f.Rehoming.Report(target, &peer.Released{Ref: l.grantRef()}, 0)
	f.require(l.owner == otherGround && f.Addresses.isAwaited(l.address), "the session is now %+v", l)
}

func TestASpareThatThePhoneAskedForOutlivesItsOwnersSurrender(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	f.Mobility.Request(f.resume(l, l.epoch, target), 0)
	spare := l.spare
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: target}, 0)
	f.require(l.grant == spare, "the grant is %v, and not the spare", l.grant)
	f.State = f.reopened()
	l = f.sessions.Get(l.id)
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
	f.renounceFor(l, spare)
	f.require(l.owner == target && len(fed[*peer.Drop](f, target)) == 0, "the session is now %+v", l)
}

// The phone has woken a way back that was being withdrawn, and has gone on before that core could report it.
func TestALateWordOfAWithdrawnGrantLeavesTheSpareThatThePhoneHasAskedForSince(t *testing.T) {
	f, l := upgraded(t)
	f.Rehoming.Report(source, &peer.AskBack{Ref: l.ref()}, 0)
	back := l.spare
	f.Rehoming.Report(source, &peer.Unwanted{Ref: session.Ref{ID: l.id, Epoch: back.Epoch}}, 0)
	f.Mobility.Request(f.resume(l, back.Epoch, otherGround), 0)
	sought := l.spare
	f.renounceFor(l, back)
	f.require(l.owner == 0 && l.epoch >= back.Epoch && l.grant.Epoch == 0, "the epochs that the phone has left are not fenced: %+v", l)
	f.require(sought.Target == otherGround && l.spare == sought, "the spare %v is now %v", sought, l.spare)
	f.renounceFor(l, sought)
	f.require(l.owner == otherGround && l.epoch == sought.Epoch, "the session is now %+v", l)
}
