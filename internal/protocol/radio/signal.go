package radio

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

var signals = wire.NewUnion(
	&Activate{}, &Heard{}, &Here{}, &Leave{}, &Submit{},
	&Status{}, &Release{}, &Surrendered{}, &Saved{}, &Denied{},
	&Restarted{}, &Live{}, &Counted{}, &Report{}, &Away{}, &Dormant{}, &Prepare{},
	&Muted{},
).Since(4,
	&Trouble{},
	&Noted{},
	&Locate{},
	&text.Part{},
	&text.Saved{},
	&text.Delivery{},
	&text.Took{},
	&Relocate{},
).Since(5,
	&text.Partial{},
	&Guests{},
	&Screening{},
).Since(6,
	&Stay{},
)

// Pass is what a phone carries from the source to the target.
type Pass struct {
	Ticket  session.Ticket // zero when the target is to wait for the home's word
	Spent   session.Spend
	Voucher session.Tag // for Spent
}

// Code implements wire.Coder.
func (p *Pass) Code(c *wire.Codec) {
	c.Fixed(p.Ticket[:])
	p.Spent.Code(c)
	c.Fixed(p.Voucher[:])
}

// Activate shows a core the phone's pass and asks for a Status. It is also the
// phone's probe, so a replica that missed the activation learns of it at once.
type Activate struct {
	Pass  Pass
	Spent session.Spend // by the phone's own count
	Taken []Taken
	// Received is its count of the downlink, by which a replica judges how much may be in flight to it.
	Received uint64
	Left     Farewell // beside a renunciation
}

// Farewell is a renouncing phone's word for the shard that it has left.
type Farewell struct {
	To  session.ShardID
	Tag session.Tag
}

// Code implements wire.Coder.
func (m *Activate) Code(c *wire.Codec) {
	wire.Int(c, &m.Left.To)
	if m.Left.To != 0 {
		c.Fixed(m.Left.Tag[:])
	}
	wire.Int(c, &m.Received)
	m.Pass.Code(c)
	m.Spent.Code(c)
	codeTaken(c, &m.Taken)
}

// Dormant answers a packet at a replica that has not seen the ticket, and asks for an Activate.
type Dormant struct{}

// Code implements wire.Coder.
func (*Dormant) Code(*wire.Codec) {}

// Away asks a core to keep the phone's downlink while it tries another core's radio. The core sends it
// back, and the phone then leaves. Its next Activate ends that.
type Away struct {
	Target session.CoreID
	For    time.Duration
}

// Code implements wire.Coder.
func (m *Away) Code(c *wire.Codec) {
	wire.Int(c, &m.Target)
	wire.Int(c, &m.For)
}

// Trial is what a phone knows of a target's radio.
type Trial uint8

// The states of a trial.
const (
	Regardless Trial = iota // its cover is about to end, so it will go with no proof
	Untried                 // it will go on other phones' proof
	Trying                  // it is leaving to try the radio, and does not yet ask to move
	Answered                // the radio has just answered it
)

// Heard tells the source that the phone hears a target and wants to go there.
type Heard struct {
	Target session.CoreID
	Shard  session.ShardChoice
	Trial  Trial
}

// Code implements wire.Coder.
func (m *Heard) Code(c *wire.Codec) {
	codeTarget(c, &m.Target, &m.Shard)
	wire.Int(c, &m.Trial)
}

// codeTarget codes a core, and the shard there that a phone asks for, as one number. The shard is zero unless
// the core has been resized, which needs level 4. So the previous release is sent only the core, as it expects.
func codeTarget(c *wire.Codec, core *session.CoreID, shard *session.ShardChoice) {
	both := uint64(*shard)<<16 | uint64(*core)
	wire.Int(c, &both)
	if c.Reading() {
		*core, *shard = session.CoreID(both), session.ShardChoice(both>>16)
	}
}

// Here answers a Status: one that wants an answer, or the first after a handover in a call.
type Here struct {
	Paged  bool
	Waited time.Duration // from leaving the last core to that Status
}

// Code implements wire.Coder.
func (m *Here) Code(c *wire.Codec) {
	c.Bool(&m.Paged)
	wire.Int(c, &m.Waited)
}

