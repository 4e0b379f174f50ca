package shard

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/signed"
	"baton/internal/protocol/stream"
	"baton/internal/replica"
	"baton/internal/texts/smsc"
)

const (
	// Urgent commands are logged at once, but no more often than this.
	urgentEvery = 5 * time.Millisecond
	// Others wait for company. A home waits longest: a storm then costs it four writes a second.
	lazyInOrbit  = 50 * time.Millisecond
	lazyOnGround = 250 * time.Millisecond

	entryBytes = 512 << 10
	// maxWaitingEntries bounds what waits for the log. Past it, requests are shed; all are retried.
	maxWaitingEntries = 32
	trimEvery         = 500 * time.Millisecond
)

// lead is all that a leader keeps for one term. It is dropped whole, with
// whatever it had yet to propose, when the term ends.
type lead struct {
	s           *Shard
	term        uint64
	beganAt     mono.Time
	home        *home.Leader
	ageDraftsAt mono.Time
	books       *home.Bookkeeper
	serving     *serving.Leader
	texts       *smsc.Leader

	level        level.Level // of the entries that it writes
	entry        []byte      // being filled
	entries      [][]byte    // full, and waiting for the log
	awaited      awaited
	dueAt        mono.Time
	loggedAt     mono.Time
	gathersUntil mono.Time // see routine.go

	senders     map[stream.Key]*stream.Sender
	receivers   map[stream.Key]*stream.Receiver
	passed      map[stream.Key]*stream.Position // of the waiting reports, as far as has been proposed
	toAck       []stream.Key
	trimAt      mono.Time
	operating   map[uint64]bool // the calls whose operations are on their way into the log, or that are among reads
	operatedAt  mono.Time       // when it last logged one, or else began
	bulk        bulk
	reads       []waitingRead
	bulkReads   []waitingRead
	longReplies longReplies
	followers   followers
	layout      layoutWatch
	cores       coreWatch
	edges       edgeWatch
	releases    releases
	guesses     map[session.ShardID]serving.HomeClock
	proposed    map[signed.Version]bool // the documents that it has put in the log
	unreadable  string                  // says which batch was last refused for that
}

func (s *Shard) newLead() *lead {
	l := &lead{
		s: s, term: s.status.Term, beganAt: s.now, level: s.machine.level, dueAt: mono.Never, operatedAt: s.now,
		serving:     serving.NewLeader(s.machine.serving, s.leases, &s.post, s.cfg.ViaHome, s.random.Uint64()),
		senders:     map[stream.Key]*stream.Sender{},
		receivers:   map[stream.Key]*stream.Receiver{},
		passed:      map[stream.Key]*stream.Position{},
		awaited:     awaited{},
		releases:    releases{},
		edges:       s.newEdgeWatch(),
		proposed:    map[signed.Version]bool{},
		operating:   map[uint64]bool{},
		longReplies: longReplies{},
		bulk:        bulk{logging: map[uint64]int{}, feeds: map[session.ShardID]*bulkFeed{}},
	}
	if s.ground {
		l.home = home.NewLeader(s.now, l.term, s.machine.home, &s.post, phones{s}, s.random)
		l.books = home.NewBookkeeper(s.machine.home, &s.post)
		l.books.Term = l.term
		l.cores = newCoreWatch(s.now, s.cfg.Topology)
		l.texts = smsc.NewLeader(s.machine.texts, textPost{s}, s.boot+l.term<<32)
		if losses := replica.Losses(l.term); losses > s.machine.home.Losses() {
			l.add(&home.SkipAhead{Losses: losses}, true)
		} else {
			l.add(&home.SkipSessions{}, false)
		}
	}
	l.tendLayout() // a restored home needs its blocks before its first request
	return l
}

func (l *lead) congested() bool { return len(l.entries) >= maxWaitingEntries }

// add puts a command in the next log entry. It drops one of a level that the federation has not reached.
func (l *lead) add(command wire.Coder, urgent bool) {
	l.raiseLevel(l.s.level())
	if levelOf(commands, command) > l.level || l.awaited.repeats(command) {
		return
	}
	if len(l.entry) == 0 {
		l.open()
		l.logSkews()
	}
	l.entry = commands.AppendAs(uint8(l.level), l.entry, command)
	switch {
	case len(l.entry) >= entryBytes:
		l.seal()
	case urgent && l.s.isRoutine(command):
		l.gather()
	case urgent:
		l.dueAt = min(l.dueAt, l.loggedAt.Add(urgentEvery))
	case l.s.ground && !isFeed(command):
		l.dueAt = min(l.dueAt, l.s.now.Add(lazyOnGround))
	default:
		l.dueAt = min(l.dueAt, l.s.now.Add(lazyInOrbit))
	}
}

// isFeed tells what a ground shard takes as a serving core or an anchor. A handover may be waiting for that.
func isFeed(command wire.Coder) bool {
	in, is := command.(*inbound)
	return is && in.batch.Lane == stream.Feed
}

// open starts an entry with its format and the agreed time.
func (l *lead) open() {
	c, unixMs := wire.Writer(append(l.entry, uint8(l.level))), l.s.agreedUnixMs()
	wire.Int(&c, &unixMs)
	l.entry = c.Buffer()
}

