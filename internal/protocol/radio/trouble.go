package radio

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Trouble is a phone's word, for its subscriber's history, of a silence in its call, a refusal or a Stay. Nothing is decided by it.
// The phone sends it from level 4 on, to whichever core serves it next, until it is Noted.
type Trouble struct {
	Number      uint8
	Ago, Length time.Duration
	Lasting     bool            // the silence has not ended
	Symptom     session.Symptom // of a silence
	Cause       session.Cause   // of a refusal
	// Core is where it happened, and Target the core that the phone then made for.
	Core, Target session.CoreID
	Cell         session.Cell
	Epoch        session.Epoch // only a Stay has one
}

// Code implements wire.Coder.
func (m *Trouble) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Ago)
	wire.Int(c, &m.Length)
	c.Bool(&m.Lasting)
	wire.Int(c, &m.Symptom)
	wire.Int(c, &m.Cause)
	wire.Int(c, &m.Core)
	wire.Int(c, &m.Target)
	wire.Int(c, &m.Cell)
}

// Stay is a Trouble with its Epoch. One that has an Epoch says that Core served the phone under that for Length, and may not have logged it.
type Stay struct{ Trouble }

// Code implements wire.Coder.
func (m *Stay) Code(c *wire.Codec) {
	m.Trouble.Code(c)
	wire.Int(c, &m.Epoch)
}

// Noted acknowledges a Trouble. From level 6 its core's log has it.
type Noted struct{ Number uint8 }

// Code implements wire.Coder.
func (m *Noted) Code(c *wire.Codec) { wire.Int(c, &m.Number) }
