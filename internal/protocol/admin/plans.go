package admin

import (
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// DefaultPlan exists in every home shard from the start, and allows everything.
const DefaultPlan = "default"

// Plan is a named service. Each home shard has its own copy.
type Plan struct {
	Name    string
	Service session.Service
	Tariff  session.Tariff
}

// DefinePlan creates or changes a plan at every home. Only the federation's first home shard takes it. That
// feeds the outcome to the others, so all see one order of changes, and none can miss one.
type DefinePlan struct {
	Plan Plan
	// These keep a part of the plan as it is. A new plan starts by allowing everything.
	KeepVoice, KeepData, KeepRate, KeepUnanswered bool
	// Sets says which parts of the Tariff it takes. Below level 4 it must be zero.
	Sets TariffParts
}

// TariffParts is a set of the parts of a session.Tariff.
type TariffParts uint16

// The parts.
const (
	SetsAllowance TariffParts = 1 << iota
	SetsDay
	SetsZone
	SetsSlowed
	SetsNotifyAt
	SetsNotifyBelow
	SetsSlowsPrepaid
	// These are of the parts of the Service that came with level 4.
	SetsFreeDestinations
	SetsListedVoice
	SetsVoiceRate
	// Closes has the plan take no more subscribers, until it is next defined. Its sender can then learn that no home has any.
	Closes
	// Deletes ends it, if it is still closed as of the Tariff's ClosedAt.
	Deletes
	// Reopens undoes Closes as any definition does, but creates no plan.
	Reopens

	SetsAll = Closes - 1
)

// ErrNoPlan refuses to close a plan that does not exist.
var ErrNoPlan = Refusal{Reason: "there is no such plan"}

// PlanDefined answers DefinePlan. A home has the change once its HomeInfo.PlanRevision has reached Revision.
type PlanDefined struct {
	Plan     Plan
	Revision uint64
}

// PutPlan creates or changes a plan at one shard alone. Its subscribers get a new profile version.
type PutPlan struct{ Plan Plan }

// ListPlans asks for a home shard's plans.
type ListPlans struct{}

func (DefinePlan) answer() (a PlanDefined) { return a }
func (PutPlan) answer() (a Done)           { return a }
func (ListPlans) answer() (a []Plan)       { return a }

func init() {
	gob.Register(DefinePlan{})
	gob.Register(PlanDefined{})
}

// Code implements wire.Coder. Lists of plans are stored with no format to go by, so one with a Tariff begins with an empty name, which no plan has.
func (p *Plan) Code(c *wire.Codec) {
	first := p.Name
	if p.Tariff != (session.Tariff{}) {
		first = ""
	}
	c.String(&first)
	switch {
	case first == "":
		p.Tariff.Code(c)
		c.String(&p.Name)
	case c.Reading():
		p.Name = first
	}
	p.Service.Code(c)
}

// Code implements wire.Coder.
func (r *PutPlan) Code(c *wire.Codec) { r.Plan.Code(c) }

// Code implements wire.Coder.
func (r *DefinePlan) Code(c *wire.Codec) {
	r.Plan.Code(c)
	c.Bool(&r.KeepVoice)
	c.Bool(&r.KeepData)
	c.Bool(&r.KeepRate)
	both := uint16(r.Sets) << 1 // so that one which sets no Tariff is as level 3 has it
	if r.KeepUnanswered {
		both |= 1
	}
	wire.Int(c, &both)
	if c.Reading() {
		r.Sets, r.KeepUnanswered = TariffParts(both>>1), both&1 != 0
	}
}

// Code implements wire.Coder.
func (a *PlanDefined) Code(c *wire.Codec) {
	a.Plan.Code(c)
	wire.Int(c, &a.Revision)
}
