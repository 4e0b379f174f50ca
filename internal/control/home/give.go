package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

const (
	// A Give sends up to one part in givenOneIn of a quota's rows, about 130 kB. So it holds up no grant in the log or the taker's feed.
	givenOneIn = 8
	// A leader logs one every giveEvery while it has rows to visit, and otherwise every tendEvery.
	giveEvery = 25 * time.Millisecond
	tendEvery = 100 * time.Millisecond
	// A taker is sent more while it has fewer than parcelsInFlight to acknowledge, and has been heard within takerPatience.
	parcelsInFlight = 6
	takerPatience   = 2 * probeEvery
	// A row of the quota pays for so many of a subscriber's top-ups.
	topUpsPerRow = 8
)

// giving is a giver's progress through a round.
type giving struct {
	next  Row   // the first that it has not visited
	later []Row // those that were not settled, in the order in which to try them again
	given int

	parcels  []sentParcel // that their takers may not have
	leavings []leaving

	bequeathed bequeathed
}

// sentParcel lists rows that still answer for their numbers, so that nobody else is given one while its holder is on its way.
type sentParcel struct {
	feedMark
	rows []Row
}

// leaving is the Lefts that one parcel has put in one core's feed. The request for a reckoning follows them.
type leaving struct {
	reckoning
	taker   session.ShardID
	cleared bool
}

func (g *giving) code(c *wire.Codec, feeds *quiet) {
	wire.Int(c, &g.next)
	wire.Ints(c, &g.later)
	wire.Int(c, &g.given)
	feeds.code(c)
	wire.List(c, &g.parcels, func(p *sentParcel, c *wire.Codec) {
		p.code(c)
		wire.Ints(c, &p.rows)
	})
	wire.List(c, &g.leavings, func(l *leaving, c *wire.Codec) {
		l.code(c)
		wire.Int(c, &l.taker)
		c.Bool(&l.cleared)
	})
	g.bequeathed.code(c)
}

// IsGiving reports whether the open round needs more of this home.
func (rh *rehoming) IsGiving() bool {
	g := &rh.giving
	return rh.layout.Open && len(rh.layout.Takers) > 0 && (!rh.directory.hasGivenAll() || rh.isBequeathing() || len(g.parcels)+len(g.leavings) > 0)
}

// endRound forgets a round of moves that the layout says has finished.
func (rh *rehoming) endRound() {
	rh.giving = giving{}
	rh.directory.endRound()
	rh.feeds.endQuiet()
}

// Give takes a giver one quota further through the open round.
type Give struct {
	Takers []session.ShardID // those that may be sent more now
	Gone   []session.ShardID // the cores that it has fed, and that will never answer
}

// Code implements wire.Coder.
func (m *Give) Code(c *wire.Codec) {
	wire.Ints(c, &m.Takers)
	wire.Ints(c, &m.Gone)
}

// Give applies the command.
func (rh *rehoming) Give(m *Give, answered Answered) {
	if !rh.IsGiving() {
		return
	}
	rh.releaseNumbers()
	rh.tendLeavings(m.Gone)
	switch {
	case rh.isBequeathing() && len(rh.addresses.quarantine) > 0:
		rh.addresses.endQuarantines(rh.quota(), true)
	case rh.isBequeathing() && slices.Contains(m.Takers, rh.layout.Heir):
		rh.bequeath(answered)
	case !rh.directory.hasGivenAll() && len(m.Takers) > 0 && rh.assignments.whole && !rh.ledger.Full() && !rh.closed:
		rh.feeds.tendQuiet()
		rh.giveSome(m)
		rh.finishIfEmpty()
	}
}

// finishIfEmpty leaves it to the takers to create subscribers, in the entry that sends the last. Otherwise an import could keep the round open.
func (rh *rehoming) finishIfEmpty() {
	g := &rh.giving
	if int(g.next) < rh.subscribers.rows || len(g.later) > 0 {
		return
	}
	rh.directory.noteFinished(rh.self)
	rh.feeds.endQuiet()
	for _, taker := range rh.layout.Takers {
		rh.consign(taker, &allGiven{rh.claims.Round()}, nil)
	}
}

// consign sends a message that the taker must have before the round can end.
func (rh *rehoming) consign(taker session.ShardID, message wire.Coder, rows []Row) {
	g := &rh.giving
	rh.feeds.send(taker, message, true)
	g.parcels = append(g.parcels, sentParcel{rh.feeds.markFeed(taker), rows})
}

