package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Reports is everything that a serving core tells a home about a session.
var Reports = wire.NewUnion(&Ask{}, &Abort{}, &Released{}, &Confirm{}, &Surrender{}, &AskBack{}, &Unwanted{}, &Renounced{}, &Counts{}).Since(4,
	&EndMarker{},
	&Relocated{},
)

// Ask is the owner's request for a grant.
type Ask struct {
	session.Ref
	Target session.ShardID
	Urgent bool // the phone is waiting
}

// Abort says that the owner will never release to the grant of this epoch.
type Abort struct{ session.Ref }

// Released says that the owner has released to the grant of this epoch.
type Released struct{ session.Ref }

// Confirm shows the home the ticket that a phone showed the target.
type Confirm struct {
	session.Ref
	Ticket session.Ticket
	Radio  session.Endpoint
}

// Surrender says that the owner has released to nobody. Detach ends the session; otherwise it is parked.
type Surrender struct {
	session.Ref
	Detach bool
}

// Relocated says that the owner's phone is in another cell. The replica that hears that sends it to its leader, which logs it and reports it.
type Relocated struct {
	session.Ref
	Cell session.Cell
}

// Code implements wire.Coder.
func (r *Relocated) Code(c *wire.Codec) {
	r.Ref.Code(c)
	wire.Int(c, &r.Cell)
}

// Bill is an entry of the usage stream.
type Bill struct {
	session.Usage
	Warrant session.Warrant
}

// Code implements wire.Coder.
func (r *Ask) Code(c *wire.Codec) {
	r.Ref.Code(c)
	wire.Int(c, &r.Target)
	c.Bool(&r.Urgent)
}

// Code implements wire.Coder.
func (r *Confirm) Code(c *wire.Codec) {
	r.Ref.Code(c)
	c.Fixed(r.Ticket[:])
	wire.Int(c, &r.Radio)
}

// Code implements wire.Coder.
func (r *Surrender) Code(c *wire.Codec) {
	r.Ref.Code(c)
	c.Bool(&r.Detach)
}

// Code implements wire.Coder.
func (b *Bill) Code(c *wire.Codec) {
	b.Usage.Code(c)
	wire.Int(c, &b.Warrant)
}
