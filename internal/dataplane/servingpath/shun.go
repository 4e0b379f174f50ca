package servingpath

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// maxShunned bounds the senders that a replica keeps from one phone. The phone refuses any others itself.
const maxShunned = 64

// shunned is the senders that a phone has had enough of. One is let through again once the phone sends to it, or its plan changes.
type shunned []shun

type shun struct {
	address session.Address
	session uint64
	under   session.Version // of the profile
}

func (s *shunned) add(one shun) {
	s.forgive(one.address)
	*s = append((*s)[max(len(*s)+1-maxShunned, 0):], one)
}

func (s *shunned) forgive(address session.Address) {
	if len(*s) > 0 {
		*s = slices.DeleteFunc(*s, func(one shun) bool { return one.address == address })
	}
}

// shuns reports whether the phone has asked not to be sent a packet.
func (b *bearer) shuns(origin *frame.Origin, packet *frame.Packet) bool {
	s := b.traffic.notes.shunned
	return len(s) > 0 && slices.Contains(s, shun{packet.Source, origin.ID, b.Profile.Version})
}
