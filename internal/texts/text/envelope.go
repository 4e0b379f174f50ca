package text

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"time"
)

// Envelope is anything about texts that is a message between nodes, a command in a log, or an entry of the counts stream.
// Whoever takes one acts only on the kinds of body that may come that way.
type Envelope struct {
	Body wire.Coder
	// Level is that under which Body is coded: see CodeLevel.
	Level level.Level
}

var bodies = wire.NewUnion(
	&Handed{}, &Stowed{}, &Consignment{}, &Receipt{}, &Text{},
	&Deliver{}, &Confirm{}, &Ask{}, &Holders{}, &Route{}, &Expire{}, &Elapsed{},
).Since(5,
	&Progress{},
).Since(6,
	&Submission{}, &Verdict{}, &Acknowledgement{},
).Since(7,
	&ExpireInDoubt{},
)

// Format implements wire.Formatted.
func (e *Envelope) Format() uint8 {
	if e.Body == nil {
		return 0
	}
	return max(uint8(e.Level), bodies.FormatOf(e.Body))
}

// Code implements wire.Coder.
func (e *Envelope) Code(c *wire.Codec) {
	var body []byte
	if !c.Reading() && e.Body != nil {
		mark := wire.Writer(nil)
		CodeLevel(&mark, &e.Level)
		body = bodies.AppendAs(uint8(max(e.Level, level.V4)), mark.Buffer(), e.Body)
	}
	c.Bytes(&body)
	if !c.Reading() || len(body) == 0 {
		return
	}
	inner := wire.Reader(body)
	CodeLevel(&inner, &e.Level)
	e.Body = bodies.Read(&inner)
	if e.Body == nil {
		c.Fail()
	}
}

// Party is the owner of a mailbox: a subscriber or an application.
type Party uint64

// applicationBit is above every IMSI's key.
const applicationBit = 1 << 63

// Subscriber returns a subscriber as a party.
func Subscriber(imsi session.IMSI) Party { return Party(imsi.Key()) }

// ApplicationParty returns the party of the application with that serial number.
func ApplicationParty(serial uint64) Party { return Party(serial | applicationBit) }

// IsApplication tells an application from a subscriber.
func (p Party) IsApplication() bool { return p&applicationBit != 0 }

// IMSI is for a subscriber.
func (p Party) IMSI() session.IMSI { return session.IMSIOfKey(uint64(p)) }

// Proof shows a home that a shard has served a subscriber.
type Proof struct {
	session.Ref
	IMSI    session.IMSI
	Address session.Address
	Served  session.ShardID
	Warrant session.Warrant
}

// Code implements wire.Coder.
func (p *Proof) Code(c *wire.Codec) {
	p.Ref.Code(c)
	c.Fixed(p.IMSI[:])
	wire.Int(c, &p.Address)
	wire.Int(c, &p.Served)
	wire.Int(c, &p.Warrant)
}

// Handed is a served phone's part, as its core has taken it. By itself it is of level 5: it went into the core's log, and from there to the home.
type Handed struct {
	Part    Part
	Proof   Proof
	UnixMs  int64 // by the core's clock
	Carrier uint8 // the replica that is to answer
}

// Code implements wire.Coder.
func (m *Handed) Code(c *wire.Codec) {
	m.Part.Code(c)
	m.Proof.Code(c)
	wire.Int(c, &m.UnixMs)
	wire.Int(c, &m.Carrier)
}

// Submission takes a part from a core's memory to its home's log. Nothing but the phone repeats it.
type Submission struct{ Handed }

// Verdict is a home's answer to a Submission, for the replica that sent it to pass to the phone.
type Verdict struct {
	Session session.ID
	Saved   Saved
}

// Code implements wire.Coder.
func (m *Verdict) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	m.Saved.Code(c)
}

// Text is a letter as homes keep it. By itself in a stream it is a report, on its way to Sender.
type Text struct {
	Letter
	Sender      Party
	Realm       session.CoreID // the sender's, by which its home is found wherever it has moved. Zero if it has none.
	WantsReport bool
	// Expires is by the clock of the home that keeps the text. Anywhere else it is the time that is left.
	Expires time.Duration

	// The rest is zero in a text that was taken in below level 5.
	Origin Origin
	// Generation tells the sender from other holders of its IMSI.
	Generation session.Epoch
	// Asked has the labels of the parts that want a report of delivery, unless all do.
	Asked string
	// Taken is how many of the letter's SMS a standard UE has acknowledged.
	Taken uint8
	// Application is the sender's name, if it is one. It may be deleted before the text is billed.
	Application string
	// MayBeDelivered says that another copy may have been, of which no home knows: before a restore, or in a run that is forgotten.
	MayBeDelivered bool
	// Unreported says that its sender wants no report of a failure either. It needs level 6.
	Unreported bool
}

// Origin names a text among its sender's, in every stage: by the IDs of the first and the last of its parts to be taken in.
type Origin struct{ First, Last ID }

// Code implements wire.Coder.
func (t *Text) Code(c *wire.Codec) {
	t.Letter.Code(c)
	if !t.IsReport() {
		c.String(&t.Label)
	}
	wire.Int(c, &t.Sender)
	wire.Int(c, &t.Realm)
	c.Bool(&t.WantsReport)
	wire.Int(c, &t.Expires)
	if c.Since(5) {
		t.Origin.First.Code(c)
		t.Origin.Last.Code(c)
		wire.Int(c, &t.Generation)
		c.String(&t.Asked)
		wire.Int(c, &t.Taken)
		c.String(&t.Application)
		c.Bool(&t.MayBeDelivered)
	}
	if c.Since(6) {
		t.Header.Code(c)
		c.Bool(&t.Unreported)
	}
}

