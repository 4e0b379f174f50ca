package drive

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
	"baton/internal/verify/audit/record"
)

const (
	tick                     = time.Millisecond
	frameTicks               = 20 // between two voice frames; each phone acts once in so many ticks
	voiceBytes               = 88
	floodPackets, floodBytes = 8, 1250 // in each turn
	// phonesPort is added to the first gateway node's port, so that a packet filter can tell the phones' socket.
	phonesPort = 100
	retune     = 2 * time.Millisecond
	lagNoted   = 50 * time.Millisecond
)

// field is the phones and their far ends. It belongs to one goroutine.
type field struct {
	*run
	log       *record.Log // the run's, until the phones' record has ended
	random    *rand.Rand
	socket    *udp.Conn
	way       detour
	beam      *phone.Beam
	fileAt    mono.Time // when the phones next take the federation file in force
	ran       *ran
	texter    *texter
	gateways  []*gatewayNode
	users     []user
	userOf    []int // by phone.Index
	cells     []cell
	bySession map[session.ID]int
	air       map[onAir]*record.Event
	reader    radio.Reader
	packet    [session.MTU]byte
	now       mono.Time
	ticks     int
	due       mono.Time     // of the next tick
	returning bool          // the phones' record has ended, and they look for the federation's successor
	latest    time.Duration // the last instant given to an event
}

// user is one phone's habits, and what it believes.
type user struct {
	phone          phone.Index // a new one at each restart
	ue             *standardUE // in place of that, in a cell of standard UEs
	cell           session.Cell
	call, restless bool
	partner        int
	wanted         bool // it has been told to attach
	session        session.ID
	address        session.Address
	epoch          session.Epoch
	packets        []sentPacket   // that it or its far end sent, by number
	runs           []record.Event // the open one for each direction, class and partner
}

