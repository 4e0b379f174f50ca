package pair

import (
	"encoding/binary"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/level"
)

// clockSpan is how long a reading of the other's clock is used. Two oscillators part by under a tenth of a millisecond in it.
const clockSpan = time.Second

// mirror is the state of a member that is sent a stream.
type mirror struct {
	stream   uint64
	received uint64
	missing  bool
	left     uint64 // the last turn whose packets are known to have gone
	spurns   bool   // it takes the active member for silent, and so gives it no fresh answer
	pending  []byte // the part of an item that has come
	decoder  decoder
	doubts   []uint64 // the turns that have a record of their deliveries
	trimmed  progress // how much of the first of those has gone

	// missedAt is since when the active member has said that it misses its core, or zero. provenAt is when that answered this one, or zero.
	missedAt, provenAt mono.Time

	begun bool
	clock records.Clock // the active member's
	// lead is how far that member's clock is ahead of this one, by the quickest datagram since leadFrom.
	lead     mono.Time
	leadFrom mono.Time
}

func (m *Member) hearAsMirror(p *status, data []byte, arrivedAt mono.Time) {
	if id := m.seat.terms.id; id != 0 {
		switch m.mirror.spurns = p.role == Active && p.pairing == id && m.isStranded(p); {
		case m.mirror.spurns:
		case p.role == Alone:
			m.leavePairing()
		case p.pairing == id && p.wantsOut:
			m.release()
		case p.pairing == id && p.yields, p.role < Resuming:
			m.claim()
		case p.pairing == id:
			m.silent = 0
		}
	} else if m.seat.sawAlone && p.wantsOut && p.pairing != m.seat.released { // it has missed that pairing
		m.seat.released = p.pairing
		m.leavePairing()
	}
	if p.role == Alone && !m.seat.sawAlone && m.topology.AtLevel(level.V7) {
		m.seat.sawAlone = true
		m.seat.save()
	}
	r := &m.mirror
	if !p.role.Serves() || p.stream == 0 || p.format != records.Format {
		return
	}
	if p.stream != r.stream {
		*r = mirror{stream: p.stream}
	}
	if len(data) > 0 || p.position > r.received || p.left == r.left && p.leaving.turn == 0 { // word of what has left needs no answer
		m.link.hurry()
	}
	r.left = p.left
	if lead := p.at - arrivedAt; r.leadFrom == 0 || lead > r.lead || m.now.Sub(r.leadFrom) > clockSpan {
		r.lead, r.leadFrom = lead, m.now
	}
	if r.missing = p.position > r.received; !r.missing && p.position+uint64(len(data)) > r.received {
		data = data[r.received-p.position:]
		r.pending, r.received = append(r.pending, data...), r.received+uint64(len(data))
	}
	m.applyItems(p)
	if r.begun && m.over == "" {
		m.store.SetClock(r.clock + records.Clock(r.lead))
		m.settleDoubts(p.left)
		m.trimDoubt(p.leaving)
	}
}

// isStranded reports whether the active member does not hear this one, or has lost a core that this one has.
func (m *Member) isStranded(p *status) bool {
	unheard, coreless := m.now.Sub(p.echo), m.aloneHearsCore(p)
	return unheard > MirrorPatience || p.claims && unheard > 2*beatEvery || coreless
}

func (m *Member) applyItems(p *status) {
	r := &m.mirror
	rest := r.pending
	for len(rest) >= itemHeader {
		end := itemHeader + int(binary.BigEndian.Uint32(rest[1:]))
		if end > len(rest) {
			break
		}
		if !m.apply(p, rest[0], rest[itemHeader:end]) {
			m.over = "the other member has sent what it cannot read"
			return
		}
		rest = rest[end:]
	}
	if len(rest) < len(r.pending) {
		r.pending = r.pending[:copy(r.pending, rest)]
	}
}

// apply reports whether an item is well formed. If not, it may leave a turn uncommitted.
func (m *Member) apply(p *status, kind byte, item []byte) bool {
	r, c := &m.mirror, wire.Reader(item)
	switch {
	case kind == beginItem:
		m.leavePairing()
		m.store.Clear()
		clock, n := binary.Varint(item)
		r.begun, r.clock = true, records.Clock(clock)
		return n > 0
	case kind == turnItem && r.begun:
		var turn uint64
		var deliveries []byte
		wire.Int(&c, &turn)
		c.Bytes(&deliveries)
		if r.decoder.apply(m.store, &c); c.Err() != nil || turn+1 == 0 {
			return false
		}
		if len(deliveries) > 0 {
			m.store.Put(records.Deliveries, turn, deliveries)
			r.doubts = append(r.doubts, turn)
		}
		m.store.Commit()
		return true
	case kind == pairingItem && r.begun:
		var t terms
		if wire.Decode(item, &t) != nil {
			return false
		}
		if t.id == p.pairing && t.id != m.seat.released { // or else it is over already
			m.store.SetClock(r.clock + records.Clock(r.lead))
			m.seat.terms, m.seat.tenure, m.claims, m.silent = t, p.tenure, false, 0
			m.seat.save()
		}
		return true
	}
	return false
}

// settleDoubts follows word that the packets of some turns have gone.
func (m *Member) settleDoubts(left uint64) {
	r := &m.mirror
	if len(r.doubts) == 0 || r.doubts[0] > left {
		return
	}
	for ; len(r.doubts) > 0 && r.doubts[0] <= left; r.doubts = r.doubts[1:] {
		m.store.Delete(records.Deliveries, r.doubts[0])
		m.store.Delete(records.Delivered, r.doubts[0])
	}
	m.store.Commit()
}

// trimDoubt follows word that some of a turn's packets have gone. A late turn has a long list and hundreds of pieces, so the list stays.
func (m *Member) trimDoubt(gone progress) {
	r := &m.mirror
	if len(r.doubts) == 0 || r.doubts[0] != gone.turn {
		return
	}
	if r.trimmed.turn != gone.turn {
		r.trimmed = progress{turn: gone.turn}
	}
	if list := m.store.Get(records.Deliveries, gone.turn); gone.bytes > r.trimmed.bytes && gone.bytes < uint64(len(list)) {
		m.store.Put(records.Delivered, gone.turn, binary.AppendUvarint(nil, gone.bytes))
		m.store.Commit()
		r.trimmed = gone
	}
}

// release gives up a pairing for good, so that the active member needs no witness to leave it.
func (m *Member) release() {
	m.seat.released = m.seat.terms.id
	m.leavePairing()
}
