package radio

import "baton/internal/base/wire"

// MaxGuests is how many senders fit in one Guests.
const MaxGuests = 128

// Guests is a page of the list of senders that a phone has answered, each a flow.Sender. It asks a replica to pass on only
// greetings from any other. Digest is one more than the sum of the whole list's hashes. If it is zero, the phone takes anybody's packets again.
type Guests struct {
	Digest  uint64
	Senders []uint64
}

// Code implements wire.Coder.
func (m *Guests) Code(c *wire.Codec) {
	wire.Int(c, &m.Digest)
	wire.Ints(c, &m.Senders)
}

// Screening tells a phone that has sent Guests which list a replica goes by. The phone sends its own if that is another.
type Screening struct{ Digest uint64 }

// Code implements wire.Coder.
func (m *Screening) Code(c *wire.Codec) { wire.Int(c, &m.Digest) }
