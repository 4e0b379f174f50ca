package pair

import (
	"encoding/binary"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/network/witness"
)

// The stream is a run of items, each behind its kind and its length. It belongs to one life of each member, and outlasts pairings:
// a mirror that was only late catches up, and needs no new copy.
const (
	beginItem   = iota // the records' clock. The mirror wipes what it has.
	turnItem           // its number, its deliveries and its changes
	pairingItem        // terms. All that precedes them is a whole copy.
	itemHeader  = 5
)

const (
	// window fits the smallest socket buffer that Linux gives.
	window = 128 << 10
	// A stream whose mirror is mostBehind, or has been silent for forgetAfter, is dropped.
	mostBehind  = 32 << 20
	forgetAfter = 2 * time.Second
	// probeEvery is how soon the loss of a stream's last datagram comes to light.
	probeEvery = 2 * time.Millisecond
	// pairAgainAfter bounds how often calls wait for a mirror that keeps stalling.
	pairAgainAfter = 200 * time.Millisecond
	// yieldPatience is how long a member that yields waits for the witnesses to let its mirror take over.
	yieldPatience = 100 * time.Millisecond
	// A loop turns every second. One that has not for hungAfter is given up for its mirror.
	hungAfter = 3 * time.Second
)

// active is the state of a member that serves.
type active struct {
	stream  *stream // or nil
	streams uint64

	gate        []gated       // the turns that have not left, in order
	posted      uint64        // the latest turn
	idle        time.Duration // for how long the Member has run since then
	hung        bool          // its loop is given up, for the rest of this pairing
	left        uint64
	leaving     progress
	expired     expired
	freshUntil  mono.Time
	lostPairing witness.PairingID // once it has stepped down, if it has a last word

	pairAt    mono.Time
	wantsOut  bool // for other witnesses
	yielding  bool
	yieldedAt mono.Time // when it first told its mirror so, in this pairing

	notWorseAt mono.Time
	inStorm    bool
	outruns    bool // its mirror, in that storm
	pressed    bool
	shuns      bool   // its mirror, for being slow
	givesWay   string // why, if it does
	stopped    bool   // its loop has, for that
}

// gated is a turn that may leave once the mirror has the stream up to its end.
type gated struct {
	turn   uint64
	stream *stream
	end    uint64
	at     mono.Time
	bills  bool // it has deliveries
}

type stream struct {
	number       uint64
	begun, whole bool

	buffer      []byte // from the position base on
	base        uint64
	acked, sent uint64
	rewoundAt   mono.Time
}

func (s *stream) end() uint64 { return s.base + uint64(len(s.buffer)) }

