package triage

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

// Code codes a call's standing against the clock of the machine that writes or reads it.
func (c *Call) Code(codec *wire.Codec, now mono.Time) {
	for _, t := range [...]*mono.Time{&c.provedAt, &c.spokeAt, &c.heldUntil, &c.refusedSince, &c.refusedAt} {
		mono.Code(codec, now, t)
	}
}
