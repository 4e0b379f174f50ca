package phone

import (
	"unsafe"

	"baton/internal/memory"
	"baton/internal/radio"
	"baton/internal/session"
	"baton/internal/udp"
)

// hotBytes is the part of a phone that a packet needs.
const hotBytes = unsafe.Offsetof(phone{}.transfer)

type prefetcher struct {
	memory.Toucher
	sessions []session.ID
	indexes  []Index
	phones   []*phone
}

// PrefetchSenders brings into the cache what SendPacket will need for these phones. It changes nothing.
func (b *Beam) PrefetchSenders(senders []Index) {
	w := &b.prefetcher
	w.phones = w.phones[:0]
	for _, i := range senders {
		w.phones = append(w.phones, b.phones[i])
	}
	w.touchPhones()
	for _, p := range w.phones {
		if r := &p.recent; len(r.ring) > 0 {
			memory.Touch(&w.Toucher, &r.ring[r.oldest], unsafe.Sizeof(sent{}))
		}
	}
}

// PrefetchReceivers does the same for Receive, and returns the phones that the
// datagrams are for, in a slice that is valid until the next call.
func (b *Beam) PrefetchReceivers(datagrams []udp.Datagram) []Index {
	w := &b.prefetcher
	w.sessions, w.indexes, w.phones = w.sessions[:0], w.indexes[:0], w.phones[:0]
	for _, d := range datagrams {
		for b.reader.Reset(d.Data); b.reader.Next(); {
			if b.reader.Kind != radio.KindClear {
				w.sessions = append(w.sessions, b.reader.Session)
			}
		}
	}
	for _, id := range w.sessions {
		if p := b.bySession[id]; p != nil {
			w.phones = append(w.phones, p)
		}
	}
	w.touchPhones()
	for _, p := range w.phones {
		w.indexes = append(w.indexes, p.index)
	}
	return w.indexes
}

func (w *prefetcher) touchPhones() {
	for _, p := range w.phones {
		memory.Touch(&w.Toucher, p, hotBytes)
	}
	for _, p := range w.phones {
		w.Behind(p.cipher)
	}
}
