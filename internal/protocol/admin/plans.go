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
}

// DefinePlan creates or changes a plan at every home. Only the federation's first home shard takes it. That
// feeds the outcome to the others, so all see one order of changes, and none can miss one.
type DefinePlan struct {
	Plan Plan
	// These keep a part of the plan as it is. A new plan starts by allowing everything.
	KeepVoice, KeepData, KeepRate, KeepUnanswered bool
}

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

// Code implements wire.Coder.
func (p *Plan) Code(c *wire.Codec) {
	c.String(&p.Name)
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
	c.Bool(&r.KeepUnanswered)
}

// Code implements wire.Coder.
func (a *PlanDefined) Code(c *wire.Codec) {
	a.Plan.Code(c)
	wire.Int(c, &a.Revision)
}
