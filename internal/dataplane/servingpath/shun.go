package servingpath

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/usage/meter"
)

// maxShunned bounds the senders that a replica keeps from one phone. The phone refuses any others itself.
const maxShunned = 64

// shunned is the senders that a phone has had enough of. One is let through again once the phone sends to it, or its plan changes.
type shunned struct{ list *[]shun } // nil until there is one

type shun struct {
	address session.Address
	session uint64
	under   session.Version // of the profile
}

func (s *shunned) add(one shun) {
	s.forgive(one.address)
	if s.list == nil {
		s.list = new([]shun)
	}
	*s.list = append((*s.list)[max(len(*s.list)+1-maxShunned, 0):], one)
}

func (s *shunned) forgive(address session.Address) {
	if s.list != nil {
		*s.list = slices.DeleteFunc(*s.list, func(one shun) bool { return one.address == address })
	}
}

// shuns reports whether the phone has asked not to be sent a packet.
func (b *bearer) shuns(origin *frame.Origin, packet *frame.Packet) bool {
	s := b.traffic.notes.shunned
	return s.list != nil && slices.Contains(*s.list, shun{packet.Source, origin.ID, b.Profile.Version})
}

// screen reports whether the phone takes a packet from its sender, as far as it has told this replica.
func (p *Path) screen(b *bearer, f *frame.Frame) (meter.Greeting, bool) {
	shunned := b.shuns(&f.Origin, &f.Packet)
	if shunned || !b.traffic.meter.Screens() {
		return meter.Greeting{}, !shunned
	}
	greeting, ask, passes := b.traffic.meter.Screen(p.now(), &f.Origin, &f.Packet)
	if ask != nil {
		p.signal(b, ask)
	}
	return greeting, passes
}
