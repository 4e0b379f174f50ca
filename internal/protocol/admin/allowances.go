package admin

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// MaxBundles is how many a subscriber may have at once.
const MaxBundles = 16

// Allowances is what a subscriber has left of the bytes that expire. A prepaid balance includes them.
type Allowances struct {
	Month      session.Month // for which it last got its plan's allowance
	MonthSize  uint64        // what it got then
	MonthBytes uint64
	Bundles    []Bundle // by their expiry, which no two share
}

// Bundle is what is left of some bytes that were bought for a time.
type Bundle struct {
	Bytes       uint64
	ExpiresUnix int64
}

// Any reports whether there is anything to keep.
func (a *Allowances) Any() bool { return a.Month != 0 || a.MonthBytes != 0 || len(a.Bundles) > 0 }

// Bytes returns all that is left.
func (a *Allowances) Bytes() uint64 {
	bytes := a.MonthBytes
	for _, b := range a.Bundles {
		bytes += b.Bytes
	}
	return bytes
}

// Code implements wire.Coder.
func (a *Allowances) Code(c *wire.Codec) {
	wire.Int(c, &a.Month)
	wire.Int(c, &a.MonthSize)
	wire.Int(c, &a.MonthBytes)
	wire.List(c, &a.Bundles, (*Bundle).Code)
}

// Code implements wire.Coder.
func (b *Bundle) Code(c *wire.Codec) {
	wire.Int(c, &b.Bytes)
	wire.Int(c, &b.ExpiresUnix)
}
