package radio

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Locate gives the cell that a phone is in now, for the record of its use of the emergency service.
// It goes ahead of the first such packet under each epoch, and again every second.
type Locate struct{ Cell session.Cell }

// Code implements wire.Coder.
func (m *Locate) Code(c *wire.Codec) { wire.Int(c, &m.Cell) }

// Relocate gives the cell of a phone that has changed cell. Nothing answers it: the phone repeats it, ever more seldom.
type Relocate struct{ Cell session.Cell }

// Code implements wire.Coder.
func (m *Relocate) Code(c *wire.Codec) { wire.Int(c, &m.Cell) }