func (l *lead) seal() {
	l.entries, l.entry = append(l.entries, slices.Clone(l.entry)), l.entry[:0]
	l.dueAt, l.loggedAt = mono.Never, l.s.now
}

// propose hands the log what is due, and returns when more will be.
func (l *lead) propose() mono.Time {
	l.raiseLevel(l.s.level())
	if l.s.now >= l.dueAt {
		l.seal()
	}
	for len(l.entries) > 0 && l.s.replica.Propose(l.entries[0]) {
		l.entries[0], l.entries = nil, l.entries[1:]
		l.s.post.logWrites++
	}
	return l.dueAt
}

func (l *lead) tick() {
	s := l.s
	if l.congested() {
		return
	}
	l.tendLayout()
	l.watchEdges()
	l.serving.Sweep(s.now, s.agreedUnixMs(), s.cfg.Topology)
	if s.cfg.Topology.IsHome(s.cfg.Self.Shard()) {
		l.home.WantLease(s.cfg.Topology.Lease)
		l.home.Tick(s.now)
		l.home.ShutOutRevokedEdges(s.cfg.Topology)
		l.watchCores()
		l.books.WatchCalendar(s.agreedUnixMs())
		l.books.Tick(s.now, s.cfg.Topology)
		l.texts.Tick(s.now, s.cfg.Topology)
	}
	if s.now >= l.ageDraftsAt && s.machine.serving.HasDrafts() {
		l.ageDraftsAt = s.now.Add(serving.DraftsAgeEvery)
		l.add(&serving.AgeDrafts{}, false)
	}
	if s.now < l.trimAt {
		return
	}
	l.trimAt = s.now.Add(trimEvery)
	l.longReplies.expire(s.now)
	l.logPlaces()
	for _, o := range s.machine.streams.Outboxes {
		settled := of(l.senders, o.Key).Settled
		if l.retired(o.Key.Peer) {
			settled = s.machine.streams.End(o.Key)
		}
		if settled > o.First() {
			l.add(&trim{o.Key, settled}, false)
		}
	}
}

// retired reports whether a shard is gone for good. No node has its name, so its streams are thrown away.
func (l *lead) retired(shard session.ShardID) bool { return l.s.cfg.Topology.Gone(shard) }

func of[T any](m map[stream.Key]*T, k stream.Key) *T {
	if m[k] == nil {
		m[k] = new(T)
	}
	return m[k]
}

// batch takes a batch of another shard's stream.
func (l *lead) batch(from session.ShardID, b *stream.Batch) {
	key := stream.Key{Peer: from, Lane: b.Lane}
	// What would halt the replicas is neither logged nor acknowledged: it stays with its sender, who cannot stop this shard.
	needed, err := checkReadable(b)
	if err != nil {
		l.s.malformed++
		l.unreadable = fmt.Sprintf("a stream from %s has stopped: %v", l.s.cfg.Topology.ShardName(from), err)
		return
	}
	switch taken := l.s.machine.streams.Taken(key); {
	case !l.reaches(needed, from): // its sender repeats it
	case b.Diverges(taken): // its sender has lost entries: see witness.go
	case b.Lane == stream.Usage && l.s.machine.ledger.Full():
	case of(l.receivers, key).Wants(taken.At, b):
		l.add(&inbound{from, *b}, b.Urgent && !holdsTexts(b))
		if b.Urgent {
			l.hasten()
		}
	default:
		l.accepted(key, false)
	}
}

func (l *lead) accepted(key stream.Key, short bool) {
	if short {
		of(l.receivers, key).Refused()
	}
	if !slices.Contains(l.toAck, key) {
		l.toAck = append(l.toAck, key)
	}
}

func (l *lead) acknowledged(from session.ShardID, a *stream.Ack) {
	if l.s.ground && a.Lane == stream.Feed {
		l.home.Acknowledged(l.s.now, from)
		l.home.Fed(from, a.Next)
		l.bulk.fed(l.s.now, from, a.Next)
	}
	key := stream.Key{Peer: from, Lane: a.Lane}
	if sender := l.senders[key]; sender != nil {
		sender.Acknowledge(l.s.now, l.s.machine.streams.To(key), a)
	}
}

// flush sends what the entries just applied have made due.
func (l *lead) flush() mono.Time {
	s, streams := l.s, l.s.machine.streams
	readsDue := l.answerReads()
	l.takeBulk()
	textsDue := l.flushTexts()
	giveDue := l.give()
	for _, key := range l.toAck {
		s.post.ToLeader(key.Peer, of(l.receivers, key).Ack(key.Lane, streams.Taken(key), s.status.Applied, s.status.Settled))
	}
	l.toAck = l.toAck[:0]
	for _, o := range streams.Outboxes {
		if o.Len() == 0 || l.retired(o.Key.Peer) {
			continue
		}
		if o.Key.Lane == stream.Waiting {
			l.passSettled(o)
			continue
		}
		for sender := of(l.senders, o.Key); ; {
			b, due := sender.Next(s.now, o, s.status.Settled)
			if !due {
				break
			}
			l.relax(o, &b)
			s.post.ToLeader(o.Key.Peer, new(b))
		}
	}
	return min(l.serving.Flush(s.now), l.dueAt, readsDue, textsDue, giveDue)
}
