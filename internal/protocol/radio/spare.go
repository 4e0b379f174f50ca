package radio

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Offer answers a Resume, in the clear: the core holds a dormant grant, which the phone's renunciation would wake.
type Offer struct {
	Grant   session.Ref
	Version session.Version // of the grant's profile
	Tag     session.Tag     // Key.OfferTag
}

// Code implements wire.Coder.
func (m *Offer) Code(c *wire.Codec) {
	m.Grant.Code(c)
	wire.Int(c, &m.Version)
	c.Fixed(m.Tag[:])
}

// Prepare says that a call will soon move to a target, and asks for a way back from there.
type Prepare struct {
	Target     session.CoreID
	Shard      session.ShardChoice
	CoveredFor time.Duration // by its present core, or zero if that is not known
}

// Code implements wire.Coder.
func (m *Prepare) Code(c *wire.Codec) {
	codeTarget(c, &m.Target, &m.Shard)
	wire.Int(c, &m.CoveredFor)
}

// SealedUnder reports whether a sealed record is authentic under a key, and leaves it sealed.
func (r *Record) SealedUnder(k session.Key) bool {
	spare := *r
	spare.bytes = slices.Clone(r.bytes)
	_, ok := spare.Open(Cipher{Key: k})
	return ok
}
