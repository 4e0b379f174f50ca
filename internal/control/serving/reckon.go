package serving

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// A home gives back prepaid credit only once a former owner has said that it has no more counts. The replicas save a session's
// last readings after the log has ended it. So the leader lets those come, and then logs the answer, which follows them home.

// readingsTake covers a reading that has to be repeated.
const readingsTake = 700 * time.Millisecond

// reckonings is the homes' requests that have no answer yet, oldest first.
type reckonings struct {
	open     []reckoning
	answered uint64 // how many came before those
}

type reckoning struct {
	home session.ShardID
	peer.Reckon
}

func (rs *reckonings) end() uint64 { return rs.answered + uint64(len(rs.open)) }

// FeedReckon applies a home's request.
func (s *State) FeedReckon(home session.ShardID, m *peer.Reckon) {
	s.reckonings.open = append(s.reckonings.open, reckoning{home, *m})
}

// Reckon answers the first so many requests that this shard has ever had.
type Reckon struct{ UpTo uint64 }

// Code implements wire.Coder.
func (m *Reckon) Code(c *wire.Codec) { wire.Int(c, &m.UpTo) }

func (s *State) reckon(m *Reckon) {
	rs := &s.reckonings
	upTo := min(m.UpTo, rs.end())
	if s.AtLevel(level.V4) {
		waiting := &s.drafts.round.waiting
		waiting.reckonUpTo = max(waiting.reckonUpTo, upTo)
		s.chore()
		return
	}
	var sent []session.ShardID
	for rs.answered < upTo {
		if home := rs.open[0].home; !slices.Contains(sent, home) {
			s.sendDraftsAhead(home)
			sent = append(sent, home)
		}
		s.answerFirstReckoning()
	}
}

var reckonedTag = peer.CountEntries.Append(nil, &peer.Reckoned{})[0]

func (s *State) answerFirstReckoning() {
	rs := &s.reckonings
	first := rs.open[0]
	s.scratch = peer.CountEntries.Append(s.scratch[:0], &peer.Reckoned{Number: first.Number})
	s.streams.To(countsKey(first.home)).Append(s.scratch, stream.Options{Urgent: first.Urgent})
	rs.open, rs.answered = rs.open[1:], rs.answered+1
}

func (rs *reckonings) code(c *wire.Codec) {
	wire.Int(c, &rs.answered)
	wire.List(c, &rs.open, func(r *reckoning, c *wire.Codec) {
		wire.Int(c, &r.home)
		r.Code(c)
	})
}

// reckoner is a leader's timer for those answers.
type reckoner struct {
	seen uint64
	due  []dueReckon
}

type dueReckon struct {
	Reckon
	at mono.Time
}

func (l *Leader) answerReckonings(now mono.Time) {
	r, rs := &l.reckoner, &l.state.reckonings
	if len(rs.open) > 0 && rs.end() > r.seen {
		r.seen, r.due = rs.end(), append(r.due, dueReckon{Reckon{rs.end()}, now.Add(readingsTake)})
	}
	for ; len(r.due) > 0 && now >= r.due[0].at; r.due = r.due[1:] {
		l.post.Propose(&r.due[0].Reckon, false)
	}
}
