package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// The giver's feeds and the taker's are not in order with each other. So a session stays until every core and its anchor have applied
// all that the giver has fed about it. The giver keeps no position for each session: it divides its feeds into spans, and
// begins the next once all shards have applied those before the present one.

// quiet knows which sessions a giver's feeds may still have unapplied entries about. Span zero is all that came before the round.
type quiet struct {
	span  uint32
	marks []feedMark // where it began
	// These have the sessions that were fed about in this span, and in the one before.
	fed, fedBefore map[session.ID]struct{}
}

// feedMark is the end of a shard's feed at some moment.
type feedMark struct {
	shard session.ShardID
	end   stream.Position
}

func (m *feedMark) code(c *wire.Codec) {
	wire.Int(c, &m.shard)
	wire.Int(c, &m.end)
}

func (fs *feeds) markFeed(shard session.ShardID) feedMark {
	return feedMark{shard, fs.end(shard)}
}

func (fs *feeds) hasApplied(m feedMark) bool { return fs.dropped(fs.holderOf[m.shard]) >= m.end }

// firstUnapplied returns a shard that has yet to reach its mark, or zero.
func (fs *feeds) firstUnapplied(marks []feedMark) session.ShardID {
	for _, m := range marks {
		if !fs.hasApplied(m) {
			return m.shard
		}
	}
	return 0
}

func (fs *feeds) tendQuiet() {
	q := &fs.quiet
	if fs.firstUnapplied(q.marks) != 0 {
		return
	}
	*q = quiet{span: q.span + 1, fedBefore: q.fed}
	for _, h := range fs.holders {
		q.marks = append(q.marks, fs.markFeed(h.shard))
	}
}

// endQuiet follows the last parcel of a round.
func (fs *feeds) endQuiet() { fs.quiet = quiet{} }

// note follows each entry of any feed.
func (q *quiet) note(entry wire.Coder) {
	if q.span == 0 {
		return
	}
	if q.fed == nil {
		q.fed = map[session.ID]struct{}{}
	}
	if e, ok := entry.(peer.FeedEntry); ok {
		q.fed[e.Session()] = struct{}{}
	}
}

// covers reports whether all that was fed about a session has been applied.
func (q *quiet) covers(id session.ID) bool {
	_, lately := q.fed[id]
	_, before := q.fedBefore[id]
	return q.span > 1 && !lately && !before
}

func (q *quiet) code(c *wire.Codec) {
	nothing := func(*struct{}, *wire.Codec) {}
	wire.Int(c, &q.span)
	wire.List(c, &q.marks, (*feedMark).code)
	wire.Map(c, &q.fed, nothing)
	wire.Map(c, &q.fedBefore, nothing)
}
