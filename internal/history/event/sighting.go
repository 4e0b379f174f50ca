package event

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// FormatSightings is the first byte of a message that holds Sightings. It came with level 4.
	FormatSightings = 0x53
	// MaxSightings is the most in one.
	MaxSightings = 512
)

// Sightings tells a replica of a home what another process has seen. Nothing acknowledges or repeats it.
type Sightings struct{ List []Sighting }

// Sighting is an Event on its way to the home. The home dates it by Ago, since a gateway has no agreed time, and
// finds its subscriber by Session. Only the home's own leader gives the time and the IMSI.
type Sighting struct {
	Session session.ID
	Ago     time.Duration
	Event   Event
}

// Code implements wire.Coder.
func (m *Sightings) Code(c *wire.Codec) {
	wire.List(c, &m.List, func(s *Sighting, c *wire.Codec) {
		wire.Int(c, &s.Session)
		wire.Int(c, &s.Ago)
		s.Event.Code(c)
	})
	if len(m.List) > MaxSightings {
		c.Fail()
	}
}

// Message encodes the sightings for the mesh.
func (m *Sightings) Message() []byte { return wire.Append([]byte{FormatSightings}, m) }
