package admin

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Changes is every request that a shard logs, and Answers every answer that it remembers.
// Both are stored formats: a new member goes last, and a new field at the end of its member.
var (
	Changes = wire.NewUnion(
		&PutSubscribers{}, &ChangeSubscribers{}, &NewVector{}, &PutPlan{}, &CommitLedger{}, &Announce{}, &Drain{}, &Withdraw{},
		&Part{}, &DefinePlan{}, &Load{}, &Open{}, &Claim{}, &RememberTopUps{},
	).Since(4,
		&WithdrawPart{},
		&Publish{},
		&LoadAssignments{},
		&CommitNotices{},
		&LoadNotices{},
		&PutApplication{},
		&SendTexts{},
		&TakeLetters{},
		&LoadTexts{},
	).Since(5,
		&GrantApplication{},
		&SettleLetters{},
	).Since(6,
		&ChangeIMS{},
	)
	Answers = wire.NewUnion(&Results{}, &Vector{}, &Done{}, &Refusal{}, &PartDone{}, &PlanDefined{}).Since(4,
		&Withdrawn{},
		&TextsSaved{},
	).Since(6,
		&IMSResults{},
	)
)

// AsChange returns a request as a member of Changes, or nil if it changes nothing.
func AsChange(request any) wire.Coder {
	switch r := request.(type) {
	case PutSubscribers:
		return &r
	case LoadNotices:
		return &r
	case CommitNotices:
		return &r
	case LoadAssignments:
		return &r
	case ChangeSubscribers:
		return &r
	case NewVector:
		return &r
	case PutPlan:
		return &r
	case CommitLedger:
		return &r
	case Announce:
		return &r
	case Withdraw:
		return &r
	case WithdrawPart:
		return &r
	case Publish:
		return &r
	case Drain:
		return &r
	case Part:
		return &r
	case DefinePlan:
		return &r
	case Load:
		return &r
	case Open:
		return &r
	case RememberTopUps:
		return &r
	case PutApplication:
		return &r
	case GrantApplication:
		return &r
	case SettleLetters:
		return &r
	case SendTexts:
		return &r
	case TakeLetters:
		return &r
	case LoadTexts:
		return &r
	case ChangeIMS:
		return &r
	case Claim:
		return &r
	}
	return nil
}

// Results is the stored form of a []Result.
type Results []Result

// AsAnswer returns a member of Answers as its caller expects it.
func AsAnswer(stored wire.Coder) any {
	switch a := stored.(type) {
	case *Results:
		return []Result(*a)
	case *Vector:
		return *a
	case *Done:
		return *a
	case *Refusal:
		return *a
	case *PartDone:
		return *a
	case *Withdrawn:
		return *a
	case *TextsSaved:
		return *a
	case *IMSResults:
		return *a
	case *PlanDefined:
		return *a
	}
	return InDoubt{}
}

// Code implements wire.Coder.
func (r *ChangeSubscribers) Code(c *wire.Codec) {
	wire.List(c, &r.Changes, func(ch *Change, c *wire.Codec) {
		c.Fixed(ch.IMSI[:])
		wire.Int(c, &ch.Action)
		c.String(&ch.Plan)
		wire.Int(c, &ch.Bytes)
		c.String(&ch.Key)
		wire.Int(c, &ch.Address)
		if ch.Action == AddBundle {
			wire.Int(c, &ch.ExpiresUnix)
		}
	})
}

// Code implements wire.Coder.
func (r *NewVector) Code(c *wire.Codec) {
	c.Fixed(r.IMSI[:])
	c.String(&r.ServingNetwork)
	c.Bool(&r.Resync)
	c.Fixed(r.RAND[:])
	c.Fixed(r.AUTS[:])
	wire.Int(c, &r.RefusedSQN)
}

// Code implements wire.Coder.
func (r *Announce) Code(c *wire.Codec) { wire.List(c, &r.Moves, (*session.Move).Code) }

// Code implements wire.Coder.
func (r *Drain) Code(c *wire.Codec) {
	if c.Since(6) {
		c.Flags(&r.On, &r.Last)
	} else {
		c.Bool(&r.On)
	}
}

// Code implements wire.Coder.
func (a *Results) Code(c *wire.Codec) {
	wire.List(c, (*[]Result)(a), func(r *Result, c *wire.Codec) {
		wire.Int(c, &r.Outcome)
		wire.Int(c, &r.Version)
	})
}

// Code implements wire.Coder.
func (a *Vector) Code(c *wire.Codec) {
	wire.Int(c, &a.Cause)
	c.Fixed(a.RAND[:])
	c.Fixed(a.AUTN[:])
	c.Fixed(a.XRESStar[:])
	c.Fixed(a.KAUSF[:])
}

// Code implements wire.Coder.
func (a *Done) Code(c *wire.Codec) { c.Bool(&a.OK) }

// Code implements wire.Coder.
func (r *Refusal) Code(c *wire.Codec) { c.String(&r.Reason) }
