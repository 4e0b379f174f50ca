package nr

import "baton/internal/base/memory"

// Prefetch asks for one link of what a UE's next packet needs, as memory.Ahead does. There are five.
func (u *UE) Prefetch(link int) {
	if link == 0 {
		u.prefetchSession()
		return
	}
	switch r := u.rrc; {
	case r == nil:
	case link == 1:
		memory.PrefetchAll(r)
	case len(r.bearers) == 0:
	case link == 2:
		memory.PrefetchSlice(r.bearers)
	case link == 3:
		memory.PrefetchAll(r.bearers[0])
	default:
		memory.PrefetchAll(r.bearers[0].session)
	}
}

func (u *UE) prefetchSession() {
	memory.PrefetchAll(&u.PDUSession)
	memory.PrefetchAll(&u.rrc)
}

// prefetchReceiver readies a UE while a packet is on the air to it.
func (b *bearer) prefetchReceiver() {
	if u := b.rrc.ue; u != nil {
		u.prefetchSession()
		memory.PrefetchAll(&u.OnPacket)
		memory.PrefetchAll(b.session)
	}
}
