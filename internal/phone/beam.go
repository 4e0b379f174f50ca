package phone

import (
	"math/rand/v2"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// Beam is a set of phones behind one socket. It has the package's API, and hands each call, datagram and timer to its phone.
type Beam struct {
	env
	phones   []*phone
	free     []Index // of relayed phones that have been removed
	reader   radio.Reader
	expected expected
	shed     *uint64 // see Shedding
	spared   Spared  // likewise

	callsAskedTo mono.Time // see nextCallAsksAt
}

// NewBeam returns a Beam with no phones. It panics if cfg.Rand fails.
func NewBeam(cfg Config, out udp.Sender, obs Observer) *Beam {
	entropy := session.NewRandom(cfg.Rand)
	b := &Beam{env: env{
		cfg: cfg, network: cfg.Topology.ServingNetwork(), observer: obs,
		random: rand.New(entropy), entropy: entropy, writer: radio.NewWriter(out, 0),
		byTransaction: map[uint64]*phone{}, byLateSession: map[session.ID]*phone{},
	}}
	b.monitor = monitor{link: &b.env, flight: cfg.Flight, secret: entropy.Uint64()}
	return b
}

// Add creates a phone that is switched on, hears nothing and has no session.
func (b *Beam) Add(sim SIM, cell session.Cell) Index {
	p := &phone{env: &b.env, index: Index(len(b.phones)), sim: sim, cell: cell, alarms: noAlarms}
	b.phones = append(b.phones, p)
	return p.index
}

// at returns a phone, and sets the time for what is done to it.
func (b *Beam) at(now mono.Time, i Index) *phone {
	b.advance(now)
	return b.phone(i)
}

// phone returns a phone with no interval. All but a call's frames reach their phone by this, by withSession or by step.
func (b *Beam) phone(i Index) *phone { return b.phones[i].endInterval() }

// withSession does so for the phone that has a session, which may be nil.
func (b *Beam) withSession(id session.ID) *phone { return b.bySession.Get(id).endInterval() }

// SwitchOff silences a phone for good, without a word to the network.
func (b *Beam) SwitchOff(i Index) {
	p := b.phone(i)
	p.forget()
	p.state = off
}

func (b *Beam) advance(now mono.Time) { b.now = now }

// Flush runs the timers that are due, sends the bundles, and returns when to call it again.
func (b *Beam) Flush(now mono.Time) (next mono.Time) {
	b.advance(now)
	next = b.monitor.heartbeat.run(b)
	next = min(next, b.monitor.rounds.run(b))
	next = min(next, b.timers.run(now))
	b.writer.Flush()
	return next
}

// SetTopology takes a federation that has grown, or whose nodes have moved. A plane that it retires falls silent.
func (b *Beam) SetTopology(t *federation.Topology) {
	for _, p := range b.phones {
		p.endInterval()
	}
	b.cfg.Topology = t.KeepingPlanesOf(b.cfg.Topology)
}
