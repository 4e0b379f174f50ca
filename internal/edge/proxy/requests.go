package proxy

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// A request for a handover is new work, and its UE is served meanwhile. Every other message finishes work, and a UE may be silent
// until it has been read. So once packets wait too long for a new call, requests wait in a queue of their own, behind those messages.
//
// Invariant: no message about a session passes a request for that session, but for a copy of its checkpoint.
const (
	// A request waits heldAtMost for packets. One that has waited refusedAfter is refused, since its source would give up before the offer came.
	heldAtMost   = time.Second
	refusedAfter = preparePatience * 5 / 8
	// A turn answers messagesPerTurn, and so many refusals count as one. Otherwise a queue that had grown too old would stay so.
	refusalsPerAnswer = 16
	// maxRequests is more than a footprint. Beyond it the oldest are refused.
	maxRequests = 1 << 15
)

// requests is those that wait, oldest first.
type requests struct {
	queue     []*request
	bySession map[session.ID]*request
	unkept    int  // how many of the newest have come in this turn
	held      bool // see HoldRequests
}

// request is a record if it outlasts the turn in which it came, since its source has been told that it has arrived.
type request struct {
	from     session.NodeID
	cameAt   records.Time
	*prepare // nil once it has been taken
	kept     bool
}

func (r *request) Code(c *wire.Codec) {
	wire.Int(c, &r.from)
	wire.Int(c, &r.cameAt)
	r.prepare.Code(c)
}

// HoldRequests says whether the edge's packets wait so long that it should begin no handover.
func (p *Proxy) HoldRequests(held bool) { p.requests.held = held }

func (p *Proxy) queueRequest(r *request) {
	q := &p.requests
	q.queue, q.bySession[r.Session] = append(q.queue, r), r
	q.unkept++
	p.inbox.allowance++ // it is counted when it is answered
	if p.requestsWaited(p.now) >= busyAfter {
		p.sayBusy(r.from)
	}
}

// clearRequestBefore precedes any other message about a session.
func (p *Proxy) clearRequestBefore(from session.NodeID, m message) {
	r := p.requests.bySession[m.about().Session]
	if _, isCopy := m.(*standby); r == nil || isCopy {
		return
	}
	asked := p.takeRequest(r)
	if _, cancels := m.(*cancel); !cancels || r.from != from || asked.move != m.about() {
		p.prepareAsked(r.from, p.withSession(asked.Session), asked)
	}
}

func (p *Proxy) takeRequest(r *request) (m *prepare) {
	m, r.prepare = r.prepare, nil
	delete(p.requests.bySession, m.Session)
	if r.kept {
		p.records.Delete(records.Request, uint64(m.Session))
	}
	return m
}

// requestsWaited returns for how long the oldest has.
func (p *Proxy) requestsWaited(now mono.Time) time.Duration {
	q := &p.requests
	for len(q.queue) > 0 && q.queue[0].prepare == nil {
		q.queue[0], q.queue = nil, q.queue[1:]
	}
	if len(q.queue) == 0 {
		return 0
	}
	return now.Sub(p.records.Clock().Recall(q.queue[0].cameAt))
}

// answerRequests acts on the oldest, if their time has come.
func (p *Proxy) answerRequests() {
	for q, left := &p.requests, messagesPerTurn>>p.inbox.haste*refusalsPerAnswer; left > 0; {
		waited, isFull := p.requestsWaited(p.now), len(q.queue) > maxRequests
		if len(q.queue) == 0 || q.held && waited < heldAtMost && !isFull {
			return
		}
		from, m := q.queue[0].from, p.takeRequest(q.queue[0])
		if waited >= busyAfter {
			p.sayBusy(from)
		}
		if waited >= refusedAfter || isFull {
			p.send(from, &rejected{told{move: m.move}, session.CauseTargetNotReady})
			left--
		} else {
			p.prepareAsked(from, p.withSession(m.Session), m)
			left -= refusalsPerAnswer
		}
	}
}

func (p *Proxy) keepRequests() {
	q := &p.requests
	for _, r := range q.queue[max(len(q.queue)-q.unkept, 0):] {
		if r.prepare != nil && !r.kept {
			r.kept, p.record = true, wire.Append(p.record[:0], r)
			p.records.Put(records.Request, uint64(r.Session), p.record)
		}
	}
	q.unkept = 0
}

func (p *Proxy) restoreRequests() {
	q := &p.requests
	for _, record := range p.records.All(records.Request) {
		r := &request{prepare: new(prepare), kept: true}
		_ = wire.Decode(slices.Clone(record), r) // this program has written it
		q.queue, q.bySession[r.Session] = append(q.queue, r), r
	}
	slices.SortStableFunc(q.queue, func(a, b *request) int { return cmp.Compare(a.cameAt, b.cameAt) })
}
