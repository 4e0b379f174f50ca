package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/model/level"
	"baton/internal/protocol/peer"
)

// All edges are one AMF to their gNBs, so after an Xn handover a gNB may show its edge an AMF UE NGAP ID that another edge gave out, or
// that this one gave out before its machine restarted. That ID is all that a Path Switch Request says of its UE.
//
// Invariant: no two edges give out the same ID, however the federation grows. An ID holds the number of the edge's core, and a serial:
//
//	the core's number: 18 bits | serial: 22 bits
//
// Some gNBs keep an ID in 32 of its 40 bits, which is enough up to the 1,023rd core. The serial is kept in the records, and on disk with the
// names. A process that has only the disk goes on well beyond it. The disk may be lost or old, so the core's log has the serial too, a block ahead.
const (
	serialBits = 22
	allSerials = 1 << serialBits
	// The serial is written anew after serialsPerWrite. skippedSerials is more than an edge gives out before a write is durable.
	serialsPerWrite = 1 << 12
	skippedSerials  = 1 << 16
)

// newID returns an ID that no connection has.
func (e *Edge) newID() n2.AMFID {
	if e.lastSerial == 0 {
		e.lastSerial, e.names.changed = uint64(e.random()), true
		e.serials.guessed = e.topology.AtLevel(level.V6)
	}
	for {
		e.lastSerial++
		e.names.changed = e.names.changed || e.lastSerial%serialsPerWrite == 0
		if id := n2.AMFID(uint64(e.self.Core())<<serialBits | e.lastSerial%allSerials); e.connection(id) == nil {
			return id
		}
	}
}

// serials is how far an edge's core has logged its serial.
type serials struct {
	until   uint64 // the last of its latest block, or zero until this process has had one
	request uint64 // the number of the request that is unanswered, or zero
	askAt   mono.Time
	// guessed says that the process found no serial on disk, and needed one before its core had answered. It has begun at random.
	guessed bool
	// doubtedUntil is set if the core knew of no serial either, and has begun at random.
	doubtedUntil mono.Time

	sweptAt   uint64 // the serial at which no connection was old
	nextSweep mono.Time
}

// staleFor is how long a gNB may keep its UEs' connections without N2. SCTP's usual timers give an association up sooner.
const staleFor = 15 * time.Minute

// askSerialsEvery is how often a request is repeated.
const askSerialsEvery = 500 * time.Millisecond

// tendSerials asks for a block when a process starts, and when half of the last is used.
func (e *Edge) tendSerials() {
	s := &e.serials
	if e.lastSerial-s.sweptAt >= peer.SerialsPerBlock && e.now >= s.nextSweep {
		e.releaseOldIDs()
	}
	if e.lastSerial+peer.SerialsPerBlock/2 < s.until || e.now < s.askAt || !e.topology.AtLevel(level.V6) {
		return
	}
	if s.request == 0 {
		s.request = uint64(e.random())<<32 | uint64(e.random()) | 1
	}
	s.askAt = e.now.Add(askSerialsEvery)
	ask := &peer.AskSerials{Number: s.request, Used: e.lastSerial}
	if s.guessed {
		ask.Used = 0
	}
	e.proxy.AskSerials(e.now, ask)
}

func (e *Edge) serialsGiven(m *peer.Serials) {
	s := &e.serials
	if m.Number != s.request {
		return
	}
	if s.guessed || s.until == 0 && e.lastSerial < m.After { // a later block follows on from the last
		e.lastSerial, e.names.changed = m.After, true
	}
	if m.IsRandom() {
		s.doubtedUntil = e.now.Add(staleFor)
	}
	s.until, s.request, s.askAt, s.guessed = m.After+peer.SerialsPerBlock, 0, 0, false
}

// At most sweepLength old connections are released every sweepIDsEvery, so that their UEs come back a few at a time.
const (
	sweepLength   = 32
	sweepIDsEvery = 100 * time.Millisecond
)

// releaseOldIDs ends the connections that have outlasted half of the serials, or seven eighths if they carry a call. The serial would
// come round to them, and a process that has lost its memory could not pass them over. Their UEs' next packets open new ones.
func (e *Edge) releaseOldIDs() {
	isOld := func(c *connection) bool {
		age := (e.lastSerial - uint64(c.AMF)) % allSerials
		return age >= allSerials/2 && c.ue != nil && !c.ue.inHandover() && (!c.ue.voice.inCall || age >= allSerials/8*7)
	}
	var old []*connection
	for _, g := range e.gnbs {
		old = append(old, g.inOrder(isOld)...)
	}
	for _, c := range old[:min(len(old), sweepLength)] {
		e.release(c, n2.ReleasedByCore)
	}
	if len(old) <= sweepLength {
		e.serials.sweptAt = e.lastSerial
	}
	e.serials.nextSweep = e.now.Add(sweepIDsEvery)
}

// mayShareID reports whether a gNB may have another UE under a connection's ID, from an earlier process. NG Setup ends those.
func (e *Edge) mayShareID(c *connection) bool {
	return (c.guessedID || e.now < e.serials.doubtedUntil) && slices.ContainsFunc(e.gnbs, func(g *gnb) bool { return len(g.areas) == 0 })
}

// amfIDBits is the length of an AMF UE NGAP ID (TS 38.413 9.3.3.1).
const amfIDBits = 40

// newRequestNumber returns the number of a request that is made to another node for a connection. The answer repeats it.
func (e *Edge) newRequestNumber(c *connection) uint64 {
	return uint64(e.random())<<amfIDBits | uint64(c.AMF)
}

// requester returns the connection for which a request was made, or nil.
func (e *Edge) requester(number uint64) *connection {
	return e.connection(n2.AMFID(number % (1 << amfIDBits)))
}
