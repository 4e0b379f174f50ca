package servingpath

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// heldHotBytes is the part of a session that every packet needs.
const heldHotBytes = unsafe.Offsetof(session.Held{}.Context) + unsafe.Offsetof(session.Context{}.IMSI)

// expected is the sessions that a batch is about to use.
type expected struct {
	senders   []session.ID
	receivers []session.Address
	calls     []expectedCall

	packets, signals table.Batch[session.ID, *bearer]
	addresses        table.Batch[session.Address, *bearer]
}

// expectedCall has the key by which it was found.
type expectedCall struct {
	*call
	id      session.ID
	address session.Address
}

// Expect names a session that is about to be held, dropped or told something.
func (p *Path) Expect(id session.ID) { p.expected.signals.Want(id) }

// ExpectDownlink names an address that is about to be sent a packet.
func (p *Path) ExpectDownlink(packet *frame.Packet) {
	if e := &p.expected; packet.Class == frame.Voice {
		p.callsAt.Prefetch(packet.Destination)
		e.receivers = append(e.receivers, packet.Destination)
	} else {
		e.addresses.Want(packet.Destination)
	}
}

// ExpectRecord names the session of the record that a reader has come to.
func (p *Path) ExpectRecord(r *radio.Reader) {
	switch e := &p.expected; {
	case r.Sheddable():
		p.calls.Prefetch(r.Session)
		e.senders = append(e.senders, r.Session)
	case r.Kind != radio.KindClear:
		e.signals.Want(r.Session)
	}
}

// PrefetchCalls is the first step of Prefetch. A loop takes it for all its slices before the second, so that their waits overlap.
func (p *Path) PrefetchCalls() {
	e := &p.expected
	for _, id := range e.senders {
		e.want(expectedCall{call: p.calls.Get(id), id: id})
	}
	for _, a := range e.receivers {
		e.want(expectedCall{call: p.callsAt.Get(a), address: a})
	}
	e.senders, e.receivers = e.senders[:0], e.receivers[:0]
}

func (e *expected) want(c expectedCall) {
	memory.PrefetchAll(c.call)
	e.calls = append(e.calls, c)
}

// Prefetch brings into the cache the sessions that have been named since it was last called. It changes nothing.
func (p *Path) Prefetch() {
	e := &p.expected
	for _, c := range e.calls {
		switch {
		case c.call != nil && c.settled:
			radio.PrefetchCipher(c.cipher)
		case c.id != 0:
			e.packets.Want(c.id)
		default:
			e.addresses.Want(c.address)
		}
	}
	e.calls = e.calls[:0]
	const size = unsafe.Sizeof(bearer{})
	for _, kind := range [...]struct {
		bearers   []*bearer
		heldBytes uintptr
	}{
		{table.FetchBehind(&e.packets, &p.bearers.Table, size), heldHotBytes},
		{table.FetchBehind(&e.addresses, &p.byAddress.Table, size), heldHotBytes},
		{table.FetchBehind(&e.signals, &p.bearers.Table, size), unsafe.Sizeof(session.Held{})},
	} {
		for _, b := range kind.bearers {
			memory.Prefetch(b.Held, kind.heldBytes)
			radio.PrefetchCipher(b.cipher)
			memory.PrefetchAll(b.traffic)
		}
	}
}
