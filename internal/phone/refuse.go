package phone

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// RefuseVoice tells the gateway for an address that there is no room for the voice to a phone. No core lets it say so to another phone.
func (b *Beam) RefuseVoice(now mono.Time, i Index, far session.Address) {
	if b.cfg.Topology.AnchorOf(far) == 0 {
		b.at(now, i).sendNote(far, 0, false, &frame.Full{})
	}
}
