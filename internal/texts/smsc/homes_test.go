package smsc

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// Each subscriber's IMSI is its number too.
const ann, bob, nobody = "100001", "100002", "100009"

func imsi(digits string) (i session.IMSI) {
	copy(i[:], digits)
	return i
}

// homes is two centres whose logs take no time. Their subscribers have no sessions, so letters stay in the mailboxes.
type homes struct {
	*testing.T
	topology *federation.Topology
	now      mono.Time
	a, b     *centre
	plane    session.ShardID
	session  session.ID    // in which Ann hands in her parts
	epoch    session.Epoch // likewise
	unixMs   int64         // by her core's clock
	level    level.Logged
	later    []func()

	planeIsSilent bool
	// oldCoreIsHeard ends the rules of level 5, which are in force until then.
	oldCoreIsHeard bool
}

// centre is a State, and all that it asks of its shard.
type centre struct {
	*State
	h            *homes
	has          map[session.IMSI]bool
	gave         map[session.IMSI]session.ShardID
	session      session.ID          // the one that it holds
	ended        session.ID          // one of which it has the tab
	served       text.Correspondent  // says where that is
	onDeliver    func(*text.Deliver) // or nil
	billed       []session.Usage
	verdicts     []text.Saved
	minutes      uint64
	barred       bool
	closed, away bool
	suffix       string // of its subscribers' numbers
}

func newHomes(t *testing.T) *homes {
	one := func(kind federation.Kind) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: 1}
	}
	topology, err := federation.New(federationtest.File(64, one(federation.Ground), one(federation.Ground), one(federation.Plane)))
	if err != nil {
		t.Fatal(err)
	}
	h := &homes{T: t, topology: topology, now: mono.Time(time.Hour), plane: session.CoreID(3).Shard(0), session: 1}
	h.a, h.b = h.newCentre(topology.Homes[0], ann), h.newCentre(topology.Homes[1], bob)
	return h
}

func (h *homes) newCentre(self session.ShardID, subscriber string) *centre {
	c := &centre{h: h, has: map[session.IMSI]bool{imsi(subscriber): true}, gave: map[session.IMSI]session.ShardID{}}
	c.State = New(self, c, c, &stream.Set{})
	c.AwaitOldCores([]text.Reckoning{oldCore})
	NewLeader(c.State, c, 0)
	return c
}

func (c *centre) Correspondent(i session.IMSI) (text.Correspondent, bool) {
	to := c.served
	to.Number, to.Session, to.Realm, to.Barred = text.Address(i.String()+c.suffix), c.session, 1, c.barred
	return to, c.has[i]
}

func (c *centre) HolderOf(n session.MSISDN) (text.Party, bool) {
	return map[bool]text.Party{true: text.Subscriber(session.IMSI(n))}[c.has[session.IMSI(n)]], false
}

func (c *centre) ForwardText(from session.ShardID, _ session.ID, i session.IMSI, entry wire.Coder) bool {
	if c.gave[i] != 0 {
		c.h.centre(c.gave[i]).Accept(from, entry)
	}
	return c.gave[i] != 0
}

func (c *centre) ForwardReport(t *text.Text) bool {
	return c.ForwardText(c.self, 0, t.Sender.IMSI(), t)
}

func (c *centre) HomeOfSender(text.Party, session.CoreID) session.ShardID { return c.h.a.self }

func (*centre) SealerOf(session.ID) (session.IMSI, session.Key, bool) {
	return imsi(ann), session.Key{1}, true
}

func (c *centre) HasSession(id session.ID) bool { return id != 0 && (id == c.session || id == c.ended) }

func (c *centre) Level() level.Level { return c.h.level.Level() }

func (c *centre) Minutes() uint64 { return c.minutes }

func (*centre) HoldsNumber(admin.Ballot, session.MSISDN) bool { return true }

func (c *centre) Closed() bool { return c.closed }

func (*centre) Warrants(*text.Proof) bool { return true }

func (c *centre) IsGround(core session.CoreID) bool { return core != c.h.plane.Core() }

func (*centre) Full() bool { return false }

func (c *centre) Append(_ session.ShardID, u *session.Usage) { c.billed = append(c.billed, *u) }

