// Package proxy is an edge's side towards the cores and the other edges. To its core it is the phones of its UEs. It relays
// their 5G-AKA, carries their packets, keeps their books, and hands them to other edges. It knows nothing of NGAP or NAS.
//
//	register.go   a UE's arrival and its end
//	source.go     a handover, at the edge that the UE leaves
//	target.go     and at the one that it goes to
//	secrets.go    how that one asks the home, in a storm
//	verdicts.go   how those two settle the bill for the last packets
//	messages.go   what those two say
//	handedback.go the packets that the old gNB hands back
//	channel.go    how none of that is lost
//	inbox.go      when an edge acts on that, and requests.go when it begins a handover
//	standby.go    the checkpoints that an edge sends another, sealed.go how, and copies.go how that keeps them
//	afresh.go     how one that has lost those gets them again
//	rescue.go     going on from a copy that may be old
//	restart.go    what the edge's successor goes on from, and restore.go how
//	resumemoves.go  how it goes on with handovers
//	lanes.go      how an edge's lanes share one mesh, by link.go
//	books.go      how a packet and its count stay together through a kill
//	journal.go    what is kept of each frame of a call
//
// A Proxy is a pure state machine for one goroutine. It owns the mesh and the radio, which share the edge's one socket.
package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/phone"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/signed"
)

// UE names a UE at one edge. It is never zero, and never used again. A call for a UE that has gone does nothing.
type UE uint64

// indexBits is how much of a UE is its phone's index.
const indexBits = 32

func (u UE) index() phone.Index { return phone.Index(uint32(u)) }

// serial returns the id of the UE's records.
func (u UE) serial() uint64 { return uint64(u >> indexBits) }

// Deliver is given each downlink packet once, and must send it to the UE's gNB: it has been counted for the bill.
// The packet is valid only during the call, which may not call the Proxy.
type Deliver func(now mono.Time, u UE, n session.Network, ip []byte)

// phase is where a UE is in its time at this edge.
type phase uint8

const (
	registering phase = iota
	resident
	incoming   // staged, and perhaps accepted
	committing // waits a moment for the source's last state
	departed   // another edge has it, and this one passes on what still comes
	closing    // the edge has let it go, and its phone is handing in its counts
)

// ue is what the proxy keeps beside a UE's phone. A packet needs its fields up to the first two of its departure.
type ue struct {
	id    UE
	phase phase
	held  bool // it has a heldRecord
	departure
	touched     bool       // its ownRecord is out of date
	session     session.ID // of its latest checkpoint
	imsi        session.IMSI
	attached    bool           // the edge has been told so
	refusal     session.Cause  // the latest
	deadline    mono.Time      // of its phase or its departure, or zero
	closeBy     mono.Time      // if it is closing
	checkAt     mono.Time      // see checkWithHome
	standby     attempt        // zero unless another edge is sent its checkpoints
	data        []byte         // see Remember
	isDue       bool           // at that edge, by the plan
	standbyAt   mono.Time      // when that edge is to be sent a change that has waited, or zero
	stoodByAt   mono.Time      // when it was last sent one
	stoodByIn   session.Epoch  // that one's
	standsBy    bool           // the standby edge has been sent a checkpoint
	owedTo      session.NodeID // the standby edge for which its next checkpoint waits, or zero
	onceProven  func()         // see afterProof
	journalFrom uint64         // see reader
	verdicts    verdicts
	refuge      refuge
	roamer      *roamer  // see asRoamer
	arrival     *arrival // nil unless it has come from another edge, and that may have more to say
	cameBy      attempt  // the source and the move of an arrival that is over. What its gNB had buffered can come later.
}

// Proxy is made by New.
type Proxy struct {
	self     session.NodeID
	core     session.CoreID
	topology *federation.Topology
	mesh     Link
	own      *mesh.Mesh       // nil in a lane
	lane     records.Lane     // or zero
	router   Router           // nil unless it is a front
	gossip   *gossip.MeshPeer // nil until Gossip
	beam     *phone.Beam
	deliver  Deliver
	random   *rand.Rand
	entropy  *rand.ChaCha8
	now      mono.Time

	ues           []*ue // by the index of the phone
	phones        int   // how many of those are not nil
	serial        uint32
	events        queue
	chores        []func() // that a phone's event has called for, since that may not call the Beam
	timers        timers
	leaders       map[session.ShardID]int // the replica of each home that last answered
	secrets       secretBatch
	startedAt     mono.Time
	warmAt        mono.Time
	uptime        uptime
	beginning     beginning
	remains       remains
	journal       journal
	touched       []*ue
	described     ownRecord // room for one
	records       *records.Store
	reopen        phone.Reopen
	redeliver     Redeliver
	lastPiece     lastPiece
	proving       []*ue // see afterProof
	owingVerdicts []*ue
	delivering    udp.Label // see Delivery
	dormants      dormants
	outline       Outline
	lastNumbered  uint64              // see channel.go
	state, record []byte              // room for a checkpoint, and for a record
	message       []byte              // and for a message, which is then allocated once
	envelope      [envelopeBytes]byte // and for what precedes that
	sealing       sealing
	figures       figures
	witness       Witness
	neighbours    []*neighbour
	inbox         inbox
	requests      requests
	meshApart     bool

	serialsWrapped bool // see serials.go

	awaitingVerdicts map[attempt]*ue
	closing          map[session.ID][]*ue // by the session that each had
}

