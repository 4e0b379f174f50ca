package servingpath

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// The parts of a session and its traffic that every packet needs.
const (
	heldHotBytes    = unsafe.Offsetof(session.Held{}.Context) + unsafe.Offsetof(session.Context{}.IMSI)
	trafficHotBytes = unsafe.Offsetof(traffic{}.transit)
)

// expected is the sessions that a batch is about to use.
type expected struct {
	packets, signals table.Batch[session.ID, *bearer]
	addresses        table.Batch[session.Address, *bearer]
}

// Expect names a session that is about to be held, dropped or told something.
func (p *Path) Expect(id session.ID) { p.expected.signals.Want(id) }

// ExpectDownlink names an address that is about to be sent a packet.
func (p *Path) ExpectDownlink(a session.Address) { p.expected.addresses.Want(a) }

// ExpectRecord names the session of the record that a reader has come to.
func (p *Path) ExpectRecord(r *radio.Reader) {
	switch r.Kind {
	case radio.KindClear:
	case radio.KindSignal:
		p.expected.signals.Want(r.Session)
	default:
		p.expected.packets.Want(r.Session)
	}
}

// Prefetch brings into the cache the sessions that have been named since it was last called. It changes nothing.
func (p *Path) Prefetch() {
	e := &p.expected
	const size = unsafe.Sizeof(bearer{})
	for _, kind := range [...]struct {
		bearers   []*bearer
		heldBytes uintptr
	}{
		{table.FetchBehind(&e.packets, &p.bearers, size), heldHotBytes},
		{table.FetchBehind(&e.addresses, &p.byAddress, size), heldHotBytes},
		{table.FetchBehind(&e.signals, &p.bearers, size), unsafe.Sizeof(session.Held{})},
	} {
		for _, b := range kind.bearers {
			memory.Prefetch(b.Held, kind.heldBytes)
			memory.PrefetchBehind(b.cipher)
			memory.Prefetch(b.traffic, trafficHotBytes)
		}
	}
}
