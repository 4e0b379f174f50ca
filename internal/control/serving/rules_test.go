package serving

import (
	"errors"
	"math"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// These are a serving core's parts of the rules of the transfer, in the order of docs/design/protocol.md.

var (
	homeShard   = federationtest.Ground.Shard()
	targetShard = federationtest.Other.Shard()
	owned       = session.Ref{ID: session.NewID(homeShard, 1), Epoch: 5}
	granted     = session.Ref{ID: owned.ID, Epoch: 6}
	ticket      = session.Ticket{7}
)

const (
	leaseLength = time.Minute
	version     = 3
)

// core is a serving shard's leader, with a fresh lease. It stands for the log, the network and the packet path.
type core struct {
	*State
	t      *testing.T
	leases *Leases
	leader *Leader
	now    mono.Time

	fed            stream.Position
	leaseUntil     mono.Time
	sent, proposed []wire.Coder
}

func (*core) Hold(*Held)                                 {}
func (*core) Drop(session.ID)                            {}
func (*core) Tell(session.ID, wire.Coder)                {}
func (c *core) ToNode(_ session.NodeID, m wire.Coder)    { c.sent = append(c.sent, m) }
func (c *core) ToLeader(_ session.ShardID, m wire.Coder) { c.sent = append(c.sent, m) }
func (c *core) Propose(command wire.Coder, _ bool)       { c.proposed = append(c.proposed, command) }
func (c *core) phase() session.Phase                     { return c.sessions.Get(owned.ID).Phase }
func (c *core) wait(d time.Duration)                     { c.now = c.now.Add(d) }
func (c *core) renewal(askedAt mono.Time) *peer.LeaseAnswer {
	return &peer.LeaseAnswer{Boot: 1, AskedAt: askedAt, Renewed: true, Length: leaseLength}
}
func (c *core) renew() { c.leases.Answer(c.now, homeShard.Node(0), c.renewal(c.now)) }

func (c *core) require(ok bool, format string, args ...any) {
	c.t.Helper()
	if !ok {
		c.t.Fatalf(format, args...)
	}
}

func newCore(t *testing.T, feed ...peer.FeedEntry) *core {
	c := &core{t: t, now: mono.Time(time.Hour)}
	c.State = New(federationtest.Plane, &stream.Set{}, c)
	c.leases = NewLeases(1, c, func(session.ShardID) stream.Position { return c.fed },
		func(session.ShardID) (stream.Witness, bool) { return stream.Witness{}, true },
		func(_ session.ShardID, until mono.Time) { c.leaseUntil = until })
	c.leases.Want(homeShard)
	c.renew()
	for _, e := range feed {
		c.Feed(owned.ID.Home(), e, 1)
	}
	c.leader = NewLeader(c.State, c.leases, c, false, 0)
	return c
}

func contextOf(r session.Ref) session.Context {
	return session.Context{ID: r.ID, Epoch: r.Epoch, Profile: session.Profile{Version: version}}
}

// newSource owns a session, and has a grant for it.
func newSource(t *testing.T) *core {
	return newCore(t, &peer.Own{Context: contextOf(owned)},
		&peer.Granted{Ref: owned, Grant: session.Grant{Target: targetShard, Epoch: granted.Epoch}, Ticket: ticket})
}

func newTarget(t *testing.T) *core {
	return newCore(t, &peer.Stage{Context: contextOf(granted), Digest: ticket.Digest()})
}

func release() *Release { return &Release{Ref: owned, Next: granted.Epoch, Ready: version} }

// reports returns what may be sent to the home once every replica has applied that much of the log.
func (c *core) reports(settled uint64) (list []wire.Coder) {
	var sender stream.Sender
	var inbox stream.Inbox
	c.streams.Pass(homeShard, c.streams.To(stream.Key{Peer: homeShard, Lane: stream.Waiting}).Passable(0, settled))
	batch, _ := sender.Next(c.now, c.streams.To(stream.Key{Peer: homeShard, Lane: stream.Report}), settled)
	inbox.Accept(&batch, func(entry []byte) { list = append(list, peer.Reports.Decode(entry)) })
	return list
}

// hear has the phone ask to move, and returns the request for READY that follows, or nil.
func (c *core) hear() *peer.ReadyRequest {
	c.sent = nil
	c.leader.Heard(c.now, federationtest.Small(), &Heard{Ref: owned, Heard: radio.Heard{Target: targetShard.Core()}})
	c.leader.Flush(c.now)
	request, _ := c.sent[0].(*peer.ReadyRequest)
	return request
}

func TestOnlyTheFirstDecisionCounts(t *testing.T) {
	abort := &Ask{Ref: owned, Target: homeShard}
	for _, order := range []struct {
		first, second wire.Coder
		want          session.Phase
		reports       int
	}{
		{release(), &Surrender{Ref: owned}, Released, 0},
		{release(), abort, Released, 0},
		{&Surrender{Ref: owned}, release(), Surrendered, 1},
		{abort, release(), Serving, 2},
	} {
		c := newSource(t)
		c.Apply(order.first, 2, 0)
		c.Apply(order.second, 3, 0)
		reports := c.reports(math.MaxUint64)
		c.require(c.phase() == order.want && len(reports) == order.reports, "%T and then %T left it %v, and reported %v", order.first, order.second, c.phase(), reports)
	}
}

func TestAGrantWakesOnlyOnItsTicketOrItsHomesWord(t *testing.T) {
	c := newTarget(t)
	c.Apply(&Activate{Ref: granted, Ticket: session.Ticket{8}}, 2, 0)
	c.Feed(owned.ID.Home(), &peer.Wake{Ref: owned}, 3)
	c.require(c.phase() == Staged, "it woke on a wrong ticket, or on word of another epoch")
	c.Apply(&Activate{Ref: granted, Ticket: ticket}, 4, 0)
	c.require(c.phase() == Serving && len(c.reports(0)) == 1, "its ticket does not wake it")
}

func TestAReleaseNeedsAFreshReadyFromItsTargetWithItsProfile(t *testing.T) {
	for name, c := range map[string]struct {
		after    time.Duration
		from     session.ShardID
		version  session.Version
		releases int
	}{
		"good":          {readyLifetime, targetShard, version, 1},
		"late":          {readyLifetime + time.Millisecond, targetShard, version, 0},
		"another shard": {0, homeShard, version, 0},
		"older profile": {0, targetShard, version - 1, 0},
		"not ready":     {0, targetShard, 0, 0},
	} {
		source := newSource(t)
		request := source.hear()
		source.wait(c.after)
		source.leader.Ready(source.now, federationtest.Small(), c.from, &peer.Ready{ID: request.ID, Versions: []session.Version{c.version}})
		source.require(len(source.proposed) == c.releases, "%s: it proposed %v", name, source.proposed)
	}
}

func TestTheProfileIsCheckedWhenAReleaseIsApplied(t *testing.T) {
	c := newSource(t)
	c.Feed(owned.ID.Home(), &peer.Update{ID: owned.ID, Profile: session.Profile{Version: version + 1}}, 2)
	c.Apply(release(), 3, 0)
	c.require(c.phase() == Serving, "it has released to a target with an older profile")
}

func TestASourceQuotesNoNewerProfileAfterItsRelease(t *testing.T) {
	c := newSource(t)
	c.Apply(release(), 2, 0)
	c.Feed(owned.ID.Home(), &peer.Update{ID: owned.ID, Profile: session.Profile{Version: version + 1}}, 3)
	c.require(c.Inspect(owned.ID).Version == version, "it has a profile that the target may lack")
}

func TestNothingRevivesAnEpochThatWasGivenUp(t *testing.T) {
	c := newTarget(t)
	c.Apply(&Activate{Ref: granted, Ticket: ticket}, 2, 0)
	c.Apply(&Surrender{Ref: granted}, 3, 0)
	c.Apply(&Activate{Ref: granted, Ticket: ticket}, 4, 0)
	c.Feed(owned.ID.Home(), &peer.Wake{Ref: granted, Ticket: ticket}, 5)
	c.require(c.phase() == Surrendered, "it is %v", c.phase())
}

func TestWordOfAnOlderEpochIsIgnored(t *testing.T) {
	c := newCore(t, &peer.Own{Context: contextOf(granted)})
	c.Feed(owned.ID.Home(), &peer.Recall{Ref: owned}, 2)
	c.Feed(owned.ID.Home(), &peer.Drop{Ref: owned}, 3)
	c.require(c.Inspect(owned.ID).State == "serving", "it is %s", c.Inspect(owned.ID).State)
}

func TestALeaseCountsFromWhenThisLifeAskedForIt(t *testing.T) {
	c := newCore(t)
	askedAt := c.now.Add(time.Second)
	c.wait(10 * time.Second)
	c.leases.Answer(c.now, homeShard.Node(0), c.renewal(askedAt))
	c.leases.Answer(c.now, homeShard.Node(0), &peer.LeaseAnswer{Boot: 2, AskedAt: c.now, Renewed: true, Length: leaseLength})
	c.leases.Answer(c.now, homeShard.Node(0), c.renewal(c.now.Add(time.Second)))
	c.leases.Answer(c.now, homeShard.Node(0), &peer.LeaseAnswer{Boot: 1, AskedAt: c.now})
	c.require(c.leaseUntil == askedAt.Add(leaseLength), "it runs for %v from its request", c.leaseUntil.Sub(askedAt))
}

func TestARenewalCountsOnlyOnceItsFeedIsApplied(t *testing.T) {
	c := newCore(t)
	before := c.leaseUntil
	c.wait(time.Second)
	renewal := c.renewal(c.now)
	renewal.FeedEnd = 1
	c.leases.Answer(c.now, homeShard.Node(0), renewal)
	c.require(c.leaseUntil == before, "it counts before the feed")
	c.fed = 1
	c.leases.Fed(homeShard)
	c.require(c.leaseUntil > before, "it does not count after the feed")
}

func TestNoStepWithoutRecentWordFromTheHome(t *testing.T) {
	source := newSource(t)
	source.wait(recentWord)
	request := source.hear()
	source.wait(time.Millisecond)
	source.leader.Ready(source.now, federationtest.Small(), targetShard, &peer.Ready{ID: request.ID, Versions: []session.Version{version}})
	source.require(len(source.proposed) == 0, "the source releases")
	source.wait(readyEvery)
	source.require(source.hear() == nil && source.Inspect(owned.ID).LastRefusal == session.CauseHomeUnreachable, "the source asks for READY")

	target := newTarget(t)
	for _, want := range []session.Version{version, 0} {
		target.sent = nil
		target.leader.ReadyRequest(target.now, 0, request)
		target.require(target.sent[0].(*peer.Ready).Versions[0] == want, "the target answers %v", target.sent[0])
		target.wait(recentWord + time.Millisecond)
	}
}

func TestAReportWaitsUntilNoReplicaCanBeServing(t *testing.T) {
	for _, before := range []wire.Coder{nil, release()} {
		c := newSource(t)
		c.Apply(before, 2, 0)
		c.Feed(owned.ID.Home(), &peer.Recall{Ref: owned}, 9)
		c.require(len(c.reports(8)) == 0 && len(c.reports(9)) == 1, "as %v: %v, and then %v", c.phase(), c.reports(8), c.reports(9))
	}
}

// Bug 4171. Two edges are in front of this shard. A UE has arrived at one, and has its next command before the log has its arrival.
func TestASpareThatAnEdgeHasWokenOutlastsTheNext(t *testing.T) {
	spare := func(r session.Ref) *peer.LockedStage {
		return &peer.LockedStage{Stage: peer.Stage{Context: contextOf(r), Digest: ticket.Digest()}}
	}
	isServedAfter := func(feed ...peer.FeedEntry) bool {
		c := newCore(t, feed...)
		c.Apply(&Renounced{Activate{Ref: granted, Ticket: ticket}}, 2, 0)
		return c.sessions.Get(owned.ID).Epoch == granted.Epoch && c.phase() == session.Serving
	}
	own, next := &peer.Own{Context: contextOf(owned)}, session.Ref{ID: owned.ID, Epoch: granted.Epoch + 1}
	if !isServedAfter(own, spare(granted)) {
		t.Fatal("it is not served with no next spare either")
	}
	var wrong error
	if !isServedAfter(own, spare(granted), spare(next)) {
		wrong = errors.New("the next spare has displaced it")
	}
	known.Bug(t, 4171, wrong)
}
