package serving

import (
	"slices"
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

const (
	// A sweep visits every session in sweepSteps steps, SweepEvery apart.
	SweepEvery = 50 * time.Millisecond
	sweepSteps = 10
	sweepAhead = 8 // sessions, which are on their way into the cache

	// Grants are staged from stageAheadMs before the window, just fast enough to
	// be done stageReserveMs before it, so that voice never notices. A step asks
	// for between stageLeast and stageMost.
	stageAheadMs   = 5 * 60_000
	stageReserveMs = 3_000
	stageLeast     = 20
	stageMost      = 1250
	// phoneChoice is how long a grant to the target that a phone chose outranks the plan.
	phoneChoice = 10 * time.Second

	// A release that the home has not acknowledged by then is reported to it.
	// The report is repeated, since the home may have to wait for another core, but not into a backlog.
	confirmPatience = 2 * time.Second
	repeatBacklog   = 4096

	// A phone is paged after its window has closed, or after pageIdle. It is
	// parked only by its silence, so a wrong time costs only the pages.
	pageIdle = 10 * time.Minute
	maxPages = 8
)

type sweep struct {
	next   int // in State.list
	staged int // in this step
	// outlooks holds those of this step, since many sessions share a cell.
	outlooks   map[session.Cell]outlook
	departures departures
}

// Sweep takes one step of the rounds that stage grants, chase releases and park silent phones.
func (l *Leader) Sweep(now mono.Time, unixMs int64, t *federation.Topology) {
	l.answerReckonings(now)
	list := l.state.list
	l.sweep.staged, l.sweep.outlooks = 0, make(map[session.Cell]outlook, len(l.sweep.outlooks))
	for range (len(list) + sweepSteps - 1) / sweepSteps {
		l.sweep.next = (l.sweep.next + 1) % len(list)
		memory.PrefetchAll(list[(l.sweep.next+2*sweepAhead)%len(list)])
		memory.PrefetchAll(list[(l.sweep.next+sweepAhead)%len(list)].Held)
		e := list[l.sweep.next]
		l.tendSpare(now, e)
		switch {
		case now < l.notes(e).quietUntil:
		case e.Phase == Released:
			l.chase(now, e)
		case e.Phase == Serving && l.leases.Recent(now, e.home):
			l.tend(now, unixMs, t, e)
		}
	}
	l.sweep.departures.step()
}

func (l *Leader) chase(now mono.Time, e *entry) {
	backlog := l.state.streams.Kept(stream.Key{Peer: e.home, Lane: stream.Report})
	switch {
	case !l.notes(e).seenReleased:
	case !e.Reported:
		l.post.Propose(&ReportRelease{e.Ref()}, false)
	case backlog < repeatBacklog && l.leases.Recent(now, e.home):
		l.post.Propose(&RepeatRelease{e.Ref()}, false)
	}
	l.notes(e).seenReleased, l.notes(e).quietUntil = true, now.Add(confirmPatience)
}

func (l *Leader) tend(now mono.Time, unixMs int64, t *federation.Topology, e *entry) {
	n := l.notes(e)
	if n.knownAt == 0 {
		n.knownAt, n.knownUnixMs = now, unixMs
	}
	planned, known := l.sweep.outlooks[e.Cell]
	if !known {
		planned = l.state.outlook(e.Cell, unixMs)
		l.sweep.outlooks[e.Cell] = planned
	}
	move := &planned.next
	l.sweep.departures.count(t.ServingShard(move.To, e.ID), move.OpensUnixMs-unixMs)
	if planned.closedUnixMs > n.knownUnixMs || now.Sub(n.knownAt) > pageIdle {
		l.page(now, t, e)
		return
	}
	if l.state.Draining {
		l.askPhone(t, e, radio.WantGone)
	}
	if l.state.Closed {
		l.handToSibling(now, t, e)
		return
	}
	if e.Grant.Epoch != 0 && t.LayoutVersion() > 0 && l.replaceGrant(t, e) {
		return
	}
	if move.To == 0 || e.asked || move.OpensUnixMs-unixMs > stageAheadMs || n.heardAt != 0 && now.Sub(n.heardAt) < phoneChoice {
		return
	}
	steps := max((move.OpensUnixMs-unixMs-stageReserveMs)/SweepEvery.Milliseconds(), 1)
	budget := min(max(len(l.state.list)/int(steps), stageLeast), stageMost)
	target := t.ServingShard(move.To, e.ID)
	if target != 0 && target != e.Grant.Target && move.To != l.state.self.Core() && l.sweep.staged < budget {
		l.sweep.staged++
		n.quietUntil = now.Add(proposalPatience)
		l.post.Propose(&Ask{Ref: e.Ref(), Target: target}, false)
	}
}

func (l *Leader) page(now mono.Time, t *federation.Topology, e *entry) {
	l.notes(e).quietUntil = now.Add(proposalPatience)
	if l.notes(e).pages >= maxPages {
		l.post.Propose(&Surrender{Ref: e.Ref()}, false)
		return
	}
	l.notes(e).pages++
	l.askPhone(t, e, radio.WantPage)
}

// askPhone goes through each replica in turn, since the phone may not hear them all.
func (l *Leader) askPhone(t *federation.Topology, e *entry, want radio.Want) {
	shard := l.state.self.Shard()
	n := t.Replicas(shard)
	l.post.ToNode(shard.Node((e.Address.Replicas(n).Of(0)+int(l.notes(e).asks))%n), &Tell{ID: e.ID, Want: want})
	l.notes(e).asks++
}

// Here notes that a phone is in cover.
func (l *Leader) Here(now mono.Time, m *Here) {
	if m.Waited > 0 {
		l.scouts.arrivedAt = now
		bucket, _ := slices.BinarySearch(admin.GapBounds, m.Waited)
		l.state.tally.gaps[bucket]++
	}
	if e := l.state.find(m.Ref); e != nil {
		l.notes(e).knownAt, l.notes(e).pages = 0, 0
	}
}
