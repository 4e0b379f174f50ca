package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/phone"
)

// Path is how far one gNB has shown itself alive. Downlink reaches the bill only that far.
type Path = phone.Path

// SetPath says to which gNB a UE's downlink goes from now on. Without one, all that is given to Deliver is billed.
func (p *Proxy) SetPath(id UE, path *Path) {
	if p.find(id) != nil {
		p.beam.SetPath(id.index(), path)
	}
}

// WriteOff takes off one UE's bill, and its senders', what a gNB was sent up to a round and has not answered for.
func (p *Proxy) WriteOff(now mono.Time, id UE, path *Path, round uint64) {
	p.now = now
	if p.find(id) != nil {
		p.beam.WriteOff(now, id.index(), path, round)
	}
}

// WriteOffAll does that for every UE, also those that have ended and are handing in their counts.
func (p *Proxy) WriteOffAll(now mono.Time, path *Path, round uint64) {
	for _, u := range p.ues {
		if u != nil {
			p.WriteOff(now, u.id, path, round)
		}
	}
}

// DoubtPath says whether what a gNB has not answered for is to go unbilled if the process ends.
func (p *Proxy) DoubtPath(now mono.Time, path *Path, inDoubt bool) {
	p.now = now
	p.beam.DoubtPath(now, path, inDoubt)
}
