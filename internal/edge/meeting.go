package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
)

// After each step the lanes meet, on one goroutine. There they do what needs another lane's UEs, and tell the front of their use of N3.
// The front alone asks each gNB whether N3 is whole, and a lane has a copy of what it knows: see path.go.

// errands is what a lane has left for the next meeting.
type errands struct {
	tasks     []func()
	downlinks []n2.Tunnel // that gNBs have just given it
}

// isLane is false for a front, and for an Edge that stands alone.
func (e *Edge) isLane() bool { return e.number != 0 }

// ledLanes returns a front's lanes. Any other Edge has none.
func (e *Edge) ledLanes() []*lane {
	if e.whole == nil || e.isLane() {
		return nil
	}
	return e.whole.lanes[:]
}

// atMeeting has a task done when it may use findLane. An Edge that stands alone does it at once.
func (e *Edge) atMeeting(task func()) {
	if e.isLane() {
		e.errands.tasks = append(e.errands.tasks, task)
	} else {
		task()
	}
}

// findLane returns the first Edge with UEs of which something holds, or nil. It may be called only at a meeting.
func (e *Edge) findLane(holds func(*Edge) bool) *Edge {
	if e.whole == nil {
		if holds(e) {
			return e
		}
		return nil
	}
	for _, l := range e.whole.lanes {
		if holds(l.Edge) {
			return e.whole.rouse(l)
		}
	}
	return nil
}

func (s *Lanes) meet() {
	for again := true; again; {
		again = false
		for _, l := range s.lanes {
			if !l.unkept {
				continue
			}
			for i := 0; i < len(l.errands.tasks); i++ { // a task may add others
				s.rouse(l)
				l.errands.tasks[i]()
				again = true
			}
			clear(l.errands.tasks)
			l.errands.tasks = l.errands.tasks[:0]
			s.claimDownlinks(l)
		}
	}
	for _, l := range s.lanes {
		s.sendPackets(l)
	}
	s.sharePaths()
	s.shareBudget()
}

func (s *Lanes) claimDownlinks(by *lane) {
	for _, t := range by.errands.downlinks {
		c := by.byDownlink[t]
		for _, l := range s.lanes {
			if c != nil && l != by && l.byDownlink[t] != nil {
				s.rouse(l).loseDownlink(t, c)
			}
		}
	}
	by.errands.downlinks = by.errands.downlinks[:0]
}

// pathUse is what a lane has done with a path since the last meeting.
type pathUse struct{ sent, endsRound bool }

// useFrontsPath is usePath for a lane. The front will send the same request again, which does no harm.
func (e *Edge) useFrontsPath(g *gnb) {
	p := &g.path
	if g.use.sent = true; !p.Answers {
		return
	}
	if !p.owes() && p.latest < p.Asked && !g.shared.paced {
		p.Asked++
		e.sendEcho(g, p.sequenceOf(p.Asked))
	}
	p.usedIn = p.Asked + 1
}

// rounds is what lanes know of the front's path.
type rounds struct {
	answers, down, paced                   bool
	before, asked, settled, usedIn, latest uint64
	numbered, doubted                      uint64
}

// sharePaths tells the front of the lanes' packets, which have been sent by now, and then the lanes of its rounds.
func (s *Lanes) sharePaths() {
	s.front.now = s.now
	for _, l := range s.lanes {
		for i := 0; l.unkept && i < len(l.gnbs); i++ {
			g, led := l.gnbs[i], s.front.gnbs[i]
			led.use = pathUse{led.use.sent || g.use.sent, led.use.endsRound || g.use.endsRound}
			led.path.heardUplink = led.path.heardUplink || g.path.heardUplink
			g.use, g.path.heardUplink = pathUse{}, false
		}
	}
	for i, led := range s.front.gnbs {
		if led.use.sent {
			s.front.usePath(led)
		}
		if led.use.endsRound {
			s.front.endRoundNow(led)
		}
		p := &led.path
		if is := (rounds{p.Answers, p.down, p.limit.excused > 0, p.Before, p.Asked, p.Settled, p.usedIn, p.latest, p.numbered, p.doubted}); is != led.shared {
			led.shared = is
			for _, l := range s.lanes {
				s.followPath(l, l.gnbs[i], is)
			}
		}
		led.use = pathUse{}
	}
}

func (s *Lanes) followPath(l *lane, g *gnb, led rounds) {
	p := &g.path
	settles := p.Settled != led.settled
	p.Answers, p.Before, p.Asked, p.Settled, p.usedIn, p.latest = led.answers, led.before, led.asked, led.settled, led.usedIn, led.latest
	p.numbered, p.doubted, g.shared = led.numbered, led.doubted, led
	if settles && (l.proxy.HasPhones() || len(p.former)+len(p.orphans.owners) > 0) {
		s.rouse(l).forgetSettledTunnels(p)
	}
	if p.down != led.down {
		s.rouse(l).setPath(g, led.down)
	}
}

