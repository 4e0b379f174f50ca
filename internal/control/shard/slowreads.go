package shard

import (
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Histories and the register of addresses are read from the disk, so the process reads them beside the control loop.

// History is a replica's own store of subscribers' histories.
type History interface {
	event.Recorder
	// These carry the open window of usage in a snapshot. The first may return nil.
	OpenWindow(pause func()) *event.OpenWindow
	TakeWindow(w *event.OpenWindow)
	// These are called beside the control loop.
	Read(q *event.Query) (event.Page, error)
	Copy(q *event.Copy) (event.Piece, error)
	Backfill() event.Backfill
}

// maxSlowReads bounds those that are under way. More are shed, and their callers repeat them.
const maxSlowReads = 8

// slowRead is an answer that has yet to be read. It touches nothing that the control loop changes.
type slowRead func() (any, error)

// nodeCall is a call that the replica which gets it answers by itself.
type nodeCall struct{ call }

// nodeReply answers it. Unlike a reply, it does not show who leads.
type nodeReply struct{ reply }

// CallNode is Call for a request of package event.
func (s *Shard) CallNode(to session.NodeID, id uint64, request []byte) {
	s.post.ToNode(to, &nodeCall{call{id, request}})
}

func (s *Shard) nodeCalled(from session.NodeID, c *nodeCall) {
	history, outOfTouch := s.cfg.History, s.now >= s.status.ForwardUntil
	sibling := from.Shard() == s.cfg.Self.Shard()
	read := func() (any, error) {
		request, err := admin.Decode(c.request)
		if q, isQuery := request.(event.Query); isQuery && history != nil {
			page, err := history.Read(&q)
			page.Lapsed = page.Lapsed || outOfTouch
			return page, err
		}
		if q, isCopy := request.(event.Copy); isCopy && sibling && history != nil {
			return history.Copy(&q)
		}
		if _, isAsk := request.(event.AskBackfill); isAsk && history != nil {
			return history.Backfill(), nil
		}
		return event.Page{}, err
	}
	s.answerSlowly(c.id, read, func(r *reply) { s.post.ToNode(from, &nodeReply{*r}) })
}

func (s *Shard) answerSlowly(id uint64, read slowRead, send func(*reply)) {
	if s.slowReads[id] || len(s.slowReads) >= maxSlowReads {
		return
	}
	s.slowReads[id] = true
	work := func() func() {
		answer, err := read()
		if err != nil {
			answer = admin.Refusal{Reason: err.Error()}
		}
		encoded := encodeAnswer(answer)
		return func() {
			delete(s.slowReads, id)
			send(&reply{id, encoded})
		}
	}
	s.aside(work)
}

func (s *Shard) aside(work func() (finish func())) {
	if s.cfg.Aside == nil {
		work()()
		return
	}
	s.cfg.Aside(work)
}
