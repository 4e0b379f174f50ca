package crowd

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/replay"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/ran"
)

// When a move's window has closed, the far end sends each of its standard UEs a packet, unless the UE has had one since.
// That pages an idle one, and so shows from outside whether its move has worked.
const (
	probeBytes = 100
	// A crowd would take history.ProbedWithin to probe all its UEs, but a small one leaves only mostBetweenProbes.
	mostBetweenProbes = 2 * time.Millisecond
	// A probe is repeated every probeEvery, until probeOvertime after the end of run_for.
	probeEvery, probeOvertime = 3 * time.Second, 8 * time.Second
)

// standard is what a crowd of standard UEs has beside what any has. It is the crowd's Beam.
type standard struct {
	*ran.RAN
	takenFrames []takenFrames // by stream
	takenData   []uint64      // a bit for each number
	strays      map[note]stray
	proofs      []proof // by phone
	unproven    int     // how many of those are probed
	probes      []int32 // the phones that wait for their first
	probeAt     mono.Time
	repeats     []repeat
}

// takenFrames is the turns of a stream whose packets a gNB has taken.
type takenFrames struct {
	highest uint64
	seen    [seenFrames / 64]uint64
}

// proof is whether the next packet that reaches a UE is recorded, as history.Served.
type proof uint8

const (
	proven proof = iota
	awaited
	probed
)

type repeat struct {
	at    mono.Time
	phone int32
}

// A standard UE submits no usage, and its packets come by Hear.

func (*standard) Submit(mono.Time, phone.Index, session.UsageKind, uint32) (session.RecordID, bool) {
	return 0, false
}
func (*standard) Receive(mono.Time, []byte)                     {}
func (*standard) Expect([]udp.Datagram, func(phone.Index, int)) {}

// Taken implements ran.Observer. A standard UE's downlink is delivered when a gNB first takes it.
func (c *Crowd) Taken(now mono.Time, ip []byte, stamp func(phone.Index) (phone.Stamp, session.Epoch)) {
	var pkt packet
	if !c.readDownlink(&pkt, ip) {
		return
	}
	if c.deliverStray(now, &pkt) { // the edges have brought it here from the gNB that its UE has left
		return
	}
	from, carried := stamp(phone.Index(pkt.to))
	first := c.standard.isFirst(&pkt)
	c.creditSender(now, carriage{carried, 0}, &pkt, first)
	if first {
		c.carry(now, history.Down, pkt.to, &c.handsets[pkt.to].down, from, &pkt)
	}
}

// readDownlink reports whether a packet is for one of the crowd's UEs. What is wrong with any other is recorded when a UE gets it.
func (c *Crowd) readDownlink(pkt *packet, ip []byte) bool {
	return pkt.read(ip) && pkt.crowd == uint32(c.index) && uint32(pkt.to) < uint32(len(c.handsets)) && c.couldHaveSent(pkt)
}

// stray is when a gNB took a packet whose UE had left, and under which stamp.
type stray struct {
	at   mono.Time
	from phone.Stamp
}

// Stray implements ran.Observer. Unless it has been Taken, such a packet is delivered only if it reaches the target's ordinary tunnel, or its UE.
func (c *Crowd) Stray(now mono.Time, ip []byte, stamp func(phone.Index) (phone.Stamp, session.Epoch)) {
	var pkt packet
	if c.readDownlink(&pkt, ip) {
		from, carried := stamp(phone.Index(pkt.to))
		c.creditSender(now, carriage{carried, 0}, &pkt, false)
		c.standard.strays[pkt.note] = stray{now, from}
	}
}

// deliverStray delivers a packet that has reached either, and reports whether it was a stray.
func (c *Crowd) deliverStray(now mono.Time, pkt *packet) bool {
	taken, isStray := c.standard.strays[pkt.note]
	if !isStray {
		return false
	}
	delete(c.standard.strays, pkt.note)
	if c.standard.isFirst(pkt) {
		c.deliverUplink(now, pkt)
		c.carry(taken.at, history.Down, pkt.to, &c.handsets[pkt.to].down, taken.from, pkt)
	}
	return true
}

// AssociationLost implements ran.Observer.
func (c *Crowd) AssociationLost(now mono.Time) {
	if c.start <= now && now < c.end {
		c.totals.AssociationsLost++
	}
}

