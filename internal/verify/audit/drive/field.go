package drive

import (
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
	lagNoted   = 50 * time.Millisecond
)

// field is the phones and their far ends. It belongs to one goroutine.
type field struct {
	*run
	random    *rand.Rand
	socket    *udp.Conn
	way       detour
	beam      *phone.Beam
	gateways  []*gatewayNode
	users     []user
	cells     []cell
	bySession map[session.ID]int
	air       map[onAir]*record.Event
	reader    radio.Reader
	packet    [session.MTU]byte
	now       mono.Time
	latest    time.Duration // the last instant given to an event
}

// user is one phone's habits, and what it believes.
type user struct {
	call, restless bool
	partner        int
	wanted         bool // it has been told to attach
	address        session.Address
	epoch          session.Epoch
	packets        []sentPacket   // that it or its far end sent, by number
	runs           []record.Event // the open one for each direction, class and partner
}

func (r *run) newField() (*field, error) {
	f := &field{run: r, random: rand.New(rand.NewPCG(r.Seed, 0)), bySession: map[session.ID]int{}, air: map[onAir]*record.Event{}}
	if err := f.openGateways(); err != nil {
		return nil, errors.Join(err, f.closeGateways())
	}
	beside := f.gateways[0].socket.LocalAddr()
	var err error
	f.socket, err = udp.Listen(netip.AddrPortFrom(beside.Addr(), beside.Port()+phonesPort))
	if err != nil {
		return nil, errors.Join(err, f.closeGateways())
	}
	f.way = f.newDetour(len(f.gateways))
	f.beam = phone.NewBeam(phone.Config{Topology: r.topology, Retune: 2 * time.Millisecond, Rand: crand.Reader}, f.socket, f)
	return f, nil
}

func (f *field) close() error { return errors.Join(f.socket.Close(), f.closeGateways()) }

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
		u.call, u.restless, u.partner = inCall(i), i%5 == 0, i
		if other := (i/7 ^ 1) * 7; u.call && i/7%4 >= 2 && other < f.Phones {
			u.partner = other
		}
		c := session.Cell(i / 63 % cellCount) // some pairs straddle two cells
		f.cells[c].phones = append(f.cells[c].phones, f.beam.Add(f.sims[i], c))
		f.note(i, record.Event{Kind: record.Phone, Cell: c, Core: f.sims[i].Home, Call: u.call, Partner: u.partner, Bytes: firstBalance(i)})
	}
}

func (f *field) play(ctx context.Context, drained *atomic.Bool) error {
	f.now = mono.Now()
	f.populate()
	f.rise()
	due, ticks, called := f.now, 0, false
	for ctx.Err() == nil && !drained.Load() {
		f.now = mono.Now()
		f.beam.Flush(f.now)
		f.socket.Flush()
		f.flushGateways()
		datagrams := f.socket.Read(due, due)
		f.now = mono.Now()
		if f.now.Sub(due) > lagNoted {
			f.note(0, record.Event{Kind: record.Lag, Since: due.Sub(f.start)})
			due = f.now.Add(-frameTicks * tick) // to catch up would only put it further behind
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
		if err := f.runGateways(); err != nil {
			return err
		}
		if !called && f.elapsed() >= f.For {
			called = true
			f.note(0, record.Event{Kind: record.RollCall})
		}
		for ; due <= f.now; due, ticks = due.Add(tick), ticks+1 {
			f.turnSky(ctx)
			for i := ticks % frameTicks; i < len(f.users); i += frameTicks {
				f.act(i, ticks/frameTicks)
			}
		}
	}
	f.closeRuns()
	return nil
}

// once is true about once in every d of a phone's turns.
func (f *field) once(d time.Duration) bool { return f.random.Int64N(int64(d/tick/frameTicks)) == 0 }

func (f *field) act(i, turn int) {
	u, p := &f.users[i], phone.Index(i)
	if f.elapsed() >= f.For {
		if f.elapsed() < f.For+rollCall && (turn+i)%50 == 0 {
			f.send(i, i, session.MTU, false)
			f.sendDown(i, session.MTU, false)
		}
		return
	}
	switch restless := u.restless && f.elapsed() < f.For-calmEnd; {
	case turn == i%97, restless && f.once(12*time.Second): // on an attached phone too
		u.wanted = true
		f.note(i, record.Event{Kind: record.Attach})
		f.beam.Attach(f.now, p)
	case restless && u.wanted && f.once(12*time.Second):
		u.wanted = false
		f.note(i, record.Event{Kind: record.Detach})
		f.beam.Detach(f.now, p)
	}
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
	if f.once(time.Second) {
		f.send(i, u.partner, 64+f.random.IntN(200), false)
	}
	if f.once(time.Second) {
		f.sendDown(i, min(200+f.random.IntN(1400), session.MTU), false)
	}
	if u.address != 0 && f.once(4*time.Second) {
		units := 1 + f.random.Uint32N(1000)
		if id, ok := f.beam.Submit(f.now, p, session.UsageEvent, units); ok {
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
	u := &f.users[p]
	switch e.Kind {
	case phone.Told:
		return
	case phone.Attached, phone.Arrived:
		u.address, u.epoch, f.bySession[e.Session] = e.Address, e.Stamp.Epoch, int(p)
	case phone.Left:
		u.epoch = max(u.epoch, e.NextEpoch)
	case phone.Ended:
		u.address = 0
	}
	core := e.Target
	if e.Kind == phone.Attached {
		core = f.topology.AnchorOf(e.Address).Core()
	}
	f.note(int(p), record.Event{
		Kind: eventKinds[e.Kind], Node: e.Stamp.Node, Epoch: e.Stamp.Epoch, Version: e.Stamp.Version, Session: e.Session,
		Address: e.Address, Core: core, Next: e.NextEpoch, Resumed: e.Resumed, Renounced: e.Renounced, Record: e.Record, Cause: e.Cause,
	})
}
