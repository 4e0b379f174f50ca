package phone

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// A frame in an interval needs a phone up to heardEnd and its flows up to tookEnd. If it is sent, it needs the phone up to sentEnd,
	// and the flows up to spokeEnd. Each begins at its first byte, which Go reads to see that a pointer is not nil.
	sentEnd  = unsafe.Offsetof(phone{}.contact) + unsafe.Offsetof(contact{}.checkedAt)
	heardEnd = unsafe.Offsetof(phone{}.books) + unsafe.Offsetof(books{}.reportWindow) + unsafe.Offsetof(reportWindow{}.waiting)
	tookEnd  = unsafe.Offsetof(flows{}.classifier) + 24
	spokeEnd = unsafe.Offsetof(flows{}.sources)
	// Any other packet needs the phone up to hotBytes too, and then from its legs to the first few fields of its transfer.
	hotBytes         = usageAt + unsafe.Offsetof(usageReporter{}.savedBy)
	usageAt          = unsafe.Offsetof(phone{}.books) + unsafe.Offsetof(books{}.usage)
	legsAt           = unsafe.Offsetof(phone{}.legs)
	transferAt       = unsafe.Offsetof(phone{}.transfer)
	transferHotBytes = unsafe.Offsetof(transfer{}.trial) + unsafe.Offsetof(trial{}.provedAt)
	arrivedAt        = transferAt + unsafe.Offsetof(transfer{}.arrivedAt)
	// If it is received, it needs the flows up to heardBytes.
	heardBytes = unsafe.Offsetof(flows{}.pace)
	// How many links the chains of a phone's state have: see memory.Ahead.
	SenderLinks   = 6
	receiverLinks = 5
	timerLinks    = 5
	alsoLinks     = 3
	receiverLead  = 3
)

// PrefetchSender brings into the cache one link of what SendPacket will need for a phone. It changes nothing.
func (b *Beam) PrefetchSender(i Index, link int) {
	if link == 0 {
		memory.PrefetchAll(&b.phones[i])
		return
	}
	switch p := b.phones[i]; {
	case link == 1:
		memory.PrefetchPart(p, 0, sentEnd)
	case !p.inInterval:
		b.prefetchAnySender(p, link-1)
	case link == 2:
		radio.PrefetchCipher(p.cipher.Packets)
		memory.PrefetchPart(p.flows, 0, spokeEnd)
	case link == 3:
		memory.PrefetchAll(p.flows.interval.flow)
		p.flows.recent.prefetchNext()
		if b.now >= p.flows.listenAt {
			memory.PrefetchAll(&p.beacons)
			memory.PrefetchAll(&p.arrivedAt)
		}
	case link == 4:
		p.flows.recent.prefetchRoom()
		if b.now >= p.flows.listenAt {
			memory.PrefetchSlice(p.beacons)
		}
	}
}

func (r *recent) prefetchNext() {
	if len(r.ring) > 0 {
		memory.PrefetchAll(&r.ring[r.oldest])
	}
}

func (r *recent) prefetchRoom() {
	if len(r.ring) > 0 {
		memory.PrefetchBytes(r.ring[r.oldest].packet.Bytes)
	}
}

