package phone

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// RefuseVoice tells the gateway for an address that there is no room for the voice to a phone. No core lets it say so to another phone.
// The note is stamped for that gateway, which then holds the voice back at once. It reports false while the phone can send no note.
func (b *Beam) RefuseVoice(now mono.Time, i Index, far session.Address) bool {
	if b.cfg.Topology.AnchorOf(far) != 0 {
		return true
	}
	p := b.at(now, i)
	var gateway frame.Incarnation
	if to := p.active().uplink.FlowTo(now, b.cfg.Topology.PeerOf(far), true); to != nil {
		gateway = to.To
	}
	p.flows.standing = triage.Call{} // so that its next frame, as a new call's, ends that hold
	p.sendNote(far, gateway, false, &frame.Full{})
	return p.sendsNotes()
}
