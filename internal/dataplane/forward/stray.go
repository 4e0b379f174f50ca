package forward

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A replica that has lost its way to the phones is still given their downlink, since
// only they can tell. They stray to a sibling, which says so with each packet that it
// takes. The first replica calls the phone back each time. If that has no effect, it
// passes the downlink on until the phone sends it a packet. Frames only ever go further
// round the shard from the address's replica, so they cannot circle.

// callBackTakes is how long a phone that hears the call may still send to the sibling.
const callBackTakes = 15 * time.Millisecond

// claim follows a packet from a phone.
func (p *Path) claim(b *bearer) {
	if b.strayedTo, b.following = 0, false; b.native {
		return
	}
	if first := p.pick(p.self.Shard(), b.Address); first != p.self {
		p.send(first, &frame{kind: kindStrayed, Ref: b.Ref()})
	}
}

// strayed takes a sibling's word that a phone sends to it.
func (p *Path) strayed(to session.NodeID, f *frame) {
	switch b := p.bearers.Get(f.ID); {
	case to.Shard() != p.self.Shard():
		p.count(droppedUnauthentic)
	case b != nil && b.Epoch == f.Epoch && p.serves(b):
		t := b.inTransit()
		if b.strayedTo == 0 {
			t.strayedAt = p.now
		}
		b.strayedTo, b.following = to, p.now.Sub(t.strayedAt) >= callBackTakes
		p.signal(b, &radio.Status{})
	}
}

// followStray reports whether a downlink frame has been dealt with for a phone that hears only a sibling.
func (p *Path) followStray(b *bearer, f *frame) bool {
	if !b.following || !p.mesh.Usable(p.now, b.strayedTo) {
		return false
	}
	if !f.spare && p.meterOriginal(b, f.number, f.ip) { // only this replica knows that it sent a spare
		return true
	}
	p.count(packetsFollowed)
	f.Ref = b.Ref()
	p.send(b.strayedTo, f)
	return true
}
