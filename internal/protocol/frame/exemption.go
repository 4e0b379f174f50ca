package frame

import "baton/internal/model/session"

// From level 4, the top two bits of a packet's first byte are its session.Exemption. The origin sets them, so that the party
// that would have paid and the one that would have counted agree, whichever revisions of the federation file they have.
// A serving replica checks a phone's mark. It clears a gateway's for the radio, but for that of Signalling, which no address implies.
const (
	exemptionShift = 6
	exemptionBits  = 3 << exemptionShift
)

// Exemption returns the mark of a packet or a note.
func (p *Packet) Exemption() session.Exemption {
	return session.Exemption(p.Bytes[0] >> exemptionShift)
}

// Exempt reports whether it has any.
func (p *Packet) Exempt() bool { return p.Exemption() != session.Charged }

// Emergency reports whether it is marked as of an emergency.
func (p *Packet) Emergency() bool { return p.Exemption() == session.Emergency }

// SetExemption replaces the mark.
func (p *Packet) SetExemption(e session.Exemption) {
	p.Bytes[0] = p.Bytes[0]&^exemptionBits | byte(e)<<exemptionShift
}
