package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Locate says which cell a UE is in now.
func (p *Proxy) Locate(id UE, cell session.Cell) {
	if p.find(id) != nil {
		p.beam.Locate(id.index(), cell)
	}
}

// InEmergency reports whether a UE has lately sent to an emergency destination.
func (p *Proxy) InEmergency(now mono.Time, id UE) bool {
	return p.find(id) != nil && p.beam.InEmergency(now, id.index())
}

// ShareAddress says whether a UE has an emergency session with its usual address.
func (p *Proxy) ShareAddress(id UE, shares bool) {
	if p.find(id) != nil {
		p.beam.ShareAddress(id.index(), shares)
	}
}