func (s *stream) add(kind byte, write func(b []byte) []byte) {
	if done := int(s.acked - s.base); done >= len(s.buffer)/2 {
		s.buffer, s.base = s.buffer[:copy(s.buffer, s.buffer[done:])], s.acked
	}
	start := len(s.buffer)
	s.buffer = write(append(s.buffer, kind, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(s.buffer[start+1:], uint32(len(s.buffer)-start-itemHeader))
}

// Demand returns what the loop is to put in its frames.
func (m *Member) Demand() Demand {
	if s := m.active.stream; s != nil {
		return Demand{s.number, s.end()-s.acked < window}
	}
	return Demand{}
}

// Post takes each turn of the loop, once that is committed.
func (m *Member) Post(now mono.Time, f *Frame) {
	m.advance(now)
	a := &m.active
	a.expired.post(f)
	g := gated{turn: f.turn, at: now, bills: len(f.Deliveries) > 0}
	if s := a.stream; s != nil && s.number == f.stream {
		if !s.begun {
			s.add(beginItem, func(b []byte) []byte { return binary.AppendVarint(b, int64(f.clock)) })
		}
		if len(f.changes)+len(f.Deliveries) > 0 {
			s.add(turnItem, func(b []byte) []byte {
				b = binary.AppendUvarint(binary.AppendUvarint(b, f.turn), uint64(len(f.Deliveries)))
				return appendChanges(append(b, f.Deliveries...), f.changes)
			})
		}
		s.begun, s.whole, g.stream, g.end = true, f.whole, s, s.end()
	}
	a.gate, a.posted, a.idle = append(a.gate, g), f.turn, 0
}

// MayLeave returns the last turn whose output may be sent now.
func (m *Member) MayLeave(now mono.Time) (turn uint64) {
	a := &m.active
	switch r := m.role(); {
	case r == Alone:
		return a.posted
	case r != Active || now >= a.freshUntil || a.stream == nil:
		return 0
	}
	for _, g := range a.gate {
		if g.stream == a.stream && g.end > a.stream.acked {
			break
		}
		turn = g.turn
	}
	return turn
}

// FreshUntil returns when the loop must stop taking input, unless there is news by then: what it takes may be its successor's.
func (m *Member) FreshUntil() mono.Time {
	switch m.role() {
	case Alone:
		return mono.Never
	case Active:
		return m.active.freshUntil
	default:
		return 0
	}
}

// SureUntil returns until when a member that serves knows that the other has not begun afresh. After that, an association or a tunnel
// that it does not know may be the other's.
func (m *Member) SureUntil() mono.Time {
	if m.role() == Active || !m.link.addressIn(m.topology).IsValid() {
		return mono.Never
	}
	answered := m.link.partner.echo
	for _, a := range m.panel.answers {
		answered = max(answered, a.At)
	}
	if answered == 0 {
		return 0
	}
	return answered.Add(witness.Quiet / 2)
}

// Leaving is Left for the packets in the first bytes of a turn's Deliveries.
func (m *Member) Leaving(turn uint64, bytes int) {
	if len(m.active.expired.dropped) > 0 {
		return
	}
	if m.active.leaving = (progress{turn, uint64(bytes)}); m.active.stream != nil {
		m.link.hurry()
	}
}

// Left says that a turn's packets have been sent on N3. Flush should follow at once, or a successor would take them off the bill.
func (m *Member) Left(turn uint64) {
	a := &m.active
	isNews := a.yielding || len(a.expired.dropped) > 0 || a.stopped
	for len(a.gate) > 0 && a.gate[0].turn <= turn {
		isNews, a.gate = isNews || a.gate[0].bills, a.gate[1:]
	}
	a.left, a.leaving = a.expired.left(turn), progress{}
	if isNews && m.IsPaired() {
		m.link.hurry()
	}
}

// IsPaired reports whether the mirror may take over, and so must be told at once which packets have left.
func (m *Member) IsPaired() bool { return m.role() == Active }

// Yield asks the mirror to take over, once every turn has left. The loop must have stopped. If that works, the Member is soon Over.
func (m *Member) Yield() {
	m.active.yielding = true
	m.link.hurry()
}

func (m *Member) yields() bool {
	a := &m.active
	return m.role() == Active && ((a.yielding || a.stopped) && len(a.gate) == 0 || a.hung)
}

func (m *Member) hearAsActive(p *status) {
	a := &m.active
	s := a.stream
	if s == nil || p.role >= Resuming || p.stream != s.number || p.position < s.acked || p.position > s.end() {
		return
	}
	s.acked, s.sent = p.position, max(s.sent, p.position)
	if p.missing && p.echo > s.rewoundAt {
		s.sent, s.rewoundAt = s.acked, m.now
		m.counts.repeats++
	}
	// The mirror is silent for as long as a turn has waited for it, whatever else it says.
	waited := m.now.Sub(p.echo)
	for _, g := range a.gate {
		if g.stream == s && g.end > s.acked {
			waited = max(waited, m.now.Sub(g.at))
			break
		}
	}
	m.silent = min(m.silent, waited)
	if !p.claims && !a.hung {
		a.freshUntil = p.echo.Add(freshFor)
	}
}

func (m *Member) watchMirror() (next mono.Time) {
	a, p := &m.active, &m.link.partner
	if a.stream == nil {
		m.claim()
	}
	if a.idle > hungAfter && m.now < a.freshUntil {
		a.hung, a.freshUntil = true, 0
	}
	if a.yieldedAt == 0 && m.yields() {
		a.yieldedAt = m.now
	}
	// A mirror that claims and does not win has no use for this pairing, and its claim may have spoilt it for this member too.
	mirrorClaims := p.claims && p.pairing == m.seat.terms.id
	awaitsMirror := a.yieldedAt != 0 && m.now.Sub(a.yieldedAt) < yieldPatience || m.missesCore() && m.now.Sub(m.panel.wholeAt) < lossyPatience
	if !a.wantsOut && !awaitsMirror && (mirrorClaims || a.shuns || m.panel.hasBetter(m.now, m.seat.terms, m.chooseWitnesses)) {
		a.wantsOut = true
		m.link.hurry()
	}
	return m.awaitMirror()
}

// seekMirror begins a stream to the other member, and enters a pairing when that has nearly all of it.
func (m *Member) seekMirror() {
	a, p := &m.active, &m.link.partner
	unheard := m.now.Sub(m.link.heardAt)
	if s := a.stream; s != nil && (s.end()-s.acked > mostBehind || unheard > forgetAfter) {
		a.stream = nil
	}
	switch s := a.stream; {
	case m.link.heardAt == 0 || unheard > activePatience || p.role >= Resuming || p.format != records.Format || a.yielding:
	case a.shuns: // a stream that it has goes on, so that it needs no new copy
	case s == nil:
		a.streams++
		a.stream = &stream{number: a.streams}
		m.counts.copies++
	case s.whole && s.end()-s.acked < window && m.silent < activePatience/2 && m.now >= a.pairAt && p.pairing == 0:
		if chosen := m.chooseWitnesses(); len(chosen) > 0 {
			m.enter(terms{witness.PairingID(m.random.Uint64() | 1), chosen})
		}
	}
}

// enter needs no word from the mirror, which has no pairing that it could still win.
func (m *Member) enter(t terms) {
	m.seat.terms = t
	m.seat.save()
	m.counts.pairings++
	m.active.yieldedAt, m.panel.wholeAt, m.panel.askAt = 0, m.now, m.now
	m.active.stream.add(pairingItem, func(b []byte) []byte { return wire.Append(b, &t) })
}

func (m *Member) sendStream(s *status) (next mono.Time) {
	stream, every := m.active.stream, beatEvery
	if stream == nil {
		return m.link.beat(m.now, m.topology, s, every)
	}
	s.stream = stream.number
	for limit := min(stream.end(), stream.acked+window); stream.sent < limit; {
		s.position = stream.sent
		n := uint64(m.link.send(m.now, m.topology, s, stream.buffer[stream.sent-stream.base:limit-stream.base]))
		stream.sent, m.counts.streamBytes = stream.sent+n, m.counts.streamBytes+n
	}
	if s.position = stream.sent; stream.acked < stream.sent && m.silent < MirrorPatience || s.missesCore {
		every = probeEvery
	}
	return m.link.beat(m.now, m.topology, s, every)
}
