package serving

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A busy phone's counts go home once in ten seconds. Meanwhile a draft of them is logged about every second, in case the
// phone and its replicas are all lost. A draft stays in this shard. It goes home only if no reading comes to replace it.

// DraftsAgeEvery is how often a leader logs AgeDrafts.
const DraftsAgeEvery = time.Second

// The ages at which a draft goes home: a reading comes within ten seconds, and at once when its epoch ends.
const (
	oldWhileServed = 12
	oldOtherwise   = 2
)

// Drafts logs some drafts. Nobody repeats or acknowledges it.
type Drafts struct {
	Readings []session.Reading
	Standby  bool // they have waited in vain for a first replica's
}

// Code implements wire.Coder.
func (m *Drafts) Code(c *wire.Codec) {
	wire.List(c, &m.Readings, (*session.Reading).Code)
	if c.Since(3) {
		c.Bool(&m.Standby)
	}
}

// AgeDrafts sends home the drafts whose readings are overdue.
type AgeDrafts struct{}

// Code implements wire.Coder.
func (*AgeDrafts) Code(*wire.Codec) {}

type draft struct {
	session.Reading // with no counts once it has been replaced
	age             uint8
	unixMs          int64 // when it was first logged; zero below level 4
}

type drafts struct {
	list  []*draft
	byRef map[session.Ref]*draft
	round draftRound
}

// HasDrafts reports whether AgeDrafts has anything to do.
func (s *State) HasDrafts() bool { return len(s.drafts.list) > 0 || s.homes.remembersAny() }

func (s *State) keepDrafts(c *Drafts, unixMs int64) {
	if !s.AtLevel(level.V4) {
		unixMs = 0
	}
	for i := range c.Readings {
		s.drafts.keep(&c.Readings[i], s.DateFor(s.HomeOf(c.Readings[i].ID), unixMs))
	}
}

func (ds *drafts) keep(r *session.Reading, unixMs int64) {
	d := ds.byRef[r.Ref]
	switch {
	case len(r.Counts) == 0:
	case d == nil:
		ds.add(&draft{Reading: *r, unixMs: unixMs})
	default:
		for _, n := range r.Counts {
			d.Counts = session.MergeCount(d.Counts, n)
		}
	}
}

func (ds *drafts) add(d *draft) {
	if ds.byRef == nil {
		ds.byRef = map[session.Ref]*draft{}
	}
	ds.list = append(ds.list, d)
	if len(d.Counts) > 0 {
		ds.byRef[d.Ref] = d
	}
}

// moveTo has a reading replace its session's draft, which may be from another replica and have more. It returns that one's time, or zero.
func (ds *drafts) moveTo(r *session.Reading) (unixMs int64) {
	d := ds.byRef[r.Ref]
	if d == nil {
		return 0
	}
	for _, n := range d.Counts {
		r.Counts = session.MergeCount(r.Counts, n)
	}
	d.Counts = nil
	delete(ds.byRef, r.Ref)
	return d.unixMs
}

func (s *State) serves(d *draft) bool {
	e := s.sessions.Get(d.ID)
	return e != nil && e.Ref() == d.Ref && e.Phase == session.Serving
}

func (s *State) sendHome(d *draft) {
	r := d.Reading
	r.Counts = nil
	s.saveReading(&r, d.unixMs)
}

// isAwaited reports whether a draft's count must go home ahead of the answer to a reckoning. The replicas that would have replaced
// the draft may have died. Of an epoch that is still served, a home can be waiting only for the receipts of what others have sent.
func (s *State) isAwaited(d *draft, n session.Count) bool { return n.Session != d.ID || !s.serves(d) }

// sendDraftsAhead does that for all drafts at once, below level.V4.
func (s *State) sendDraftsAhead(home session.ShardID) {
	for _, d := range s.drafts.list {
		if slices.ContainsFunc(d.Counts, func(n session.Count) bool { return n.Session.Home() == home && s.isAwaited(d, n) }) {
			s.sendHome(d)
		}
	}
}

func (s *State) ageDrafts() {
	if s.AtLevel(level.V4) {
		s.homes.ageDropped()
		s.drafts.round.waiting.ages = true
		s.chore()
		return
	}
	s.drafts.list = slices.DeleteFunc(s.drafts.list, func(d *draft) bool {
		s.age(d)
		return len(d.Counts) == 0
	})
}

func (s *State) age(d *draft) {
	d.age++
	if len(d.Counts) > 0 && d.age >= oldOtherwise && (d.age >= oldWhileServed || !s.serves(d)) {
		s.sendHome(d)
	}
}

func (ds *drafts) code(c *wire.Codec) {
	if c.Since(4) {
		ds.round.code(c)
	}
	for i := range c.Count(len(ds.list)) {
		d := &draft{}
		c.MakeRoom()
		if !c.Reading() {
			d = ds.list[i]
		}
		d.Code(c)
		wire.Int(c, &d.age)
		if c.Since(4) {
			wire.Int(c, &d.unixMs)
		}
		if c.Reading() {
			ds.add(d)
		}
	}
}