func (c *centre) ToCore(_ session.NodeID, m *text.Deliver) {
	if c.onDeliver != nil {
		c.onDeliver(m)
	}
}

func (*centre) Page(session.ID) {}

func (c *centre) Answer(_ session.NodeID, m *text.Verdict) { c.verdicts = append(c.verdicts, m.Saved) }

var oldCore = text.Reckoning{Shard: session.CoreID(9).Shard(0), Number: 1}

func (c *centre) HasReckoned(r text.Reckoning) bool {
	if r == oldCore {
		return c.h.oldCoreIsHeard
	}
	return r.Shard != c.h.plane || !c.h.planeIsSilent
}

func (c *centre) ReckonFormerOwners(*text.Proof, session.Epoch) []text.Reckoning {
	return []text.Reckoning{{Shard: c.h.plane, Number: 1}}
}

func (c *centre) LastServed(session.ID) (session.Address, session.ShardID, session.Epoch) {
	return 100, c.h.plane, 3
}

func (c *centre) Propose(command wire.Coder) {
	c.h.later = append(c.h.later, func() { c.Apply(command) })
}

func (c *centre) ToHome(home session.ShardID, m wire.Coder) {
	if to := c.h.centre(home); !to.away {
		c.h.later = append(c.h.later, func() { c.leader.Answered(home, to.Holders(m.(*text.Ask))) })
	}
}

func (h *homes) centre(shard session.ShardID) *centre {
	return map[session.ShardID]*centre{h.a.self: h.a, h.b.self: h.b}[shard]
}

func (h *homes) run(d time.Duration) {
	for end := h.now.Add(d); h.now < end; h.now = h.now.Add(50 * time.Millisecond) {
		for _, c := range []*centre{h.a, h.b} {
			c.leader.Tick(h.now, h.topology)
			c.leader.Flush(h.now, h.topology)
			for ; len(h.later) > 0; h.later = h.later[1:] {
				h.later[0]()
			}
			c.sendStreams()
		}
	}
	h.a.checkSnapshot()
	h.b.checkSnapshot()
}

func (c *centre) sendStreams() {
	for _, o := range c.streams.Outboxes {
		to := c.h.centre(o.Key.Peer)
		if batch, due := new(stream.Sender).Next(c.h.now, o, 0); due && !to.away {
			for _, entry := range batch.Entries() {
				to.Accept(c.self, peer.CountEntries.Decode(entry).(*text.Envelope).Body)
			}
			o.Trim(batch.End())
		}
	}
}

func (c *centre) checkSnapshot() {
	snapshot, read := wire.Append(nil, c.State), New(c.self, c, c, nil)
	if err := wire.Decode(snapshot, read); err != nil || !bytes.Equal(wire.Append(nil, read), snapshot) || read.bytes != c.bytes || read.letters != c.letters {
		c.h.Fatalf("its snapshot has %d letters of %d bytes, and not %d of %d: %v", read.letters, read.bytes, c.letters, c.bytes, err)
	}
}

// hand gives the first home one of Ann's parts, as a core of level 5 has saved it.
func (h *homes) hand(run uint64, number uint32, p text.Part) {
	h.a.Accept(h.plane, h.handed(run, number, p))
}

func (h *homes) handed(run uint64, number uint32, p text.Part) *text.Handed {
	p.ID, p.Count, p.Label = text.ID{Run: run, Number: number}, max(p.Count, 1), p.Body
	if p.To == "" {
		p.To = bob
	}
	return &text.Handed{Part: p, UnixMs: h.unixMs, Proof: text.Proof{Ref: session.Ref{ID: h.session, Epoch: h.epoch}, IMSI: imsi(ann), Served: h.plane}}
}

func (c *centre) requireMailbox(owner string, want ...string) {
	c.h.Helper()
	c.h.run(3 * time.Second)
	var got []string
	for _, t := range c.waitingFor(text.Subscriber(imsi(owner))) {
		got = append(got, map[bool]string{false: t.Body, true: t.Label + " " + t.Outcome.String()}[t.IsReport()])
	}
	if !slices.Equal(got, want) {
		c.h.Fatalf("%s has %q, and not %q", owner, got, want)
	}
}
