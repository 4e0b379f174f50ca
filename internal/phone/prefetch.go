package phone

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// hotBytes is the part of a phone that a packet needs.
const hotBytes = unsafe.Offsetof(phone{}.transfer) + unsafe.Offsetof(transfer{}.visit)

type prefetcher struct {
	sessions table.Batch[session.ID, *phone]
	indexes  []Index
	phones   []*phone
	timers   []timer
}

// PrefetchSenders brings into the cache what SendPacket will need for these phones. It changes nothing.
func (b *Beam) PrefetchSenders(senders []Index) {
	w := &b.prefetcher
	w.phones = w.phones[:0]
	for _, i := range senders {
		w.phones = append(w.phones, b.phones[i])
	}
	w.touch(w.phones, hotBytes)
	for _, p := range w.phones {
		memory.PrefetchAll(p.nextSent())
		memory.PrefetchAll(unsafe.SliceData(p.outlays))
		if p.flows != nil {
			p.flows.uplink.PrefetchWay()
		}
	}
	for _, p := range w.phones {
		s := p.nextSent()
		if s != nil {
			memory.PrefetchBytes(s.packet.Bytes)
			p.flows.uplink.PrefetchFlow()
		}
	}
}

// nextSent returns what the phone's next packet will probably be written over, or nil.
func (p *phone) nextSent() *sent {
	if p.flows == nil || len(p.flows.recent.ring) == 0 {
		return nil
	}
	return &p.flows.recent.ring[p.flows.recent.oldest]
}

// PrefetchReceivers does the same for Receive, and returns the phones that the
// datagrams are for, in a slice that is valid until the next call.
func (b *Beam) PrefetchReceivers(datagrams []udp.Datagram) []Index {
	w := &b.prefetcher
	w.indexes = w.indexes[:0]
	for _, d := range datagrams {
		for b.reader.Reset(d.Data); b.reader.Next(); {
			if b.reader.Kind != radio.KindClear {
				w.sessions.Want(b.reader.Session)
			}
		}
	}
	phones := w.sessions.Fetch(&b.bySession)
	w.touch(phones, hotBytes)
	for _, p := range phones {
		w.indexes = append(w.indexes, p.index)
		if p.flows != nil {
			memory.PrefetchAll(unsafe.SliceData(p.flows.sources.all))
			memory.PrefetchAll(p.flows.received)
			memory.PrefetchAll(unsafe.SliceData(p.outlays))
		}
	}
	for _, p := range phones { // for the acknowledgements that ride on voice
		if len(p.outlays) > 0 {
			memory.PrefetchAll(p.outlays[0].flow)
			memory.PrefetchAll(p.outlays[0].receipt)
		}
	}
	return w.indexes
}

func (w *prefetcher) touch(phones []*phone, size uintptr) {
	for _, p := range phones {
		memory.Prefetch(p, size)
	}
	for _, p := range phones {
		radio.PrefetchCipher(p.cipher.Packets)
		memory.PrefetchAll(p.flows)
	}
}
