package mesh

import (
	"encoding/binary"
	"time"

	"baton/internal/base/mono"
)

// Traffic is its own probe. Every sealed datagram names the route that it takes, and has
// the sender's stamp and a number on that route. The receiver reports what it has had by
// each route, and the report rides on each of its own routes. So the sender learns the
// loss, the delay and the silence of each route, in that direction alone.
const (
	answerDelay = 10 * time.Millisecond  // a report waits this long for a datagram to ride on
	reportEvery = 4 * time.Millisecond   // and rides on a route no more often, unless it is asked for; on a cramped one, only then
	reportFor   = 100 * time.Millisecond // news of an arrival is repeated for this long
	// maxRoundTrip is the age beyond which an answer proves nothing.
	maxRoundTrip = 3 * time.Second

	entrySize = 11
	// spilledBit is set in an entry's route by a node that has just found a link overfull, on the way to anybody.
	spilledBit = 0x80
	// floodedBit is set likewise by one whose link is flooded: see overflow.go.
	floodedBit = 0x40
	// The bits from marksShift say which marks have lately arrived by the route.
	marksShift = 2
)

// entry is one route's part of a report.
type entry struct {
	route            int
	marks            byte
	spilled, flooded bool
	stamp            stamp         // of the latest datagram to arrive
	held             time.Duration // from its arrival to the report
	number, count    uint16        // its number, and how many have arrived in all
	heldHere         time.Duration // from its stamp until it left, which is on no link. It is not sent.
}

// oneWay returns a sample for a delayMeter, given the stamp of the report.
func (e entry) oneWay(reported stamp) stamp { return reported.add(-e.held-e.heldHere) - e.stamp }

func readEntry(b []byte) entry {
	return entry{
		route:   int(b[0]) % maxRoutes,
		marks:   b[0] >> marksShift,
		spilled: b[0]&spilledBit != 0,
		flooded: b[0]&floodedBit != 0,
		stamp:   stamp(binary.BigEndian.Uint32(b[1:])),
		held:    time.Duration(binary.BigEndian.Uint16(b[5:])) * heldUnit,
		number:  binary.BigEndian.Uint16(b[7:]),
		count:   binary.BigEndian.Uint16(b[9:]),
	}
}

// arrivals is what has come by each of a peer's routes.
type arrivals [maxRoutes]struct {
	heard             bool
	stamp             stamp
	number, count     uint16
	arrivedAt, readAt mono.Time
	markAt            [marks]mono.Time // when each was last read
	overtakers        queue[head]      // that are not noted yet: see priority.go
}

// note takes a datagram that reached the machine at arrivedAt. How long it then waited is not the route's doing.
func (a *arrivals) note(now, arrivedAt mono.Time, route int, s stamp, number uint16) {
	r := &a[route]
	r.count++
	ahead := s.sub(r.stamp)
	if !r.heard || ahead > 0 || ahead == 0 && int16(number-r.number) > 0 || now.Sub(r.readAt) > maxRoundTrip {
		r.heard, r.stamp, r.number, r.arrivedAt, r.readAt = true, s, number, arrivedAt, now
	}
}

// appendReport appends an entry for each route with news.
func (a *arrivals) appendReport(b []byte, now mono.Time, flags byte) []byte {
	for i := range a {
		r := &a[i]
		held := now.Sub(r.arrivedAt)
		if r.heard && now.Sub(r.readAt) < reportFor && held < maxRoundTrip {
			head := byte(i) | flags
			for mark, at := range r.markAt {
				if within(now, at, silentAfter) {
					head |= 1 << (marksShift + mark)
				}
			}
			b = binary.BigEndian.AppendUint32(append(b, head), uint32(r.stamp))
			b = binary.BigEndian.AppendUint16(b, uint16(held/heldUnit))
			b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, r.number), r.count)
		}
	}
	return b
}

// troubles returns the bits that this node's reports have now.
func (m *Mesh) troubles(now mono.Time) (flags byte) {
	if within(now, m.spilledAt, reportFor) {
		flags |= spilledBit
	}
	if within(now, m.floodedAt, floodNews) {
		flags |= floodedBit
	}
	return flags
}
