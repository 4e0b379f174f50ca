package shard

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

// The log and each feed are in order, so whatever is in them is ahead of the next bar, grant or release. Bulk work therefore
// waits here, at the leader, where those pass it. Bulk work is an operator's large change, or a chore: what an earlier command
// had no quota for. More of it is logged only once the last has been applied, and the feeds have taken most of what that added.

const (
	// A change of up to smallChangeBytes, about 20 subscribers, is not bulk. Nor is one of up to smallBarBytes that only revokes.
	smallChangeBytes = 512
	smallBarBytes    = 4096
	// bulkBytes of changes may be on their way into the log. The one that crosses it goes whole.
	bulkBytes = 128 << 10
	// maxWaitingBulkBytes bounds the changes that wait. More are shed, and their callers repeat them.
	maxWaitingBulkBytes = 64 << 20

	// feedWindow is how many entries of bulk work a feed may have unacknowledged when more is logged.
	feedWindow = 8192
	// A feed that has taken nothing for feedPatience holds up no work: its core is out of reach, and no bar would get there either.
	feedPatience = 1500 * time.Millisecond
)

// bulk is a leader's queue of bulk work.
type bulk struct {
	bars, others []waitingChange // oldest first
	waitingBytes int
	logging      map[uint64]int // the weights of the changes on their way into the log, by call
	loggingBytes int
	// A chore is on its way into the log.
	homeChore, servingChore bool
	feeds                   map[session.ShardID]*bulkFeed
}

type waitingChange struct {
	op     *operation
	once   *admin.Once
	change wire.Coder
	weight int // in bytes
}

// bulkFeed follows what bulk work has added to one feed.
type bulkFeed struct {
	end, acked stream.Position
	movedAt    mono.Time // when acked last rose, or else when bulk work began to add
}

// weightOf returns a change's length, or bulkBytes for one that is short and may use a whole quota.
func weightOf(op *operation, change wire.Coder) int {
	switch change.(type) {
	case *admin.Withdraw, *admin.WithdrawPart:
		return max(len(op.request), bulkBytes)
	case *admin.ChangeIMS: // it is short, phones wait for it, and it adds to no feed
		return 0
	}
	return len(op.request)
}

func onlyRevokes(change wire.Coder) bool {
	var changes []admin.Change
	switch r := change.(type) {
	case *admin.ChangeSubscribers:
		changes = r.Changes
	case *admin.Part:
		changes = r.Change.Changes
	}
	return len(changes) > 0 && !slices.ContainsFunc(changes, func(ch admin.Change) bool { return ch.Action != admin.Bar && ch.Action != admin.Delete })
}

// admit proposes a change at once, or has it wait its turn.
func (l *lead) admit(op *operation, once *admin.Once, change wire.Coder) {
	b, c, revokes := &l.bulk, waitingChange{op, once, change, weightOf(op, change)}, onlyRevokes(change)
	switch {
	case c.weight <= smallChangeBytes, revokes && c.weight <= smallBarBytes:
		l.s.propose(op, once, change)
		return
	case b.waitingBytes >= maxWaitingBulkBytes:
		l.s.shed++
		return
	case revokes:
		b.bars = append(b.bars, c)
	default:
		b.others = append(b.others, c)
	}
	b.waitingBytes += c.weight
	l.operating[op.id] = true
}

// takeBulk logs the bulk work whose turn has come.
func (l *lead) takeBulk() {
	s, b := l.s, &l.bulk
	if !s.status.Quorum || l.congested() {
		return
	}
	if !b.servingChore && s.machine.serving.HasChores() { // which adds to no feed
		b.servingChore = true
		l.add(&serving.Chore{}, true)
	}
	feeds := l.feedsForBulk()
	if s.ground && !b.homeChore && s.machine.home.HasChores(&feeds) {
		b.homeChore = true
		l.add(new(feeds), true)
	}
	for !feeds.Waits && b.waitingBytes > 0 && b.loggingBytes < bulkBytes {
		c := b.next()
		delete(l.operating, c.op.id)
		s.propose(c.op, c.once, c.change) // which judges its deadline now
		if l.operating[c.op.id] {
			b.logging[c.op.id] = c.weight
			b.loggingBytes += c.weight
		}
	}
}

func (b *bulk) next() waitingChange {
	queue := &b.bars
	if len(*queue) == 0 {
		queue = &b.others
	}
	c := (*queue)[0]
	(*queue)[0], *queue = waitingChange{}, (*queue)[1:]
	b.waitingBytes -= c.weight
	return c
}

// feedsForBulk says which feeds are full, and forgets those that have taken all that bulk work added.
func (l *lead) feedsForBulk() (feeds home.Chore) {
	for core, f := range l.bulk.feeds {
		f.acked = max(f.acked, l.s.machine.streams.To(stream.Key{Peer: core, Lane: stream.Feed}).First())
		switch {
		case f.acked >= f.end:
			delete(l.bulk.feeds, core)
		case f.end > f.acked+feedWindow:
			feeds.Full = append(feeds.Full, core)
			feeds.Waits = feeds.Waits || l.s.now.Sub(f.movedAt) < feedPatience
		}
	}
	slices.Sort(feeds.Full) // the map's order must not reach the log
	return feeds
}

// fed notes how much of its feed a core has logged, or has read early.
func (b *bulk) fed(now mono.Time, core session.ShardID, next stream.Position) {
	if f := b.feeds[core]; f != nil && next > f.acked {
		f.acked, f.movedAt = next, now
	}
}

// arrived notes that a command has reached the log, and reports whether it is bulk work that may add to the feeds.
func (b *bulk) arrived(command wire.Coder) bool {
	switch c := command.(type) {
	case *serving.Chore:
		b.servingChore = false
	case *home.Chore:
		b.homeChore = false
		return true
	case *operation:
		weight, isBulk := b.logging[c.id]
		delete(b.logging, c.id)
		b.loggingBytes -= weight
		return isBulk
	}
	return false
}

// watchFeeds precedes a command of bulk work. Call what it returns after the command, to note which feeds that has added to.
func (l *lead) watchFeeds() (applied func()) {
	streams := l.s.machine.streams
	before := make([]stream.Position, len(streams.Outboxes))
	for i, o := range streams.Outboxes {
		before[i] = o.End()
	}
	return func() {
		for i, o := range streams.Outboxes {
			if o.Key.Lane == stream.Feed && (i >= len(before) || o.End() > before[i]) {
				l.bulk.added(l.s.now, o)
			}
		}
	}
}

func (b *bulk) added(now mono.Time, o *stream.Outbox) {
	if b.feeds[o.Key.Peer] == nil {
		b.feeds[o.Key.Peer] = &bulkFeed{movedAt: now}
	}
	b.feeds[o.Key.Peer].end = o.End()
}
