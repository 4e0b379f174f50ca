package host

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/edge"
	"baton/internal/edge/addresses"
	"baton/internal/edge/pair"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/network/witness"
	"baton/internal/protocol/signed"
)

const (
	// postedTurns may wait for the gate's goroutine. The loop then waits too.
	postedTurns = 256
	// showEvery is how often the gate says how it is, and a mirror looks for a new federation file.
	showEvery = 100 * time.Millisecond
	// A member that is told to end waits leavePatience at most for a takeover, its own or the other's.
	leavePatience = time.Second
	// An edge is in a storm for stormFor after stormMoves between two of its reports. It is behind for as long after it has shed packets,
	// if it has backlogCalls. Fewer catch up at once after any stall.
	stormMoves, stormFor, backlogCalls = 50, 3 * time.Second, 200
	// lookEvery is how often a loop that must wait for the gate looks again.
	lookEvery = 200 * time.Microsecond
)

// gate runs one life of a pair.Member on a goroutine of its own. While that serves, it seals each turn for the mirror, and then sends
// the turn's output. So the loop waits for neither, and makes none of their system calls.
type gate struct {
	*process
	conn   *udp.Conn
	member *pair.Member
	store  *records.Store

	// From the loop.
	posted          chan *posted
	frames          sync.Pool
	yields, leaving atomic.Bool
	stop            atomic.Bool
	stormUntil      atomic.Int64
	pressedUntil    atomic.Int64
	stoppedIn       atomic.Uint64 // the last pairing in which it has given way

	// For the loop.
	serves, over chan struct{} // each is closed once that is so
	tookOver     bool          // may be read after the former
	standing     atomic.Pointer[standing]
	freshUntil   atomic.Int64
	sureUntil    atomic.Int64
	givesWayIn   atomic.Uint64 // a pairing, or zero
	stream       atomic.Uint64
	room         atomic.Bool
	unsent       atomic.Int64  // turns
	lastPiece    atomic.Uint32 // a pair.Piece

	courier   *udp.Courier
	pieces    proxy.Pieces
	documents []byte
	dueAt     mono.Time
	showAt    mono.Time
	leaveBy   mono.Time
	past      map[string]uint64 // the counts of earlier lives
}

// posted is a committed turn, whose output the courier has.
type posted struct {
	pair.Frame
	courier *udp.Courier
}

// runPaired is each of a member's lives. One that has lost becomes the mirror, with no need of a supervisor.
func (p *process) runPaired(ctx context.Context) (err error) {
	conn, err := udp.Listen(p.lab.Bound(p.Topology.Node(p.Member).Address))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, conn.Close()) }()
	var last *pair.Member
	for past := map[string]uint64{}; ctx.Err() == nil && err == nil; {
		g := &gate{
			process: p, conn: conn, store: pair.Open(p.seatMemory, p.recordMemory, p.laneMemories...), past: past,
			posted: make(chan *posted, postedTurns), serves: make(chan struct{}), over: make(chan struct{}),
		}
		g.member, err = pair.New(mono.Now(), pair.Config{
			Self: p.Member, Topology: p.latest.Load(), Credentials: p.Credentials, Rand: rand.Reader, Date: time.Now(),
			Records: g.store, Seat: p.seatMemory, Out: g, Last: last,
		})
		if err != nil {
			return err
		}
		last, err = g.member, g.live(ctx)
		g.member.Counters(past)
		if last.Dismissed() {
			err = errors.Join(err, errors.New(last.Over()+"; start it where the file has it, from a new bundle"))
		}
	}
	return err
}

func (g *gate) live(ctx context.Context) (err error) {
	if !g.member.Served() {
		udp.EmptyOutbox(g.outboxMemory)
		g.listening(false)
	}
	go g.run()
	defer context.AfterFunc(ctx, func() { g.tell(&g.leaving) })()
	select {
	case <-g.serves:
		err = g.serve(ctx, g.store, g)
		g.tell(&g.stop)
		<-g.over
	case <-g.over:
		g.leavesRecords = g.member.Leave()
		g.parting = addresses.Parting{Awaited: g.leavesRecords}
	}
	if why := g.member.Over(); why != "" {
		g.Log.Info("it stands by", "why", why)
	}
	return err
}

func (g *gate) tell(flag *atomic.Bool) {
	flag.Store(true)
	g.conn.Wake()
}

// Send implements udp.Sender.
func (g *gate) Send(to netip.AddrPort, data []byte) {
	if !g.lab.Cut() {
		g.conn.Send(to, data)
	}
}

