package forward

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// hotBytes is the part of a bearer that a packet needs.
const hotBytes = unsafe.Offsetof(bearer{}.Held) + unsafe.Offsetof(bearer{}.Held.Context) + unsafe.Offsetof(session.Context{}.IMSI)

// prefetcher brings state into the cache ahead of use. Each of its passes is a
// tight loop, so that the misses overlap. It changes nothing.
type prefetcher struct {
	memory.Toucher
	packets, wholes table.Batch[session.ID, *bearer]
	addresses       table.Batch[session.ID, session.Address]
	routes          []*route
}

// Prefetch readies what Radio and Frame will need for a batch.
func (p *Path) Prefetch(datagrams []udp.Datagram, frames [][]byte) {
	w := &p.prefetcher
	for _, d := range datagrams {
		for p.reader.Reset(d.Data); p.reader.Next(); {
			switch p.reader.Kind {
			case radio.KindClear:
			case radio.KindSignal:
				w.wholes.Want(p.reader.Session)
			default:
				w.packets.Want(p.reader.Session)
			}
		}
	}
	for _, b := range frames {
		var f frame
		switch {
		case !f.parse(b):
		case len(f.ip) == 0:
			w.addresses.Want(f.ID)
		case f.kind == kindPacket:
			p.ExpectRoute(f.ip.Destination())
		case f.kind == kindUplink:
			p.ExpectRoute(f.ip.Source())
		default:
			w.packets.Want(f.ID)
		}
	}
	for _, a := range w.addresses.Fetch(&p.routes.addresses) {
		p.ExpectRoute(a)
	}
	w.touchCiphers(table.FetchBehind(&w.packets, &p.bearers, hotBytes))
	p.PrefetchExpected()
}

// Expect names a session that is about to be held, dropped or told something.
func (p *Path) Expect(id session.ID) { p.prefetcher.wholes.Want(id) }

// ExpectRoute names an address whose route is about to be used.
func (p *Path) ExpectRoute(a session.Address) {
	if r := p.routes.at(a); r != nil {
		p.prefetcher.routes = append(p.prefetcher.routes, r)
	}
}

// PrefetchExpected readies what has been named since it was last called.
func (p *Path) PrefetchExpected() {
	w := &p.prefetcher
	for _, r := range w.routes {
		memory.Touch(&w.Toucher, r, unsafe.Sizeof(*r))
	}
	w.routes = w.routes[:0]
	w.touchCiphers(table.FetchBehind(&w.wholes, &p.bearers, unsafe.Sizeof(bearer{})))
}

func (w *prefetcher) touchCiphers(bearers []*bearer) {
	for _, b := range bearers {
		radio.PrefetchCipher(&w.Toucher, b.cipher)
	}
}
