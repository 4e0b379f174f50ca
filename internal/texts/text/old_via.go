package text

import "baton/internal/base/wire"

// Via is the way by which an application's segment has come, for a home that joins them, below level 6. The zero Via says nothing.
type Via struct {
	Connection uint32 // a segment repeats none that came by the same
	Breaks     uint32 // it changes whenever any connection may have lost answers
}

// Code implements wire.Coder.
func (v *Via) Code(c *wire.Codec) {
	wire.Int(c, &v.Connection)
	wire.Int(c, &v.Breaks)
}
