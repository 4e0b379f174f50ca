package pairtest

import (
	"fmt"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/pair"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// Output is what a turn sends.
type Output struct {
	Turn       uint64
	Deliveries []byte // see pair.Frame
	TakenBack  int    // likewise
	// N3 sends its packets, and then Rest all else. Either may be nil.
	N3, Rest func()
	// Note is the caller's own.
	Note any
}

// Machine is a member's. It does what the edge's host does.
type Machine struct {
	Store *records.Store // of its present process

	pair           *Pair
	id             session.NodeID
	ahead          time.Duration
	memory, seat   records.Heap
	lanes          []records.Memory
	outbox         []Output // whose packets have not left
	cuts, pauses   int
	deaf, coreless int
	lame           int
	served         bool    // its last process
	loss           float64 // of its own link, each way
	dateError      time.Duration
	sleptAt, dueAt mono.Time // by its own clock
	due            mono.Time // by the World's clock

	last *pair.Member // that has stepped down in this process, or nil

	*process // or nil
}

// process is one life of a member.
type process struct {
	member          *pair.Member
	feed            pair.Feed
	inbox           []arrival
	posted          []pair.Frame
	rest            *Output // of the turn that is on its way out
	noted           bool    // the member knows that its packets have left
	role            pair.Role
	serves, running bool
	yields, yielded bool
}

type arrival struct {
	udp.Datagram
	at mono.Time
}

func (m *Machine) String() string { return fmt.Sprint("member ", m.id.Replica()) }

// Now reads its clock.
func (m *Machine) Now() mono.Time { return m.pair.world.Now().Add(m.ahead) }

// Role returns its member's, or pair.Empty if it has none.
func (m *Machine) Role() pair.Role {
	if m.process == nil {
		return pair.Empty
	}
	return m.member.Role()
}

// IsSure reports whether its member may refuse what it does not know.
func (m *Machine) IsSure() bool { return m.Now() < m.member.SureUntil() }

// LastPiece is its member's.
func (m *Machine) LastPiece() pair.Piece { return m.member.LastPiece() }

// Counters adds its member's.
func (m *Machine) Counters(into map[string]uint64) { m.member.Counters(into) }

// Hears reports whether datagrams reach a process there.
func (m *Machine) Hears() bool { return m.process != nil && m.cuts == 0 }

func (m *Machine) isWell() bool {
	return m.process != nil && m.cuts+m.pauses == 0 && !m.yields && !m.givesWay()
}

func (m *Machine) givesWay() bool {
	in, _ := m.member.GivesWay()
	return in != 0
}

// Member returns that of its process, or nil.
func (m *Machine) Member() *pair.Member {
	if m.process == nil {
		return nil
	}
	return m.member
}

// Served reports whether its process serves, or its last one did and has left its records.
func (m *Machine) Served() bool {
	if m.process == nil {
		return m.served
	}
	return m.member.Served()
}

// Trouble is its member's.
func (m *Machine) Trouble() string { return m.member.Trouble() }

// SetDate makes the date of its next process wrong by so much.
func (m *Machine) SetDate(wrongBy time.Duration) { m.dateError = wrongBy }

// Start starts a process, unless one runs.
func (m *Machine) Start() {
	if m.process != nil {
		return
	}
	t := shared()
	if m.lanes == nil {
		m.lanes = records.HeapLanes()
	}
	m.Store = pair.Open(&m.seat, &m.memory, m.lanes...)
	member, err := pair.New(m.Now(), pair.Config{
		Self: m.id, Topology: t.Topology, Credentials: t.credentials[t.edge], Rand: m.pair.entropy, Date: time.Unix(0, int64(m.pair.world.Now())).Add(m.dateError),
		Records: m.Store, Seat: &m.seat, Out: socket{m.pair, m.id}, Last: m.last,
	})
	check(err)
	if !member.Served() {
		m.outbox = nil
	}
	m.process, m.dueAt = &process{member: member}, 0
	m.wake(0)
}

// Kill ends the process, and starts another after a while.
func (m *Machine) Kill(startAfter time.Duration) {
	m.pair.log("%v is killed, for %v", m, startAfter)
	if m.process != nil {
		m.setRunning(false)
		m.served = m.member.Served()
	}
	m.process, m.last = nil, nil
	m.pair.world.After(startAfter, m.Start)
}

// Stop ends a member that stands by as a signal does, and starts another after a while. It kills any other.
func (m *Machine) Stop(startAfter time.Duration) {
	if m.process == nil || m.pauses > 0 || m.member.Served() {
		m.Kill(startAfter)
		return
	}
	m.pair.log("%v is told to stop", m)
	m.member.Leave()
	m.member.Flush(m.Now())
	m.Kill(startAfter)
}

// Die is Kill with the machine's memory.
func (m *Machine) Die(startAfter time.Duration) {
	m.Kill(startAfter)
	m.pair.log("%v loses its memory", m)
	m.memory, m.seat, m.lanes, m.outbox, m.served = nil, nil, nil, nil, false
}

// Pause stops it for a while. What comes for its own socket meanwhile waits.
func (m *Machine) Pause(d time.Duration) {
	m.pair.log("%v is paused for %v", m, d)
	m.pair.during(&m.pauses, d)
	m.review()
	m.pair.world.After(d, func() { m.wake(0) })
}

// Cut has it hear nobody for a while, and nobody hear it.
func (m *Machine) Cut(d time.Duration) {
	m.pair.log("%v is cut off for %v", m, d)
	m.pair.during(&m.cuts, d)
	m.review()
	m.pair.world.After(d, func() { m.wake(0) })
}

// Deafen has it hear no member and no witness for a while, though they hear it.
func (m *Machine) Deafen(d time.Duration) {
	m.pair.log("%v is deaf for %v", m, d)
	m.pair.during(&m.deaf, d)
}

// CutFromWitnesses does that for a while, and leaves it the other member.
func (m *Machine) CutFromWitnesses(d time.Duration) {
	m.pair.log("%v has no witness for %v", m, d)
	m.pair.during(&m.coreless, d)
}

// Unplug takes the carrier of the gNBs' link away for a while.
func (m *Machine) Unplug(d time.Duration) {
	m.pair.log("%v has no carrier for %v", m, d)
	m.pair.during(&m.lame, d)
}

// Lose has its link lose a share of the datagrams each way, for a while.
func (m *Machine) Lose(share float64, d time.Duration) {
	m.pair.log("%v loses %.0f%% for %v", m, 100*share, d)
	m.loss = share
	m.pair.world.After(d, func() { m.loss = 0 })
}

// Rob takes a share of its time, in pauses of 10 to 40 ms, while holds is true.
func (m *Machine) Rob(share float64, holds func() bool) {
	pause := 10*time.Millisecond + time.Duration(m.pair.random.Int64N(int64(30*time.Millisecond)))
	if holds() {
		m.Pause(pause)
	}
	m.pair.world.After(time.Duration(float64(pause)/share), func() { m.Rob(share, holds) })
}

// Yield stops its loop, and restarts the process once it has no mirror to wait for, as `baton restart` does.
func (m *Machine) Yield() {
	if m.process != nil && m.serves {
		m.pair.log("%v yields", m)
		m.yields = true
		m.review()
		m.wake(0)
	}
}

// Commit ends a turn of the loop, in place of the Store's own Commit.
func (m *Machine) Commit(o Output) {
	if !m.running {
		m.pair.fail("%v takes a turn that it may not", m)
	}
	frame := pair.Frame{Deliveries: o.Deliveries, TakenBack: o.TakenBack}
	m.feed.Fill(&frame, m.Store, m.member.Demand())
	o.Turn = m.Store.Turn()
	m.Store.Commit()
	m.outbox, m.posted = append(m.outbox, o), append(m.posted, frame)
	m.wake(0)
}

func (m *Machine) receive(d udp.Datagram) {
	if m.process != nil {
		m.inbox = append(m.inbox, arrival{d, m.Now()})
		m.wake(0)
	}
}

// wake has step called after so long, or sooner. Each step takes a moment, so that faults can come between them.
func (m *Machine) wake(after time.Duration) {
	const moment = 10 * time.Microsecond
	w := m.pair.world
	if at := w.Now().Add(max(after, moment)); at < m.due {
		m.due = at
		w.After(at.Sub(w.Now()), func() {
			if m.due == at {
				m.due = mono.Never
				m.step()
			}
		})
	}
}

// survives lets the test cause a fault, and reports whether the process may go on with its step.
func (m *Machine) survives() bool {
	p := m.process
	if m.pair.OnStep != nil {
		m.pair.OnStep(m)
	}
	return m.process == p && m.pauses == 0
}

func (m *Machine) step() {
	if m.process == nil || m.pauses > 0 || len(m.posted) > 0 && !m.survives() {
		return
	}
	m.member.Woke(m.Now(), m.sleptAt, m.dueAt)
	if m.member.SetLame(""); m.lame > 0 {
		m.member.SetLame("it has no carrier")
	}
	for _, a := range m.inbox {
		a.Waited = m.Now().Sub(a.at)
		m.member.Receive(m.Now(), a.Datagram)
	}
	for i := range m.posted {
		m.member.Post(m.Now(), &m.posted[i])
	}
	m.inbox, m.posted = nil, nil
	givesWayIn, _ := m.member.GivesWay()
	m.member.Stopped(givesWayIn)
	if m.yields && !m.yielded {
		m.member.Yield()
		m.yielded = true
	}
	next := m.member.Flush(m.Now())
	if role := m.Role(); role != m.role {
		m.pair.log("%v is %v", m, role)
		m.role = role
	}
	if why := m.member.Over(); why != "" || m.yields && m.role == pair.Alone && len(m.outbox) == 0 && m.rest == nil {
		m.pair.log("%v stops: %s", m, why)
		last := m.member
		if m.rest != nil && !m.noted {
			last.Left(m.rest.Turn)
		}
		if m.Kill(time.Millisecond); why != "" {
			m.last = last
		}
		return
	}
	m.wake(min(next.Sub(m.Now()), time.Second))
	m.sleptAt, m.dueAt = m.Now(), next
	if m.role.Serves() && !m.serves {
		if !m.survives() {
			return
		}
		unsent := m.outbox
		m.serves, m.outbox = true, nil
		m.pair.loop.Begin(m, unsent)
	}
	if m.review(); m.running && m.feed.Owes(m.member.Demand()) {
		m.pair.loop.Wake(m)
	}
	if m.serves {
		m.send()
	}
}

// send takes the oldest turn a step further on its way out.
func (m *Machine) send() {
	switch {
	case m.cuts > 0:
	case m.rest == nil:
		if len(m.outbox) > 0 && m.survives() && m.cuts == 0 && m.outbox[0].Turn <= m.member.MayLeave(m.Now()) {
			o := m.outbox[0]
			m.rest, m.noted, m.outbox = &o, false, m.outbox[1:]
			if call(o.N3); m.process != nil {
				m.wake(0)
				m.survives()
			}
		}
	case !m.noted:
		m.member.Left(m.rest.Turn)
		m.noted = true
		m.wake(0)
	case m.survives() && m.cuts == 0:
		call(m.rest.Rest)
		m.rest = nil
		m.wake(0)
	}
}

// Expired may be called from a turn's N3.
func (m *Machine) Expired(turn uint64, packets int) { m.member.Expired(turn, packets) }

// Leaving may be called from a turn's N3. It tells the mirror at once.
func (m *Machine) Leaving(turn uint64, bytes int) {
	m.member.Leaving(turn, bytes)
	m.member.Flush(m.Now())
}

func call(f func()) {
	if f != nil {
		f()
	}
}

// review stops the loop or lets it run.
func (m *Machine) review() {
	if m.process == nil {
		return
	}
	until := m.member.FreshUntil()
	m.setRunning(m.serves && m.isWell() && m.Now() < until)
	if m.running && until != mono.Never {
		m.wake(until.Sub(m.Now()))
	}
}

func (m *Machine) setRunning(runs bool) {
	if runs != m.running {
		m.running = runs
		m.pair.loop.Runs(m, runs)
	}
}
