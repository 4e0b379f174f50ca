package forward

import (
	"unsafe"

	"baton/internal/memory"
	"baton/internal/radio"
	"baton/internal/session"
	"baton/internal/udp"
)

// hotBytes is the part of a bearer that a packet needs.
const hotBytes = unsafe.Offsetof(bearer{}.Held) + unsafe.Offsetof(bearer{}.Held.Context) + unsafe.Offsetof(session.Context{}.IMSI)

type prefetcher struct {
	memory.Toucher
	sessions []session.ID
	bearers  []*bearer
	routes   []*route
}

// Prefetch brings into the cache what Radio and Frame will need for a batch.
// Each pass is a tight loop, so that its misses overlap. It changes nothing.
func (p *Path) Prefetch(datagrams []udp.Datagram, frames [][]byte) {
	w := &p.prefetcher
	w.sessions, w.bearers, w.routes = w.sessions[:0], w.bearers[:0], w.routes[:0]
	for _, d := range datagrams {
		for p.reader.Reset(d.Data); p.reader.Next(); {
			if p.reader.Kind != radio.KindClear {
				w.sessions = append(w.sessions, p.reader.Session)
			}
		}
	}
	for _, b := range frames {
		var f frame
		var r *route
		switch {
		case !f.parse(b) || len(f.ip) == 0:
		case f.kind == kindPacket:
			r = p.routes.at(f.ip.Destination())
		case f.kind == kindUplink:
			r = p.routes.at(f.ip.Source())
		default:
			w.sessions = append(w.sessions, f.ID)
		}
		if r != nil {
			w.routes = append(w.routes, r)
		}
	}
	for _, r := range w.routes {
		memory.Touch(&w.Toucher, r, unsafe.Sizeof(*r))
	}
	for _, id := range w.sessions {
		if b := p.bearers[id]; b != nil {
			w.bearers = append(w.bearers, b)
		}
	}
	for _, b := range w.bearers {
		memory.Touch(&w.Toucher, b, hotBytes)
	}
	for _, b := range w.bearers {
		w.Behind(b.cipher)
	}
	clear(w.bearers)
}
