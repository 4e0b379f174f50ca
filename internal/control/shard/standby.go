package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A phone's first replica logs the drafts of its counts. It goes on forwarding for seconds when its control loop has stalled, or
// cannot reach the leader, and nobody repeats a draft. So the second keeps the latest report too, and logs that if the log gets none.

// standbyFor is longer than the first replica leaves a report undrafted. With the 600 ms between reports it is under two seconds.
const standbyFor = 1100 * time.Millisecond

// standby is the drafts that wait to see whether they are needed.
type standby struct {
	order []*standbyDraft // oldest first, with those that are not
	byRef map[session.Ref]*standbyDraft
}

type standbyDraft struct {
	session.Reading
	dueAt mono.Time
}

// offer keeps a draft, in place of any earlier one of its session and epoch.
func (s *standby) offer(now mono.Time, r session.Reading) {
	d := s.byRef[r.Ref]
	if d == nil {
		if s.byRef == nil {
			s.byRef = map[session.Ref]*standbyDraft{}
		}
		d = &standbyDraft{dueAt: now.Add(standbyFor)}
		s.order, s.byRef[r.Ref] = append(s.order, d), d
	}
	d.Reading = r
}

// logged follows drafts or readings of any replica.
func (s *standby) logged(readings []session.Reading) {
	for i := range readings {
		delete(s.byRef, readings[i].Ref)
	}
}

// appendDue removes the drafts that have waited in vain, and appends them to others.
func (s *standby) appendDue(now mono.Time, drafts []session.Reading) []session.Reading {
	for len(s.order) > 0 && now >= s.order[0].dueAt {
		if d := s.order[0]; s.byRef[d.Ref] == d {
			delete(s.byRef, d.Ref)
			drafts = append(drafts, d.Reading)
		}
		s.order[0], s.order = nil, s.order[1:]
	}
	return drafts
}