func (g *gate) run() {
	defer g.core.Wake()
	defer close(g.over)
	m := g.member
	for yielded := false; !g.stop.Load(); {
		sleptAt := mono.Now()
		batch := g.conn.Read(0, g.dueAt)
		now := mono.Now()
		m.Woke(now, sleptAt, g.dueAt)
		m.SetStorm(now < mono.Time(g.stormUntil.Load()) && !g.leaving.Load())
		m.SetPressed(now < mono.Time(g.pressedUntil.Load()) && !g.leaving.Load())
		m.SetLame(g.addresses.Lame())
		m.SetTopology(g.latest.Load())
		for i := 0; i < len(batch) && !g.lab.Cut(); i++ {
			m.Receive(now, batch[i])
		}
		yields, stoppedIn := g.yields.Load(), g.stoppedIn.Load() // before the turns are taken, so that it has the last
		for range len(g.posted) {
			turn := <-g.posted
			m.Post(now, &turn.Frame)
			g.courier = turn.courier
			g.frames.Put(turn)
		}
		m.Stopped(witness.PairingID(stoppedIn))
		if yields && !yielded {
			m.Yield()
			yielded = true
		}
		leaves := g.leaves(now)
		g.flush()
		g.show(now)
		if leaves || m.Over() != "" {
			return
		}
		g.sendTurns(now)
	}
}

// sendTurns lets out those that may go, until it is time to read again.
func (g *gate) sendTurns(readAt mono.Time) {
	for g.courier != nil && !g.lab.Cut() && g.sendNext() {
		if g.unsent.Add(-1) > 0 && mono.Now().Sub(readAt) >= lookEvery {
			g.dueAt = 0
			return
		}
	}
}

// sendNext lets a turn out, if one may go. ARP goes first, or the answers to a successor's first turn would go to its predecessor.
func (g *gate) sendNext() bool {
	upTo := g.member.MayLeave(mono.Now())
	if upTo > 0 {
		g.addresses.Answer()
	}
	return g.courier.SendNext(upTo, g)
}

// leaves reports whether a member that does not serve, and has been told to end, may do so.
func (g *gate) leaves(now mono.Time) bool {
	if !g.leaving.Load() || g.member.Role().Serves() {
		return false
	}
	if g.leaveBy == 0 {
		g.leaveBy = now.Add(leavePatience)
	}
	return !g.member.Leave() || now >= g.leaveBy
}

func (g *gate) flush() {
	g.dueAt = g.member.Flush(mono.Now())
	g.conn.Flush()
}

// Next implements udp.Witness.
func (g *gate) Next(label udp.Label) bool { return g.member.IsPaired() && g.pieces.Begins(label) }

// Leaving implements udp.Witness. The member may have been paused, and its successor have taken the rest off the bills.
func (g *gate) Leaving(turn uint64) bool {
	g.member.Leaving(turn, g.pieces.Before())
	g.flush()
	return g.member.MayLeave(mono.Now()) >= turn
}

// Expired implements udp.Witness.
func (g *gate) Expired(turn uint64, datagrams int) { g.member.Expired(turn, datagrams) }

// Left implements udp.Witness.
func (g *gate) Left(turn uint64) {
	g.pieces.Reset()
	g.member.Left(turn)
	g.flush()
}

// show tells the loop and the Health what they need to know.
func (g *gate) show(now mono.Time) {
	m := g.member
	demand := m.Demand()
	g.freshUntil.Store(int64(m.FreshUntil()))
	g.sureUntil.Store(int64(m.SureUntil()))
	g.room.Store(demand.Room)
	if piece := uint32(m.LastPiece()); g.lastPiece.Swap(piece) != piece {
		g.core.Wake()
	}
	if in, why := m.GivesWay(); g.givesWayIn.Swap(uint64(in)) != uint64(in) && in != 0 {
		g.core.Wake()
		g.Log.Warn("it gives way to its mirror", "why", why)
	}
	if g.stream.Swap(demand.Stream) != demand.Stream {
		g.core.Wake()
	}
	last := g.standing.Load()
	if last != nil && last.role == m.Role() && now < g.showAt {
		return
	}
	g.showAt = now.Add(showEvery)
	s := &standing{member: g.Member.Replica(), role: m.Role(), partner: m.Partner(), trouble: m.Trouble(), couldPair: m.CouldPair(), counters: maps.Clone(g.past)}
	m.Counters(s.counters)
	g.Health.standing.Store(s)
	g.standing.Store(s)
	if served := last != nil && last.role.Serves(); !s.role.Serves() && !served {
		g.takeDocuments()
		if s.role == pair.Mirror || s.role == pair.Copying {
			g.names.follow(g.store)
		}
		g.Health.mirrored.Store(int64(g.store.Bytes()))
	} else if !served {
		g.Health.mirrored.Store(0)
		g.tookOver = last != nil && last.role == pair.Mirror
		close(g.serves)
	}
	if last == nil || last.role != s.role {
		g.Log.Info("its role is", "role", s.role.String())
		g.core.Wake()
	}
}