// Consignment takes texts for one number from their senders' home to the home that is thought to have the number. It takes all or none.
type Consignment struct {
	To       Address
	ByPrefix bool // no subscriber has the number, so an application's prefix may claim it
	Texts    []Text
}

// Code implements wire.Coder.
func (m *Consignment) Code(c *wire.Codec) {
	m.To.Code(c)
	c.Bool(&m.ByPrefix)
	wire.List(c, &m.Texts, (*Text).Code)
}

// Receipt answers a Consignment.
type Receipt struct {
	To    Address
	Taken bool
}

// Code implements wire.Coder.
func (m *Receipt) Code(c *wire.Codec) {
	m.To.Code(c)
	c.Bool(&m.Taken)
}

// Deliver has a replica of a session's owner pass a piece to the phone. Nothing logs it, and the home repeats it.
type Deliver struct {
	Session session.ID
	Piece   Delivery
	Taken   uint8 // the first letter's
}

// Code implements wire.Coder.
func (m *Deliver) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	m.Piece.codeLetters(c)
	if c.Since(5) {
		wire.Int(c, &m.Taken)
	}
	if c.Since(6) {
		m.Piece.codeHeaders(c)
	}
}

// Acknowledgement is a phone's Took or an edge's Partial, on its way to its core's log and from there to its home.
// A standard UE acknowledges an SMS once, and may be gone when the home asks again.
type Acknowledgement struct {
	Partial Partial
	Whole   bool // it is a Took, of which Partial has the Home and the Number
	Proof   Proof
}

// Code implements wire.Coder.
func (m *Acknowledgement) Code(c *wire.Codec) {
	m.Partial.Code(c)
	c.Bool(&m.Whole)
	m.Proof.Code(c)
}

// Signal returns what the phone said. Its core says that back once it has logged it.
func (m *Acknowledgement) Signal() wire.Coder {
	if m.Whole {
		return &Took{Home: m.Partial.Home, Number: m.Partial.Number}
	}
	return &m.Partial
}

// Confirm takes a Took straight to its home's leader. From level 6 on, only one that asks for a new delivery goes so.
type Confirm struct {
	Took  Took
	Proof Proof
}

// Code implements wire.Coder.
func (m *Confirm) Code(c *wire.Codec) {
	m.Took.Code(c)
	m.Proof.Code(c)
}

// Progress takes a Partial there, below level 6.
type Progress struct {
	Partial Partial
	Proof   Proof
}

// Code implements wire.Coder.
func (m *Progress) Code(c *wire.Codec) {
	m.Partial.Code(c)
	m.Proof.Code(c)
}

// Ask asks a home which of some numbers it has.
type Ask struct {
	Inquiry uint64
	Numbers []Address
}

// Code implements wire.Coder.
func (m *Ask) Code(c *wire.Codec) {
	wire.Int(c, &m.Inquiry)
	wire.List(c, &m.Numbers, (*Address).Code)
}

// Holders answers an Ask with places in its list.
type Holders struct {
	Inquiry         uint64
	Exact, ByPrefix []uint32
	// Unsure says that the home may be about to have any number, or has given subscribers to one that does not have them yet.
	Unsure bool
}

// Code implements wire.Coder.
func (m *Holders) Code(c *wire.Codec) {
	wire.Int(c, &m.Inquiry)
	wire.Ints(c, &m.Exact)
	wire.Ints(c, &m.ByPrefix)
	c.Bool(&m.Unsure)
}

// Route logs what an inquiry has found.
type Route struct {
	To       Address
	Home     session.ShardID // zero if nobody has the number
	ByPrefix bool
	Through  uint64          // the number of the last text that waited when the inquiry began
	Instead  session.ShardID // a retired home that will never answer the last consignment, or zero
}

// Code implements wire.Coder.
func (m *Route) Code(c *wire.Codec) {
	m.To.Code(c)
	wire.Int(c, &m.Home)
	c.Bool(&m.ByPrefix)
	wire.Int(c, &m.Through)
	wire.Int(c, &m.Instead)
}

// Expire ends the waits that are over, by the home's clock: a party's, or else those of the texts for a number.
type Expire struct {
	Party Party
	To    Address
}

// Code implements wire.Coder.
func (m *Expire) Code(c *wire.Codec) {
	wire.Int(c, &m.Party)
	m.To.Code(c)
}

// ExpireInDoubt is Expire for a mailbox whose letters, up to a number, were sent to a core that may have an answer and cannot pass it on.
type ExpireInDoubt struct {
	Party   Party
	Through uint64
}

// Code implements wire.Coder.
func (m *ExpireInDoubt) Code(c *wire.Codec) {
	wire.Int(c, &m.Party)
	wire.Int(c, &m.Through)
}

// Elapsed moves a home's clock on by one step, which its leader has seen pass.
type Elapsed struct{}

// Code implements wire.Coder.
func (*Elapsed) Code(*wire.Codec) {}

// Correspondent is what a home tells its SMS centre of a subscriber.
type Correspondent struct {
	Number Address // may be empty
	Realm  session.CoreID
	Barred bool
	// These are zero if it has no session. Owner is also zero while that is parked.
	Session session.ID
	Address session.Address
	Owner   session.ShardID
	Relayed bool // an edge speaks for its phone
	// Epoch is its latest, and Rescued that of its last rescue, or zero.
	Epoch, Rescued session.Epoch
	Formers        [3]session.ShardID // its last owners before that one. Some may be zero.
}
