package home

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// feeds is the home's streams to other shards, and what it knows of each of those shards.
//
// Invariants: a shard applies its feed in order, so a position in it stands for all that came before. Every shard that has been fed has a holder.
type feeds struct {
	level *level.Logged // the home's

	streams      *stream.Set
	holders      []*holder // in the order of first use, which is the same at every replica
	holderOf     map[session.ShardID]*holder
	longestLease time.Duration // zero until the first leader has logged it
	quiet        quiet         // in use only while the home gives subscribers away
	scratch      []byte
}

// holder is a shard that this home feeds.
type holder struct {
	shard session.ShardID
	// expired means that its lease has ended and is not being renewed: see servesNothing.
	expired bool
	// closing lists the addresses that wait for this anchor to drop them.
	closing []closing
	// dropping lists those that wait for this core to drop an epoch: see await.go.
	dropping []drop
	reckoned uint64   // its latest answer: see reckon.go
	crossing crossing // see barrier.go
	// inherited is what the givers of its sessions have yet to say of it, oldest first.
	inherited []inheritance
	// countedUnixMs is the latest date of its counts: see span.go.
	countedUnixMs int64
	// away is how long the log has seen it expired, until that is past reclaimAfter.
	away time.Duration
}

// holder returns a shard's, which it first adds if there is none.
func (fs *feeds) holder(shard session.ShardID) *holder {
	h := fs.holderOf[shard]
	if h == nil {
		h = &holder{shard: shard}
		fs.holderOf[shard], fs.holders = h, append(fs.holders, h)
	}
	return h
}

func feedKey(to session.ShardID) stream.Key { return stream.Key{Peer: to, Lane: stream.Feed} }

// feed appends an entry to a shard's feed.
func (fs *feeds) feed(to session.ShardID, e wire.Coder, urgent bool) {
	fs.holder(to)
	fs.quiet.note(e)
	fs.scratch = peer.FeedEntries.Append(fs.scratch[:0], e)
	fs.streams.To(feedKey(to)).Append(fs.scratch, stream.Options{Urgent: urgent})
}

// end returns the position after the last entry of a shard's feed.
func (fs *feeds) end(to session.ShardID) stream.Position { return fs.streams.End(feedKey(to)) }

// backlog returns how many entries of a shard's feed are still kept. Only a log entry may call it, since it begins a feed that there is not.
func (fs *feeds) backlog(to session.ShardID) int { return fs.streams.To(feedKey(to)).Len() }

// dropped returns how much of its feed a shard has applied at every replica.
func (fs *feeds) dropped(h *holder) stream.Position {
	return fs.end(h.shard) - stream.Position(fs.streams.Kept(feedKey(h.shard)))
}

// stopped returns up to where in its feed a core serves nothing that it was told to drop. One whose lease has ended applies it all before it serves again.
func (fs *feeds) stopped(h *holder) stream.Position {
	if h.servesNothing() {
		return fs.end(h.shard)
	}
	return fs.dropped(h)
}
