package proxy

import (
	"baton/internal/base/udp"
	"baton/internal/phone"
)

// A downlink packet is billed if and only if it is sent on N3, even if the process is killed at any instruction:
//
//  1. Deliver puts it in a udp.Outbox, with the label of Delivery.
//  2. KeepBooks writes its count to the slate. So may a checkpoint before that.
//  3. Only then does the outbox send it, or any core hear of the count.
//
// The next process sends what the outbox has left, if WasCounted says that the slate has its count.

// Delivery returns the label of the packet that Deliver is being given. At any other time that is zero.
func (p *Proxy) Delivery() udp.Label {
	if p.delivering == 0 {
		return udp.Label{}
	}
	return udp.Label{uint64(p.delivering >> indexBits), p.slate.version}
}

// KeepBooks keeps the counts of all that has been given to Deliver. Call it before anything is sent, which may be from within Send of a socket.
func (p *Proxy) KeepBooks() {
	if p.slate.memory == nil {
		p.beam.TakeBooks(nil)
		return
	}
	p.beam.TakeBooks(func(i phone.Index, books []byte) { p.keepBooks(p.ues[i], books) })
}

// WasCounted returns a test of whether the process that left a slate, which may be nil, had kept the count of a packet. Use it before KeepUEsIn. A zero label passes.
func WasCounted(m Memory) func(udp.Label) bool {
	var countedUpTo map[uint64]uint64 // the slate's version, by the serial number of a UE
	return func(label udp.Label) bool {
		if label == (udp.Label{}) {
			return true
		}
		if countedUpTo == nil && m != nil { // labels come in rising order, and most processes leave none
			countedUpTo = map[uint64]uint64{}
			for _, r := range new(slate).open(m) {
				if serial := r.key >> partBits; r.version > label[1] && part(r.key&(1<<partBits-1)) != ownPart {
					countedUpTo[serial] = max(countedUpTo[serial], r.version)
				}
			}
		}
		return countedUpTo[label[0]] > label[1]
	}
}
