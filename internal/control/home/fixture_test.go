package home

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// The shards of a fixture.
var (
	self        = session.CoreID(1).Shard(0)
	otherGround = session.CoreID(2).Shard(0)
	source      = session.CoreID(3).Shard(0)
	target      = session.CoreID(4).Shard(0)
)

var (
	imsi = session.IMSI([]byte("001010000000001"))
	keys = aka.Keys{K: [16]byte{1}, OPc: [16]byte{2}}
)

// fixture is a home with one subscriber, and its leader. It stands for the log and the phones.
type fixture struct {
	*State
	t      *testing.T
	leader *Leader
	now    mono.Time

	proposed   []wire.Coder // and not yet applied
	sent       []wire.Coder // to single nodes
	challenges []Challenge
	refusals   []session.Cause
	read       map[session.ShardID]*stream.Inbox
	attempts   uint64
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	ground, plane := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1}
	topology, err := federation.New(federationtest.File(64, ground, ground, plane, plane))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{State: New(self, topology, [32]byte{3}, &stream.Set{}), t: t, now: mono.Time(time.Hour), read: map[session.ShardID]*stream.Inbox{}}
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, K: keys.K, OPc: keys.OPc}, 0)
	f.Feeds.SetLongestLease(&SetLongestLease{topology.Lease})
	f.elect(1)
	return f
}

func (f *fixture) elect(term uint64) {
	f.leader = NewLeader(f.now, term, f.State, f, f, rand.NewChaCha8([32]byte{byte(term)}))
}

func (f *fixture) ToNode(_ session.NodeID, m wire.Coder) { f.sent = append(f.sent, m) }
func (f *fixture) ToLeader(session.ShardID, wire.Coder)  {}
func (f *fixture) Propose(command wire.Coder, _ bool)    { f.proposed = append(f.proposed, command) }
func (f *fixture) Challenge(_ *Caller, c Challenge)      { f.challenges = append(f.challenges, c) }
func (f *fixture) Unanswered(*Caller)                    {}
func (f *fixture) Refuse(_ *Caller, c session.Cause)     { f.refusals = append(f.refusals, c) }

func (f *fixture) require(ok bool, format string, args ...any) {
	f.t.Helper()
	if !ok {
		f.t.Fatalf(format, args...)
	}
}

// commit applies what has been proposed.
func (f *fixture) commit() {
	for _, command := range f.proposed {
		switch c := command.(type) {
		case *Issue:
			id, sqn := f.Authentication.Issue(c)
			f.leader.Issued(c, id, sqn)
		case *Resync:
			f.Authentication.Resync(c)
		case *Authenticated:
			f.Mobility.Authenticated(c, 0)
		case *Placed:
			f.Mobility.Placed(c, 0)
			f.leader.Placed(c)
		case *SessionRequest:
			f.Mobility.Request(c, 0)
		case *SetExpired:
			f.SetExpired(c)
		case *SetSilent:
			f.Addresses.SetSilent(c)
		case *Reclaim:
			f.Mobility.Reclaim(c, 0)
		case *SetLongestLease:
			f.Feeds.SetLongestLease(c)
		case *Minute:
			f.Minute()
		case *Elapsed:
			f.Elapsed()
		default:
			f.t.Fatalf("%T was proposed", command)
		}
	}
	f.proposed = nil
}

// run lets time pass, while these shards renew their leases and answer their feeds.
func (f *fixture) run(d time.Duration, alive ...session.ShardID) {
	const tick = 100 * time.Millisecond
	for range d / tick {
		f.now = f.now.Add(tick)
		for _, shard := range alive {
			f.renew(shard, peer.Echo{Term: f.leader.term, At: f.now})
			f.leader.Acknowledged(f.now, shard)
			f.leader.Fed(shard, f.Feeds.end(shard))
		}
		f.leader.Tick(f.now)
		f.commit()
	}
}

func (f *fixture) renew(shard session.ShardID, echo peer.Echo) *peer.LeaseAnswer {
	f.sent = nil
	f.leader.Renew(f.now, shard.Node(0), &peer.LeaseRequest{Echo: echo})
	return f.sent[0].(*peer.LeaseAnswer)
}

// challenge asks for one under a new transaction.
func (f *fixture) challenge(a Attach) Challenge {
	f.t.Helper()
	f.attempts++
	a.IMSI, a.Transaction, f.challenges = imsi, f.attempts, nil
	f.leader.Attach(f.now, &a)
	f.commit()
	f.require(len(f.challenges) == 1, "%d challenges were sent, and the refusals %v", len(f.challenges), f.refusals)
	return f.challenges[0]
}

// answer is what a SIM with the first keys and that SQN makes of a challenge.
func (f *fixture) answer(c Challenge, sqn uint64) aka.Response {
	return aka.Respond(keys, sqn, c.RAND, c.AUTN, f.founding.ServingNetwork())
}

// attach returns the subscriber's session, after an attach at a shard.
func (f *fixture) attach(at session.ShardID) *liveSession {
	f.t.Helper()
	c := f.challenge(Attach{})
	cause := f.leader.Respond(c.Session, 0, f.answer(c, 0).RESStar, nil, Place{Shard: at})
	f.require(cause == session.CauseNone, "the attach is refused: %v", cause)
	f.commit()
	return f.sessions.Get(f.sub().latest)
}

// staged returns a session at the source, with a grant to the target.
func (f *fixture) staged() *liveSession {
	l := f.attach(source)
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: target}, 0)
	f.require(l.grant.Target == target, "there is no grant")
	return l
}

// resume is the phone's request, at a shard, with no proof of a surrender.
func (f *fixture) resume(l *liveSession, held session.Epoch, at session.ShardID) *SessionRequest {
	f.attempts++
	return &SessionRequest{Row: l.row, ID: l.id, Shard: at, Held: held, Attempt: uint32(f.attempts)}
}

func (f *fixture) sub() *subscriber { return f.subscribers.at(0) }

// fed returns the entries of one type among those fed to a shard since the last call for it.
func fed[T wire.Coder](f *fixture, to session.ShardID) (entries []T) {
	if f.read[to] == nil {
		f.read[to] = &stream.Inbox{}
	}
	var sender stream.Sender
	batch, _ := sender.Next(f.now, f.Feeds.streams.To(feedKey(to)), 0)
	f.read[to].Accept(&batch, func(entry []byte) {
		e, ok := peer.FeedEntries.Decode(entry).(T)
		if ok {
			entries = append(entries, e)
		}
	})
	return entries
}

// reopened returns what a snapshot of the state restores to.
func (f *fixture) reopened() *State {
	w := wire.Writer(nil)
	f.Code(&w)
	f.Addresses.CodeSilent(&w)
	f.Feeds.CodeLongestLease(&w)
	s, r := New(self, f.founding, f.key, f.Feeds.streams), wire.Reader(w.Buffer())
	s.Code(&r)
	s.Addresses.CodeSilent(&r)
	s.Feeds.CodeLongestLease(&r)
	f.require(r.Err() == nil && !r.More(), "the snapshot does not open")
	return s
}
