package mono

import "baton/internal/base/wire"

// Code codes a time by how far it is from now, so that another machine can read it against its own clock. Zero and Never stay as they are.
func Code(c *wire.Codec, now Time, t *Time) {
	const zero, never, past, future = 0, 1, 2, 3
	var side uint8
	var distance Time
	switch {
	case *t == 0:
		side = zero
	case *t == Never:
		side = never
	case *t <= now:
		side, distance = past, now-*t
	default:
		side, distance = future, *t-now
	}
	wire.Int(c, &side)
	if side >= past {
		wire.Int(c, &distance)
	}
	if !c.Reading() {
		return
	}
	switch {
	case side > future || distance < 0 || distance > Never/2:
		c.Fail()
	case side == zero:
		*t = 0
	case side == never:
		*t = Never
	case side == past:
		*t = max(now-distance, 1)
	default:
		*t = now + distance
	}
}
