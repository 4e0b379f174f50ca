package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// LockedStage is a Stage that the phone's renunciation can wake too. With no Source it is a spare, which nothing else wakes.
type LockedStage struct {
	Stage
	Lock    session.Ticket
	Request session.Tag // of the Resume that it answers, or zero
}

// Code implements wire.Coder.
func (e *LockedStage) Code(c *wire.Codec) {
	e.Stage.Code(c)
	c.Fixed(e.Lock[:])
	asked := e.Request != session.Tag{}
	c.Bool(&asked)
	if asked {
		c.Fixed(e.Request[:])
	}
}

// AskBack is the owner's request for a spare grant to itself, later than the grant that it means to release to.
type AskBack struct{ session.Ref }

// Unwanted says that the holder of this spare grant expects no phone any more.
type Unwanted struct{ session.Ref }

// Renounced is the Confirm of a grant that the phone woke by itself. The owner before it may not have stopped.
type Renounced struct{ Confirm }