// giveSome visits rows, and once it has seen them all, those that it had to leave for later.
func (rh *rehoming) giveSome(m *Give) {
	g, left := &rh.giving, quota.Part(givenOneIn)
	parcels, rows := make([]parcel, len(m.Takers)), make([][]Row, len(m.Takers))
	visit := func(row Row) {
		left.Look()
		sub := rh.subscribers.at(row)
		slot := rh.slotOf(sub)
		_, taker := rh.layout.Directory.Homes(slot)
		if sub.gone || !slices.Contains(rh.layout.Takers, taker) {
			return
		}
		to := slices.Index(m.Takers, taker)
		if to < 0 || !rh.isSettled(row, m.Gone) {
			g.later = append(g.later, row)
			return
		}
		if !sub.deleted {
			g.given++
		}
		sub.realm = slot.Realm()
		b := rh.pack(row, &parcels[to])
		rows[to] = append(rows[to], row)
		sessions := b.sessions()
		for _, id := range sessions {
			rh.directory.notes.add(id, slot)
		}
		for range max(len(sessions)-1, 1) + len(b.topUps)/topUpsPerRow {
			left.Change()
		}
		if rh.AtLevel(level.V7) {
			left.Copy(len(b.mailbox))
		}
	}
	retries := len(g.later)
	for ; left.Any() && int(g.next) < rh.subscribers.rows; g.next++ {
		visit(g.next)
	}
	for ; left.Any() && retries > 0; retries-- {
		row := g.later[0]
		g.later = g.later[1:]
		visit(row)
	}
	for to, taker := range m.Takers {
		if len(rows[to]) > 0 {
			rh.sendParcel(taker, &parcels[to], rows[to])
		}
	}
}

// isSettled reports whether nothing of a subscriber rests on a position in this home's streams, since those mean nothing to another.
// It may be in a call, and have grants open.
func (rh *rehoming) isSettled(row Row, gone []session.ShardID) bool {
	sub := rh.subscribers.at(row)
	if !rh.mailboxes.Settled(sub.imsi) {
		return false
	}
	if sub.latest == 0 {
		return true
	}
	awaited := func(r reckoning) bool { return rh.feeds.unanswered(r) && !slices.Contains(gone, r.shard) }
	waits := func(h *hold) bool { return h.wakes != 0 || slices.ContainsFunc(h.silent, awaited) }
	if h := rh.holds.byRescue[sub.latest]; h != nil && waits(h) {
		return false
	}
	for _, id := range rh.tabs.EndedOf(uint32(row)) {
		if slices.ContainsFunc(rh.holds.ofSession(id), waits) {
			return false
		}
	}
	if !rh.feeds.quiet.covers(sub.latest) || rh.addresses.isAwaited(sub.fixed) {
		return false
	}
	l := rh.sessions.Get(sub.latest)
	return l == nil || l.waiter == nil && !rh.addresses.isAwaited(l.address) && !rh.isArriving(l, gone) && !slices.ContainsFunc(rh.feeds.silentCores(l, displaced), awaited)
}

// sendParcel feeds the Lefts in the same log entry. A core must not go on under this home's lease once another can bar the subscriber.
func (rh *rehoming) sendParcel(taker session.ShardID, p *parcel, rows []Row) {
	g := &rh.giving
	var cores []session.ShardID
	for i := range p.subscribers {
		l := p.subscribers[i].live
		for _, core := range l.holders() {
			rh.feeds.feed(core, &peer.Left{ID: l.id, Taker: taker}, false)
			cores = withMember(cores, core)
		}
		if l != nil {
			l.unheard = unheard{} // all have answered
		}
	}
	for _, core := range cores {
		g.leavings = append(g.leavings, leaving{reckoning: rh.feeds.reckon(core, true), taker: taker})
	}
	p.planRevision = rh.plans.revision
	for _, cursor := range rh.consumers.list(rh.ledger.Read(0, 0)) {
		p.consumers = append(p.consumers, cursor.Consumer)
	}
	rh.consign(taker, p, rows)
}

