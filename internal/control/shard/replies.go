package shard

import (
	"maps"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A caller repeats its call on a timer, and cannot tell a long reply that is lost from one that is still crossing a thin link.
// Answering each repeat would flood that link, and the log's entries with it. So a repeat gets only a tracer, which
// travels behind the reply. A caller that sends the tracer back and then calls again has really missed the reply.

// longReplyMemory is for how long a leader remembers that it has sent a long reply.
const longReplyMemory = time.Minute

// tracer follows the reply to a call, and comes back.
type tracer struct {
	id   uint64
	back bool
}

func (m *tracer) Code(c *wire.Codec) {
	wire.Int(c, &m.id)
	c.Bool(&m.back)
}

// longReplies holds when each was sent that may still be on its way.
type longReplies map[uint64]mono.Time

func (r longReplies) expire(now mono.Time) {
	maps.DeleteFunc(r, func(_ uint64, sentAt mono.Time) bool { return now.Sub(sentAt) > longReplyMemory })
}

func (s *Shard) sendReply(to session.NodeID, r *reply) {
	s.post.ToNode(to, r)
	if isBulk(r) && s.lead != nil {
		s.lead.longReplies[r.id] = s.now
	}
}

// traced sends a tracer if the call has had a long reply, and reports that.
func (l *lead) traced(from session.NodeID, c *call) bool {
	_, replied := l.longReplies[c.id]
	if replied {
		l.s.post.ToNode(from, &tracer{id: c.id})
	}
	return replied
}

func (s *Shard) takeTracer(from session.NodeID, m *tracer) {
	switch {
	case !m.back:
		s.post.ToNode(from, &tracer{m.id, true})
	case s.lead != nil:
		delete(s.lead.longReplies, m.id)
	}
}
