package phone

import (
	"crypto/subtle"

	"baton/internal/protocol/aka"
	"baton/internal/protocol/radio"
)

// toldEnded takes a refusal which says that the session of a searching phone has ended. Anybody could
// have sent it, so the phone goes on asking, now for the home's proof, and believes only that.
func (p *phone) toldEnded(m *radio.Refusal) {
	if p.relayed != nil { // it asks the home on the mesh, where answers are authentic
		p.askSecret()
		return
	}
	private := p.root.DoubtKey()
	if !p.doubts {
		p.doubts, p.retryAt = true, p.now
		p.step()
		return
	}
	if len(m.Proof) == 0 {
		return
	}
	want, ok := aka.EndedProof(private, p.cfg.Topology.HomeKey, aka.PublicKey(private), p.id)
	if ok && subtle.ConstantTimeCompare(m.Proof, want[:]) == 1 {
		p.startAfresh()
	}
}

// doubt returns the key to which a home is to prove that the session has ended, or nil if nobody has said so.
func (p *phone) doubt() []byte {
	if !p.doubts {
		return nil
	}
	public := aka.PublicKey(p.root.DoubtKey())
	return public[:]
}
