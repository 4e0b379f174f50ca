package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// CountEntries is everything that the counts stream holds.
var CountEntries = wire.NewUnion(&Counts{})

// MaxCounts is the most in one entry, which keeps a full batch of the stream within a log entry.
const MaxCounts = 8

// Counts gives a home running counts of its own sessions.
type Counts struct {
	// The sender holds the subscriber under these. They are zero in an entry that has only receipts.
	session.Ref
	IMSI    session.IMSI
	Warrant session.Warrant
	Spent   session.Spend

	Counts []session.Count
}

// Code implements wire.Coder.
func (e *Counts) Code(c *wire.Codec) {
	e.Ref.Code(c)
	if e.ID != 0 {
		c.Fixed(e.IMSI[:])
		wire.Int(c, &e.Warrant)
		e.Spent.Code(c)
	}
	wire.List(c, &e.Counts, (*session.Count).Code)
	if len(e.Counts) > MaxCounts {
		c.Fail()
	}
}

// FormatGateway is the first byte of a message between a gateway and a home.
const FormatGateway = 0x41

var gatewayMessages = wire.NewUnion(&Delivered{}, &Logged{}, &Poll{}, &Polled{}, &Calls{}, &GoesBy{})

// GoesBy is a gateway's word of the revision that its federation file has.
type GoesBy struct{ Revision uint64 }

// Code implements wire.Coder.
func (m *GoesBy) Code(c *wire.Codec) { wire.Int(c, &m.Revision) }

// GatewayMessage encodes a Delivered, a Logged, a Poll, a Polled, a Calls or a GoesBy.
func GatewayMessage(m wire.Coder) []byte { return gatewayMessages.Append([]byte{FormatGateway}, m) }

// ReadGatewayMessage is the inverse of GatewayMessage. It returns nil for anything else.
func ReadGatewayMessage(msg []byte) wire.Coder {
	if len(msg) == 0 || msg[0] != FormatGateway {
		return nil
	}
	return gatewayMessages.Decode(msg[1:])
}

// MaxUplinks is the most in one Delivered, which must fit a log entry.
const MaxUplinks = 16384

// Delivered tells a home of the uplink that a gateway has sent out since its last batch.
// The gateway repeats it until it is Logged, and only then sends the next.
type Delivered struct {
	Boot    uint64 // the gateway's incarnation
	Number  uint64 // from zero, for each incarnation and home
	Uplinks []Uplink
}

// Uplink is bytes to add to one account.
type Uplink struct {
	Serial uint64 // of the session, at the home that is told
	Credit session.Version
	Epoch  session.Epoch // the highest that they were carried under
	Bytes  uint64
}

// Code implements wire.Coder.
func (m *Delivered) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.Number)
	wire.List(c, &m.Uplinks, func(u *Uplink, c *wire.Codec) {
		wire.Int(c, &u.Serial)
		wire.Int(c, &u.Credit)
		wire.Int(c, &u.Epoch)
		wire.Int(c, &u.Bytes)
	})
	if len(m.Uplinks) > MaxUplinks {
		c.Fail()
	}
}

// Logged acknowledges a Delivered.
type Logged struct{ Boot, Number uint64 }

// Code implements wire.Coder.
func (m *Logged) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.Number)
}

// Poll asks a gateway or a serving shard how much it has to tell the home that asks.
type Poll struct{ Round uint64 }

// Code implements wire.Coder.
func (m *Poll) Code(c *wire.Codec) { wire.Int(c, &m.Round) }

// Polled answers a Poll: all that the sender has counted so far comes before End.
// That is a position in a shard's counts stream, or a number of a gateway's batches.
type Polled struct {
	Round uint64
	Boot  uint64 // of a gateway
	End   uint64
}

// Code implements wire.Coder.
func (m *Polled) Code(c *wire.Codec) {
	wire.Int(c, &m.Round)
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.End)
}