func (b *Beam) prefetchAnySender(p *phone, link int) {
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
		p.prefetchRest()
	case link == 2:
		p.prefetchFlows(unsafe.Sizeof(flows{}))
	case p.flows == nil:
	case link == 3:
		p.flows.uplink.PrefetchWay()
		p.flows.recent.prefetchNext()
	default:
		p.flows.uplink.PrefetchFlow()
		p.flows.recent.prefetchRoom()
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

func (p *phone) prefetchRest() {
	memory.PrefetchPart(p, sentEnd, hotBytes)
	memory.PrefetchPart(p, legsAt, transferAt+transferHotBytes)
}

func (p *phone) prefetchFlows(size uintptr) {
	radio.PrefetchCipher(p.cipher.Packets)
	memory.Prefetch(p.flows, size)
	memory.Prefetch(unsafe.SliceData(p.wallet.flowAccounts), unsafe.Offsetof(flowAccount{}.mark))
	memory.PrefetchAll(p.relayed)
}

func (t *timers) prefetch(due, link int) {
	p := t.due[due].phone
	if link == 0 {
		memory.PrefetchAll(&p.alarms)
		return
	}
	if t.due[due].at != p.alarms.first { // an earlier entry has taken its place
		return
	}
	switch link {
	case 1:
		memory.PrefetchAll(p)
	case 2:
		p.prefetchFlows(unsafe.Sizeof(flows{}))
		p.prefetchBooks(1)
		memory.PrefetchAll(p.troubles)
		memory.PrefetchSlice(p.beacons)
	case 3: // most timers are for a report, which has the counts and the sources
		p.prefetchBooks(2)
		p.prefetchSourceList()
		if p.inInterval { // and the next interval its flow
			p.flows.uplink.PrefetchWay()
			memory.PrefetchAll(p.flows.interval.flow)
		}
	default:
		p.prefetchSources()
	}
}

// expected is the sealed records that Receive will be given next.
type expected struct {
	sessions table.Batch[session.ID, *phone]
	phones   []*phone // nil for a record of no phone's
	copies   []expectedCopy
	next     int
	also     func(i Index, link int)
}

// expectedCopy tells whether a record is likely to be dropped unread.
type expectedCopy struct {
	from   session.NodeID
	serial radio.Serial
}

// Expect says which datagrams Receive will be given next, so that it can fetch each record's phone ahead.
// That calls also for three links of the caller's own state of the phone.
func (b *Beam) Expect(datagrams []udp.Datagram, also func(i Index, link int)) {
	e := &b.expected
	e.copies, e.next = e.copies[:0], 0
	for i := range datagrams {
		memory.Ahead(i, len(datagrams), 1, 2, func(d, _ int) { memory.PrefetchBytes(datagrams[d].Data) })
		for b.reader.Reset(datagrams[i].Data); b.reader.Next(); {
			if b.reader.Kind != radio.KindClear {
				e.sessions.Want(b.reader.Session)
				e.copies = append(e.copies, expectedCopy{b.reader.Node, b.reader.Serial()})
			}
		}
	}
	e.phones, e.also = e.sessions.Find(&b.bySession), also
}

// receiver returns the phone that the next sealed record is for, or nil.
func (b *Beam) receiver(id session.ID) *phone {
	if e := &b.expected; e.next < len(e.phones) {
		memory.Ahead(e.next, len(e.phones), receiverLinks, receiverLead, b.prefetchReceiver)
		e.next++
		if p := e.phones[e.next-1]; p != nil && p.id == id && id != 0 {
			return p
		}
	}
	return b.bySession.Get(id)
}

func (b *Beam) prefetchReceiver(record, link int) {
	p, c := b.expected.phones[record], &b.expected.copies[record]
	switch {
	case p == nil:
		return
	case link == 0:
		memory.PrefetchPart(p, 0, heardEnd)
		return
	case p.expectsCopy(c.from, c.serial):
		if link == 1 {
			p.prefetchGuards()
		}
		return
	case !p.inInterval:
		b.prefetchAnyReceiver(p, link-1)
	case link == 1:
		radio.PrefetchCipher(p.cipher.Packets)
		memory.PrefetchPart(p.flows, 0, tookEnd)
		p.prefetchGuards()
	case link == 2:
		memory.Prefetch(p.flows.interval.source, unsafe.Offsetof(source{}.address))
	}
	if link <= alsoLinks {
		b.expected.also(p.index, link-1)
	}
}

func (p *phone) prefetchGuards() {
	for i := 0; p.takesData && i < len(p.streams.inUse); i++ {
		p.streams.inUse[i].records.Prefetch()
	}
}

func (b *Beam) prefetchAnyReceiver(p *phone, link int) {
	if b.relay != nil {
		p.prefetchBooks(link)
	}
	switch link {
	case 0:
		p.prefetchRest()
		memory.PrefetchPart(p, arrivedAt, arrivedAt+1)
	case 1:
		p.prefetchFlows(heardBytes)
		p.prefetchGuards()
	case 2:
		p.prefetchSourceList()
		if len(p.wallet.flowAccounts) > 0 { // for the acknowledgements that ride on voice
			memory.PrefetchAll(p.wallet.flowAccounts[0].flow)
			memory.PrefetchAll(p.wallet.flowAccounts[0].receipt)
		}
	case 3:
		p.prefetchSources()
	}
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
