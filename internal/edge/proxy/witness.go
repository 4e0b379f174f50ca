package proxy

import "baton/internal/model/session"

// IMSIOf reports whether the proxy has a UE, and returns its IMSI. That is zero until the home has given it. A Witness may call this.
func (p *Proxy) IMSIOf(id UE) (imsi session.IMSI, present bool) {
	u := p.find(id)
	if u == nil {
		return imsi, false
	}
	return u.imsi, true
}

// Slot returns a small number that no two UEs of one edge have at once.
func (u UE) Slot() int { return int(u.index()) }

// Holds reports whether a UE of that session is this edge's.
func (p *Proxy) Holds(id session.ID) bool {
	u := p.withSession(id)
	return u != nil && u.phase == resident
}

// VersionOf returns the version of the profile that a UE's phone has. A Witness may call this, for the UE that it is shown.
func (p *Proxy) VersionOf(id UE) session.Version { return p.beam.Standing(id.index()).Version }