// Witness is shown all that the UEs' phones see, for a checker. It may not call the Proxy.
type Witness interface {
	Event(now mono.Time, u UE, e phone.Event)
	Packet(now mono.Time, u UE, from phone.Stamp, carried session.Epoch, ip []byte)
}

// New returns a Proxy with no UEs, for the edge that has the credentials.
func New(cfg mesh.Config, out udp.Sender, deliver Deliver) (*Proxy, error) {
	if cfg.Topology.CoreOfEdge(cfg.Credentials.Node) == 0 {
		return nil, fmt.Errorf("%s is not an edge in service; check the federation file", cfg.Topology.NodeName(cfg.Credentials.Node))
	}
	p := blank(cfg, out, deliver)
	m, err := mesh.New(cfg, out, handler{p})
	if err != nil {
		return nil, err
	}
	p.mesh, p.own = Link{p, m, new(sync.Mutex)}, m
	m.SetReady(true)
	return p, nil
}

// blank returns a Proxy with no mesh.
func blank(cfg mesh.Config, out udp.Sender, deliver Deliver) *Proxy {
	p := &Proxy{deliver: deliver, leaders: map[session.ShardID]int{}, records: records.Open(new(records.Heap)), awaitingVerdicts: map[attempt]*ue{}}
	p.closing, p.secrets.homes = map[session.ID][]*ue{}, map[session.ShardID]homeProgress{}
	p.requests.bySession = map[session.ID]*request{}
	p.dormants.bySession = map[session.ID][]*dormantHead{}
	p.self, p.topology = cfg.Credentials.Node, cfg.Topology
	p.core = cfg.Topology.CoreOfEdge(p.self)
	p.entropy = session.NewRandom(cfg.Rand)
	p.random = rand.New(p.entropy)
	p.beam = phone.NewBeam(phone.Config{Topology: cfg.Topology, Rand: cfg.Rand, Flight: cfg.Flight, Texts: observer{p}}, out, observer{p})
	p.beam.SetRelay(p.self, observer{p})
	p.beam.WatchCore(p.core)
	return p
}

// SetWitness must precede the first UE.
func (p *Proxy) SetWitness(w Witness) { p.witness = w }

// SetTopology takes a new revision of the federation file.
func (p *Proxy) SetTopology(t *federation.Topology) {
	p.topology, p.warmAt = t, 0
	if p.own != nil {
		p.own.SetTopology(t)
	}
	p.beam.SetTopology(t)
}

// Gossip has the edge pull the federation's signed documents from now on. See gossip.Config for fetched.
func (p *Proxy) Gossip(s gossip.State, fetched func(signed.Document)) *gossip.Peer {
	p.gossip = gossip.OnMesh(p.own, p.self, s, fetched)
	return p.gossip.Peer
}

// Mesh returns the edge's end of the mesh, for its status.
func (p *Proxy) Mesh() Link { return p.mesh }

// Receive takes a datagram of the mesh or the radio. It changes d.Data, and does not keep it.
func (p *Proxy) Receive(now mono.Time, d udp.Datagram) { p.receive(now, d, (*mesh.Mesh).Receive) }

func (p *Proxy) receive(now mono.Time, d udp.Datagram, toMesh func(*mesh.Mesh, mono.Time, udp.Datagram)) {
	p.now = now
	switch {
	case len(d.Data) == 0:
	case d.Data[0]&udp.ProtocolMask == udp.ProtocolMesh:
		toMesh(p.own, now, d)
	default:
		p.restoreReceivers(d.Data)
		p.beam.ReceiveAfter(d.Waited, now, d.Data)
	}
	p.doChores()
}

