package home

import (
	"reflect"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// These are the home's parts of the rules of the transfer, in the order of docs/design/protocol.md.

func TestEpochsRiseAcrossSessionsAndDeletion(t *testing.T) {
	f := newFixture(t)
	first := f.attach(source).ref()
	f.Rehoming.Report(source, &peer.Surrender{Ref: first, Detach: true}, 0)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, K: keys.K, OPc: keys.OPc}, 0)
	second := f.attach(source).ref()
	f.require(second.Epoch > first.Epoch, "%v followed %v", second, first)
}

func TestASessionHasOneOpenGrant(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	grant := l.grant
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: otherGround}, 0)
	f.require(l.grant == grant, "%+v took the place of %+v", l.grant, grant)
}

func TestOnlyTheOwnerReportsAndOnlyOfItsEpoch(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	before, stale := *l, session.Ref{ID: l.id, Epoch: l.epoch - 1}
	for _, c := range []struct {
		from   session.ShardID
		report wire.Coder
	}{
		{target, &peer.Released{Ref: l.grantRef()}},
		{target, &peer.Abort{Ref: l.grantRef()}},
		{target, &peer.Surrender{Ref: l.ref()}},
		{source, &peer.Released{Ref: l.ref()}}, // of an earlier grant
		{source, &peer.Abort{Ref: l.ref()}},
		{source, &peer.Surrender{Ref: stale}},
	} {
		f.Rehoming.Report(c.from, c.report, 0)
		f.require(reflect.DeepEqual(*l, before), "%T%[1]v from %v changed the session", c.report, c.from)
	}
}

func TestAGrantIsConfirmedOnlyByItsTargetWithItsTicket(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	ticket := fed[*peer.Granted](f, source)[0].Ticket
	f.Rehoming.Report(target, &peer.Confirm{Ref: l.grantRef()}, 0)
	f.Rehoming.Report(otherGround, &peer.Confirm{Ref: l.grantRef(), Ticket: ticket}, 0)
	f.require(l.owner == source, "it has gone to %v without the ticket", l.owner)
	f.Rehoming.Report(target, &peer.Confirm{Ref: l.grantRef(), Ticket: ticket}, 0)
	f.require(l.owner == target && len(fed[*peer.Drop](f, source)) == 1, "it is at %v", l.owner)
}

func TestAResumptionNeverGoesBackBehindATicket(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	old := l.epoch
	f.Rehoming.Report(target, &peer.Confirm{Ref: l.grantRef(), Ticket: f.Mobility.ticket(l, l.grant.Epoch, target)}, 0)
	f.Mobility.Request(f.resume(l, old, source), 0)
	f.require(!l.recalled, "a request from before the handover has recalled the session")
}

func TestAProfileGoesToOwnerAndGranteeAndABarToTheAnchor(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Bar}, 0)
	for _, to := range []session.ShardID{source, target} {
		updates := fed[*peer.Update](f, to)
		f.require(len(updates) == 1 && updates[0].Profile.Barred, "%v was fed %v", to, updates)
	}
	f.require(len(fed[*peer.Bar](f, f.founding.AnchorOf(l.address))) == 1, "the anchor was not told")
}

func TestAnExpiredSourcesGrantIsCompletedFirst(t *testing.T) {
	f := newFixture(t)
	f.FollowOldRules() // a resumption now gets a spare
	l := f.staged()
	grant := l.grant
	f.run(time.Minute, target)
	f.require(l.grant == grant, "the grant was timed out")
	f.Mobility.Request(f.resume(l, l.epoch, otherGround), 0)
	f.require(l.owner == target && l.epoch == grant.Epoch && l.recalled,
		"the target may be serving epoch %d, and epoch %d is at %v", grant.Epoch, l.epoch, l.owner)
}

func TestARepeatedClaimRevivesNothing(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
	claim := f.resume(l, l.epoch, target)
	f.Mobility.Request(claim, 0)
	f.Rehoming.Report(target, &peer.Surrender{Ref: l.ref()}, 0)
	f.Mobility.Request(claim, 0)
	f.require(l.owner == 0, "a repeated resumption gave it to %v", l.owner)
	f.Mobility.Request(&SessionRequest{ID: l.id, Shard: source, Attach: true}, 0)
	f.require(f.sessions.Get(l.id) == l && l.owner == 0, "a repeated attach began the session again")
}

func TestALeaseHasAMargin(t *testing.T) {
	f := newFixture(t)
	f.attach(source)
	f.run(time.Second, source)
	renewedAt, lease := f.now, f.founding.Lease
	f.leader.Tick(renewedAt.Add(lease + lease/1000 + time.Second))
	f.commit()
	f.require(!f.Feeds.holder(source).expired, "it has expired within the margin")
	f.leader.Tick(renewedAt.Add(lease + lease/1000 + time.Second + time.Millisecond))
	f.commit()
	f.require(f.Feeds.holder(source).expired, "it has not expired after the margin")
}

