package assoc

import (
	"cmp"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
)

// A turn writes only what it has changed: about 90 bytes for each association that it touched, each chunk that it wrote, and each
// message that it received and left unread. A message that is read in the turn in which it came never has a record.

// Keep has a new Endpoint keep itself in a Store, in place of any other that is there.
func (e *Endpoint) Keep(store *records.Store) {
	Forget(store)
	e.store = store
	e.keep()
}

// Forget deletes the associations of a Store. Their numbers stay used.
func Forget(store *records.Store) {
	for kind := records.SCTPAssociation; kind <= records.SCTPUnread; kind++ {
		for _, id := range store.IDs(kind) {
			store.Delete(kind, id)
		}
	}
}

// NumberFrom has later associations numbered above n.
func (e *Endpoint) NumberFrom(n Number) { e.lastNumber = max(e.lastNumber, n) }

func (e *Endpoint) keep() {
	if e.store != nil {
		e.put(records.SCTPEndpoint, 0, func(c *wire.Codec) { e.code(c, e.store.Clock()) })
	}
}

func (e *Endpoint) put(kind records.Kind, id uint64, code func(*wire.Codec)) {
	e.codec = wire.Writer(e.codec.Buffer()[:0])
	code(&e.codec)
	e.store.Put(kind, id, e.codec.Buffer())
}

func (a *Association) idOf(tsn uint32) uint64 { return uint64(a.number)<<32 | uint64(tsn) }

// Done says that a borrowed message has been acted on.
func (a *Association) Done(m *Received) {
	if m.kept && !m.done {
		a.endpoint.store.Delete(records.SCTPUnread, a.idOf(m.tsn))
	}
	m.done = true
}

// keep brings the association's records up to date. Those of an ended one's messages go as they are read.
func (a *Association) keep() {
	if store := a.endpoint.store; store != nil {
		a.keepWritten(store)
		a.keepReceived(store)
		if a.phase == ended {
			store.Delete(records.SCTPAssociation, uint64(a.number))
		} else {
			a.endpoint.put(records.SCTPAssociation, uint64(a.number), a.code)
		}
	}
	clear(a.in.completed)
	a.in.completed, a.in.joined = a.in.completed[:0], a.in.joined[:0]
}

// keepWritten relies on no chunk being acknowledged before a Flush has sent it.
func (a *Association) keepWritten(store *records.Store) {
	for a.keptFrom != a.keptTo && (a.phase == ended || a.keptFrom != a.out.acked) {
		a.keptFrom++
		store.Delete(records.SCTPWritten, a.idOf(a.keptFrom))
	}
	for i := int(a.keptTo - a.keptFrom); i < len(a.out.chunks); i++ {
		a.keptTo++
		a.endpoint.put(records.SCTPWritten, a.idOf(a.keptTo), a.out.chunks[i].code)
	}
}

func (a *Association) keepReceived(store *records.Store) {
	for _, tsn := range a.in.joined {
		store.Delete(records.SCTPEarly, a.idOf(tsn))
	}
	for i := range a.in.early {
		switch f := &a.in.early[i]; {
		case a.phase == ended:
			store.Delete(records.SCTPEarly, a.idOf(f.tsn))
		case !f.kept:
			f.kept = true
			a.endpoint.put(records.SCTPEarly, a.idOf(f.tsn), f.code)
		}
	}
	for _, m := range a.in.completed {
		if !m.done {
			m.kept = true
			a.endpoint.put(records.SCTPUnread, a.idOf(m.tsn), m.code)
		}
	}
}

// Resume returns the Endpoint that has kept itself in a Store, or nil if none has or its records are damaged.
// The packets of its last Flush may never have left, so its first Flush repeats all that no peer has acknowledged.
func Resume(now mono.Time, store *records.Store) *Endpoint {
	e := &Endpoint{store: store, byTag: map[uint32]*Association{}}
	sound := decodes(store.Get(records.SCTPEndpoint, 0), func(c *wire.Codec) { e.code(c, store.Clock()) })
	byNumber := map[Number]*Association{}
	for id, record := range store.All(records.SCTPAssociation) {
		a := &Association{endpoint: e, number: Number(id)}
		sound = sound && decodes(record, a.code) && a.recallWritten(store)
		byNumber[a.number] = a
		e.insert(a)
	}
	for _, kind := range [...]records.Kind{records.SCTPEarly, records.SCTPUnread} {
		for id, record := range store.All(kind) {
			if a := byNumber[Number(id>>32)]; a != nil {
				sound = sound && a.in.recall(kind, uint32(id), record)
			} else {
				store.Delete(kind, id)
			}
		}
	}
	if !sound {
		return nil
	}
	for _, a := range e.associations {
		a.resume(now)
	}
	return e
}

func decodes(record []byte, code func(*wire.Codec)) bool {
	c := wire.Reader(record)
	code(&c)
	return c.Err() == nil && !c.More()
}

func (a *Association) recallWritten(store *records.Store) bool {
	a.keptFrom, a.keptTo = a.out.acked, a.out.acked
	for record := store.Get(records.SCTPWritten, a.idOf(a.keptTo+1)); record != nil; record = store.Get(records.SCTPWritten, a.idOf(a.keptTo+1)) {
		a.keptTo++
		chunk := outgoing{fragment: fragment{tsn: a.keptTo}}
		if !decodes(record, chunk.code) || len(chunk.data) > maxFragment {
			return false
		}
		if a.out.queued += cost(chunk.data); len(a.out.chunks) < a.out.sent {
			a.out.flight += cost(chunk.data)
		}
		a.out.chunks = append(a.out.chunks, chunk)
	}
	return uint(a.out.sent) <= uint(len(a.out.chunks))
}

