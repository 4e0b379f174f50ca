package text

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
)

// CodeLevel begins an encoding of texts that has no format around it: a stream's entry, a mailbox in a parcel, or a page of a backup.
// The rest is coded under that level. Level 4, for which zero also stands, has no mark. A later one is marked by
// a varint with a needless second byte, with which no encoding of level 4 begins.
func CodeLevel(c *wire.Codec, l *level.Level) {
	const continued = 0x80
	if c.Reading() {
		*l = 0
		if b := c.Buffer(); len(b) >= 2 && b[0] >= continued && b[1] == 0 {
			*l = level.Level(b[0] - continued)
		}
	}
	if *l > level.V4 {
		c.Fixed([]byte{continued | byte(*l), 0})
	}
	if c.Reading() && *l > level.Newest {
		c.Fail()
	}
	c.SetFormat(uint8(max(*l, level.V4)))
}
