package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Plan is what the first home shard feeds to the other homes when a plan is set. It is the one entry of a feed that is no FeedEntry.
type Plan struct {
	Name     string
	Service  session.Service
	Revision uint64
}

// Code implements wire.Coder.
func (e *Plan) Code(c *wire.Codec) {
	c.String(&e.Name)
	e.Service.Code(c)
	wire.Int(c, &e.Revision)
}

// TariffPlan is a Plan that has a Tariff.
type TariffPlan struct {
	Plan
	Tariff session.Tariff
}

// Code implements wire.Coder.
func (e *TariffPlan) Code(c *wire.Codec) {
	e.Plan.Code(c)
	e.Tariff.Code(c)
}