func (r *receiver) recall(kind records.Kind, tsn uint32, record []byte) (sound bool) {
	if kind == records.SCTPEarly {
		f := early{fragment{tsn: tsn}, true}
		sound = decodes(record, f.code)
		r.early, r.held = append(r.early, f), r.held+cost(f.data)
		return sound
	}
	m := &Received{tsn: tsn, kept: true}
	sound = decodes(record, m.code)
	r.inbox, r.held = append(r.inbox, m), r.held+cost(m.Data)
	return sound
}

// resume puts what has come in order, since TSNs wrap, and starts the timers afresh.
func (a *Association) resume(now mono.Time) {
	order := func(x, y uint32) int { return cmp.Compare(int32(x-a.in.cumulative), int32(y-a.in.cumulative)) }
	slices.SortFunc(a.in.early, func(x, y early) int { return order(x.tsn, y.tsn) })
	slices.SortFunc(a.in.inbox, func(x, y *Received) int { return order(x.tsn, y.tsn) })
	a.watchAt, a.out.sentAt = now.Add(a.endpoint.heartbeatEvery), now
	a.repeatUnacknowledged()
}

// Outline returns just enough of the Endpoint for a process with no records to shut its associations down. That has its secret.
func (e *Endpoint) Outline() []byte {
	c := wire.Writer(nil)
	e.code(&c, 0)
	for _, a := range e.associations {
		if a.phase != ended {
			outline := *a
			outline.in.partial = Message{}
			outline.code(&c)
		}
	}
	return c.Buffer()
}

// ShutdownOutline returns an Endpoint that shuts the associations of an Outline down, or nil if that is damaged.
// Whatever their peers had not acknowledged is lost.
func ShutdownOutline(now mono.Time, outline []byte) *Endpoint {
	e, c := &Endpoint{byTag: map[uint32]*Association{}}, wire.Reader(outline)
	for e.code(&c, 0); c.More(); {
		a := &Association{endpoint: e}
		a.code(&c)
		a.out.sent, a.in.discards = 0, true
		e.insert(a)
		a.resume(now)
		a.Shutdown()
	}
	if c.Err() != nil {
		return nil
	}
	return e
}

func (e *Endpoint) code(c *wire.Codec, clock records.Clock) {
	wire.Int(c, &e.port)
	c.Fixed(e.secret[:])
	born := clock.Keep(e.born) // not by Clock.Code, which has no time from before the machine started
	if wire.Int(c, &born); c.Reading() {
		e.born = mono.Time(born) - mono.Time(clock)
	}
	wire.Int(c, &e.heartbeatEvery)
	wire.Int(c, &e.lastNumber)
}

// code leaves out the queues, the timers and each chunk's fate. A successor takes all that was sent for lost.
func (a *Association) code(c *wire.Codec) {
	codeWay(&a.peer, c)
	a.own.code(c)
	a.theirs.code(c)
	wire.Int(c, &a.since)
	wire.Int(c, &a.phase)
	codeData(c, &a.cookie)
	n := c.Count(len(a.paths))
	if c.Reading() {
		a.paths = make([]netip.AddrPort, min(n, maxPaths))
	}
	for i := range a.paths {
		codeWay(&a.paths[i], c)
	}
	wire.Int(c, &a.primary)
	wire.Int(c, &a.in.cumulative)
	c.Bool(&a.in.discards)
	a.in.partial.code(c)
	a.out.code(c)
	if a.phase >= ended || uint(a.primary) >= uint(len(a.paths)) || a.own.outStreams > MaxStreams || !a.IsDialling() && a.out.congestion.rto < LeastRTO {
		c.Fail()
	}
}

func codeWay(way *netip.AddrPort, c *wire.Codec) {
	var address [4]byte
	port := way.Port()
	if !c.Reading() {
		address = way.Addr().As4()
	}
	c.Fixed(address[:])
	wire.Int(c, &port)
	*way = netip.AddrPortFrom(netip.AddrFrom4(address), port)
}

// codeData keeps no part of the input.
func codeData(c *wire.Codec, data *[]byte) {
	if c.Bytes(data); c.Reading() {
		*data = slices.Clone(*data)
	}
}

func (o *offer) code(c *wire.Codec) {
	wire.Int(c, &o.tag)
	wire.Int(c, &o.window)
	wire.Int(c, &o.outStreams)
	wire.Int(c, &o.inStreams)
	wire.Int(c, &o.firstTSN)
}

func (m *Message) code(c *wire.Codec) {
	wire.Int(c, &m.Stream)
	wire.Int(c, &m.PPID)
	codeData(c, &m.Data)
}

// code leaves out the TSN, which is in the record's id.
func (f *fragment) code(c *wire.Codec) {
	wire.Int(c, &f.flags)
	wire.Int(c, &f.stream)
	wire.Int(c, &f.ssn)
	wire.Int(c, &f.ppid)
	codeData(c, &f.data)
}

func (s *sender) code(c *wire.Codec) {
	wire.Int(c, &s.acked)
	wire.Int(c, &s.sent)
	for i := range s.ssns {
		wire.Int(c, &s.ssns[i])
	}
	wire.Int(c, &s.peerWindow)
	wire.Int(c, &s.congestion.window)
	wire.Int(c, &s.congestion.threshold)
	wire.Int(c, &s.congestion.srtt)
	wire.Int(c, &s.congestion.rttvar)
	wire.Int(c, &s.congestion.rto)
}
