package servingpath

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/dataplane/admission"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// A call's state is used once in 20 ms, and has left the nearest caches by then. These are the parts that a packet needs.
const (
	heldBytes     = unsafe.Offsetof(session.Held{}.Context) + unsafe.Offsetof(session.Context{}.IMSI)
	callBytes     = unsafe.Offsetof(call{}.place) + admission.CarryBytes
	uplinkBytes   = unsafe.Offsetof(traffic{}.meter) + meter.UplinkBytes
	downlinkBytes = unsafe.Offsetof(traffic{}.partner)
)

// ahead is how many packets take about as long as two waits for main memory.
const ahead = 4

// fetchBearers keeps a batch's bearers, which may be nil, ahead of the fetches of what they point to.
// If they were all asked for at once, the processor would drop most of the requests.
func fetchBearers(bearers []*bearer, i int) {
	from, to := min(i+3*ahead, len(bearers)), min(i+3*ahead+1, len(bearers))
	if i == 0 {
		from = 0
	}
	memory.PrefetchEach(bearers[from:to], unsafe.Sizeof(bearer{}))
}

// coming returns the places in a batch whose state is to be fetched before one is used, so that the wait passes in work.
func coming(i, count int) (from, to int) {
	if i == 0 {
		return 0, min(ahead+1, count)
	}
	return i + ahead, min(i+ahead+1, count)
}

// fetchForPacket starts fetching what a bearer, which may be nil, points to.
func (b *bearer) fetchForPacket(trafficBytes uintptr) {
	if b != nil {
		memory.Prefetch(b.Held, heldBytes)
		radio.PrefetchCipher(b.cipher)
		memory.Prefetch(b.traffic, trafficBytes)
		memory.Prefetch(b.call, callBytes)
	}
}

// fetchForUplink starts fetching what only some records need: the ticket just after a handover, and the replay window of a phone with data.
func (p *Path) fetchForUplink(b *bearer) {
	if b == nil {
		return
	}
	b.records.Prefetch()
	if p.within(ticketFor, b.wokeAt) {
		memory.PrefetchPart(b.Held, unsafe.Offsetof(b.Held.Ticket), unsafe.Offsetof(b.Held.Digest))
	}
}

func (b *bearer) fetchForSignal() {
	if b != nil {
		memory.PrefetchAll(b.Held)
		memory.PrefetchAll(b.traffic)
	}
}

// fetchForFrame precedes the use of one of a batch of frames.
func fetchForFrame(bearers []*bearer, i int) {
	fetchBearers(bearers, i)
	for j, end := coming(i, len(bearers)); j < end; j++ {
		bearers[j].fetchForPacket(downlinkBytes)
	}
}

// fetchForRecord precedes the use of one of a batch of records. A packet that is switched on board needs its receiver too, which is two steps further.
func (p *Path) fetchForRecord(batch []Record, bearers []*bearer, i int) {
	fetchBearers(bearers, i)
	for j, end := coming(i, len(bearers)); j < end; j++ {
		if batch[j].Kind == radio.KindSignal {
			bearers[j].fetchForSignal()
		} else {
			bearers[j].fetchForPacket(uplinkBytes)
			p.fetchForUplink(bearers[j])
		}
	}
	if j := i + ahead/2; j < len(bearers) && batch[j].Kind == radio.KindSignal && bearers[j] != nil && bearers[j].traffic != nil {
		bearers[j].traffic.meter.PrefetchCounts()
	}
	if next := bearers[min(i+1, len(bearers)-1)]; next.receiver() != nil {
		memory.PrefetchAll(&next.traffic.partner)
		memory.PrefetchAll(next.receiver())
		p.byAddress.Prefetch(next.traffic.far)
	}
	if to := bearers[i].receiver(); to != nil {
		to.fetchForPacket(downlinkBytes)
	}
}

func (b *bearer) receiver() *bearer {
	if b == nil || b.traffic == nil {
		return nil
	}
	return b.traffic.receiver
}

// fetchForTimer precedes the first timer of a queue. Timers fall due by the thousand.
func fetchForTimer(q queue) {
	if len(q) > 4*ahead {
		memory.PrefetchAll(q[4*ahead].b)
		memory.Prefetch(q[2*ahead].b.Held, heldBytes)
		memory.Prefetch(q[2*ahead].b.traffic, uplinkBytes)
	}
}

// Expect names a session that is about to be held, dropped or told something.
func (p *Path) Expect(id session.ID) { p.byID.Want(id) }

// Prefetch brings into the cache the sessions that have been named since it was last called. It changes nothing.
func (p *Path) Prefetch() {
	bearers := p.byID.Find(&p.bearers)
	for i, b := range bearers {
		fetchBearers(bearers, i)
		b.fetchForSignal()
	}
}
