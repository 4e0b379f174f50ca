package proxy

import (
	"unsafe"

	cache "baton/internal/base/memory"
	"baton/internal/base/udp"
	"baton/internal/phone"
)

// Nothing here changes a UE. It only brings what packets will need into the cache, link by link: see memory.Ahead.

const ueHotBytes = unsafe.Offsetof(ue{}.departure) + unsafe.Offsetof(departure{}.attempt)

// SenderLinks is how many links PrefetchSender has.
const SenderLinks = phone.SenderLinks

// PrefetchSender fetches one link of what Send will need.
func (p *Proxy) PrefetchSender(id UE, link int) {
	i := id.Slot()
	if i < 0 || i >= len(p.ues) {
		return
	}
	switch {
	case link == 0:
		cache.PrefetchAll(&p.ues[i])
	case p.ues[i] == nil:
		return
	case link == 1:
		cache.Prefetch(p.ues[i], ueHotBytes)
	}
	p.beam.PrefetchSender(id.index(), link)
}

// Prefetch fetches what signalling will need first.
func (p *Proxy) Prefetch(id UE) {
	if i := id.Slot(); i >= 0 && i < len(p.ues) {
		cache.PrefetchAll(p.ues[i])
		p.beam.Prefetch(id.index())
	}
}

// ExpectDatagrams says which datagrams Receive will be given next. It then calls also for three links of each receiver's slot.
func (p *Proxy) ExpectDatagrams(datagrams []udp.Datagram, also func(slot, link int)) {
	p.beam.Expect(datagrams, func(i phone.Index, link int) {
		switch link {
		case 0:
			cache.PrefetchAll(&p.ues[i])
		case 1:
			cache.Prefetch(p.ues[i], ueHotBytes)
		}
		also(int(i), link)
	})
}
