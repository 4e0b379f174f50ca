package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

// The edges of a handover speak on one lane of the mesh. Packets and standby checkpoints are sent once, and channel.go loses none of the rest.
//
//	source                           target
//	prepare  --------------------->
//	         <---------------------  prepared, or rejected
//	         <---------------------  coreSilent, if that changes while the UE waits
//	refresh  --------------------->  with each checkpoint
//	         <---------------------  refreshed
//	frozen, uplink, downlink ----->  once the UE has left
//	verdict  --------------------->  if the last state listed unproven bytes
//	         <---------------------  verdictMissed, while that is overdue
//	cancel   --------------------->  ignored after the commit
//	         <---------------------  the uplink that it has kept, and rejected
//	         <---------------------  committed, which brings frozen if nothing has
//	gone     --------------------->
//	         <---------------------  inService, once a core has answered for a call

const (
	formatHandover = 0x44
	urgent         = mesh.Urgent
	// maxBacklogBytes is how much may wait for an edge before packets for it are dropped.
	maxBacklogBytes = 4 << 20
	// Once shortBacklogBytes wait, downlink takes the bulk lane, since the messages of other handovers would wait behind it.
	shortBacklogBytes = 128 << 10
)

var messages = wire.NewUnion(&prepare{}, &prepared{}, &rejected{}, &frozen{}, &cancel{}, &committed{}, &gone{}, &told{}, &uplink{}, &downlink{}, &standby{}, &refresh{}, &refreshed{}, &verdict{}, &coreSilent{}, &passedCopy{}, &verdictMissed{}, &inService{}, &afresh{})

// move names one attempt at a handover.
type move struct {
	Session session.ID
	Number  uint64 // drawn by the source; never zero
}

func (m *move) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Number)
}

func (m *move) about() move { return *m }

// message is any that edges send each other.
type message interface {
	wire.Coder
	about() move
}

// prepare has the phone's snapshot, and the Data of Prepare.
type prepare struct {
	move
	IMSI        session.IMSI
	State, Data []byte
}

func (m *prepare) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Fixed(m.IMSI[:])
	c.Bytes(&m.State)
	c.Bytes(&m.Data)
}

// standby has a checkpoint and the Data of Remember. With no State it withdraws them.
type standby struct {
	prepare
	Seal   Seal // see sealed.go
	Claim  session.RootKey
	Keys   peer.SealedKeys
	Roamer *roamer
}

func (m *standby) Code(c *wire.Codec) {
	m.prepare.Code(c)
	wire.Int(c, &m.Seal)
	switch m.Seal {
	case Unsealed:
	case KeysInTheClear:
		c.Fixed(m.Claim[:])
	case Sealed:
		c.Bytes((*[]byte)(&m.Keys))
		m.codeRoamer(c)
	default:
		c.Fail()
	}
}

// passedCopy is a standby that its keeper passes on.
type passedCopy struct {
	standby
	Holder session.NodeID
}

func (m *passedCopy) Code(c *wire.Codec) {
	m.standby.Code(c)
	wire.Int(c, &m.Holder)
}

// told has the Data of Tell.
type told struct {
	move
	Data []byte
}

func (m *told) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Bytes(&m.Data)
}

// prepared has the Data of Accept.
type prepared struct{ told }

// refresh has a later state of the phone than its snapshot.
type refresh struct {
	refreshed
	State []byte
}

func (m *refresh) Code(c *wire.Codec) {
	m.refreshed.Code(c)
	c.Bytes(&m.State)
}

// refreshed says that the target has that state.
type refreshed struct {
	move
	Ceiling session.Spend // of the source's slice of the credit, in it
	// Successor is when the source's process began, in the first that it sends after a takeover and in the answer to that. Otherwise it is zero.
	Successor mono.Time
}

func (m *refreshed) Code(c *wire.Codec) {
	m.move.Code(c)
	m.Ceiling.Code(c)
	wire.Int(c, &m.Successor)
}

// rejected says that the target has not committed, and never will.
type rejected struct {
	told
	Cause session.Cause
}

func (m *rejected) Code(c *wire.Codec) {
	m.told.Code(c)
	wire.Int(c, &m.Cause)
}

// frozen has the phone's last state.
type frozen struct {
	move
	State  []byte
	Stayed time.Duration // how long the UE is known to have been served after the target was ready
}

func (m *frozen) Code(c *wire.Codec) {
	m.move.Code(c)
	wire.Int(c, &m.Stayed)
	c.Bytes(&m.State)
}

type cancel struct{ move }

// committed says that the target has the UE.
type committed struct {
	move
	Waits bool // for the last state
}

func (m *committed) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Bool(&m.Waits)
}

// inService says that the target's core serves a call. Only its history depends on that.
type inService struct{ move }