// Muted names the conversation in which a phone last sent voice, while it only listens. A replica that carried none of that voice then gives the answers first place too.
type Muted struct {
	Far           session.Address
	Port, OwnPort uint16
}

// Code implements wire.Coder.
func (m *Muted) Code(c *wire.Codec) {
	wire.Int(c, &m.Far)
	wire.Int(c, &m.Port)
	wire.Int(c, &m.OwnPort)
}

// Leave asks the owner to surrender the session, and with Detach to end it.
type Leave struct {
	Detach bool
	Spent  session.Spend // with Detach, by the phone's own count
}

// Code implements wire.Coder.
func (m *Leave) Code(c *wire.Codec) {
	c.Bool(&m.Detach)
	if m.Detach {
		m.Spent.Code(c)
	}
}

// Submit hands in a usage record.
type Submit struct {
	ID    session.RecordID
	Kind  session.UsageKind
	Units uint32
}

// Code implements wire.Coder.
func (m *Submit) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	wire.Int(c, &m.Kind)
	wire.Int(c, &m.Units)
}

// Want is what a Status asks of the phone.
type Want uint8

// The wants.
const (
	WantNothing      Want = iota
	WantEcho              // Here, to show that it has this profile version
	WantPage              // Here, to show that it is still in cover
	WantHeard             // its Heard now, because its on-board peer is leaving
	WantGone              // a handover to any other core: this one is draining
	WantReport            // a Report now
	WantOtherReplica      // data through another replica: this one has no way to the anchor
	WantScout             // a trial of its target's radio, unless it is in a call
	WantOtherShard        // a handover to another shard of this core: this one is being retired. A phone of level 3 ignores it.
	WantActivate          // another Activate later: the log has yet to take its renunciation. A phone of level 3 ignores it.
)

// Status says that the core serves the phone.
type Status struct {
	Address session.Address
	Profile session.Profile
	Spent   session.Spend
	Want    Want
	Target  session.CoreID // with WantHeard: where that peer is going
}

// Code implements wire.Coder.
func (m *Status) Code(c *wire.Codec) {
	wire.Int(c, &m.Address)
	m.Profile.Code(c)
	m.Spent.Code(c)
	wire.Int(c, &m.Want)
	wire.Int(c, &m.Target)
}

// LongestLull is the longest that a source carries a call after its release, while the phone waits for a frame to leave behind.
const LongestLull = 200 * time.Millisecond

// Release says that the source has given the session up, and sends the phone to the target.
type Release struct {
	Grant session.Grant
	Pass  Pass
	// Lull says that the source will carry the call's next frame, and the phone should leave just behind that.
	Lull bool
}

// Code implements wire.Coder.
func (m *Release) Code(c *wire.Codec) {
	m.Grant.Code(c)
	m.Pass.Code(c)
	c.Bool(&m.Lull)
}

// Surrendered says that the owner has stopped, and released the session to nobody.
type Surrendered struct {
	Proof session.Tag
	Pass  Pass // with no ticket
}

// Code implements wire.Coder.
func (m *Surrendered) Code(c *wire.Codec) {
	c.Fixed(m.Proof[:])
	m.Pass.Code(c)
}

// Saved acknowledges a usage record: a quorum has it on disk.
type Saved struct{ ID session.RecordID }

// Code implements wire.Coder.
func (m *Saved) Code(c *wire.Codec) { wire.Int(c, &m.ID) }

// Denied refuses a Heard, a Submit or a new call for now.
type Denied struct{ Cause session.Cause }

// Code implements wire.Coder.
func (m *Denied) Code(c *wire.Codec) { wire.Int(c, &m.Cause) }

// Restarted says that a replica cannot tell the phone's records from replays of
// what it took in an earlier incarnation, and asks for a Live.
type Restarted struct{}

// Code implements wire.Coder.
func (*Restarted) Code(*wire.Codec) {}

// Live shows that the phone sealed this record after it heard a replica's present incarnation.
type Live struct {
	Stream uint64 // of the Restarted
}

// Code implements wire.Coder.
func (m *Live) Code(c *wire.Codec) { wire.Int(c, &m.Stream) }
