// Package shard is the side of a node that has the log. It joins a replica to
// the state machines of its roles, and routes what other nodes and the packet
// path say to them.
//
// A Shard is a pure state machine for one goroutine. The same code runs in a
// node and in the simulation.
package shard

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/calendar"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
	"baton/internal/protocol/stream"
	"baton/internal/replica"
)

// Edge is the node's packet path. Calls to it and to Network must take effect
// in the order made: a replica's word that it has applied an entry must not
// overtake what the entry does to its packet path.
type Edge interface {
	serving.Edge
	anchor.Watcher
	Answer(to session.Endpoint, m wire.Coder)
	SetLease(home session.ShardID, until mono.Time)
	SetForwardUntil(until mono.Time)
}

// Network carries messages to other nodes, and keeps msg. It may lose, repeat and reorder them.
type Network interface {
	ToNode(to session.NodeID, bulk bool, msg []byte)
	// ToShard sends to the preferred replica, or to another if that one is down.
	ToShard(to session.ShardID, preferred int, bulk bool, msg []byte)
	// InPassing is ToShard or ToNode, and keeps no link ready for what may follow.
	InPassing(to session.NodeID, anyReplica, bulk bool, msg []byte)
	// InTurn is ToShard for what has come from the radio unauthenticated. It waits for room on the link, which its senders share evenly.
	InTurn(to session.ShardID, preferred int, from session.Endpoint, msg []byte)
}

// Config places a Shard.
type Config struct {
	Self               session.NodeID
	Topology           *federation.Topology
	HomeKey, BackupKey [32]byte // on the ground
	FirstStart         bool
	AcceptLoss         bool // see replica.Config
	KnownNew           bool // see replica.Config
	// ViaHome keeps the ticket from the phone, so that a target waits for the home's word. It gains nothing, and is off because it puts two trips
	// to the home in every call's gap. Turn it on only to measure what tickets save, as the lab's `transfer: via_home` does. See journal/via-home.md.
	ViaHome bool
	// RenewOnce has only the leader ask for leases, however few homes there are. It is off because among few homes that saves little, and costs a
	// follower's first attach a handshake. The simulation turns it on, since its worlds are small. See journal/renewing-once.md.
	RenewOnce bool
	LogBytes  int       // see replica.Config
	Rand      io.Reader // must differ between lives of the node
	UnixMs    func() int64
	Log       *slog.Logger

	Edge    Edge
	Network Network
	Disk    replica.Disk
	// Answered is given the answers to Call.
	Answered func(id uint64, answer []byte)
	// DescribeEdge adds the figures of the packet path and the mesh to a status.
	DescribeEdge func(*admin.NodeStatus)
	// Full reports whether the shard has no room for another call.
	Full func() bool
	// Steal is replica.Config's.
	Steal func(index int) mono.Steal
	// SwapFile, unless it is nil, answers for the process, which keeps the signed federation file.
	SwapFile func(admin.SwapFile) admin.SignedFile
	// Fetched is gossip.Config's, and Documents what the process starts with. If Fetched is nil, the node neither passes on nor logs any.
	Fetched   func(signed.Document)
	Documents gossip.State
	// History is nil at a node that keeps none. A plane has no use for it.
	History History
	// Aside runs work beside the control loop, and then has the loop call what that returns. If it is nil, the loop does both at once.
	Aside func(work func() (finish func()))
}

const (
	// tickEvery paces the timers that need no precision.
	tickEvery = serving.SweepEvery
	// returnPatience is how long a returning replica waits for a home that does not answer.
	returnPatience = 2 * time.Second
)

