package shard

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/model/session"
)

// A phone's first replica logs the drafts of its counts. It goes on forwarding for seconds when its control loop has stalled, or
// cannot reach the leader, and nobody repeats a draft. So the second keeps the latest report too, and logs that if the log gets none.
// spec/drafts.pml is the model.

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

// drafted follows drafts in the log. A first replica's are of a report that has just come. A standby's may be a report behind.
// Their counts are not compared, or a log that is slow would get every draft twice.
func (s *standby) drafted(c *serving.Drafts) {
	if c.Standby {
		return
	}
	for i := range c.Readings {
		delete(s.byRef, c.Readings[i].Ref)
	}
}

// saved follows readings in the log, which may have been made before the latest report.
func (s *standby) saved(readings []session.Reading) {
	for i := range readings {
		lacks := func(n session.Count) bool {
			return !slices.ContainsFunc(readings[i].Counts, func(saved session.Count) bool { return saved.Same(n) && saved.Bytes >= n.Bytes })
		}
		if d := s.byRef[readings[i].Ref]; d != nil && !slices.ContainsFunc(d.Counts, lacks) {
			delete(s.byRef, d.Ref)
		}
	}
}

// due removes and returns the drafts that have waited in vain.
func (s *standby) due(now mono.Time) (drafts []session.Reading) {
	for len(s.order) > 0 && now >= s.order[0].dueAt {
		if d := s.order[0]; s.byRef[d.Ref] == d {
			delete(s.byRef, d.Ref)
			drafts = append(drafts, d.Reading)
		}
		s.order[0], s.order = nil, s.order[1:]
	}
	return drafts
}
