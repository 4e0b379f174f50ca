package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// The ground node that has a call's Rx session sends its grant to any replica of the session's owner, which passes it to the edge.
// None but the edge keeps anything, so the node repeats its order, wherever the session then is, until some edge answers.
//
//	ground node ── VoiceOrder ──> owner ──> edge
//	            <─ VoiceAnswer ──       <──

// VoiceOrder grants, changes or releases a call's voice flow.
type VoiceOrder struct {
	Asker   session.NodeID
	Ask     uint64 // drawn by the Asker
	Edge    session.NodeID
	Session session.ID
	Grant   session.VoiceGrant
	Full    bool // set by the owner: it has no room for another call
}

// Code implements wire.Coder.
func (m *VoiceOrder) Code(c *wire.Codec) {
	wire.Int(c, &m.Asker)
	wire.Int(c, &m.Ask)
	wire.Int(c, &m.Edge)
	wire.Int(c, &m.Session)
	m.Grant.Code(c)
	c.Bool(&m.Full)
}

// VoiceOutcome is what an edge has made of an order.
type VoiceOutcome uint8

// The outcomes.
const (
	VoiceDone       VoiceOutcome = iota + 1
	VoiceNoRoom                  // at the core, the edge or the gNB, or beside the UE's other calls
	VoiceNotAllowed              // by its plan, its credit or a bar
	VoiceNoSession               // it has no PDU session for that network
)

// VoiceAnswer answers a VoiceOrder.
type VoiceAnswer struct {
	Asker   session.NodeID
	Ask     uint64
	Outcome VoiceOutcome
}

// Code implements wire.Coder.
func (m *VoiceAnswer) Code(c *wire.Codec) {
	wire.Int(c, &m.Asker)
	wire.Int(c, &m.Ask)
	wire.Int(c, &m.Outcome)
}

// VoiceMedia tells a gateway of a grant whose far end is behind it, so that it marks that call's downlink.
type VoiceMedia struct {
	Address session.Address
	Grant   session.VoiceGrant
}

// Code implements wire.Coder.
func (m *VoiceMedia) Code(c *wire.Codec) {
	wire.Int(c, &m.Address)
	m.Grant.Code(c)
}
