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
	hotBytes         = usageAt + unsafe.Offsetof(usageReporter{}.savedBy)
	usageAt          = unsafe.Offsetof(phone{}.books) + unsafe.Offsetof(books{}.usage)
	transferAt       = unsafe.Offsetof(phone{}.transfer)
	transferHotBytes = unsafe.Offsetof(transfer{}.trial) + unsafe.Offsetof(trial{}.provedAt)
	arrivedAt        = transferAt + unsafe.Offsetof(transfer{}.arrivedAt)
	// A packet that is received needs the flows up to heardBytes, and for its acknowledgement those from ackedAt to ackedEnd.
	heardBytes = unsafe.Offsetof(flows{}.standing)
	ackedAt    = unsafe.Offsetof(flows{}.sentToPhones)
	ackedEnd   = unsafe.Offsetof(flows{}.marks)
	// How many links the chains of a phone's state have: see memory.Ahead.
	SenderLinks   = 5
	receiverLinks = 4
	timerLinks    = 4
	receiverLead  = 2
)

// PrefetchSender brings into the cache one link of what SendPacket will need for a phone. It changes nothing.
func (b *Beam) PrefetchSender(i Index, link int) {
	if link == 0 {
		memory.PrefetchAll(&b.phones[i])
		return
	}
	p := b.phones[i]
	if b.relay != nil && link > 1 && p.wallet.profile.Prepaid { // its uplink changes its books
		p.prefetchBooks(link - 2)
		switch link {
		case 3:
			p.prefetchSourceList()
		case 4:
			p.prefetchSources()
		}
	}
	switch {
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

// prefetchWhole is for signalling, which would otherwise wait for one line after another.
func (p *phone) prefetchWhole() {
	memory.PrefetchAll(p)
	memory.PrefetchAll(p.flows)
	memory.PrefetchAll(p.relayed)
}

// Prefetch starts to bring a phone into the cache.
func (b *Beam) Prefetch(i Index) { memory.PrefetchAll(b.phones[i]) }

func (p *phone) prefetchFrom(offset uintptr) {
	memory.PrefetchPart(p, offset, hotBytes)
	memory.PrefetchPart(p, transferAt, transferAt+transferHotBytes)
}

func (p *phone) prefetchFlows(size uintptr) {
	radio.PrefetchCipher(p.cipher.Packets)
	memory.Prefetch(p.flows, size)
	memory.Prefetch(unsafe.SliceData(p.wallet.flowAccounts), unsafe.Offsetof(flowAccount{}.mark))
	memory.PrefetchAll(p.relayed)
}

func (t *timers) prefetch(due, link int) {
	switch p := t.due[due].phone; link {
	case 0:
		memory.PrefetchAll(p)
	case 1:
		p.prefetchFlows(unsafe.Sizeof(flows{}))
		p.prefetchBooks(1)
	case 2: // most timers are for a report, which has the counts and the sources
		p.prefetchBooks(2)
		p.prefetchSourceList()
	default:
		p.prefetchSources()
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
	if b.relay != nil {
		p.prefetchBooks(link)
	}
	switch link {
	case 0:
		p.prefetchFrom(0)
		memory.PrefetchPart(p, arrivedAt, arrivedAt+1)
		return
	case 1:
		p.prefetchFlows(heardBytes)
		if p.flows != nil {
			memory.PrefetchPart(p.flows, ackedAt, ackedEnd)
		}
		for i := 0; p.takesData && i < len(p.streams.inUse); i++ {
			p.streams.inUse[i].records.Prefetch()
		}
	case 2:
		p.prefetchSourceList()
		if len(p.wallet.flowAccounts) > 0 { // for the acknowledgements that ride on voice
			memory.PrefetchAll(p.wallet.flowAccounts[0].flow)
			memory.PrefetchAll(p.wallet.flowAccounts[0].receipt)
		}
	case 3:
		p.prefetchSources()
	}
	b.alsoFetch(p.index, link-1)
}

func (p *phone) prefetchSourceList() {
	if p.flows != nil {
		memory.PrefetchAll(unsafe.SliceData(p.flows.sources.fromGateways))
	}
}

func (p *phone) prefetchSources() {
	if p.flows != nil {
		from := p.flows.sources.fromGateways // each epoch has added one
		memory.PrefetchEach(from[max(len(from)-3, 0):], unsafe.Offsetof(source{}.TakenAt)+1)
		memory.PrefetchEach(from[max(len(from)-1, 0):], unsafe.Sizeof(source{}))
		memory.PrefetchAll(p.flows.received)
	}
}

// prefetchBooks fetches one link of what TakeBooks needs of a phone, and a packet that it receives does not.
func (p *phone) prefetchBooks(link int) {
	const countsAt = usageAt + unsafe.Offsetof(p.usage.counts)
	switch link {
	case 0:
		memory.PrefetchPart(p, countsAt, countsAt+unsafe.Sizeof(p.usage.counts))
	case 1:
		memory.PrefetchAll(unsafe.SliceData(p.usage.counts))
	case 2:
		memory.PrefetchEach(p.usage.counts, unsafe.Sizeof(count{}))
		if p.relayed != nil {
			memory.PrefetchSlice(p.relayed.unproven.rises)
		}
	}
}
