package phone

import (
	"math"
	"math/rand/v2"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

type state uint8

const (
	idle        state = iota // no session, and none wanted
	identifying              // has sent its SUCI
	responding               // has answered the challenge
	served
	moving    // holds a ticket
	searching // has a session and no core
	detaching // has dropped its address, and is telling the core
	off
)

// phone has the fields that every packet needs first: see hotBytes.
type phone struct {
	streams  replayGuards
	state    state
	replicas session.Replicas // of its two legs
	barred   bool             // as it was last told
	noCredit bool
	index    Index
	node     session.NodeID // of leg 0; its core is the one that the radio is tuned to
	id       session.ID
	epoch    session.Epoch // the highest that it knows of
	fence    session.Epoch // the lowest that it accepts
	version  session.Version
	address  session.Address
	counter  uint32 // of the last record sealed
	cipher   radio.Cipher
	flows    *flows // nil until the session's first packet
	profile  session.Profile
	beacons  []Beacon
	relayed  *relayed // nil for a phone with its own SIM

	contact
	legs
	books
	transfer
	usage
	*attaching

	alarms   alarms
	gateway  frame.Incarnation // of the main route, until its first packet
	retryAt  mono.Time         // of whatever its state is waiting for
	tries    uint8
	quit     bool // Detach was called in mid-handover
	root     session.RootKey
	cell     session.Cell
	sim      SIM
	ousters  ousters
	troubles *troubles
	texts    *texts

	relocation *relocation

	abandoned  bool      // its attach follows a session that it dropped without a word
	withdrawBy mono.Time // zero unless it is withdrawing: see detach.go
}

// Beam is a set of phones behind one socket.
type Beam struct {
	cfg      Config
	network  string
	observer Observer
	relay    Relay          // nil unless the Beam is an edge's
	edge     session.NodeID // likewise zero
	random   *rand.Rand
	entropy  *rand.ChaCha8
	writer   *radio.Writer
	reader   radio.Reader

	phones        []*phone
	free          []Index  // of relayed phones that have been removed
	dirty         []*phone // see TakeBooks
	bookBytes     []byte
	bySession     table.Table[session.ID, *phone]
	byTransaction map[uint64]*phone
	byLateSession map[session.ID]*phone // that wait for an answer to a late report
	byTextRun     map[uint64]*phone     // likewise, to a sealed text
	airs          table.Table[session.ShardID, *air]
	secret        uint64 // in its requests for beacons
	lastShard     session.ShardID
	lastAir       *air
	loadedUntil   mono.Time // no node's level holds beyond this
	loads         table.Table[session.NodeID, load]
	timers        timers
	expected      table.Expected[session.ID, phone]
	alsoFetch     func(i Index, link int) // see Expect
	now           mono.Time
	pressedAt     mono.Time // see Pressed
	shed          *uint64   // see Shedding
	unwritten     unwritten
	unpacked      [session.MTU]byte
	note          [frame.MaxHeader + frame.MaxNote]byte
}

// NewBeam returns a Beam with no phones. It panics if cfg.Rand fails.
func NewBeam(cfg Config, out udp.Sender, obs Observer) *Beam {
	entropy := session.NewRandom(cfg.Rand)
	return &Beam{
		cfg: cfg, network: cfg.Topology.ServingNetwork(), observer: obs,
		random: rand.New(entropy), entropy: entropy, writer: radio.NewWriter(out, 0),
		byLateSession: map[session.ID]*phone{}, byTextRun: map[uint64]*phone{},
		byTransaction: map[uint64]*phone{}, secret: entropy.Uint64(),
	}
}

// Add creates a phone that is switched on, hears nothing and has no session.
func (b *Beam) Add(sim SIM, cell session.Cell) Index {
	p := &phone{index: Index(len(b.phones)), sim: sim, cell: cell, alarms: alarms{mono.Never, mono.Never}}
	b.phones = append(b.phones, p)
	return p.index
}

// at returns a phone, and sets the time for what is done to it.
func (b *Beam) at(now mono.Time, i Index) *phone {
	b.advance(now)
	return b.phones[i]
}

// SwitchOff silences a phone for good, without a word to the network.
func (b *Beam) SwitchOff(i Index) {
	p := b.phones[i]
	b.forget(p)
	p.state = off
}

// forget drops a phone's session, or its attempt at one.
func (b *Beam) forget(p *phone) {
	if p.attaching != nil {
		delete(b.byTransaction, p.request.Transaction)
	}
	b.bySession.Delete(p.id)
	p.keepTextKey()
	p.closePurse()
	p.state, p.id, p.address, p.epoch, p.fence, p.version = idle, 0, 0, 0, 0, 0
	p.attaching, p.cipher, p.flows, p.profile, p.quit = nil, radio.Cipher{}, nil, session.Profile{}, false
	p.contact, p.legs, p.transfer = contact{deafUntil: p.deafUntil}, legs{}, transfer{}
	if p.relayed != nil {
		*p.relayed = relayed{kept: kept{holding: p.relayed.holding}, checkpointed: p.relayed.checkpointed}
	}
	if len(p.counts) > 0 {
		b.wake(p, b.now)
	}
}

func (b *Beam) emit(p *phone, e Event) {
	if p.withdrawBy != 0 && e.Kind != Saved && !e.Renounced {
		return
	}
	b.noteEvent(p, &e)
	e.Session = p.id
	b.observer.Event(b.now, p.index, e)
}

// setEpoch switches to an epoch's key.
func (p *phone) setEpoch(e session.Epoch, c radio.Cipher) {
	if p.relayed != nil {
		p.relayed.turn()
	}
	p.epoch, p.fence, p.cipher, p.counter, p.streams = e, e, c, 0, replayGuards{}
	p.spell.by, p.spell.waiting, p.spell.unwoken = 0, nil, false // the spell goes on until the new core has a report
}

func (b *Beam) path(to session.NodeID) radio.Path {
	return radio.Path{To: session.EndpointOf(b.cfg.Topology.Node(to).Address), Node: to}
}

func (b *Beam) advance(now mono.Time) { b.now = now }

// header returns the header of the phone's next record, unless its key has no nonce left.
func (p *phone) header(kind radio.Kind) (radio.Header, bool) {
	if p.counter == math.MaxUint32 {
		return radio.Header{}, false
	}
	p.counter++
	return radio.Header{Kind: kind, Replicas: p.replicas, Session: p.id, Epoch: p.epoch, Version: p.version, Counter: p.counter}, true
}

func (b *Beam) signal(p *phone, to session.NodeID, m wire.Coder) {
	h, ok := p.header(radio.KindSignal)
	b.noteSealed(p)
	if ok {
		b.writer.Signal(b.path(to), p.cipher, h, m)
	}
}

// Flush runs the timers that are due, sends the bundles, and returns when to call it again.
func (b *Beam) Flush(now mono.Time) (next mono.Time) {
	b.advance(now)
	next = b.runTimers()
	b.writer.Flush()
	return next
}

// step does whatever is due for a phone, and sets its timer.
func (b *Beam) step(p *phone) {
	switch {
	case b.now < p.deafUntil:
		b.wake(p, p.deafUntil)
		return
	case p.frozen():
		return
	case p.staged():
		b.stepStaged(p)
		return
	}
	b.stepLate(p)
	b.stepTexts(p)
	switch was := p.state; {
	case was == idle || was == off || p.withdrawBy != 0 && b.now >= p.withdrawBy:
	case was == served:
		b.stepServed(p)
	case b.now < p.retryAt:
		b.wake(p, p.retryAt)
	case was == moving:
		b.showTicket(p)
	case was == searching:
		b.askToResume(p)
	case was == detaching:
		b.sayGoodbye(p)
	default:
		b.askToAttach(p)
	}
}

// stepServed takes each part's step, for as long as the phone stays with its core.
func (b *Beam) stepServed(p *phone) {
	b.stepTrial(p)
	for _, step := range [...]func(*Beam, *phone){(*Beam).stepTicket, (*Beam).stepContact, (*Beam).stepLogging, (*Beam).stepTransfer, (*Beam).stepUsage, (*Beam).stepOutlays, (*Beam).stepReport, (*Beam).stepTroubles, (*Beam).stepRelocation} {
		if p.state != served || p.away != 0 {
			return
		}
		step(b, p)
	}
}

// enter changes a phone's state, and takes the new state's first step.
func (b *Beam) enter(p *phone, s state) {
	p.state, p.tries, p.retryAt = s, 0, b.now
	b.step(p)
}

func (b *Beam) retry(p *phone, at mono.Time) {
	p.retryAt, p.tries = at, min(p.tries, 254)+1
	b.wake(p, at)
}

// SetTopology takes a federation that has grown, or whose nodes have moved. A plane that it retires falls silent.
func (b *Beam) SetTopology(t *federation.Topology) {
	b.cfg.Topology = t.KeepingPlanesOf(b.cfg.Topology)
}
