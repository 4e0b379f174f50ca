package edge

import (
	"time"

	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// A UE that sends nothing learns only by a page that it has no session. Any page may be lost, and so may the refusal of its answer.
// So an edge pages such a UE at doubling intervals, through every edge, and begins again whenever one of its gNBs has set up.
//
// Invariant: a name is searched for until its UE has confirmed its end, is a resident again, has gone silent after an answer, or has
// had time for a periodic registration.
const (
	firstSearchWait = 500 * time.Millisecond
	// A UE that has answered may leave before it is told, and confirms no refusal. So it is paged again after 1, 6 and 36 s.
	firstRecheckWait, recheckFactor, lastRecheckWait = time.Second, 6, 36 * time.Second
	// The edge sends searchStep pages every searchEvery, to its own gNBs or to other edges.
	searchStep  = 20
	searchEvery = 10 * time.Millisecond
	// maxUntold is several footprints. A further UE is not searched for.
	maxUntold = 1 << 17
)

// untold is a UE that may believe in a session which it does not have.
type untold struct {
	pageNote
	place    int           // in search.all
	wait     time.Duration // after its next page
	answered bool
	// forgotten says that its records were lost. Any other UE here is meant to have no session.
	forgotten bool
	isDue     bool
	timer     timer
}

type search struct {
	all    []*untold
	byName map[n2.TMSI]*untold
	// Those that are due, oldest first. Most that have answered have been told, so they wait for the others. Any whose isDue is clear is passed over.
	unanswered, answered []*untold
	pacer                timer // runs while there are any
}

// queueOf returns the one in which a UE is to wait.
func (s *search) queueOf(answered bool) *[]*untold {
	if answered {
		return &s.answered
	}
	return &s.unanswered
}

func (s *search) anyDue() bool { return len(s.unanswered)+len(s.answered) > 0 }

// addUntold returns nil if there is no room.
func (e *Edge) addUntold(name, former n2.TMSI) *untold {
	s := &e.search
	e.endSearch(name)
	e.endSearch(former)
	if name == 0 || len(s.all) == maxUntold {
		return nil
	}
	u := &untold{pageNote: pageNote{name: name, formerName: former}, place: len(s.all)}
	s.all, s.byName[name] = append(s.all, u), u
	if former != 0 {
		s.byName[former] = u
	}
	e.names.changed = true
	e.keepUntold(u)
	return u
}

// searchFor takes a UE that was to be dismissed, and has not confirmed that.
func (e *Edge) searchFor(x *context) {
	if u := e.addUntold(x.tmsi, x.formerTMSI); u != nil {
		u.wait = pagingTries * pagingWait
		e.awaitNextPage(u)
	}
}

// forgetUnpaged forgets a UE that may be leaving untold, and has had no page. So its search begins with the shortest wait.
func (e *Edge) forgetUnpaged(u *ue) {
	e.forget(u)
	if untold := e.search.byName[u.tmsi]; untold != nil {
		untold.wait = firstSearchWait
		e.awaitNextPage(untold)
	}
}

// searchIfRenamed takes a UE that another edge has rescued. If that one does not know the name which the UE has from this one, it cannot page it.
func (e *Edge) searchIfRenamed(u *ue) {
	if u.renamed {
		e.searchFor(&u.context)
	}
}

func (e *Edge) endSearch(name n2.TMSI) {
	s := &e.search
	u := s.byName[name]
	if u == nil {
		return
	}
	e.stop(&u.timer)
	u.isDue = false
	e.records().Delete(records.Untold, uint64(u.name))
	delete(s.byName, u.name)
	delete(s.byName, u.formerName)
	last := len(s.all) - 1
	s.all[u.place], s.all[last].place = s.all[last], u.place
	s.all[last], s.all = nil, s.all[:last]
	e.names.changed = true
}

// searchAnswered follows a first message under a name, here or at another edge.
func (e *Edge) searchAnswered(name n2.TMSI) {
	if u := e.search.byName[name]; u != nil {
		u.answered, u.isDue, u.wait = true, false, firstRecheckWait
		e.awaitNextPage(u)
	}
}

// searchAnew follows a gNB's NG Setup.
func (e *Edge) searchAnew() {
	for _, u := range e.search.all {
		e.stop(&u.timer)
		u.wait = firstSearchWait
		e.makeDue(u)
	}
}

func (e *Edge) awaitNextPage(u *untold) {
	if u.wait > periodicUpdate || u.answered && u.wait > lastRecheckWait {
		e.endSearch(u.name)
		return
	}
	e.keepUntold(u)
	e.after(&u.timer, u.wait, func() { e.makeDue(u) })
	if u.answered {
		u.wait *= recheckFactor
	} else {
		u.wait *= 2
	}
}

func (e *Edge) makeDue(u *untold) {
	s := &e.search
	if !u.isDue {
		due := s.queueOf(u.answered)
		u.isDue, *due = true, append(*due, u)
	}
	if !s.pacer.runs() {
		e.after(&s.pacer, searchEvery, e.stepSearch)
	}
}

func (e *Edge) stepSearch() {
	s := &e.search
	hasRoom := e.proxy.CanRegister(e.now) && !e.entrance.overloaded && e.Waking() < searchStep
	for left := searchStep; hasRoom && left > 0 && s.anyDue(); {
		due := s.queueOf(len(s.unanswered) == 0)
		u := (*due)[0]
		(*due)[0], *due = nil, (*due)[1:]
		if u.isDue {
			left -= e.pageUntold(u)
		}
	}
	if s.anyDue() {
		e.after(&s.pacer, searchEvery, e.stepSearch)
	}
}

// pageUntold returns how many edges have paged. The first page is this edge's alone, since most UEs answer that.
func (e *Edge) pageUntold(u *untold) int {
	var others []session.NodeID
	if u.wait > firstSearchWait {
		others = e.otherEdges()
	}
	e.pageThrough(others, &u.pageNote)
	e.pageEverywhere(&u.pageNote, nil)
	u.isDue = false
	e.awaitNextPage(u)
	return 1 + len(others)
}