// takeDocuments has a mirror go by the federation file that the active member has, since it has no mesh on which to ask.
func (g *gate) takeDocuments() {
	var documents signed.Set
	if record := g.store.Get(records.Documents, 0); !bytes.Equal(record, g.documents) {
		if g.documents = slices.Clone(record); wire.Decode(g.documents, &documents) == nil {
			for _, d := range documents {
				g.files.Fetched(d)
			}
		}
	}
}

// The rest is for the loop's goroutine.

func (l *loop) keepDocuments() {
	if l.gate != nil {
		l.records.Put(records.Documents, 0, wire.Append(nil, &l.state.Documents))
	}
}

// noteStorm follows each report.
func (l *loop) noteStorm(now mono.Time, c *edge.Counters) {
	moves := c[edge.HandoversIn] + c[edge.HandoversOut] + c[edge.IdleMovesIn] + c[edge.IdleMovesOut]
	if l.gate != nil && moves-l.moves >= stormMoves {
		l.gate.stormUntil.Store(int64(now.Add(stormFor)))
	}
	l.moves = moves
}

// noteShedding follows a turn that has shed packets.
func (l *loop) noteShedding(now mono.Time) {
	if l.gate != nil && l.edge.Calls() >= backlogCalls {
		l.gate.pressedUntil.Store(int64(now.Add(stormFor)))
	}
}

// settleLastPiece passes on the deposed member's word, once.
func (l *loop) settleLastPiece(now mono.Time) {
	if !l.awaitsLastPiece {
		return
	}
	if piece := pair.Piece(l.gate.lastPiece.Load()); piece != pair.PieceInDoubt {
		l.awaitsLastPiece = false
		l.edge.SettleLastPiece(now, piece == pair.PieceSent)
	}
}

func (g *gate) isOver() bool {
	select {
	case <-g.over:
		return true
	default:
		return false
	}
}

// doubts reports whether the other member may be serving too, from a new beginning.
func (l *loop) doubts() bool {
	return l.gate != nil && l.turnedAt >= mono.Time(l.gate.sureUntil.Load())
}

func (g *gate) demand() pair.Demand { return pair.Demand{Stream: g.stream.Load(), Room: g.room.Load()} }

func (g *gate) frame() *posted {
	if turn, ok := g.frames.Get().(*posted); ok {
		turn.Deliveries, turn.TakenBack = turn.Deliveries[:0], 0
		return turn
	}
	return new(posted)
}

// post leaves a turn that has changed nothing and sends nothing, as one in four has, for the gate's next waking.
func (g *gate) post(turn *posted, sends bool) {
	wakes := sends || !turn.IsEmpty()
	g.unsent.Add(1)
	select {
	case g.posted <- turn:
		if wakes {
			g.conn.Wake()
		}
	case <-g.over:
	}
}

// isOpen reports whether the loop may take input. If it may have been replaced, that input is its successor's. It waits a moment first.
func (g *gate) isOpen(patience time.Duration) bool {
	return g.await(patience, func() bool { return mono.Now() < mono.Time(g.freshUntil.Load()) && !g.lab.Cut() })
}

func (g *gate) await(patience time.Duration, done func() bool) bool {
	for giveUp := mono.Time(0); !done(); time.Sleep(lookEvery) {
		if giveUp == 0 {
			giveUp = mono.Now().Add(patience)
		}
		if g.isOver() || mono.Now() >= giveUp {
			return false
		}
	}
	return true
}

// pairToLeave goes on serving, once the process has been told to end, until a mirror that it has done without could take over.
func (l *loop) pairToLeave() {
	g := l.gate
	for giveUp := mono.Now().Add(leavePatience); g != nil && g.standing.Load().couldPair && !l.deposed() && mono.Now() < giveUp; {
		l.turn(giveUp)
	}
}

// yield follows the loop's last ordinary turn. It returns when the mirror has taken over, or will not.
func (g *gate) yield() {
	g.tell(&g.yields)
	g.await(leavePatience, func() bool { return g.standing.Load().role == pair.Alone })
}

// giveWay stops the loop for a mirror that is sounder. It returns when that has taken over, or will not.
func (l *loop) giveWay(ctx context.Context) {
	g := l.gate
	if g == nil {
		return
	}
	in := g.givesWayIn.Load()
	if in == 0 {
		return
	}
	l.emptyIntakes()
	g.stoppedIn.Store(in)
	g.conn.Wake()
	g.await(math.MaxInt64/2, func() bool { return g.givesWayIn.Load() != in || ctx.Err() != nil })
	l.lastTurn = false
}

// drain waits for the last turns to leave.
func (g *gate) drain() {
	g.conn.Wake()
	g.await(leavePatience, func() bool { return g.unsent.Load() == 0 })
}
