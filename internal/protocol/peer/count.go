package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/texts/text"
)

// CountEntries is everything that the counts stream holds.
var CountEntries = wire.NewUnion(&Counts{}, &Reckoned{}).Since(4,
	&DatedCounts{},
	&BarrierReached{},
	&text.Envelope{},
).Since(5,
	&EmergencyUse{},
).Since(6,
	&Witnessed{},
)

// EmergencyUse is the record of a use of the emergency service. It takes no room in the ledger, so it avoids the usage stream, which a full ledger stops.
type EmergencyUse struct{ Bill }

// MaxCounts is the most in one entry, which keeps a full batch of the stream within a log entry.
const MaxCounts = 8

// Counts gives a home running counts of its own sessions. One with only a spend may also precede a report.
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

// DatedCounts is Counts with the time at which the sender's log first had any of them.
type DatedCounts struct {
	Counts
	UnixMs int64
}

// Code implements wire.Coder.
func (e *DatedCounts) Code(c *wire.Codec) {
	e.Counts.Code(c)
	wire.Int(c, &e.UnixMs)
}

// FormatGateway is the first byte of a message from or to a gateway.
const FormatGateway = 0x42

var gatewayMessages = wire.NewUnion(&Receipts{}, &Logged{}, &Calls{}, &GoesBy{}, &Reckon{}, &Reckoned{}).Since(4,
	&Talkers{},
	&LateReceipts{},
).Since(6,
	&Mirror{},
	&Mirrored{},
	&SiblingReceipts{},
	&VoiceMedia{},
)

// GoesBy is a gateway's word of the revision that its federation file has, and of where its machine cannot send to.
type GoesBy struct {
	Revision uint64
	Lacks    []Stretch
	Release  level.Release // gateways of level 3 leave it out, and Lacks too if that is empty. Nodes of level 3 pass over it.
}

// Stretch is the addresses from First to Last.
type Stretch struct {
	First session.Address `json:"first"`
	Last  session.Address `json:"last"`
}

// MaxStretches is the most in one GoesBy.
const MaxStretches = 64

// Code implements wire.Coder.
func (m *GoesBy) Code(c *wire.Codec) {
	wire.Int(c, &m.Revision)
	if !c.Reading() || c.More() {
		wire.List(c, &m.Lacks, func(s *Stretch, c *wire.Codec) {
			wire.Int(c, &s.First)
			wire.Int(c, &s.Last)
		})
	}
	if !c.Reading() || c.More() {
		c.String(&m.Release.Version)
		wire.Int(c, &m.Release.Level)
	}
	if len(m.Lacks) > MaxStretches {
		c.Fail()
	}
}

// GatewayMessage encodes one of those.
func GatewayMessage(m wire.Coder) []byte { return gatewayMessages.Append([]byte{FormatGateway}, m) }

// ReadGatewayMessage is the inverse of GatewayMessage. It returns nil for anything else.
func ReadGatewayMessage(msg []byte) wire.Coder {
	if len(msg) == 0 || msg[0] != FormatGateway {
		return nil
	}
	return gatewayMessages.Decode(msg[1:])
}

// MaxUplinks is the most in one Receipts, which must fit a log entry.
const MaxUplinks = 16384

// Receipts gives a home a gateway's running counts of the uplink that it has sent out. It may come any number of times.
type Receipts struct {
	Number  uint64            // for the answer to quote
	Latest  frame.Incarnation // of the gateway
	Uplinks []Uplink
}

// Uplink is all that one incarnation of a gateway has taken of one account.
type Uplink struct {
	Serial uint64 // see SerialAt
	Credit session.Version
	Epoch  session.Epoch // the highest that it was carried under
	Bytes  uint64
	Before frame.Life // the latest life less this one, which wraps; zero unless an earlier process has left the count
}

// Code implements wire.Coder.
func (u *Uplink) Code(c *wire.Codec) {
	wire.Int(c, &u.Serial)
	wire.Int(c, &u.Credit)
	wire.Int(c, &u.Epoch)
	wire.Int(c, &u.Bytes)
	wire.Int(c, &u.Before)
}

// SerialAt returns how an Uplink names a session to a home: by its serial if its prefix is that home's name, and otherwise by its whole id.
func SerialAt(home session.ShardID, id session.ID) uint64 {
	if id.Home() == home {
		return id.Serial()
	}
	return uint64(id)
}

// Session is the inverse of SerialAt.
func (u *Uplink) Session(home session.ShardID) session.ID {
	if id := session.ID(u.Serial); id.Home() != 0 {
		return id
	}
	return session.NewID(home, u.Serial)
}

// Code implements wire.Coder.
func (m *Receipts) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	m.Latest.Code(c)
	wire.List(c, &m.Uplinks, (*Uplink).Code)
	if len(m.Uplinks) > MaxUplinks {
		c.Fail()
	}
}

// LateReceipts is Receipts that have had to wait, with how many seconds ago each count came to its value.
type LateReceipts struct {
	Receipts
	AgesS []uint32
}

// Code implements wire.Coder.
func (m *LateReceipts) Code(c *wire.Codec) {
	m.Receipts.Code(c)
	wire.Ints(c, &m.AgesS)
	if len(m.AgesS) != len(m.Uplinks) {
		c.Fail()
	}
}

// Logged answers a Receipts that is in the home's log.
type Logged struct{ Number uint64 }

// Code implements wire.Coder.
func (m *Logged) Code(c *wire.Codec) { wire.Int(c, &m.Number) }
