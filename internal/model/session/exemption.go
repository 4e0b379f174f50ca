package session

import (
	"time"
)

// Exemption says which of its subscriber's limits a packet is exempt from, because of the address at its far end.
// An exempt packet is in no count, so it is never billed and spends no credit.
type Exemption uint8

// The exemptions. Their numbers are part of the wire format.
const (
	Charged    Exemption = iota
	Free                 // from the plan's limits and the balance, if the plan has FreeDestinations
	Emergency            // from those, from a bar, and from being shed
	Signalling           // from the plan's limits and the balance, up to a small rate: see federation.Topology.IsSignalling. It is from level 6.
	Exemptions
)

// EmergencyLasts is how long after its last packet a use of the emergency service is over.
const EmergencyLasts = 30 * time.Second

// Grants reports whether a session gets an exemption.
func (p *Profile) Grants(e Exemption) bool {
	return e == Emergency || !p.Barred && (e == Free && p.Service.FreeDestinations || e == Signalling && p.Service.Voice)
}

// CallBackWithin is how long after an emergency call the centre can reach its caller, though that one's anchor is away.
const CallBackWithin = time.Hour
