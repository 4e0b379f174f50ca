package radio

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

var clearMessages = wire.NewUnion(&Attach{}, &Challenge{}, &Response{}, &Resume{}, &Refusal{}, &Ping{}, &LateReport{}, &LateCounted{}, &Question{}, &CountIs{}, &Offer{}, &Listen{}, &Welcome{}, &Beacon{}, &Page{}).Since(4,
	&AskFile{},
	&FilePart{},
	&text.Sealed{},
	&text.Carried{},
)

// maxSUCIBytes fits either profile's scheme output for any IMSI.
const maxSUCIBytes = 64

// doubtBytes is the size of an X25519 key.
const doubtBytes = 32

// Attach opens 5G-AKA. After a synchronisation failure it also carries the AUTS.
type Attach struct {
	Transaction uint64
	Home        session.CoreID // the routing indicator
	SUCI        []byte
	Resync      bool
	RAND        [16]byte
	AUTS        [14]byte
	// Edge, unless it is zero, relays the attach for a standard UE. The home gives the session's keys to that edge alone.
	Edge     session.NodeID
	ProfileB bool // the SUCI's, which only a relayed attach can have
	// Emergency asks for a session even if the subscriber is barred, for the emergency service alone. It came with level 4.
	Emergency bool
	// Dialling says that a native phone wants nothing else, as an edge does by Emergency alone. A node of level 4 ignores it.
	Dialling bool
	// Rates says that the phone counts under a profile's RatingVersion. A node of level 5 ignores it.
	Rates bool
	// Partner names the carrier whose IMSI the SUCI conceals, in a relayed attach. It is empty for the federation's own.
	Partner string
}

// Code implements wire.Coder.
func (m *Attach) Code(c *wire.Codec) {
	wire.Int(c, &m.Transaction)
	wire.Int(c, &m.Home)
	c.Bytes(&m.SUCI)
	if len(m.SUCI) > maxSUCIBytes {
		c.Fail()
	}
	// A phone's own attach must be coded as at level 3, where these bits were one flag.
	const resync, relayed, emergency, roamer, dialling, rates = 1, 2, 4, 8, 16, 32
	var bits uint8
	if m.Resync {
		bits = resync
	}
	if m.Edge != 0 {
		bits |= relayed
	}
	if m.Emergency {
		bits |= emergency
	}
	if m.Partner != "" {
		bits |= roamer
	}
	if m.Dialling {
		bits |= dialling
	}
	if m.Rates {
		bits |= rates
	}
	wire.Int(c, &bits)
	m.Resync, m.Emergency, m.Dialling, m.Rates = bits&resync != 0, bits&emergency != 0, bits&dialling != 0, bits&rates != 0
	if m.Resync {
		c.Fixed(m.RAND[:])
		c.Fixed(m.AUTS[:])
	}
	if bits&relayed != 0 {
		wire.Int(c, &m.Edge)
		c.Bool(&m.ProfileB)
	}
	if m.Edge != 0 && bits&roamer != 0 {
		c.String(&m.Partner)
	}
}

// Challenge is the home's authentication request. It names the session to be.
type Challenge struct {
	Transaction uint64
	Session     session.ID
	RAND, AUTN  [16]byte
}

// Code implements wire.Coder.
func (m *Challenge) Code(c *wire.Codec) {
	wire.Int(c, &m.Transaction)
	wire.Int(c, &m.Session)
	c.Fixed(m.RAND[:])
	c.Fixed(m.AUTN[:])
}

// Response answers a Challenge. The core's first Status completes the attach.
type Response struct {
	Session     session.ID
	Cell        session.Cell
	RESStar     [16]byte
	Transaction uint64 // that the phone has bound its keys to. One challenge may be sent for several.
	Last        session.SealedSpend
}

// Code implements wire.Coder.
func (m *Response) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Cell)
	c.Fixed(m.RESStar[:])
	wire.Int(c, &m.Transaction)
	c.Bytes((*[]byte)(&m.Last))
	if c.Reading() { // it outlasts the datagram
		m.Last = slices.Clone(m.Last)
	}
}

// Resume asks the home, through a core, to grant a session to that core.
type Resume struct {
	Held    session.Ref // the highest epoch that the phone knows
	Attempt uint32      // rises whenever the phone asks for something new
	Cell    session.Cell
	Tag     session.Tag // RootKey.ResumeTag
	Proof   session.Tag // of the last owner's surrender, or zero
	// Spent is the last that an owner vouched for. A Proof counts only with its Voucher.
	Spent   session.Spend
	Voucher session.Tag
	// Leaving says that the phone has asked for a surrender, which would close the grant that its owner asked for.
	Leaving bool
	// Doubt, unless it is empty, is the public key to which the home is to prove that the session has ended.
	Doubt []byte
	// Wishes has a Key.Wish under each of the epochs after Held, since the phone does not know which is staged. Only a call gives them.
	Wishes [6]uint32
	Number uint32 // of the wishes, which rises with every request
}

// Wants reports whether m is the phone's own request, and a call's, for a grant that a core holds.
func (m *Resume) Wants(grant *session.Context, core session.CoreID) bool {
	place := uint64(grant.Epoch) - uint64(m.Held.Epoch) - 1
	return place < uint64(len(m.Wishes)) && m.Wishes[place] == grant.Key.Wish(m.Number, core)
}

// Code implements wire.Coder.
func (m *Resume) Code(c *wire.Codec) {
	m.Held.Code(c)
	wire.Int(c, &m.Attempt)
	wire.Int(c, &m.Cell)
	c.Fixed(m.Tag[:])
	c.Fixed(m.Proof[:])
	m.Spent.Code(c)
	c.Fixed(m.Voucher[:])
	c.Bool(&m.Leaving)
	c.Bytes(&m.Doubt)
	if len(m.Doubt) != 0 && len(m.Doubt) != doubtBytes {
		c.Fail()
	}
	if c.Reading() { // it outlasts the datagram
		m.Doubt = slices.Clone(m.Doubt)
	}
	for i := range m.Wishes {
		wire.Int(c, &m.Wishes[i])
	}
	wire.Int(c, &m.Number)
}

// Refusal answers an Attach, by its Transaction, or a Response or Resume, by its Session.
type Refusal struct {
	Transaction uint64
	Session     session.ID
	Cause       session.Cause
	Proof       []byte // that the session has ended, for a Resume with a Doubt
}

// Code implements wire.Coder.
func (m *Refusal) Code(c *wire.Codec) {
	wire.Int(c, &m.Transaction)
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Cause)
	c.Bytes(&m.Proof)
}

// Page tells a phone that its session is parked, and that somebody is sending to it. An anchor asks the home for one with only the Session.
type Page struct {
	Session session.ID
	Fence   session.Epoch // under which it is parked, or zero if its core is out of reach
	Tag     session.Tag   // RootKey.PageTag
}

// Code implements wire.Coder.
func (m *Page) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Fence)
	c.Fixed(m.Tag[:])
}

// Ping tries the radio of a core that a phone means to move to. A replica that is forwarding sends it back.
type Ping struct {
	Session session.ID
	Nonce   uint32
}

// Code implements wire.Coder.
func (m *Ping) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Nonce)
}

// Relayed codes a clear message that travels between a serving core and a home.
func Relayed(c *wire.Codec, m *wire.Coder) {
	if !c.Reading() {
		*c = wire.Writer(clearMessages.Append(c.Buffer(), *m))
	} else if *m = clearMessages.Read(c); *m == nil {
		c.Fail()
	}
}
