package phone

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// A packet needs the fields of a phone up to hotBytes, but for the replay guards if it is sent, and then the first few of its transfer.
	hotBytes         = unsafe.Offsetof(phone{}.books) + unsafe.Offsetof(books{}.late) + unsafe.Sizeof(late{}.session)
	transferAt       = unsafe.Offsetof(phone{}.transfer)
	transferHotBytes = unsafe.Offsetof(transfer{}.trial) + unsafe.Offsetof(trial{}.provedAt)
	// heardBytes is what a packet that is received needs of the flows: two cache lines, which end after the conversations that it answers.
	heardBytes = 128
	// How many links the chains of a phone's state have: see memory.Ahead.
	SenderLinks   = 5
	receiverLinks = 4
	receiverLead  = 2
)

// PrefetchSender brings into the cache one link of what SendPacket will need for a phone. It changes nothing.
func (b *Beam) PrefetchSender(i Index, link int) {
	if link == 0 {
		memory.PrefetchAll(&b.phones[i])
		return
	}
	switch p := b.phones[i]; {
	case link == 1:
		p.prefetchFrom(unsafe.Offsetof(p.state))
	case link == 2:
		p.prefetchFlows(unsafe.Sizeof(flows{}))
	case p.flows == nil || len(p.flows.recent.ring) == 0:
	case link == 3:
		p.flows.uplink.PrefetchWay()
		memory.PrefetchAll(&p.flows.recent.ring[p.flows.recent.oldest])
	default:
		p.flows.uplink.PrefetchFlow()
		memory.PrefetchBytes(p.flows.recent.ring[p.flows.recent.oldest].packet.Bytes)
	}
}

func (p *phone) prefetchFrom(offset uintptr) {
	memory.PrefetchPart(p, offset, hotBytes)
	memory.PrefetchPart(p, transferAt, transferAt+transferHotBytes)
}

func (p *phone) prefetchFlows(size uintptr) {
	radio.PrefetchCipher(p.cipher.Packets)
	memory.Prefetch(p.flows, size)
	memory.Prefetch(unsafe.SliceData(p.outlays), unsafe.Offsetof(outlay{}.mark))
	memory.PrefetchAll(p.relayed)
}

func (t *timers) prefetch(due, link int) {
	if p := t.due[due].phone; link == 0 {
		memory.Prefetch(p, unsafe.Offsetof(phone{}.root))
	} else {
		p.prefetchFlows(unsafe.Sizeof(flows{}))
	}
}

// Expect says which datagrams Receive will be given next, so that it can fetch each record's phone ahead.
// That calls also for three links of the caller's own state of the phone.
func (b *Beam) Expect(datagrams []udp.Datagram, also func(i Index, link int)) {
	for i := range datagrams {
		memory.Ahead(i, len(datagrams), 1, 2, func(d, _ int) { memory.PrefetchBytes(datagrams[d].Data) })
		for b.reader.Reset(datagrams[i].Data); b.reader.Next(); {
			if b.reader.Kind != radio.KindClear {
				b.expected.Want(b.reader.Session)
			}
		}
	}
	b.expected.Begin(&b.bySession)
	b.alsoFetch = also
}

// receiver returns the phone that the next sealed record is for, or nil.
func (b *Beam) receiver(id session.ID) *phone {
	if p := b.expected.Next(receiverLinks, receiverLead, b.prefetchReceiver); p != nil && p.id == id && id != 0 {
		return p
	}
	return b.bySession.Get(id)
}

func (b *Beam) prefetchReceiver(p *phone, link int) {
	switch link {
	case 0:
		p.prefetchFrom(0)
		return
	case 1:
		p.prefetchFlows(heardBytes)
		for i := 0; p.takesData && i < len(p.streams.inUse); i++ {
			p.streams.inUse[i].records.Prefetch()
		}
	case 2:
		if p.flows != nil {
			from := p.flows.sources.fromGateways // each epoch has added one
			memory.PrefetchEach(from[max(len(from)-3, 0):], unsafe.Sizeof(source{}))
			memory.PrefetchAll(p.flows.received)
		}
		if len(p.outlays) > 0 { // for the acknowledgements that ride on voice
			memory.PrefetchAll(p.outlays[0].flow)
			memory.PrefetchAll(p.outlays[0].receipt)
		}
	}
	b.alsoFetch(p.index, link-1)
}

// prefetchBooks fetches what TakeBooks needs of a phone, and its packet did not.
func (b *Beam) prefetchBooks(dirty, link int) {
	switch p := b.dirty[dirty]; link {
	case 0:
		memory.PrefetchAll(&p.counts)
		if p.flows != nil {
			memory.PrefetchAll(&p.flows.sentToPhones)
		}
	case 1:
		memory.PrefetchAll(unsafe.SliceData(p.counts))
	default:
		memory.PrefetchEach(p.counts, unsafe.Sizeof(count{}))
	}
}
