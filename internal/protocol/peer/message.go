package peer

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// Echo identifies one answer of one home leader.
type Echo struct {
	Term uint64
	At   mono.Time // on that leader's clock
}

// LeaseRequest asks a home shard to renew the sender's lease.
type LeaseRequest struct {
	Boot    uint64    // tells this life of the process from its others
	AskedAt mono.Time // on the holder's clock
	Echo    Echo      // of the last answer
	Witness stream.Witness
}

// LeaseAnswer renews a lease, or only supplies something to echo.
type LeaseAnswer struct {
	Boot    uint64
	AskedAt mono.Time
	Echo    Echo
	Renewed bool
	Length  time.Duration   // of the renewal, from AskedAt
	FeedEnd stream.Position // the renewal counts once the feed is applied up to here
	Witness stream.Witness
}

// ReadyRequest asks a target whether it could serve these grants now.
type ReadyRequest struct {
	ID     uint64
	Grants []session.Ref
}

// Ready gives, for each grant asked about, the target's profile version, or zero if it is not ready.
type Ready struct {
	ID       uint64
	Versions []session.Version
	// SinceArrival is how long ago a call arrived at the target and heard its answer, or zero if none has.
	SinceArrival time.Duration
}

// Relay is a phone's clear message on its way to a home, or the answer on its way back.
type Relay struct {
	Node    session.NodeID // that hears the phone
	Radio   session.Endpoint
	Message wire.Coder
}

// Identified is an Attach whose SUCI a ground node has revealed, on its way to the shard that has the IMSI.
type Identified struct {
	Relay
	IMSI    session.IMSI
	Purpose Purpose
	Tried   uint16 // unless it is Named: how many realms come before the one that is asked, from the IMSI's default on
}

// Purpose says why a shard is sent an Identified.
type Purpose uint8

// The purposes.
const (
	Named    Purpose = iota // the SIM names this home
	Offer                   // every home is sent it, and only the one that has the IMSI acts
	RollCall                // it is passed on until a home has the IMSI, and refused if none has
)

// Code implements wire.Coder.
func (e *Echo) Code(c *wire.Codec) {
	wire.Int(c, &e.Term)
	wire.Int(c, &e.At)
}

// Code implements wire.Coder.
func (m *LeaseRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.AskedAt)
	m.Echo.Code(c)
	m.Witness.Code(c)
}

// Code implements wire.Coder.
func (m *LeaseAnswer) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.AskedAt)
	m.Echo.Code(c)
	c.Bool(&m.Renewed)
	wire.Int(c, &m.Length)
	wire.Int(c, &m.FeedEnd)
	m.Witness.Code(c)
}

// Code implements wire.Coder.
func (m *ReadyRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	wire.List(c, &m.Grants, (*session.Ref).Code)
}

// Code implements wire.Coder.
func (m *Ready) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	wire.Ints(c, &m.Versions)
	wire.Int(c, &m.SinceArrival)
}

// Code implements wire.Coder.
func (r *Relay) Code(c *wire.Codec) {
	wire.Int(c, &r.Node)
	wire.Int(c, &r.Radio)
	radio.Relayed(c, &r.Message)
}

// Code implements wire.Coder.
func (m *Identified) Code(c *wire.Codec) {
	m.Relay.Code(c)
	c.Fixed(m.IMSI[:])
	wire.Int(c, &m.Purpose)
	wire.Int(c, &m.Tried)
}

// Answer is a Relay on its way back from the home.
type Answer struct{ Relay }

// Reply returns the answer that takes m to the phone.
func (r *Relay) Reply(m wire.Coder) *Answer { return &Answer{Relay{r.Node, r.Radio, m}} }

// Refuse returns the answer that refuses r's message.
func (r *Relay) Refuse(cause session.Cause) *Answer {
	refusal := &radio.Refusal{Cause: cause}
	switch m := r.Message.(type) {
	case *radio.Attach:
		refusal.Transaction = m.Transaction
	case *radio.Response:
		refusal.Session = m.Session
	case *radio.Resume:
		refusal.Session = m.Held.ID
	}
	return r.Reply(refusal)
}

// Post is how a shard's parts reach the world. Messages may be lost, and so may
// commands, when the node stops leading.
type Post interface {
	ToNode(to session.NodeID, m wire.Coder)
	ToLeader(of session.ShardID, m wire.Coder)
	// Propose logs a command. One that is not urgent waits for others to join it.
	Propose(command wire.Coder, urgent bool)
}
