package shard

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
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

// answerWhenConfirmed has a call answered with what answer then returns.
func (l *lead) answerWhenConfirmed(from session.NodeID, id uint64, answer func() any) {
	if len(l.reads) >= maxWaitingReads {
		l.s.shed++
		return
	}
	l.reads, l.operating[id] = append(l.reads, waitingRead{from, id, l.s.now, answer}), true
	l.s.replica.Confirm()
}

func (l *lead) answerReads() {
	for len(l.reads) > 0 && l.reads[0].at <= l.s.status.ConfirmedAt {
		r := l.reads[0]
		l.reads[0], l.reads = waitingRead{}, l.reads[1:]
		delete(l.operating, r.id)
		l.s.answer(r.from, r.id, r.answer())
	}
}
