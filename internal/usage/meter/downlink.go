package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// MaxUnacknowledged is how much downlink a replica sends before it waits for a phone that has acknowledged none.
	MaxUnacknowledged = 256 << 10
	// A fast stream needs more in flight, so that grows by one part in trustDivisor of what is acknowledged, up to maxTrust.
	trustDivisor = 16
	maxTrust     = 8 << 20

	// A phone whose report is overdue, or which has half of its limit unacknowledged, is asked every askEvery. When it has not
	// answered maxAsks it is sent no packets, so that it takes less than a second's worth that nobody else knows of.
	reportDue = 650 * time.Millisecond
	askEvery  = 100 * time.Millisecond
	maxAsks   = 3
)

// byClass is bytes of each class.
type byClass [frame.Classes]uint64

func (b *byClass) total() uint64 { return b[frame.Voice] + b[frame.Data] }

// downlink is what this replica has sent the phone, and how much of that the phone has acknowledged.
//
// The phone acknowledges records by their counter, and one that acknowledges nothing is soon sent nothing.
type downlink struct {
	sent, acknowledged byClass
	earlier            byClass // of sent, those under earlier accounts
	earlierBalances    uint64  // of those, the ones under earlier credit versions
	markSent           byClass // as of the record markCounter
	received           uint64  // by the phone's word, through any replica
	markCounter        uint32
	gaps               uint16    // acknowledged records that the phone may yet take
	largest            uint16    // of the packets sent
	asks               uint8     // since the report fell due
	overdue            bool      // see LookForReport
	unreportedAt       mono.Time // when the first packet since the last report was sent, or zero
	askedAt            mono.Time
}

func (d *downlink) send(now mono.Time, p *frame.Packet) {
	d.sent[p.Class] += uint64(p.Size)
	d.largest = max(d.largest, uint16(p.Size))
	if d.unreportedAt == 0 {
		d.unreportedAt = now
	}
}

// stopped reports whether the phone must report before it is sent more.
func (d *downlink) stopped() bool { return d.asks > maxAsks || d.unacknowledged() >= d.limit() }

// AwaitsReport reports whether a packet must wait for the report that has been asked for. In a sparse flow few asks are made,
// so by their number alone the phone would take more than a second's worth that nobody else knows of.
func (m *Meter) AwaitsReport(now mono.Time) bool {
	d := &m.downlink
	return d.unreportedAt != 0 && now.Sub(d.unreportedAt) >= reportDue+maxAsks*askEvery && !d.stopped()
}

// ask reports whether to ask for a report now.
func (d *downlink) ask(now mono.Time) bool {
	due := d.unreportedAt != 0 && now.Sub(d.unreportedAt) >= reportDue
	if !due && d.unacknowledged() < d.limit()/2 || d.askedAt != 0 && now.Sub(d.askedAt) < askEvery {
		return false
	}
	d.askedAt = now
	if due {
		d.asks = min(d.asks+1, maxAsks+1)
	}
	return true
}

func (d *downlink) unacknowledged() uint64 { return d.sent.total() - d.acknowledged.total() }

// unreported returns the most that the phone may take, under the present credit version, beyond what its reports count.
func (d *downlink) unreported() uint64 {
	return min(d.unacknowledged()+uint64(d.gaps)*uint64(d.largest), d.sent.total()-d.earlierBalances)
}

// noteGaps takes a report's gaps. Only the latest report can close one, and only if it acknowledges: the phone has then counted all that it has heard.
func (d *downlink) noteGaps(r *radio.Report, latest bool) {
	if latest && r.Acknowledged > 0 {
		d.gaps = 0
	}
	d.gaps = max(d.gaps, r.Gaps)
}

// limit returns how much may be unacknowledged.
func (d *downlink) limit() uint64 {
	return MaxUnacknowledged + min(max(d.acknowledged.total(), d.received)/trustDivisor, maxTrust)
}

// Trust takes a phone's word of what it has received elsewhere, so that a fast stream keeps its pace at a new replica.
// It gains a liar nothing that false acknowledgements would not.
func (m *Meter) Trust(received uint64) { m.downlink.received = received }

// beginBalance follows a new credit version.
func (d *downlink) beginBalance() { d.earlierBalances = d.sent.total() }

// restart begins a new account.
func (d *downlink) restart() { d.earlier = d.sent }

// sentUnderAccount returns what has been sent of a class under the present account.
func (d *downlink) sentUnderAccount(class frame.Class) uint64 {
	return d.sent[class] - d.earlier[class]
}

// acknowledge takes the phone's word that it has heard up to a record. latest is the last record sent.
// Only one earlier record's bytes are remembered, so an acknowledgement may take the next to count in full.
func (d *downlink) acknowledge(heard, latest uint32) {
	d.unreportedAt, d.asks, d.overdue = 0, 0, false
	if heard >= latest {
		d.markSent = d.sent
	} else if heard < d.markCounter {
		return
	}
	d.acknowledged = d.markSent
	d.markSent, d.markCounter = d.sent, latest
}