// gone says that the source has stopped for good.
type gone struct {
	move
	Spent session.Spend // the most that the source has, or zero if it no longer knows
}

func (m *gone) Code(c *wire.Codec) {
	m.move.Code(c)
	m.Spent.Code(c)
}

// uplink is a packet that the UE sent to a source which had frozen. It has no number yet. A target that gives up sends it back.
type uplink struct {
	move
	Packet []byte
}

func (m *uplink) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Bytes(&m.Packet)
}

// downlink is the body of a record that came to a source which had frozen. It has not been counted yet.
type downlink struct {
	move
	Body []byte
}

func (m *downlink) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Bytes(&m.Body)
}

// sendOnce sends a message that a restart or a long cut may lose.
func (p *Proxy) sendOnce(to session.NodeID, m message) { p.sendOnceOn(to, urgent, m) }

func (p *Proxy) sendOnceOn(to session.NodeID, lane mesh.Lane, m message) {
	p.message = messages.Append(append(p.message[:0], formatHandover), m)
	p.mesh.sendCopyOn(p.now, to, lane, nil, p.message)
}

// forward sends a packet of a frozen UE to its target, unless too much waits for that.
func (p *Proxy) forward(u *ue, m message) {
	lane := urgent
	if _, isDownlink := m.(*downlink); isDownlink && p.mesh.Backlog(u.target, urgent) > shortBacklogBytes {
		lane = mesh.Bulk
	}
	if p.mesh.Backlog(u.target, lane) > maxBacklogBytes {
		p.figures[forwardsDropped]++
		return
	}
	p.figures[packetsForwarded]++
	p.sendOnceOn(u.target, lane, m)
}

// fromEdge takes a message only from the other edge of the move that it names.
func (p *Proxy) fromEdge(from session.NodeID, msg []byte) {
	var m message
	if len(msg) > 0 && msg[0] == formatHandover {
		m, _ = messages.Decode(msg[1:]).(message)
	}
	if m == nil || m.about().Number == 0 {
		p.figures[malformed]++
		return
	}
	if m, ok := m.(*afresh); ok {
		p.afreshSaid(from, m)
		return
	}
	p.clearRequestBefore(from, m)
	if m, asks := m.(*prepare); asks && (p.requests.held || len(p.requests.bySession) > 0) {
		p.queueRequest(&request{from: from, cameAt: p.records.Clock().Keep(p.now), prepare: m})
		return
	}
	u := p.withSession(m.about().Session)
	switch m := m.(type) {
	case *prepare:
		p.prepareAsked(from, u, m)
		return
	case *standby:
		p.standbyAsked(from, m)
		return
	case *passedCopy:
		p.copyPassed(from, m)
		return
	case *committed:
		p.committedAt(from, u, m)
		return
	case *verdict:
		p.verdictGiven(from, u, m)
		return
	case *verdictMissed:
		p.verdictAsked(from, m.move)
		return
	case *cancel:
		p.cancelComeback(u, from, m.move)
	}
	switch {
	case u == nil:
	case u.arrival != nil && u.arrival.source == from && u.arrival.move == m.about():
		p.fromSource(u, m)
	case u.target == from && u.move == m.about():
		p.fromTarget(u, m)
	case slices.Contains(u.cancelled, attempt{from, m.about()}):
		p.fromFormerTarget(u, attempt{from, m.about()}, m)
	case u.cameBy == attempt{from, m.about()}:
		p.fromFormerSource(u, from, m)
	}
}

// fromFormerSource takes what has waited long on the bulk lane.
func (p *Proxy) fromFormerSource(u *ue, from session.NodeID, received message) {
	switch m := received.(type) {
	case *downlink:
		p.takeDownlink(u, m)
	case *told:
		p.emitUnlessClosing(u, Event{Kind: Told, Edge: from, Data: m.Data})
	}
}

// Tell sends the other edge of a UE's latest handover some bytes, in order with all else. That works until 2 s after the handover.
// It reports whether that is on its way.
func (p *Proxy) Tell(now mono.Time, id UE, data []byte) bool {
	u := p.at(now, id)
	switch {
	case u == nil:
	case u.target != 0:
		return p.sendIfRoom(u.target, urgent, &told{u.move, data})
	case u.arrival != nil:
		p.send(u.arrival.source, &told{u.arrival.move, data})
		return true
	}
	return false
}

// TellLater is a source's Tell for what a gNB had buffered. That keeps its own order, and waits behind all else. It needs level 7.
func (p *Proxy) TellLater(now mono.Time, id UE, data []byte) bool {
	u := p.at(now, id)
	return u != nil && u.target != 0 && p.sendIfRoom(u.target, mesh.Bulk, &told{u.move, data})
}
