package shard

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A leader may have been succeeded without knowing it, and its state then lacks what the successor has confirmed.
// So it answers from that state only once a quorum has followed it since the request came.

// maxWaitingReads bounds the requests that wait for that. More are shed, and their callers repeat them.
const maxWaitingReads = 4096

// waitingRead is a call that changes nothing.
type waitingRead struct {
	from   session.NodeID
	id     uint64
	at     mono.Time
	answer func() any
}

// smallReadBytes is a call that asks about some hundred subscribers.
const smallReadBytes = 8 << 10

// isBulkRead reports whether a read may take milliseconds.
func isBulkRead(c *call, request any) bool {
	switch request.(type) {
	case admin.FindIMS:
		return false
	case admin.ScanSubscribers, admin.ReadLedger, admin.ListMoves, admin.ListPlans, admin.GetTopUps, admin.SaveTexts:
		return true
	}
	return len(c.request) > smallReadBytes
}

// answerWhenConfirmed has a call answered with what answer then returns.
func (l *lead) answerWhenConfirmed(from session.NodeID, id uint64, bulk bool, answer func() any) {
	queue := &l.reads
	if bulk {
		queue = &l.bulkReads
	}
	if len(*queue) >= maxWaitingReads {
		l.s.shed++
		return
	}
	*queue, l.operating[id] = append(*queue, waitingRead{from, id, l.s.now, answer}), true
	l.s.replica.Confirm()
}

// answerReads answers the small reads that it may, and one bulk read, so that the log has a turn between any two. It returns when more are due.
func (l *lead) answerReads() mono.Time {
	for l.isConfirmed(l.reads) {
		l.answerFirst(&l.reads)
	}
	if l.isConfirmed(l.bulkReads) {
		l.answerFirst(&l.bulkReads)
	}
	if l.isConfirmed(l.bulkReads) {
		return l.s.now
	}
	return mono.Never
}

func (l *lead) isConfirmed(queue []waitingRead) bool {
	return len(queue) > 0 && queue[0].at <= l.s.status.ConfirmedAt
}

func (l *lead) answerFirst(queue *[]waitingRead) {
	r := (*queue)[0]
	(*queue)[0], *queue = waitingRead{}, (*queue)[1:]
	delete(l.operating, r.id)
	l.s.answer(r.from, r.id, r.answer())
}