// writeOffInLanes is a front's part of writeOff.
func (e *Edge) writeOffInLanes(g *gnb, round uint64) {
	for _, l := range e.ledLanes() {
		if own := l.findGNB(n2.GNBID(g.ID)); own != nil {
			own.path.lost, own.path.Settled = g.path.lost, g.path.Settled // earlier rounds may have been proven since the last meeting
			e.whole.rouse(l).proxy.WriteOffAll(e.now, &own.path.Path, round)
		}
	}
}

// hasConnections reports whether a gNB has any, here or in a lane that this Edge leads.
func (e *Edge) hasConnections(g *gnb) bool {
	return len(g.connections) > 0 || slices.ContainsFunc(e.ledLanes(), func(l *lane) bool {
		own := l.findGNB(n2.GNBID(g.ID))
		return own != nil && len(own.connections) > 0
	})
}

// hasDownlink does so for a tunnel.
func (e *Edge) hasDownlink(t n2.Tunnel) bool {
	return e.byDownlink[t] != nil || slices.ContainsFunc(e.ledLanes(), func(l *lane) bool { return l.byDownlink[t] != nil })
}

// caller is a UE that is in a call, and its lane.
type caller struct {
	*ue
	lane *Edge
}

// allCallers lists an Edge's, and those of any lanes that it leads, in no order.
func (e *Edge) allCallers(yield func(caller) bool) {
	for _, u := range e.callers {
		if !yield(caller{u, e}) {
			return
		}
	}
	for _, l := range e.ledLanes() {
		for c := range l.allCallers {
			if !yield(c) {
				return
			}
		}
	}
}

func (e *Edge) callCount() int {
	count := len(e.callers)
	for _, l := range e.ledLanes() {
		count += len(l.callers)
	}
	return count
}

// borrow returns one of those lanes, or the Edge itself, ready to be called.
func (e *Edge) borrow(lane *Edge) *Edge {
	if lane == e {
		return e
	}
	return e.whole.rouse(e.whole.lanes[lane.number-1])
}

func (e *Edge) pressAll(now mono.Time) {
	e.proxy.Pressed(now)
	for _, l := range e.ledLanes() {
		l.proxy.Pressed(now)
	}
}

func (s *Lanes) shareBudget() {
	led, all := &s.front.budget, places{}
	for _, l := range s.lanes {
		all = places{all.taken + len(l.callers), all.promised + l.budget.promised}
	}
	for _, l := range s.lanes {
		b := &l.budget
		b.calls, b.ceiling, b.surgedAt, b.outnumbered = led.calls, led.ceiling, led.surgedAt, led.outnumbered
		b.elsewhere = places{all.taken - len(l.callers), all.promised - b.promised}
	}
}

// shareLoad counts the lanes in use, and has the front tell the gNBs while any one's entrance is overloaded.
func (s *Lanes) shareLoad() {
	overloaded := false
	s.inUse = 0
	for _, l := range s.lanes {
		if overloaded = overloaded || l.entrance.overloaded; l.proxy.HasPhones() {
			s.inUse++
		}
	}
	q := &s.front.entrance
	if q.relief = -1; !overloaded { // its own queue is always empty
		q.relief = 0
	} else if !q.overloaded {
		q.overloaded = true
		for _, g := range s.front.gnbs {
			s.front.tell(g, &n2.OverloadStart{})
		}
	}
}

// sharers returns among how many lanes a pace of the whole edge is divided.
func (e *Edge) sharers() time.Duration {
	if e.whole == nil {
		return 1
	}
	return time.Duration(max(e.whole.inUse, 1))
}

// The rest is what a host tells all lanes, or asks of them. Each is an Edge's or a Proxy's.

// N3Overflowed is an Edge's.
func (s *Lanes) N3Overflowed() { s.all(s.now, (*Edge).N3Overflowed) }

// AwaitLastPiece is a Proxy's.
func (s *Lanes) AwaitLastPiece() {
	for _, l := range s.lanes {
		l.proxy.AwaitLastPiece()
	}
}

// TakeBackExpired is a Proxy's.
func (s *Lanes) TakeBackExpired(now mono.Time, labels []udp.Label) {
	s.all(now, func(e *Edge) { e.proxy.TakeBackExpired(now, labels) })
	s.meet()
}