// Shard is one replica of a shard.
type Shard struct {
	census serving.Census
	cfg    Config
	ground bool
	random *rand.ChaCha8
	boot   uint64
	now    mono.Time
	tickAt mono.Time

	calendar   *calendar.Calendar
	tellTimeAt mono.Time

	replica   *replica.Replica
	status    replica.Status
	machine   *machine
	lead      *lead // nil unless this replica leads
	post      post
	leases    *serving.Leases
	readings  readings
	reveals   reveals
	returners returners
	roaming   RoamingDesk // or nil
	ahead     readAhead

	forwardUntil mono.Time // as the packet path has it
	returnedAt   mono.Time // when the replica last gained a forwarding lease

	waited time.Duration // see ReceiveSince

	pastCounts   pastCounts
	sightings    sightings
	uptime       uptime
	edgesHeardAt map[session.NodeID]mono.Time // by this replica, whether or not it led
	slowReads    map[uint64]bool              // the calls that are being answered aside

	malformed, shed uint64
	unlisted        uint64 // messages to or from a node that the federation file lacks
	calls           callReports
	gatewayFiles    gatewayFiles
	edgeReports     edgeReports
	documents       documents
}

// New starts a replica from what its disk held.
func New(now mono.Time, cfg Config, saved replica.Saved) (*Shard, error) {
	s := &Shard{slowReads: map[uint64]bool{}, calls: callReports{}, gatewayFiles: gatewayFiles{}, edgesHeardAt: map[session.NodeID]mono.Time{}, cfg: cfg, now: now, random: session.NewRandom(cfg.Rand), ground: cfg.Topology.Is(cfg.Self.Core(), federation.Ground)}
	if !s.ground {
		s.cfg.History = nil
	}
	s.boot, s.status.Leader = s.random.Uint64(), -1
	s.calendar = calendar.New(now, cfg.UnixMs(), cfg.Topology.Replicas(cfg.Self.Shard()))
	s.post = newPost(s)
	s.leases = serving.NewLeases(s.boot, &s.post, s.fed, s.witness, cfg.Edge.SetLease)
	s.machine = s.newMachine()
	var err error
	s.replica, err = replica.New(now, replica.Config{
		Index: cfg.Self.Replica(), Count: cfg.Topology.Replicas(cfg.Self.Shard()), Incarnation: cfg.Topology.Node(cfg.Self).Incarnation,
		FirstStart: cfg.FirstStart, AcceptLoss: cfg.AcceptLoss, KnownNew: cfg.KnownNew,
		Steal: cfg.Steal, Rand: s.random, Log: cfg.Log, LogBytes: cfg.LogBytes,
	}, saved, replicated{s}, siblings{s}, cfg.Disk)
	if err != nil {
		return nil, err
	}
	s.SetTopology(cfg.Topology)
	s.startGossip()
	return s, nil
}

func (s *Shard) fed(home session.ShardID) stream.Position {
	return s.machine.streams.Next(stream.Key{Peer: home, Lane: stream.Feed})
}

// Advance sets the time for the calls that follow, up to and including Flush.
func (s *Shard) Advance(now mono.Time) {
	s.now = now
	s.follow()
}

// SetTopology takes a federation that has grown, or whose nodes have moved.
func (s *Shard) SetTopology(t *federation.Topology) {
	s.cfg.Topology = t
	s.replica.Prefer(t.PreferredLeaders(s.cfg.Self.Shard()))
	s.leases.SetSiblings(t.Siblings(s.cfg.Self))
	s.leases.Forget(t.Gone)
	s.leases.RequireTime(s.cfg.Self.Shard())
	for _, home := range t.Homes { // a call whose core has died has no time to wait for a first lease
		s.leases.Want(home)
	}
}

// Written reports that a write is durable.
func (s *Shard) Written(id uint64) { s.replica.Written(s.now, id) }

// follow takes up or lays down the leader's work, and passes on the forwarding lease.
func (s *Shard) follow() {
	s.status = s.replica.Status(s.now)
	s.offerForwarding()
	switch {
	case !s.status.Leading, s.lead == nil && !s.mayLogAt(s.level()):
		s.lead = nil
		s.machine.serving.ForgetNotes()
		s.machine.texts.Depose()
	case s.lead == nil || s.lead.term != s.status.Term:
		s.lead = s.newLead()
	}
}