// Flush runs the timers, sends what has gathered, and returns when to call it again. Events may follow from it.
func (p *Proxy) Flush(now mono.Time) (next mono.Time) {
	p.now = now
	restoreAt := p.restoreSome()
	p.keepLinks()
	p.turnInbox()
	p.takeProofs()
	p.sendVerdicts()
	p.runTimers()
	p.expireDormants()
	p.sendOwedCheckpoints()
	p.doChores()
	next = p.beam.Flush(now)
	if len(p.chores) > 0 {
		next = now
	}
	next = min(next, p.askForSecrets(), p.sayAlive(), p.sayAfresh(), p.tendChannels(), p.gossip.Flush(now))
	if p.own != nil && !p.meshApart {
		next = min(next, p.own.Flush(now))
	}
	return min(next, restoreAt, p.timers.next(), p.warmAt, p.checkpointsDueAt(), p.inboxDueAt())
}

// FlushMesh does the mesh's part of Flush, which from then on leaves that out. A host calls it just before it flushes the socket, with
// a new reading of the clock. The mesh times its links by that, and would otherwise take the length of a busy turn for a queue on them.
func (p *Proxy) FlushMesh(now mono.Time) (next mono.Time) {
	p.meshApart = true
	return p.own.Flush(now)
}

func (p *Proxy) later(chore func()) { p.chores = append(p.chores, chore) }

func (p *Proxy) doChores() {
	for i := 0; i < len(p.chores); i++ { // a chore may add others
		p.chores[i]()
	}
	clear(p.chores)
	p.chores = p.chores[:0]
}

// keepLinks keeps a link to every home and every shard of the edge's core, so that no registration or handover waits for a handshake with one.
func (p *Proxy) keepLinks() {
	if p.now < p.warmAt {
		return
	}
	p.warmAt = p.now.Add(warmEvery)
	for _, home := range p.topology.Homes {
		p.mesh.Warm(p.now, home)
	}
	p.warmCore(p.now, p.core)
}

// HearsCore reports whether some node of the first shard of the edge's core answers on the mesh, and is ready.
func (p *Proxy) HearsCore(now mono.Time) bool {
	return p.mesh.Usable(now, p.mesh.Pick(now, p.core.Shard(0), 0))
}

// CanRegister reports whether the edge hears its core and some home.
func (p *Proxy) CanRegister(now mono.Time) bool {
	return p.HearsCore(now) && slices.ContainsFunc(p.topology.Homes, func(home session.ShardID) bool { return p.HearsHome(now, home) })
}

// HearsHome reports whether the edge hears some node of a home.
func (p *Proxy) HearsHome(now mono.Time, home session.ShardID) bool {
	return p.mesh.Usable(now, p.mesh.Pick(now, home, p.leaders[home]))
}

// Report sends a message to each node of that shard. It gives way to no other, since that may come round as often, and so always be
// in its way. The mesh drops what waits for a lost node.
func (p *Proxy) Report(now mono.Time, msg []byte) {
	shard := p.core.Shard(0)
	for replica := range p.topology.Replicas(shard) {
		p.mesh.Send(now, shard.Node(replica), mesh.Bulk, msg)
	}
}

// add names the UE of a phone that the Beam has just made.
func (p *Proxy) add(i phone.Index, ph phase) *ue {
	return p.addAs(p.nextSerial(), i, ph)
}

func (p *Proxy) addAs(serial uint32, i phone.Index, ph phase) *ue {
	u := &ue{id: UE(serial)<<indexBits | UE(i), phase: ph}
	p.ues = append(p.ues, make([]*ue, max(int(i)+1-len(p.ues), 0))...)
	p.ues[i] = u
	p.phones++
	return u
}

func (p *Proxy) remove(u *ue) {
	delete(p.awaitingVerdicts, u.verdicts.dueFrom)
	if others := slices.DeleteFunc(p.closing[u.session], func(other *ue) bool { return other == u }); len(others) > 0 {
		p.closing[u.session] = others
	} else {
		delete(p.closing, u.session)
	}
	p.wipe(u.id.serial())
	u.journalFrom = noReader
	p.beam.Remove(u.id.index())
	p.ues[u.id.index()] = nil
	p.phones--
}

// find returns a UE that has not been removed, or nil.
func (p *Proxy) find(id UE) *ue {
	if i := int(id.index()); i >= 0 && i < len(p.ues) && p.ues[i] != nil && p.ues[i].id == id {
		return p.ues[i]
	}
	return nil
}

// at returns a UE that the edge still has, or nil, and sets the time for what is done to it.
func (p *Proxy) at(now mono.Time, id UE) *ue {
	p.now = now
	u := p.find(id)
	if u == nil || u.phase == closing {
		return nil
	}
	return u
}

// withSession returns the UE that has a session, or nil. It restores one that an earlier process has left.
func (p *Proxy) withSession(id session.ID) *ue {
	p.restoreSession(id)
	i, found := p.beam.Find(id)
	if !found || int(i) >= len(p.ues) {
		return nil
	}
	return p.ues[i]
}