// PacketsTook is an Edge's. The front keeps one budget for all lanes.
func (s *Lanes) PacketsTook(now mono.Time, took time.Duration) {
	s.now = now
	for _, l := range s.lanes {
		b := &s.front.budget
		b.current, b.refusedAt, l.budget.current = b.current.plus(l.budget.current), max(b.refusedAt, l.budget.refusedAt), load{}
		b.current.swamped = min(b.current.swamped, 1)
	}
	s.front.PacketsTook(now, took)
	s.shareBudget()
}

// HasBudget reports whether the edge limits its calls, or is finding out whether it must.
func (s *Lanes) HasBudget() bool { return s.front.budget.calls != 0 || s.front.budget.short != 0 }

// Behind is an Edge's.
func (s *Lanes) Behind(now mono.Time) {
	for _, l := range s.lanes {
		l.Behind(now)
	}
}

// Waited is an Edge's.
func (s *Lanes) Waited(now mono.Time) time.Duration { return s.front.Waited(now) }

// HoldRequests is a Proxy's.
func (s *Lanes) HoldRequests(held bool) {
	for _, l := range s.lanes {
		if l.proxy.HoldRequests(held); s.holdsRequests && !held {
			l.dueAt = 0
		}
	}
	s.holdsRequests = held
}

// LeftSteadily is a Proxy's.
func (s *Lanes) LeftSteadily(since, until mono.Time) {
	for _, l := range s.lanes {
		l.proxy.LeftSteadily(since, until)
	}
}

// Waking is an Edge's.
func (s *Lanes) Waking() (count int) {
	for _, l := range s.lanes {
		count += l.Waking()
	}
	return count
}

// Yield is a Proxy's.
func (s *Lanes) Yield(yields bool) {
	for _, l := range s.lanes {
		if l.proxy.Yields() && !yields {
			l.dueAt = 0 // it may have left something
		}
		l.proxy.Yield(yields)
	}
}

// Pressed is a Proxy's.
func (s *Lanes) Pressed(now mono.Time) { s.front.pressAll(now) }

// SavedOf is a Proxy's.
func (s *Lanes) SavedOf(leavers bool) bool {
	return !slices.ContainsFunc(s.lanes[:], func(l *lane) bool { return !l.proxy.SavedOf(leavers) })
}

// Saved is a Proxy's.
func (s *Lanes) Saved() bool { return s.SavedOf(false) && s.SavedOf(true) }

// Stop is a Proxy's.
func (s *Lanes) Stop(now mono.Time, calls bool) bool {
	saved := true
	s.all(now, func(e *Edge) { saved, e.smsf.stopping = e.proxy.Stop(now, calls) && saved, true })
	return saved
}

// Counters is a Proxy's.
func (s *Lanes) Counters(byName map[string]uint64) {
	s.front.proxy.Counters(byName)
	for _, l := range s.lanes {
		l.proxy.Counters(byName)
	}
}

// Status is an Edge's.
func (s *Lanes) Status() Status {
	all := s.front.Status()
	for _, l := range s.lanes {
		part := l.Status()
		all.Registered, all.Connected, all.Sessions = all.Registered+part.Registered, all.Connected+part.Connected, all.Sessions+part.Sessions
		all.Forgotten += part.Forgotten
		for i, g := range part.GNBs {
			all.GNBs[i].UEs, all.GNBs[i].Calls = all.GNBs[i].UEs+g.UEs, all.GNBs[i].Calls+g.Calls
		}
		part.Counters[GNBsRefused], part.Counters[PathsLost] = 0, 0 // the front has counted the same
		for c, count := range part.Counters {
			all.Counters[c] += count
		}
	}
	return all
}

// RecallNames is an Edge's.
func (s *Lanes) RecallNames(list []byte) { s.all(s.now, func(e *Edge) { e.RecallNames(list) }) }

// NamesChanged is an Edge's.
func (s *Lanes) NamesChanged() bool { return s.front.NamesChanged() }

// AppendNames is an Edge's.
func (s *Lanes) AppendNames(b []byte) []byte { return s.front.AppendNames(b) }

// owns reports whether a UE with that name would be this Edge's.
func (e *Edge) owns(name n2.TMSI) bool {
	return e.whole == nil || e.number == records.Lane(name%records.Lanes+1)
}

// Calls returns how many the edge carries.
func (s *Lanes) Calls() (count int) {
	for _, l := range s.lanes {
		count += len(l.callers)
	}
	return count
}

// Carried returns how many packets the edge has taken from gNBs, and sent them.
func (s *Lanes) Carried() (uplink, downlink uint64) {
	for _, l := range s.lanes {
		uplink, downlink = uplink+l.counters[UplinkPackets], downlink+l.counters[DownlinkPackets]
	}
	return uplink, downlink
}
