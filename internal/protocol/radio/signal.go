package radio

import (
	"fmt"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

var signals = wire.NewUnion(
	&Activate{}, &Heard{}, &Here{}, &Leave{}, &Submit{},
	&Status{}, &Release{}, &Surrendered{}, &Saved{}, &Denied{},
	&Restarted{}, &Live{}, &Counted{},
)

// Pass is what a phone carries from the source to the target.
type Pass struct {
	Ticket  session.Ticket // zero when the target is to wait for the home's word
	Spent   session.Spend
	Voucher session.Tag // for Spent
	Tally   *Tally      // nil if there is nothing to tell
}

// Code implements wire.Coder.
func (p *Pass) Code(c *wire.Codec) {
	c.Fixed(p.Ticket[:])
	p.Spent.Code(c)
	c.Fixed(p.Voucher[:])
	present := p.Tally != nil
	if c.Bool(&present); c.Reading() && present {
		p.Tally = &Tally{}
	}
	if present {
		p.Tally.Code(c)
	}
}

// Tally is what the source did with the last packets, whose copies may reach the target.
type Tally struct {
	Refused session.Window // downlink, neither sent nor metered
	Paid    session.Window // uplink, charged to a prepaid balance
	Receipt session.Tag    // for Paid
}

func (t Tally) String() string { return fmt.Sprintf("refused %v, paid %v", t.Refused, t.Paid) }

// Code implements wire.Coder.
func (t *Tally) Code(c *wire.Codec) {
	t.Refused.Code(c)
	t.Paid.Code(c)
	c.Fixed(t.Receipt[:])
}

// Activate shows a core the phone's pass and asks for a Status. It is also the
// phone's probe, so a replica that missed the activation learns of it at once.
type Activate struct {
	Pass  Pass
	Heard session.Window // the last voice packets
}

// Code implements wire.Coder.
func (m *Activate) Code(c *wire.Codec) {
	m.Pass.Code(c)
	m.Heard.Code(c)
}

// Heard tells the source that the phone hears a target and wants to go there.
type Heard struct{ Target session.CoreID }

// Code implements wire.Coder.
func (m *Heard) Code(c *wire.Codec) { wire.Int(c, &m.Target) }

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

// Leave asks the owner to surrender the session, and with Detach to end it.
type Leave struct{ Detach bool }

// Code implements wire.Coder.
func (m *Leave) Code(c *wire.Codec) { c.Bool(&m.Detach) }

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
	WantNothing Want = iota
	WantEcho         // Here, to show that it has this profile version
	WantPage         // Here, to show that it is still in cover
	WantHeard        // its Heard now, because its on-board peer is leaving
	WantGone         // a handover to any other core: this one is draining
)

// Status says that the core serves the phone.
type Status struct {
	Address  session.Address
	Barred   bool
	NoCredit bool
	Want     Want
}

// Code implements wire.Coder.
func (m *Status) Code(c *wire.Codec) {
	wire.Int(c, &m.Address)
	c.Bool(&m.Barred)
	c.Bool(&m.NoCredit)
	wire.Int(c, &m.Want)
}

// Release says that the source has stopped, and sends the phone to the target.
type Release struct {
	Grant session.Grant
	Pass  Pass
	Taken session.Window // the last uplink packets that this replica carried
}

// Code implements wire.Coder.
func (m *Release) Code(c *wire.Codec) {
	m.Grant.Code(c)
	m.Pass.Code(c)
	m.Taken.Code(c)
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

// Denied refuses a Heard or a Submit for now.
type Denied struct{ Cause session.Cause }

// Code implements wire.Coder.
func (m *Denied) Code(c *wire.Codec) { wire.Int(c, &m.Cause) }

// Restarted says that a replica cannot tell the phone's records from replays of
// what it took in an earlier life, and asks for a Live.
type Restarted struct {
	Age time.Duration // this life has lasted at least so long
}

// Code implements wire.Coder.
func (m *Restarted) Code(c *wire.Codec) { wire.Int(c, &m.Age) }

// Live shows that the phone sealed this record after it heard a replica's present life.
type Live struct {
	Stream uint64         // of the Restarted
	Oldest session.Number // the first packet that it sent within the Age, or zero
}

// Code implements wire.Coder.
func (m *Live) Code(c *wire.Codec) {
	wire.Int(c, &m.Stream)
	wire.Int(c, &m.Oldest)
}

// Counted acknowledges a report of byte counts: a quorum has it on disk.
type Counted struct{ Report uint32 }

// Code implements wire.Coder.
func (m *Counted) Code(c *wire.Codec) { wire.Int(c, &m.Report) }
