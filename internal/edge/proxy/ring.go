package proxy

// A call's books are written for every frame, and the next frame makes them stale. To replace them in a block of their own would touch
// a page that nothing else has touched since, and the slate's pages are small: that took a tenth of the loop. So books go into a
// ring of blocks, in turn, and old ones are not erased. They have no keys, and the next process takes the latest version.
// Only books that are still a UE's latest when the ring comes round are copied to a block of that UE's.
const (
	ringClass = 9
	// ringBlocks holds two frames of each of a footprint's calls.
	ringBlocks = 8192
)

// ring is the blocks that hold the latest books. It grows as it is first filled.
type ring struct {
	places []ringPlace
	next   int
	latest []uint16 // by the slot of a UE: one more than the place of its latest books, or zero if they are in its own block
}

type ringPlace struct {
	block block
	slot  int32 // of the UE whose books were last put there
}

func (p *Proxy) keepBooks(u *ue, books []byte) {
	r, slot := &p.ring, u.id.Slot()
	r.latest = append(r.latest, make([]uint16, max(slot+1-len(r.latest), 0))...)
	if headerBytes+len(books) > 1<<ringClass || !p.clearRingPlace() {
		r.latest[slot] = 0
		p.keep(u, booksPart, books)
		return
	}
	place := &r.places[r.next]
	place.slot = int32(slot)
	p.slate.fill(place.block, u.key(booksPart), books)
	r.next++
	r.latest[slot] = uint16(r.next)
	p.slate.prefetch(r.places[(r.next+1)%len(r.places)].block)
}

// clearRingPlace readies the next place to be overwritten, and reports whether there is one.
func (p *Proxy) clearRingPlace() bool {
	r := &p.ring
	if r.next == len(r.places) && r.next < ringBlocks {
		if fresh := p.slate.take(ringClass); fresh != 0 {
			r.places = append(r.places, ringPlace{block: fresh})
			return true
		}
	}
	if len(r.places) == 0 {
		return false
	}
	r.next %= len(r.places)
	if place := r.places[r.next]; int(r.latest[place.slot]) == r.next+1 {
		r.latest[place.slot] = 0
		if u := p.ues[place.slot]; !u.unkept && !p.slate.duplicate(&u.blocks[booksPart], place.block) {
			p.unkeep(u)
		}
	}
	return true
}

// forget follows the removal of the UE in a slot.
func (r *ring) forget(slot int) {
	if slot < len(r.latest) {
		r.latest[slot] = 0
	}
}