// isFirst reports whether no gNB has taken a copy of a packet before.
func (s *standard) isFirst(pkt *packet) bool {
	if pkt.voice {
		frames, turn := &s.takenFrames[pkt.stream], uint64(time.Duration(pkt.due)/history.FrameSpacing)
		seen := replay.Ring(frames.seen[:])
		if seen.Has(frames.highest, turn) {
			return false
		}
		seen.Take(frames.highest, turn)
		frames.highest = max(frames.highest, turn)
		return true
	}
	for len(s.takenData) <= int(pkt.seq/64) {
		s.takenData = append(s.takenData, 0)
	}
	word, bit := &s.takenData[pkt.seq/64], uint64(1)<<(pkt.seq%64)
	first := *word&bit == 0
	*word |= bit
	return first
}

// reachUE takes a sound packet that has crossed the air. from is the stamp of the last that its gNB took.
func (c *Crowd) reachUE(now mono.Time, from phone.Stamp, pkt *packet) {
	c.countCopy(now, pkt)
	c.deliverStray(now, pkt)
	if s := c.standard; s.proofs[pkt.to] != proven && from.Epoch >= c.handsets[pkt.to].epoch {
		s.await(pkt.to, proven)
		c.log.Add(history.Event{Kind: history.Served, At: now, Phone: pkt.to, Core: from.Node.Core(), Epoch: from.Epoch, Address: pkt.destination})
	}
}

func (s *standard) await(p int32, next proof) {
	if s.proofs[p] == probed {
		s.unproven--
	}
	if next == probed {
		s.unproven++
	}
	s.proofs[p] = next
}

// HandedOver implements ran.Observer.
func (c *Crowd) HandedOver(now mono.Time, p phone.Index, at session.CoreID) {
	c.log.Add(history.Event{Kind: history.HandedOver, At: now, Phone: int32(p), Core: at})
	c.standard.proofs[p] = max(c.standard.proofs[p], awaited)
}

// Paged implements ran.Observer.
func (c *Crowd) Paged(now mono.Time, p phone.Index, at session.CoreID) {
	c.log.Add(history.Event{Kind: history.Paged, At: now, Phone: int32(p), Core: at})
}

// Fault implements ran.Observer.
func (c *Crowd) Fault(err error) {
	c.totals.EdgeFaults++
	if c.totals.FirstEdgeFault == "" {
		c.totals.FirstEdgeFault = err.Error()
	}
}

// signalEvery is the least time between two looks at the air.
const signalEvery = 250 * time.Microsecond

// signalUntil passes the UEs' signalling on as it reaches their gNBs, until the next turn. Their packets wait for that.
// It reports whether there was any.
func (c *Crowd) signalUntil(turn mono.Time) (signalled bool) {
	for ; ; signalled = true {
		at := max(c.standard.NextToEdge(), c.clock().Add(signalEvery))
		if at > turn.Add(-signalEvery) {
			return signalled
		}
		c.listen(c.socket.Read(at, at))
		c.standard.Advance(c.clock())
	}
}

// windowClosed has a UE probed.
func (s *standard) windowClosed(p int32) {
	if s.proofs[p] != probed {
		s.await(p, probed)
		s.probes = append(s.probes, p)
	}
}

// probe sends the probes that are due, and returns when the next is.
func (c *Crowd) probe(now mono.Time) (next mono.Time) {
	s := c.standard
	if s == nil {
		return mono.Never
	}
	s.probeAt = max(s.probeAt, now.Add(-history.FrameSpacing))
	for ; len(s.probes) > 0 && s.probeAt <= now; s.probes = s.probes[1:] {
		if c.sendProbe(now, s.probes[0]) {
			s.probeAt = s.probeAt.Add(min(history.ProbedWithin/time.Duration(len(c.handsets)), mostBetweenProbes))
		}
	}
	for ; len(s.repeats) > 0 && s.repeats[0].at <= now; s.repeats = s.repeats[1:] {
		c.sendProbe(now, s.repeats[0].phone)
	}
	next = mono.Never
	if len(s.probes) > 0 {
		next = s.probeAt
	}
	if len(s.repeats) > 0 {
		next = min(next, s.repeats[0].at)
	}
	return next
}

// sendProbe reports whether the UE still needed one.
func (c *Crowd) sendProbe(now mono.Time, p int32) bool {
	s, h := c.standard, &c.handsets[p]
	if s.proofs[p] != probed {
		return false
	}
	if !h.active() || h.stopped || h.address == 0 || now.Sub(c.end) > probeOvertime {
		s.await(p, awaited)
		return false
	}
	if h.waitingSince == 0 {
		h.waitingSince = now
	}
	c.sendDatum(now, &packet{note: note{from: history.Nobody, to: p, due: now}, size: probeBytes})
	s.repeats = append(s.repeats, repeat{now.Add(probeEvery), p})
	return true
}