// releaseNumbers ends a quota of the parcels that their takers have.
func (rh *rehoming) releaseNumbers() {
	g, left := &rh.giving, quota.Part(2)
	sent := len(g.parcels)
	g.parcels = slices.DeleteFunc(g.parcels, func(p sentParcel) bool {
		if !left.Any() || !rh.feeds.hasApplied(p.feedMark) {
			return false
		}
		for _, row := range p.rows {
			left.Change()
			sub := rh.subscribers.at(row)
			rh.subscribers.renumbered(row, sub.msisdn, session.MSISDN{})
			sub.msisdn = session.MSISDN{}
		}
		return true
	})
	if len(g.parcels) < sent { // its feed had their keys until now
		rh.subscribers.noteErasure()
	}
}

// numbersInFlight returns the keys of those that releaseNumbers has yet to release.
func (rh *rehoming) numbersInFlight() map[uint64]bool {
	numbers := map[uint64]bool{}
	for _, p := range rh.giving.parcels {
		for _, row := range p.rows {
			numbers[rh.subscribers.at(row).msisdn.Key()] = true
		}
	}
	return numbers
}

// tendLeavings tells the takers of each core that can no longer serve by this home's lease, and then that its counts have been forwarded.
func (rh *rehoming) tendLeavings(gone []session.ShardID) {
	g := &rh.giving
	open := g.leavings[:0]
	for _, l := range g.leavings {
		if !l.cleared && uint64(rh.feeds.stopped(rh.feeds.holderOf[l.shard])) >= l.number {
			l.cleared = true
			rh.feeds.send(l.taker, &cleared{l.shard}, true)
		}
		if l.cleared && (!rh.feeds.unanswered(l.reckoning) || slices.Contains(gone, l.shard)) {
			rh.feeds.send(l.taker, &flushed{cleared{l.shard}}, true)
		} else {
			open = append(open, l)
		}
	}
	g.leavings = open
}

// awaitedByGiver returns a shard whose answer this home needs to go on, or zero.
func (rh *rehoming) awaitedByGiver() session.ShardID {
	switch g := &rh.giving; {
	case len(g.parcels) > 0:
		return g.parcels[0].shard
	case len(g.leavings) > 0:
		return g.leavings[0].shard
	default:
		return rh.feeds.firstUnapplied(rh.feeds.quiet.marks)
	}
}

// giver is a leader's pacing of its Gives.
type giver struct {
	proposed bool
	nextAt   mono.Time
	acked    map[session.ShardID]stream.Position
	// Holds that an upgrade has made name no session, so no parcel would find them. They end within minutes.
	pastOldHolds bool
}

// NextGive returns the Give that is due, or nil, and when to call it again.
func (l *Leader) NextGive(now mono.Time, t *federation.Topology) (*Give, mono.Time) {
	s, g := l.state, &l.giver
	switch {
	case g.proposed || !s.Rehoming.IsGiving():
		return nil, mono.Never
	case now < g.nextAt:
		return nil, g.nextAt
	}
	g.proposed, g.nextAt = true, now.Add(tendEvery)
	g.pastOldHolds = g.pastOldHolds || !slices.ContainsFunc(s.Holds.list, func(h *hold) bool { return h.number == 0 })
	m := &Give{}
	for _, taker := range s.layout.Takers {
		if g.pastOldHolds && l.answers(now, taker) && l.unacknowledged(taker) < parcelsInFlight {
			m.Takers = append(m.Takers, taker)
		}
	}
	if walk := &s.Rehoming.giving; int(walk.next) < s.subscribers.rows || len(walk.later) > quota.Rows || s.Rehoming.isBequeathing() {
		g.nextAt = now.Add(giveEvery)
	}
	for _, h := range s.Feeds.holders {
		if t.Gone(h.shard) {
			m.Gone = append(m.Gone, h.shard)
		}
	}
	return m, mono.Never
}

// Given notes that a Give has been applied.
func (l *Leader) Given() { l.giver.proposed = false }

// answers reports whether a taker has been heard lately, and asks it if need be. A parcel's subscribers have no home until it arrives.
func (l *Leader) answers(now mono.Time, taker session.ShardID) bool {
	c := l.anchorClock(taker)
	l.probe(now, taker)
	return c.heardAt > l.since && now.Sub(c.heardAt) < takerPatience
}

func (l *Leader) unacknowledged(taker session.ShardID) (parcels int) {
	for _, p := range l.state.Rehoming.giving.parcels {
		if p.shard == taker && p.end > l.giver.acked[taker] {
			parcels++
		}
	}
	return parcels
}
