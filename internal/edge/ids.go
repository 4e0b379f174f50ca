package edge

import (
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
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

// newID returns an ID that no connection has, and whether its serial is a guess.
func (e *Edge) newID() (_ n2.AMFID, guessed bool) {
	s := e.serials
	s.Lock()
	defer s.Unlock()
	if s.last == 0 {
		s.last, s.guessed = uint64(e.random()), true
	}
	for {
		s.last++
		if id := n2.AMFID(uint64(e.self.Core())<<serialBits | s.last%allSerials); s.inUse.Get(id) == 0 {
			return id, s.guessed
		}
	}
}

// serials is an edge's IDs, and how far its core has logged their serial. Its lanes hold the lock, and its front need not.
type serials struct {
	sync.Mutex
	last   uint64
	listed uint64                              // the last with the names
	inUse  table.Table[n2.AMFID, records.Lane] // one more than the lane of each

	until   uint64 // the last of its latest block, or zero until this process has had one
	request uint64 // the number of the request that is unanswered, or zero
	askAt   mono.Time
	// guessed says that the process found no serial on disk, and needed one before its core had answered. It has begun at random.
	guessed bool
	// doubtedUntil is set if the core knew of no serial either, and has begun at random.
	doubtedUntil mono.Time
	// sweepsFrom is when the connections that have guessed IDs have had their guessedFor.
	sweepsFrom mono.Time
}

// use notes that a lane has a connection, or the record of one.
func (s *serials) use(id n2.AMFID, lane records.Lane) {
	s.Lock()
	defer s.Unlock()
	s.inUse.Put(id, lane+1)
}

func (s *serials) free(id n2.AMFID) {
	s.Lock()
	defer s.Unlock()
	s.inUse.Delete(id)
}

// laneOf returns zero for an ID that no lane has.
func (s *serials) laneOf(id n2.AMFID) records.Lane {
	if id == 0 {
		return 0
	}
	return max(s.inUse.Get(id), 1) - 1
}

func (s *serials) latest() uint64 {
	s.Lock()
	defer s.Unlock()
	return s.last
}

// idSweep is how far releaseOldIDs has got.
type idSweep struct {
	sweptAt uint64 // the serial at which no connection was old
	nextAt  mono.Time
}

// staleFor is how long a gNB may keep its UEs' connections without N2. SCTP's usual timers give an association up sooner.
const staleFor = 15 * time.Minute

// askSerialsEvery is how often a request is repeated.
const askSerialsEvery = 500 * time.Millisecond

// tendSerials asks for a block when a process starts, and when half of the last is used.
func (e *Edge) tendSerials() {
	s := e.serials
	if e.now >= e.idSweep.nextAt {
		e.releaseOldIDs(s.latest())
	}
	if e.isLane() {
		return
	}
	e.names.changed = e.names.changed || s.last/serialsPerWrite != s.listed/serialsPerWrite
	if s.last+peer.SerialsPerBlock/2 < s.until || e.now < s.askAt {
		return
	}
	if s.request == 0 {
		s.request = uint64(e.random())<<32 | uint64(e.random()) | 1
	}
	s.askAt = e.now.Add(askSerialsEvery)
	ask := &peer.AskSerials{Number: s.request, Used: s.last}
	if s.guessed {
		ask.Used = 0
	}
	e.proxy.AskSerials(e.now, ask)
}

func (e *Edge) serialsGiven(m *peer.Serials) {
	s := e.serials
	if m.Number != s.request {
		return
	}
	if s.guessed {
		s.sweepsFrom = e.now.Add(guessedFor)
	}
	if s.guessed || s.until == 0 && s.last < m.After { // a later block follows on from the last
		s.last, e.names.changed = m.After, true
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
	// Half of all guessed IDs are old as soon as the core has answered. Their UEs have only just come, and are between two procedures
	// at best. Most are idle after guessedFor.
	guessedFor = time.Minute
)

// releaseOldIDs ends the connections that have outlasted half of the serials, or seven eighths if they carry a call. The serial would
// come round to them, and a process that has lost its memory could not pass them over. Their UEs' next packets open new ones.
func (e *Edge) releaseOldIDs(last uint64) {
	if e.idSweep.nextAt = e.now.Add(sweepIDsEvery); last-e.idSweep.sweptAt < peer.SerialsPerBlock || e.now < e.serials.sweepsFrom {
		return
	}
	isOld := func(c *connection) bool {
		age := (last - uint64(c.AMF)) % allSerials
		return age >= allSerials/2 && c.ue != nil && !c.ue.inHandover() && (!c.ue.voice.inCall || age >= allSerials/8*7)
	}
	var old []*connection
	for _, g := range e.gnbs {
		old = append(old, g.inOrder(isOld)...)
	}
	found := len(old)
	old = slices.DeleteFunc(old, (*connection).isAttaching) // they are left for a later sweep
	old = old[:min(len(old), sweepLength)]
	for _, c := range old {
		e.release(c, n2.ReleasedByCore)
	}
	if len(old) == found {
		e.idSweep.sweptAt = last
	}
}

// isAttaching reports whether the UE is registering, or getting a session. If it were released now it would wait 10 s or more to ask again.
func (c *connection) isAttaching() bool {
	return c.ue.registration != nil || c.ue.procedure == accepting || c.establishing != [len(c.establishing)]*sessionRequest{}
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