func (r *run) newField(ctx context.Context) (*field, error) {
	f := &field{run: r, log: r.log, random: rand.New(rand.NewPCG(r.Seed, 0)), bySession: map[session.ID]int{}, air: map[onAir]*record.Event{}}
	if err := f.openGateways(ctx); err != nil {
		return nil, errors.Join(err, f.closeGateways())
	}
	beside := f.gateways[0].socket.LocalAddr()
	var err error
	f.socket, err = udp.Listen(netip.AddrPortFrom(beside.Addr(), beside.Port()+phonesPort))
	if err != nil {
		return nil, errors.Join(err, f.closeGateways())
	}
	f.way = f.newDetour(len(f.gateways))
	f.texter = f.newTexter()
	f.newBeam()
	if err := f.openRAN(ctx); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

func (f *field) newBeam() {
	f.beam = phone.NewBeam(phone.Config{Topology: f.topology, Retune: retune, Rand: crand.Reader, Texts: f.texter}, f.socket, f)
}

func (f *field) close() error { return errors.Join(f.socket.Close(), f.closeGateways(), f.ran.close()) }

func (f *field) elapsed() time.Duration { return f.now.Sub(f.start) }

// instant is the time of an event. Those of one tick are a nanosecond apart, which keeps their order.
func (f *field) instant() time.Duration {
	f.latest = max(f.latest+1, f.elapsed())
	return f.latest
}

func (f *field) note(i int, e record.Event) {
	e.At, e.Phone = f.instant(), i
	f.log.Add(e)
}

func inCall(i int) bool { return i%7 == 0 }

// restless reports whether a phone keeps attaching and detaching.
func restless(i int) bool { return i%5 == 0 }

// restarts reports whether a phone keeps being switched off and on. Some of those are prepaid, and some move between homes.
func restarts(i int) bool {
	return restless(i) && (i%fates == toppingUp && i%2 == 0 || i%fates == deleting && movesHome(i) || i%(2*fates) == 10)
}

// cellOf puts neighbours together. But one end of every second call between phones stays at one core, while the other comes and goes.
func (f *field) cellOf(i int) session.Cell {
	if f.users[i].partner < i && i/28%2 == 0 {
		return session.Cell(i / 56 % len(f.serving()))
	}
	return session.Cell(i / min(63, max(f.Phones/cellCount, 1)) % cellCount)
}

func (f *field) switchOn(i int) {
	u := &f.users[i]
	u.phone, f.userOf = f.beam.Add(f.sims[i], u.cell), append(f.userOf, i)
}

// restart takes a phone's battery out, and has it attach at once.
func (f *field) restart(i int) {
	u := &f.users[i]
	if u.ue != nil { // its edge has its counts, so it loses nothing that a bill needs
		f.attach(i)
		return
	}
	memory := f.beam.TextMemory(u.phone)
	kept := memory.Checkpoint() // as a killed `baton phone` finds in its directory
	kept.BeginRun(rand.Uint64())
	f.beam.SwitchOff(u.phone)
	f.note(i, record.Event{Kind: record.Restart})
	if u.address != 0 {
		f.note(i, record.Event{Kind: record.Ended, Address: u.address})
	}
	u.address = 0
	f.switchOn(i)
	f.beam.Recall(u.phone, kept)
	f.beam.Cover(f.now, u.phone, f.cells[u.cell].beacons)
	f.attach(i)
}

func (f *field) attach(i int) {
	f.users[i].wanted = true
	f.note(i, record.Event{Kind: record.Attach})
	if u := &f.users[i]; u.ue != nil {
		u.ue.restart()
	} else {
		f.beam.Attach(f.now, u.phone)
	}
}

func (f *field) detach(i int) {
	f.users[i].wanted = false
	f.note(i, record.Event{Kind: record.Detach})
	if u := &f.users[i]; u.ue != nil {
		u.ue.deregister()
	} else {
		f.beam.Detach(f.now, u.phone)
	}
}

// listenerOf returns the phone that a talker sends voice to, or i for any other. Each listener has three talkers in one cell, and one in another.
func listenerOf(i int) int {
	const group = 280
	if place := i % group; place >= 67 && place <= 69 || place == 256 {
		return i - place + 1
	}
	return i
}

// floods reports whether a phone offers 4 Mbit/s on a slow plan. Those are prepaid, and in calls.
func floods(i int) bool { return i%(14*7*fates) == 35 }

// populate gives out habits by coprime strides, so that every mix of them occurs.
func (f *field) populate() {
	f.users, f.cells = make([]user, f.Phones), make([]cell, cellCount)
	for i := range f.users {
		u := &f.users[i]
		u.call, u.restless, u.partner = inCall(i), restless(i), i
		if other := (i/7 ^ 1) * 7; u.call && i/7%4 >= 2 && other < f.Phones {
			u.partner = other
		}
		u.cell = f.cellOf(i)
		f.cells[u.cell].users = append(f.cells[u.cell].users, i)
		if f.isStandard(u.cell) {
			u.ue = f.ran.newUE(i)
		} else {
			f.switchOn(i)
		}
		f.note(i, record.Event{
			Kind: record.Phone, Cell: u.cell, Core: f.sims[i].Home, Call: u.call, Partner: u.partner, Bytes: firstBalance(i), Standard: u.ue != nil,
		})
	}
}

func (f *field) play(ctx context.Context, drained *atomic.Bool) error {
	f.now = mono.Now()
	f.due = f.now
	f.populate()
	f.rise()
	for called := false; ctx.Err() == nil && !drained.Load(); {
		if !called && f.elapsed() >= f.length() {
			called = true
			f.note(0, record.Event{Kind: record.RollCall})
		}
		if err := f.turn(ctx); err != nil {
			return err
		}
	}
	f.ran.noteUntaken()
	f.closeRuns()
	return nil
}

// turn sends what waits, takes what has come, and plays the ticks that are due.
func (f *field) turn(ctx context.Context) error {
	f.now = mono.Now()
	f.followFile()
	f.ran.flush()
	f.beam.Flush(f.now)
	f.socket.Flush()
	f.flushGateways()
	datagrams := f.socket.Read(f.due, f.due)
	f.now = mono.Now()
	if f.now.Sub(f.due) > lagNoted {
		f.note(0, record.Event{Kind: record.Lag, Since: f.due.Sub(f.start)})
		f.due = f.now.Add(-frameTicks * tick) // to catch up would only put it further behind
	}
	if len(datagrams) > 0 && datagrams[0].Waited > lagNoted {
		f.note(0, record.Event{Kind: record.Lag, Since: f.elapsed() - datagrams[0].Waited})
	}
	for _, d := range datagrams {
		f.listen(d.Data)
	}
	for _, d := range f.way.pass(f.now, datagrams) {
		f.beam.Receive(f.now, d.Data)
	}
	f.texter.readLetters()
	f.ran.turn()
	if err := f.runGateways(); err != nil {
		return err
	}
	for ; f.due <= f.now; f.due, f.ticks = f.due.Add(tick), f.ticks+1 {
		f.turnSky(ctx)
		for i := f.ticks % frameTicks; i < len(f.users); i += frameTicks {
			f.act(i, f.ticks/frameTicks)
		}
	}
	return nil
}

// once is true about once in every d of a phone's turns.
func (f *field) once(d time.Duration) bool { return f.random.Int64N(int64(d/tick/frameTicks)) == 0 }

func (f *field) act(i, turn int) {
	u, dataEvery := &f.users[i], time.Second
	if u.ue != nil {
		u.ue.tend()
		dataEvery = u.ue.dataEvery()
	}
	if f.elapsed() >= f.length() {
		if (f.returning || f.elapsed() < f.length()+rollCall) && (turn+i)%50 == 0 {
			f.send(i, i, session.MTU, false)
			f.sendDown(i, session.MTU, false)
		}
		return
	}
	switch restless := u.restless && f.elapsed() < f.length()-calmEnd; {
	case turn == i%97, restless && f.once(12*time.Second): // on an attached phone too
		f.attach(i)
	case restless && restarts(i) && f.once(10*time.Second):
		f.restart(i)
	case restless && u.wanted && f.once(12*time.Second):
		f.detach(i)
	}
	f.texter.act(i)
	if u.call {
		if f.send(i, u.partner, voiceBytes, true); u.partner == i {
			f.sendDown(i, voiceBytes, true)
		}
	}
	if to := listenerOf(i); to != i {
		f.send(i, to, voiceBytes, true)
	}
	for n := 0; floods(i) && n < floodPackets; n++ {
		f.send(i, i, floodBytes, false)
	}
	if f.once(dataEvery) {
		f.send(i, u.partner, 64+f.random.IntN(200), false)
	}
	if f.once(dataEvery) {
		f.sendDown(i, min(200+f.random.IntN(1400), session.MTU), false)
	}
	if u.ue == nil && u.address != 0 && f.once(4*time.Second) {
		units := 1 + f.random.Uint32N(1000)
		if id, ok := f.beam.Submit(f.now, u.phone, session.UsageEvent, units); ok {
			f.note(i, record.Event{Kind: record.Submit, Record: id, Units: units})
		}
	}
}

var eventKinds = map[phone.EventKind]record.Kind{
	phone.Attached: record.Attached, phone.Left: record.Left, phone.Arrived: record.Arrived, phone.Saved: record.Saved,
	phone.Refused: record.Refused, phone.Ended: record.Ended, phone.Stale: record.Rejected,
}

// Event implements phone.Observer.
func (f *field) Event(_ mono.Time, p phone.Index, e phone.Event) {
	i := f.userOf[p]
	u := &f.users[i]
	if f.returning && e.Kind == phone.Attached {
		f.run.log.Add(record.Event{Kind: record.Returned, At: f.instant(), Phone: i, Session: e.Session, Epoch: e.Stamp.Epoch})
	}
	switch e.Kind {
	case phone.Told:
		return
	case phone.Attached, phone.Arrived:
		u.session, u.address, u.epoch, f.bySession[e.Session] = e.Session, e.Address, e.Stamp.Epoch, i
	case phone.Left:
		u.epoch = max(u.epoch, e.NextEpoch)
	case phone.Ended:
		u.address = 0
	}
	core := e.Target
	if e.Kind == phone.Attached {
		core = f.topology.AnchorOf(e.Address).Core()
	}
	f.note(i, record.Event{
		Kind: eventKinds[e.Kind], Node: e.Stamp.Node, Epoch: e.Stamp.Epoch, Version: e.Stamp.Version, Session: cmp.Or(e.Session, u.session),
		Address: e.Address, Core: core, Next: e.NextEpoch, Resumed: e.Resumed, Renounced: e.Renounced, Record: e.Record, Cause: e.Cause,
	})
}
