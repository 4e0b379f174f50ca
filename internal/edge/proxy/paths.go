package proxy

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// Path is how far one gNB has shown itself alive. Downlink reaches the bill only that far.
type Path = phone.Path

// LostPath is what a phone.Reopen returns, with round 1, for a round that has been written off. Nothing changes it.
var LostPath = new(Path)

// SetPath says to which gNB a UE's downlink goes from now on. Without one, all that is given to Deliver is billed.
func (p *Proxy) SetPath(id UE, path *Path) {
	if p.find(id) != nil {
		p.beam.SetPath(id.index(), path)
	}
}

// HasUnproven reports whether a UE has been sent downlink that its gNB has yet to answer for.
func (p *Proxy) HasUnproven(id UE) bool { return p.find(id) != nil && p.beam.HasUnproven(id.index()) }

// WriteOff takes off one UE's bill, and its senders', what a gNB was sent up to a round and has not answered for.
func (p *Proxy) WriteOff(now mono.Time, id UE, path *Path, round uint64) {
	p.now = now
	if p.find(id) != nil {
		p.beam.WriteOff(now, id.index(), path, round)
	}
}

// FreeCredit writes off a UE's bytes that are in doubt, if it could need their credit before their path is decided.
func (p *Proxy) FreeCredit(now mono.Time, id UE) {
	if p.at(now, id) != nil {
		p.beam.FreeCredit(now, id.index())
	}
}

// WriteOffPacket takes one packet off a UE's counts, and reports whether it could. Its bytes must still be unproven on that path.
func (p *Proxy) WriteOffPacket(now mono.Time, id UE, path *Path, from session.Address, bytes int) bool {
	p.now = now
	return p.find(id) != nil && p.beam.WriteOffPacket(now, id.index(), path, from, uint64(bytes))
}

// WriteOffAll is WriteOff for every UE, also those that have ended and are handing in their counts.
func (p *Proxy) WriteOffAll(now mono.Time, path *Path, round uint64) {
	p.SettleLastPiece(now, false) // it may have been sent there
	for _, u := range p.ues {
		if u != nil {
			p.WriteOff(now, u.id, path, round)
		}
	}
}

// OnReopen says who takes over the rounds that the last process had not settled. It must precede KeepUEsIn, if any UE has had a path.
func (p *Proxy) OnReopen(reopen phone.Reopen) { p.reopen = reopen }

// afterProof calls do, in place of any that waits, once a UE that takes no more packets has none unproven. That is when its gNB
// has answered the next request, or its path has gone down.
func (p *Proxy) afterProof(u *ue, do func()) {
	u.onceProven = nil
	if !p.beam.AwaitsProof(p.now, u.id.index()) {
		do()
		return
	}
	u.onceProven = do
	p.proving = append(p.proving, u)
	p.emitUnlessClosing(u, Event{Kind: Unproven})
}

func (p *Proxy) takeProofs() {
	p.proving = slices.DeleteFunc(p.proving, func(u *ue) bool { return u.onceProven == nil || p.find(u.id) == nil })
	for _, u := range p.proving {
		if do := u.onceProven; do != nil && !p.beam.AwaitsProof(p.now, u.id.index()) {
			p.afterProof(u, do)
		}
	}
}
