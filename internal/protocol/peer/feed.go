// Package peer is what shards say to one another: the entries of the three
// streams, and the messages that need no log. It holds no state.
package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// FeedEntries is everything that a home feeds to owners, grantees and anchors.
var FeedEntries = wire.NewUnion(
	&Own{}, &Stage{}, &Granted{}, &Wake{}, &Update{}, &Recall{}, &Drop{},
	&Open{}, &Route{}, &Bar{}, &Close{},
	&LockedStage{},
	&Plan{}, &Reckon{},
).Since(4,
	&Barrier{},
	&TariffPlan{},
	&Left{},
	&Adopted{},
	&Fragment{},
).Since(5,
	&FormattedFragment{},
).Since(6,
	&Level6{},
)

// Level6 does nothing, but a shard must be at that level to log it. So what it does for later entries follows that level's rules.
type Level6 struct{}

// Code implements wire.Coder.
func (*Level6) Code(*wire.Codec) {}

// FeedEntry is an entry of a feed. It is about one session.
type FeedEntry interface {
	wire.Coder
	Session() session.ID
}

// Own makes the receiver the owner, after an attach or a resumption.
type Own struct {
	Context session.Context
	Ticket  session.Ticket
}

// Stage gives the target a dormant grant.
type Stage struct {
	Context session.Context
	Digest  session.Tag // of its ticket
	Source  session.ShardID
}

// Granted gives the source the ticket of the grant that it asked for. With no grant, it means "ask later".
type Granted struct {
	session.Ref
	Grant  session.Grant
	Ticket session.Ticket
}

// Wake is the home's word that a dormant grant is now the owner. No voucher comes
// with it, so it says what the ledger now knows to have been spent.
type Wake struct {
	session.Ref
	Ticket session.Ticket
	Spent  session.Spend
}

// Update carries a profile, and what the ledger knows to have been spent.
type Update struct {
	ID      session.ID
	Profile session.Profile
	Spent   session.Spend
}

// Recall asks the owner to surrender.
type Recall struct{ session.Ref }

// Drop says that an epoch is over.
type Drop struct{ session.Ref }

// Open tells an anchor of a new session.
type Open struct {
	ID        session.ID
	Address   session.Address
	TicketKey session.TicketKey
	Barred    bool
}

// Route tells an anchor the owner, which is zero while the session is parked.
type Route struct {
	session.Ref
	Owner session.ShardID
}

// Bar tells an anchor whether to carry the session's packets.
type Bar struct {
	ID     session.ID
	Barred bool
}

// Close tells an anchor that a session has ended.
type Close struct{ ID session.ID }

// Session implements FeedEntry.
func (e *Own) Session() session.ID { return e.Context.ID }

// Session implements FeedEntry.
func (e *Stage) Session() session.ID { return e.Context.ID }

// Session implements FeedEntry.
func (e *Update) Session() session.ID { return e.ID }

// Session implements FeedEntry.
func (e *Open) Session() session.ID { return e.ID }

// Session implements FeedEntry.
func (e *Bar) Session() session.ID { return e.ID }

// Session implements FeedEntry.
func (e *Close) Session() session.ID { return e.ID }

// Code implements wire.Coder.
func (e *Own) Code(c *wire.Codec) {
	e.Context.Code(c)
	c.Fixed(e.Ticket[:])
}

// Code implements wire.Coder.
func (e *Stage) Code(c *wire.Codec) {
	e.Context.Code(c)
	c.Fixed(e.Digest[:])
	wire.Int(c, &e.Source)
}

// Code implements wire.Coder.
func (e *Granted) Code(c *wire.Codec) {
	e.Ref.Code(c)
	e.Grant.Code(c)
	c.Fixed(e.Ticket[:])
}

// Code implements wire.Coder.
func (e *Wake) Code(c *wire.Codec) {
	e.Ref.Code(c)
	c.Fixed(e.Ticket[:])
	// The first release's entries end here.
	hasSpent := e.Spent != session.Spend{}
	if hasSpent || c.Reading() && c.More() {
		c.Bool(&hasSpent)
	}
	if hasSpent {
		e.Spent.Code(c)
	}
}

// Code implements wire.Coder.
func (e *Update) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	e.Profile.Code(c)
	e.Spent.Code(c)
}

// Code implements wire.Coder.
func (e *Open) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	wire.Int(c, &e.Address)
	c.Fixed(e.TicketKey[:])
	c.Bool(&e.Barred)
}

// Code implements wire.Coder.
func (e *Route) Code(c *wire.Codec) {
	e.Ref.Code(c)
	wire.Int(c, &e.Owner)
}

// Code implements wire.Coder.
func (e *Bar) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	c.Bool(&e.Barred)
}

// Code implements wire.Coder.
func (e *Close) Code(c *wire.Codec) { wire.Int(c, &e.ID) }