// offerForwarding passes the forwarding lease to the packet path. A replica that
// has been away first waits for its homes' leases: once it says that it forwards,
// its peers send it calls that its siblings were carrying well.
func (s *Shard) offerForwarding() {
	until := s.status.ForwardUntil
	switch {
	case s.now >= until:
		s.returnedAt = 0
	case s.returnedAt == 0:
		s.returnedAt = s.now
	}
	if s.now >= s.forwardUntil && s.machine.places.outdates(s.cfg.Topology) {
		return
	}
	if s.lacksLayout() {
		until = min(until, s.forwardUntil)
	}
	returning := s.now >= s.forwardUntil && s.now.Sub(s.returnedAt) < returnPatience
	if until < s.forwardUntil || until > s.forwardUntil && (!returning || s.leases.AllHeld(s.now)) {
		s.forwardUntil = until
		s.cfg.Edge.SetForwardUntil(until)
	}
}

// Flush does all that is due, and returns when to call it again. An error is fatal.
func (s *Shard) Flush() (next mono.Time, err error) {
	if s.now >= s.tickAt {
		s.tickAt = s.now.Add(tickEvery)
		s.keepTime()
		s.spreadDocuments()
		s.leases.ForgetProfiles(s.machine.serving)
		s.pastCounts.note(s.now, s.machine.answers.count())
		if s.lead != nil {
			s.lead.tick()
		}
	}
	next = s.reveal()
	if s.lead != nil {
		next = min(next, s.lead.propose())
	}
	replicaNext, err := s.replica.Flush(s.now)
	if err == nil {
		err = s.machine.failure
	}
	if err != nil {
		return 0, err
	}
	s.follow()
	if s.now < s.status.ForwardUntil {
		s.leases.RelyOn(s.now, s.renewer())
		s.leases.Tick(s.now)
	} else {
		s.leases.StandBy(s.now)
	}
	s.saveReadings()
	if s.lead != nil {
		next = min(next, s.lead.flush())
	}
	next = min(next, s.tendHistory())
	if s.needsTicks() {
		next = min(next, s.tickAt)
	}
	return min(next, replicaNext, s.post.flush()), nil
}

// needsTicks is false for a follower with nothing to retry. Its leader's heartbeats wake it often enough, and each waking costs more than its work.
func (s *Shard) needsTicks() bool {
	return s.lead != nil || s.status.Leading || s.status.Leader < 0 || s.readings.inFlight != nil || !s.readings.blocked.empty() || !s.readings.waiting.empty()
}

// Status describes this node.
func (s *Shard) Status() admin.NodeStatus {
	r, m := s.status, s.machine
	st := admin.NodeStatus{
		Node: s.cfg.Self, Leader: r.Leader, Term: r.Term, Applied: r.Applied, Suspect: r.Suspect, UnixMs: s.agreedUnixMs(), Release: level.This(), Level: m.level,
		LayoutLogged: m.layout, LayoutInForce: s.layoutInForce(),
		Forgotten:  s.now < r.ForwardUntil && s.leases.Forgotten() || !s.ground && len(m.outOfStep) > 0,
		Forwarding: s.now < s.forwardUntil, Anchored: m.anchor.Len(), LedgerRecords: m.ledger.Backlog(),
		Counters: map[string]uint64{
			"log_writes": s.post.logWrites, "messages_malformed": s.malformed, "messages_shed": s.shed, "messages_of_unlisted_nodes": s.unlisted,
			"usage_without_warrant": m.unwarranted, "usage_repeats": m.repeated,
		},
	}
	stuck, behind := s.replica.Ailing(s.now)
	for i := range s.cfg.Topology.Replicas(s.cfg.Self.Shard()) {
		st.Incarnations = append(st.Incarnations, s.replica.Incarnations()[i])
		if stuck.Has(i) {
			st.DisksStuck = append(st.DisksStuck, i)
		}
		if behind.Has(i) {
			st.Behind = append(st.Behind, i)
		}
		if r.Paired && !r.Voters.Has(i) {
			st.VotedOut = append(st.VotedOut, i)
		}
	}
	s.replica.Counters(st.Counters)
	m.serving.Describe(&st)
	if s.ground {
		m.home.Describe(&st)
		m.texts.Describe(&st)
		m.home.Addresses.WarnOfFullAnchors(&st, s.cfg.Topology)
	}
	st.Rehoming.ForLeaving = s.entriesForLeaving()
	s.census.Describe(s.now, m.serving, &st)
	s.leases.Describe(s.now, &st)
	s.calls.describe(s.now, &st)
	s.gatewayFiles.describe(s.now, &st)
	s.edgeReports.describe(s.now, &st)
	s.cfg.DescribeEdge(&st)
	s.warn(&st)
	s.warnOfClocks(&st)
	s.describeGossip(&st)
	return st
}