// Send sends a UE's IPv4 packet. One that its plan or its credit does not allow is dropped.
func (p *Proxy) Send(now mono.Time, id UE, ip []byte) {
	u := p.at(now, id)
	if u == nil {
		return
	}
	p.heard(u)
	p.sendUp(u, ip)
}

func (p *Proxy) sendUp(u *ue, ip []byte) {
	switch {
	case u.frozen:
		p.forward(u, &uplink{move: u.move, Packet: ip})
	case u.phase == resident:
		p.beam.SendPacket(p.now, u.id.index(), ip)
	case u.phase == incoming || u.phase == committing:
		p.keepUplink(u, ip)
	}
}

// NoteRefusal puts a refusal of the edge's own in the history of a UE's subscriber.
func (p *Proxy) NoteRefusal(now mono.Time, id UE, cause session.Cause) {
	if u := p.at(now, id); u != nil && u.phase == resident {
		p.beam.NoteRefusal(now, id.index(), cause)
	}
}

// Hold keeps a UE's downlink, unbilled, and has a Waiting event say when there is some. A new UE's is held.
func (p *Proxy) Hold(id UE) {
	if p.at(p.now, id) != nil {
		p.beam.Hold(id.index())
	}
}

// Release delivers what has been kept of some networks' downlink, and all that follows. It holds the others'.
func (p *Proxy) Release(now mono.Time, id UE, which session.Networks) {
	if p.at(now, id) != nil {
		p.beam.Release(now, id.index(), which)
	}
}

// Waiting returns the networks of which packets are kept for a UE.
func (p *Proxy) Waiting(id UE) session.Networks {
	if p.at(p.now, id) == nil {
		return 0
	}
	return p.beam.Waiting(id.index())
}

// DropKeptVoice drops the frames that are kept for a UE, and returns how many other packets are.
func (p *Proxy) DropKeptVoice(id UE) (left int) {
	u := p.at(p.now, id)
	if u == nil {
		return 0
	}
	if left = p.beam.DropKeptVoice(id.index()); left == 0 {
		p.dropHeld(u)
	}
	return left
}

// Discard drops what has been kept of some networks. The next packet of each brings another Waiting event.
func (p *Proxy) Discard(id UE, which session.Networks) {
	if u := p.at(p.now, id); u != nil {
		p.dropHeld(u)
		p.beam.Discard(id.index(), which)
	}
}

// handler is the Proxy as a mesh.Handler.
type handler struct{ *Proxy }

func (p handler) Frame(_ mono.Time, from session.NodeID, coded []byte) {
	if !p.route(Arrival{from, coded, true}) {
		p.expressed(from, slices.Clone(coded))
	}
}

func (p handler) Message(now mono.Time, from session.NodeID, msg []byte) {
	switch {
	case p.gossip.Takes(now, from, msg), p.route(Arrival{from: from, bytes: msg}):
	case p.topology.CoreOfEdge(from) == 0:
		p.fromHome(from, msg)
	default:
		p.post(from, msg)
	}
}

// fromHome takes a message only from the home of the session that it is about.
func (p *Proxy) fromHome(from session.NodeID, msg []byte) {
	switch m := peer.ReadEdgeMessage(msg).(type) {
	case *peer.Authenticated:
		if p.topology.MayHold(from.Shard(), m.Session) {
			p.leaders[from.Shard()] = from.Replica()
			p.authenticated(m)
		}
	case *peer.Vector:
		p.vectorGiven(from, &peer.KeeperVector{Vector: *m})
	case *peer.KeeperVector:
		p.vectorGiven(from, m)
	case *peer.Deciphered:
		if p.topology.MayHold(from.Shard(), m.Session) {
			p.events.add(Event{Kind: Deciphered, Deciphered: m})
		}
	case *peer.Roaming:
		p.events.add(Event{Kind: Roaming, Edge: from, Roaming: m})
	case *peer.Coverage:
		if from.Core() == p.core {
			p.events.add(Event{Kind: Planned, Plan: m})
		}
	case *peer.Serials:
		if from.Core() == p.core {
			p.events.add(Event{Kind: Serials, Serials: m})
		}
	case *peer.Sought:
		if p.topology.MayHold(from.Shard(), m.Session) {
			p.restoreDormant(m.Session)
			p.events.add(Event{Kind: Sought, Session: m.Session})
		}
	case *peer.AskFlushed:
		p.flushAsked(from, m)
	case *peer.VoiceOrder:
		p.voiceOrdered(from, m)
	case *peer.Secret:
		p.secretGiven(from, m, false)
	case *peer.RescueSecret:
		p.secretGiven(from, &m.Secret, true)
	default:
		p.figures[malformed]++
	}
}
