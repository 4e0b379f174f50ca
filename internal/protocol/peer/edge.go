package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// FormatEdge is the first byte of a message between an edge and a home. Keys travel only in these, and so only on the mesh.
const FormatEdge = 0x43

var edgeMessages = wire.NewUnion(&Authenticated{}, &AskSecret{}, &Secret{}, &AskCoverage{}, &Coverage{}, &AskVector{}, &Vector{}, &AskRoaming{}, &Roaming{}).
	Since(5, &RescueSecret{}).
	Since(6, &AskSerials{}, &Serials{}, &EdgeAlive{}, &VoiceOrder{}, &VoiceAnswer{}, &AskFlushed{}, &Flushed{}, &Sought{}, &KeeperVector{}).
	Since(7, &AskRescue{}, &Deciphered{}, &AskRelayedVector{})

// EdgeMessage codes one of the messages of this file.
func EdgeMessage(m wire.Coder) []byte { return edgeMessages.Append([]byte{FormatEdge}, m) }

// ReadEdgeMessage is the inverse of EdgeMessage. It returns nil for anything else.
func ReadEdgeMessage(msg []byte) wire.Coder {
	if len(msg) == 0 || msg[0] != FormatEdge {
		return nil
	}
	return edgeMessages.Decode(msg[1:])
}

// AsksSecret reports whether a message is an AskSecret, without reading it.
func AsksSecret(msg []byte) bool {
	return len(msg) > 0 && msg[0] == FormatEdge && edgeMessages.Begins(msg[1:], (*AskSecret)(nil))
}

// Authenticated tells the edge that relayed a challenge that the UE's RES* was right.
type Authenticated struct {
	Session session.ID
	IMSI    session.IMSI
	KAMF    session.RootKey
	Secret  session.RootKey // of the session's first epoch
}

// Code implements wire.Coder.
func (m *Authenticated) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	c.Fixed(m.IMSI[:])
	c.Fixed(m.KAMF[:])
	c.Fixed(m.Secret[:])
}

// AskSecret asks the home for the secret of a grant to some core. The home opens a spare if it has no such grant to give.
type AskSecret struct {
	Held    session.Ref // the epoch whose secret the edge has
	Number  uint64      // drawn for each request, and the same in its repeats
	Tag     session.Tag // RootKey.SecretTag
	Request session.Tag // that the offer of a new spare is to answer
	Core    session.CoreID
	Cell    session.Cell
	// Rescue says that the UE has turned up at an edge that nobody has handed it to.
	Rescue bool
}

// Code implements wire.Coder.
func (m *AskSecret) Code(c *wire.Codec) {
	m.Held.Code(c)
	wire.Int(c, &m.Number)
	c.Fixed(m.Tag[:])
	c.Fixed(m.Request[:])
	wire.Int(c, &m.Core)
	wire.Int(c, &m.Cell)
	c.Bool(&m.Rescue)
}

// Secret answers an AskSecret. No answer to another request ever has the secret of that epoch.
type Secret struct {
	Grant  session.Ref // its epoch is zero in a refusal
	Number uint64
	Secret session.RootKey
	// Version is the profile's. An edge whose state is old takes no offer under an earlier one.
	Version session.Version
	// Balance is the version at which a prepaid balance was set, or zero if the subscriber is postpaid.
	Balance session.Version
	// Cause is CauseSessionGone if the session has ended, and CauseMovedOn if it has gone on under a later epoch than the one held.
	Cause session.Cause
}

// Code implements wire.Coder.
func (m *Secret) Code(c *wire.Codec) {
	m.Grant.Code(c)
	wire.Int(c, &m.Number)
	c.Fixed(m.Secret[:])
	wire.Int(c, &m.Version)
	wire.Int(c, &m.Balance)
	wire.Int(c, &m.Cause)
}

// RescueSecret is a Secret for a rescuer. From its Version on, the profile allows no credit that the UE's old edge may have spent.
type RescueSecret struct{ Secret }

// Sought tells every edge that packets wait for a session whose core its anchor has lost. One that has a copy of the UE has it paged.
type Sought struct{ Session session.ID }

// Code implements wire.Coder.
func (m *Sought) Code(c *wire.Codec) { wire.Int(c, &m.Session) }
