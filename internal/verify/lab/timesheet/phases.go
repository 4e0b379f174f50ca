package timesheet

import (
	"cmp"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// Schedule is what a sheet needs to know of a run, beside its history.
type Schedule struct {
	Plan *scenario.Plan
	Run  *history.Run
	// Attaching is when the phones were told to attach, and Announcing when the cores were first told of storms.
	Attaching, Announcing mono.Time
}

// storm is the moves that open at one time.
type storm struct {
	opens, closes mono.Time
	known         mono.Time // from when its targets can be staged
	targets       []session.CoreID
}

func (s Schedule) storms() (storms []storm) {
	moves := slices.SortedStableFunc(slices.Values(s.Plan.Storms), func(a, b scenario.Storm) int { return cmp.Compare(a.Opens, b.Opens) })
	for _, m := range moves {
		opens := s.Run.Start.Add(m.Opens)
		if len(storms) == 0 || storms[len(storms)-1].opens != opens {
			known := max(s.Announcing, opens.Add(-min(m.Notice, opens.Sub(s.Announcing))))
			if len(storms) > 0 { // a session is staged from the core that serves it
				known = max(known, storms[len(storms)-1].opens)
			}
			storms = append(storms, storm{opens: opens, closes: s.Run.Start.Add(m.Closes), known: known})
		}
		for _, leg := range m.Legs {
			storms[len(storms)-1].targets = append(storms[len(storms)-1].targets, leg.To)
		}
	}
	return storms
}

// Complete adds the phases and the gaps of this host's history, which must be closed.
func (s *Sheet) Complete(dir string, schedule Schedule) error {
	run, storms := schedule.Run, schedule.storms()
	s.Format, s.Start, s.End, s.Faults = history.Format, run.Start, run.End, run.Faults
	s.Radio, s.Feeder = schedule.Plan.Links.Radio, schedule.Plan.Links.Feeder
	for _, p := range s.Processes {
		for i, storm := range storms {
			if slices.Contains(storm.targets, p.ID.Core()) {
				s.staging(p, i+1, storm)
			}
		}
		s.settlement(p)
	}
	for _, index := range run.Crowds {
		c := crowd{Sheet: s, Schedule: schedule, storms: storms, index: index}
		if err := c.read(history.CrowdDir(dir, index)); err != nil {
			return err
		}
	}
	return nil
}

// staging finds when a target's node came to hold its new sessions. A last thousandth is left out: those are spares, which come and go.
func (s *Sheet) staging(p *Process, number int, storm storm) {
	var rises []poll
	for _, poll := range p.polls {
		switch {
		case poll.at <= storm.known || rises == nil:
			rises = append(rises[:0], poll)
		case poll.at <= storm.closes && poll.held > rises[len(rises)-1].held:
			rises = append(rises, poll)
		}
	}
	for i := 1; i < len(rises); i++ {
		if most := rises[len(rises)-1].held; 1000*(most-rises[i-1].held) <= most-rises[0].held {
			return
		}
		phase, staged, after := s.phase(Staging, number, storm.known), rises[i].held-rises[i-1].held, rises[i].at.Sub(storm.known)
		for range staged {
			phase.Finished.Add(after)
		}
		phase.credit(p.ID, staged, after)
	}
}

// settlement finds when a node last had usage to pass on, after the traffic had stopped.
func (s *Sheet) settlement(p *Process) {
	for _, poll := range p.polls {
		if poll.at > s.End && poll.unbilled > 0 {
			s.phase(Settlement, 0, s.End).credit(p.ID, 0, poll.at.Sub(s.End)+sampleEvery/2)
		}
	}
}

// crowd reads one crowd's record into a sheet.
type crowd struct {
	*Sheet
	Schedule
	storms []storm
	index  int
}

// life is a phone's events, in the order of their times.
type life []history.Event

// first returns the first event of a kind from some time on that passes the tests, or nil.
func (l life) first(kind history.Kind, from mono.Time, tests ...func(*history.Event) bool) *history.Event {
	for i := range l {
		e := &l[i]
		if e.Kind == kind && e.At >= from && !slices.ContainsFunc(tests, func(test func(*history.Event) bool) bool { return !test(e) }) {
			return e
		}
	}
	return nil
}

func (l life) barred() bool {
	return slices.ContainsFunc(l, func(e history.Event) bool { return e.Barred || e.Cause == session.CauseBarred })
}

var ignored = []history.Kind{history.Cover, history.Down, history.Up, history.Sent, history.Carried, history.Frames, history.DataLost}

func (c *crowd) read(dir string) error {
	record, err := history.OpenCrowd(dir)
	if err != nil {
		return err
	}
	lives := make([]life, len(record.Phones))
	err = record.ReadEvents(func(phone int32) bool { return phone != history.Nobody }, func(e *history.Event) {
		if !slices.Contains(ignored, e.Kind) {
			lives[e.Phone] = append(lives[e.Phone], *e)
		}
	})
	for i, l := range lives {
		slices.SortStableFunc(l, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
		var partner life
		if p := record.Phones[i].Partner; p != history.Nobody {
			partner = lives[p]
		}
		if !l.barred() && !partner.barred() {
			c.attach(l)
			for move := l.first(history.Move, 0); move != nil; move = l.first(history.Move, move.At+1) {
				c.move(l, partner, move)
			}
		}
	}
	return err
}

// finish counts a UE's request for its crowd, its edges at those cores, and the node that answered. One that has no end is undone.
func (c *crowd) finish(p *Phase, began, ended *history.Event, cores ...session.CoreID) {
	at := c.Run.Finish
	if ended == nil {
		p.Undone++
	} else {
		at = ended.At
	}
	if began != nil {
		p.Took.Add(at.Sub(cmp.Or(began.Since, began.At)))
	}
	p.Finished.Add(at.Sub(p.From))
	p.credit(history.PhonesOf(c.Plan.Crowds[c.index].Gateway), 1, at.Sub(p.From))
	if ended != nil && ended.Node != 0 {
		p.credit(ended.Node, 1, at.Sub(p.From))
	}
	for _, e := range c.Plan.Edges {
		if slices.Contains(cores, e.Core) && slices.Contains(e.Crowds, c.index) {
			for _, member := range e.Members() {
				p.credit(member, 1, at.Sub(p.From))
			}
		}
	}
}

func (c *crowd) attach(l life) {
	told, attached := l.first(history.Attach, 0), l.first(history.Attached, 0)
	if told == nil || told.At > c.Start {
		return
	}
	var core session.CoreID
	if attached != nil {
		core = attached.Node.Core()
	}
	c.finish(c.phase(Attach, 0, c.Attaching), told, attached, core)
}

func (c *crowd) move(l, partner life, move *history.Event) {
	number := 0
	for number < len(c.storms) && c.storms[number].opens <= move.At {
		number++
	}
	if number == 0 {
		return
	}
	arrived := l.first(history.Arrived, move.At, func(e *history.Event) bool { return e.Node.Core() != move.Core })
	inTime := func(e *history.Event) bool { return e.At < move.Until }
	left, retuned, inCall := l.first(history.Left, move.At, inTime), l.first(history.HandedOver, move.At, inTime), l.first(history.Dial, 0) != nil
	kind := IdleMoves
	if retuned != nil || inCall {
		kind = Handovers
	}
	c.finish(c.phase(kind, number, c.storms[number-1].opens), left, arrived, move.Core, move.Target)
	if inCall {
		c.Gaps = append(c.Gaps, c.gapOf(l, partner, move, left, retuned, arrived))
	}
	// The first packet after the window is the lab's probe, or came before that was due.
	served, paged := l.first(history.Served, move.Until), l.first(history.Paged, move.Until)
	if served == nil && len(c.Plan.Edges) > 0 {
		c.finish(c.phase(Paging, number, move.Until), nil, nil, move.Target)
	} else if served != nil && paged != nil && paged.At <= served.At {
		probed := l.first(history.Waited, served.At, func(e *history.Event) bool { return e.Since <= paged.At })
		c.finish(c.phase(Paging, number, move.Until), probed, served, paged.Core)
	}
}
