package host

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/addresses"
	"baton/internal/edge/pair"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/network/flight"
	"baton/internal/network/mesh"
)

const (
	// savePatience is how long an edge that is stopping waits for its last counts to be saved.
	savePatience = 5 * time.Second
	// leaversPatience is how long it first goes on as usual, until the UEs that have just left have handed in theirs.
	leaversPatience = 3 * time.Second
	// othersPatience is how long it then goes on carrying calls, while the other UEs' counts are saved.
	othersPatience = time.Second
	saveEvery      = 100 * time.Millisecond
	// A successor that takes longRetain over its records, or has manyCalls, has too much traffic to catch up on its backlog, so it begins pressed.
	longRetain = 40 * time.Millisecond
	manyCalls  = 1000
)

// serve runs the edge from some records until ctx ends, or until the other member has taken over. g is nil if it has no other.
func (p *process) serve(ctx context.Context, store *records.Store, g *gate) (err error) {
	began := mono.Now()
	p.Health.catchesUpUntil.Store(int64(began.Add(catchUpFor)))
	l := &loop{process: p, gate: g, records: store, namesMirrored: true, topology: p.latest.Load(), frame: new(posted), stalls: flight.Loop{Recorder: p.Flight}}
	processors := max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())-1, 1) // the last sends what they have made
	l.crew = newCrew(min(processors-1, records.Lanes))
	defer l.crew.dismiss()
	heldFor := func(queuedAt mono.Time) time.Duration { return l.courier.HeldFor(queuedAt) }
	l.edge, err = edge.NewLanes(mesh.Config{Topology: l.topology, Credentials: p.Credentials, Rand: rand.Reader, Flight: p.Flight, HeldFor: heldFor}, p.core, l,
		edge.LanesConfig{Crew: l.crew, Processors: processors, UEsPerLane: uesPerLane})
	if err != nil {
		return err
	}
	if err := p.addresses.Take(p.core.Wake); err != nil {
		return err
	}
	l.state = p.files.State()
	l.peer = l.edge.Proxy().Gossip(*l.state, p.files.Fetched)
	turn := store.Turn()
	if l.awaitsLastPiece = g != nil && pair.Piece(g.lastPiece.Load()) != pair.PieceLost; l.awaitsLastPiece {
		l.edge.AwaitLastPiece()
	}
	proxy.NoteUnsentTurns(store, l.awaitsLastPiece)
	leftovers := proxy.NewLeftovers(store)
	l.n3 = udp.NewOutbox(p.addresses.N3, p.outboxMemory, func(label udp.Label, _ []byte) bool { return leftovers.Unsent(turn, label) }, func() {
		leftovers.Keep()
		store.Commit()
	})
	l.courier = udp.NewCourier(l.n3, p.addresses.Core)
	l.openN3()
	l.fromCore.socket, l.fromGNBs.socket = p.core, &l.n3Queues
	l.edge.EachLane(func(lane records.Lane, of *proxy.Proxy, n3 udp.Sender) { p.lab.Watch(lane, of, store.Lane(lane), n3) })
	tookOver := g != nil && g.tookOver
	if !tookOver { // a mirror's own list is of some earlier time
		l.edge.RecallNames(p.names.recall())
	}
	settings := l.topology.EdgeOf(p.self)
	retainedAt := mono.Now()
	left := l.edge.Retain(retainedAt, store)
	if now := mono.Now(); now.Sub(retainedAt) >= longRetain || l.edge.Calls() >= manyCalls {
		l.press(now)
		l.pressure.catchesUpUntil = now.Add(catchUpFor)
		l.pressure.first = firstFrames{owed: uplink, calls: uint64(l.edge.Calls()), since: now}
	}
	l.catchUpOnN3(mono.Now())
	l.keepDocuments()
	l.openN2(settings.N2.Port())
	l.turn(0)
	p.Log.Info("listening", "n2", settings.N2, "n3", settings.N3, "core", settings.Core, "ues", left, "took_over", tookOver, "took", mono.Now().Sub(began).String())
	p.listening(true)

	for ctx.Err() == nil && !l.deposed() {
		l.turn(mono.Never)
		l.giveWay(ctx)
	}
	l.pairToLeave()
	l.emptyIntakes()
	if g != nil && g.standing.Load().yieldsAt(context.Cause(ctx)) {
		g.yield()
	}
	if !l.outlivesProcess() || !errors.Is(context.Cause(ctx), ErrRestart) {
		l.save()
	}
	return l.end(context.Cause(ctx))
}

// emptyIntakes acts on what has been read from the sockets, which no successor would find there.
func (l *loop) emptyIntakes() {
	if l.lastTurn = true; len(l.fromCore.unread)+len(l.fromGNBs.unread)+len(l.n3Queues.held) > 0 && !l.deposed() {
		l.turn(0)
	}
}

// outlivesProcess reports whether a next process would find its records.
func (l *loop) outlivesProcess() bool { return l.keepsUEs && !l.records.Spilled() }

// end follows the last turn, and says what the process leaves.
func (l *loop) end(cause error) error {
	if l.gate == nil {
		l.courier.Finish()
	} else {
		l.gate.drain()
	}
	l.leavesSent = l.courier.Close()
	l.Health.last.Store(nil)
	if l.deposed() {
		l.parting, l.leavesRecords = addresses.Parting{}, false
		return l.addresses.Leave()
	}
	retired := l.topology.EdgeOf(l.self) == nil
	l.parting = l.closeN2(l.outlivesProcess() && !errors.Is(cause, ErrForGood) && !retired)
	l.leavesRecords = l.edge.Status().Registered > 0 && !retired || !l.edge.Saved() || l.parting.Awaited
	return nil
}

// deposed reports whether the other member has taken over.
func (l *loop) deposed() bool { return l.gate != nil && l.gate.isOver() }

// turnUntil takes turns for so long, or until done.
func (l *loop) turnUntil(patience time.Duration, done func() bool) {
	for giveUp := mono.Now().Add(patience); !l.deposed() && !done() && mono.Now() < giveUp; {
		for end := mono.Now().Add(saveEvery); mono.Now() < end && !l.deposed() && (!l.stopping || !l.edge.SavedOf(false)); {
			l.turn(end)
		}
	}
}

// save hands in the last counts. Calls go on until all other UEs' are saved, and so are silent for only one round trip to the core's log.
func (l *loop) save() {
	l.turnUntil(leaversPatience, func() bool { return l.edge.SavedOf(true) })
	l.stopping = true
	l.turnUntil(othersPatience, func() bool { return l.edge.Stop(mono.Now(), false) })
	l.turnUntil(savePatience, func() bool { return l.edge.Stop(mono.Now(), true) })
	if !l.edge.SavedOf(false) && !l.deposed() {
		l.Log.Warn("its last counts were not saved, so some bytes may not be billed")
	}
}