func TestANewLeaderTakesEveryLeaseAsJustRenewed(t *testing.T) {
	f := newFixture(t)
	f.attach(source)
	f.run(f.founding.Lease)
	f.elect(2)
	f.run(f.founding.Lease)
	f.require(!f.Feeds.holder(source).expired, "the last leader may have renewed it")
}

func TestOnlyARecentEchoRenews(t *testing.T) {
	f := newFixture(t)
	f.attach(source)
	for _, echo := range []peer.Echo{{Term: 0, At: f.now}, {Term: 1, At: f.now.Add(-2 * time.Second)}, {Term: 1, At: f.now.Add(time.Second)}} {
		f.require(!f.renew(source, echo).Renewed, "%+v renews", echo)
	}
	answer := f.renew(source, peer.Echo{Term: 1, At: f.now})
	f.require(answer.Renewed && answer.FeedEnd == f.Feeds.end(source) && answer.FeedEnd > 0, "the answer is %+v", answer)
}

func TestNoRenewalFromAnExpiryUntilItsReversal(t *testing.T) {
	f := newFixture(t)
	f.attach(source)
	f.now = f.now.Add(time.Minute)
	f.leader.Tick(f.now)
	for _, stage := range []string{"proposed", "logged"} {
		f.require(!f.renew(source, peer.Echo{Term: 1, At: f.now}).Renewed, "renewed while its expiry is %s", stage)
		f.commit()
	}
	f.require(f.renew(source, peer.Echo{Term: 1, At: f.now}).Renewed, "it is never renewed again")
}

func TestASessionIsTakenOnlyByRecallProofOrExpiry(t *testing.T) {
	for name, release := range map[string]func(f *fixture, l *liveSession){
		"recall": func(f *fixture, l *liveSession) { f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0) },
		"proof": func(f *fixture, l *liveSession) {
			k := f.resume(l, l.epoch, target)
			k.Proof = l.ticketKey.SurrenderProof(l.epoch)
			f.Mobility.Request(k, 0)
		},
		"expiry": func(f *fixture, l *liveSession) {
			f.run(time.Minute)
			f.Mobility.Request(f.resume(l, l.epoch, target), 0)
		},
	} {
		f := newFixture(t)
		f.FollowOldRules() // a resumption now gets a spare
		l := f.attach(source)
		f.Mobility.Request(f.resume(l, l.epoch, target), 0)
		f.Mobility.Reclaim(&Reclaim{l.ref()}, 0)
		f.require(l.owner == source && len(fed[*peer.Recall](f, source)) == 1, "%s: it is at %v before its owner has stopped", name, l.owner)
		release(f, l)
		f.require(l.owner == target, "%s: it is at %v", name, l.owner)
	}
}

func TestOnlyThePhoneResumes(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	request := &Resume{Held: l.ref(), Attempt: 1, Tag: l.root.ResumeTag(l.epoch, 1, target.Core())}
	f.require(f.leader.Resume(request, Place{Shard: otherGround}) == session.CauseAuthentication, "another core can use its request")
	f.require(f.leader.Resume(request, Place{Shard: target}) == session.CauseNone && len(f.proposed) == 1, "it is refused")
}

func TestParkingRaisesTheFence(t *testing.T) {
	f := newFixture(t)
	l := f.staged()
	highest := l.grant.Epoch
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
	routes := fed[*peer.Route](f, f.founding.AnchorOf(l.address))
	last := routes[len(routes)-1]
	f.require(last.Owner == 0 && last.Epoch > highest, "the anchor was last told %+v", last)
	f.require(len(fed[*peer.Drop](f, target)) == 1, "the grant is still open")
}

func TestAnAddressIsFreeOnlyOnceItsAnchorHasDroppedIt(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	pool, anchor := f.Addresses.poolOf(l.address), f.founding.AnchorOf(l.address)
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref(), Detach: true}, 0)
	f.require(pool.held == 1, "it is free while the anchor may route it")
	feed := f.Feeds.streams.To(feedKey(anchor))
	feed.Trim(feed.End())
	f.Addresses.FeedTrimmed(anchor)
	f.require(pool.held == 0, "it is never freed")
}

func TestABillNeedsItsWarrant(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	bill := peer.Bill{Usage: session.Usage{IMSI: imsi, Session: l.id, Epoch: l.epoch, Kind: session.UsageEvent}}
	_, ok := f.Books.Charge(source, &bill)
	f.require(!ok, "a bill with no warrant is taken")
	bill.Warrant = fed[*peer.Own](f, source)[0].Context.Warrant
	_, ok = f.Books.Charge(target, &bill)
	f.require(!ok, "a shard can use another's warrant")
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
	_, ok = f.Books.Charge(source, &bill)
	f.require(ok, "usage that was saved under an old epoch is not billed")
}