func (s *Shard) warn(st *admin.NodeStatus) {
	warn := func(code, format string, args ...any) {
		st.Warnings = append(st.Warnings, admin.Warning{Code: code, Text: fmt.Sprintf(format, args...)})
	}
	if s.status.Stalled != "" {
		warn(admin.ShardStalled, "%s", s.status.Stalled)
	}
	if text := s.lossWarning(); s.lead != nil && s.ground && text != "" {
		warn(admin.StateLost, "%s", text)
	}
	if s.lead != nil && s.lead.unreadable != "" {
		warn(admin.StreamUnreadable, "%s", s.lead.unreadable)
	}
	if s.lead != nil && s.ground {
		if imsis := s.lead.home.Contested(s.now); len(imsis) > 0 {
			warn(admin.SimContested, "%d SIMs keep replacing their own sessions, %v among them: two devices may have one SIM; give it new keys", len(imsis), imsis[0])
		}
		if former, imsi := s.machine.home.Books.InArrears(); former != 0 {
			warn(admin.LateUsage, "%s has billed over 4 GiB, or 65,536 records, to %v after it had lost the session: "+
				"revoke its credentials, unless it was cut off", s.cfg.Topology.ShardName(former), imsi)
		}
		if owners, sessions := s.machine.home.Holds.AwaitedOwners(); sessions > 0 {
			warn(admin.CreditHeld, "the credit of %d prepaid sessions is held for cores that may have carried it, %s among them: "+
				"bring that core back or retire it, or set those balances anew", sessions, s.cfg.Topology.ShardName(owners[0]))
		}
		if names, days := s.lead.books.AwaitedUsage(s.cfg.Topology); len(names) > 0 {
			warn(admin.UsageAwaited, "for %d days it has lacked the usage of %s, and so it forgets no ended session: "+
				"bring those back, or retire them and lose what they hold", days, strings.Join(names[:min(len(names), 5)], ", "))
		}
		if imsis := s.machine.home.Books.Slowed(); len(imsis) > 0 {
			warn(admin.DownlinkDenied, "%d subscribers are slowed, %v among them, because their phones deny much of the downlink that they are sent: "+
				"bar one that cheats; for a bad radio, bar and unbar it to lift the limit", len(imsis), imsis[:min(len(imsis), 5)])
		}
	}
	for _, l := range st.Leases {
		if home := s.cfg.Topology.ShardName(l.Home); l.Left == 0 {
			warn(admin.LeaseEnded, "no lease from %s: its subscribers are not served here", home)
		} else if !l.Recent {
			warn(admin.HomeUnreachable, "no recent word from %s: no attach or handover; the lease ends in %v", home, l.Left.Round(time.Second))
		}
	}
	if st.OutboxRecords >= serving.MaxOutbox {
		warn(admin.OutboxFull, "usage is not reaching its home, and new records may be refused")
	}
	if s.machine.ledger.Full() {
		warn(admin.LedgerFull, "the ledger takes no more records until they are exported")
	}
}
