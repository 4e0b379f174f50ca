package edge_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/pair"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
)

// paired is a site whose edge is two members. The site's Edge is that of the one whose loop may run. What comes on N3 and from the
// cores meanwhile waits in the sockets of that member, and so is lost to a successor, as on a link.
//
// It stands in for SCTP: one record says how many N2 messages the Edge has read and written, and a successor goes on from there.
type paired struct {
	*pairtest.Pair
	site   *site
	latest *term
	// onOneMachine has a successor believe that it shares N3, for a story in which nothing comes there during a takeover.
	onOneMachine bool

	fromGNBs, toGNBs []func()
	sent             int // of the latter

	lastSent  uint64 // a turn
	lastPiece []queued
	// diesAfterPiece, if it is set, is asked after each piece but a turn's last.
	diesAfterPiece func() bool
	// expires, if it is set, has the next packet dropped as too old. It is called then.
	expires  func()
	unbilled map[*phone]uint64 // the most that successors may take off its bill, though it was sent
}

// term is one Edge, and its Output.
type term struct {
	*paired
	machine *pairtest.Machine
	edge    *Edge
	core    edgetest.Socket

	read       int
	waiting    []func() // in its sockets
	n3, toCore []queued
	expired    []udp.Label
	takenBack  int // of those, in this turn

	awaitsLastPiece bool
}

// newPairedRig returns a rig whose two edges each have a mirror.
func newPairedRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, federation.Access{}, nil)
	r.pairUp(seed)
	return r
}

// pairUp precedes the first UE.
func (r *rig) pairUp(seed uint64) {
	for i, s := range []*site{r.a, r.b} {
		s.kill()
		s.pair = &paired{site: s, unbilled: map[*phone]uint64{}}
		s.pair.Pair = pairtest.New(r.World, 2*seed+uint64(i), [2]time.Duration{}, s.pair, r.Fatalf)
	}
	r.wait(100 * ms)
	for _, c := range []*cell{r.a1, r.a2, r.b1} {
		c.connect()
	}
	r.wait(pairtest.Settled)
}

// Begin implements pairtest.Loop.
func (p *paired) Begin(m *pairtest.Machine, unsent []pairtest.Output) {
	s, r := p.site, p.site.r
	t := &term{paired: p, machine: m}
	socket, cfg := r.Listen(s.id, func(d udp.Datagram) { s.do(func() { s.FromCore(r.Now(), s.batchOf(d), patience) }) })
	var err error
	t.core = socket
	t.edge, err = r.newEdge(cfg, t, t)
	r.require(err == nil && s.Edge == nil, "%v begins while the other serves: %v", m, err)
	t.edge.SetOnSeal(oneAtATime(func(key [32]byte, count uint32) { p.toGNBs = append(p.toGNBs, func() { r.noteSeal(key, count) }) }))

	var counts [2]uint32
	_, noRecords := binary.Decode(m.Store.Get(records.SCTPEndpoint, 0), binary.LittleEndian, &counts)
	r.require((noRecords == nil) == (p.latest != nil), "%v has lost the edge's records", m)
	r.require(int(counts[1]) >= p.sent, "%v lacks N2 messages that a gNB has had", m)
	t.read, p.toGNBs, p.latest = int(counts[0]), p.toGNBs[:counts[1]], t

	p.allowUnbilled(m.Store)
	if t.awaitsLastPiece = m.LastPiece() != pair.PieceLost; t.awaitsLastPiece {
		t.edge.AwaitLastPiece()
	}
	proxy.NoteUnsentTurns(m.Store, t.awaitsLastPiece)
	leftovers := proxy.NewLeftovers(m.Store)
	for _, o := range unsent {
		for _, q := range o.Note.([]queued) {
			if leftovers.Unsent(m.Store.Turn(), q.label) {
				t.n3 = append(t.n3, q)
			}
		}
	}
	if leftovers.Keep(); !p.onOneMachine {
		t.edge.MissedN3()
	}
	t.edge.Retain(r.Now(), m.Store)
	for i := range t.n3 {
		t.n3[i].label = t.edge.Proxy().Delivery()
	}
}

// allowUnbilled allows for the packets of the one piece that has left, if its mirror was not told so.
func (p *paired) allowUnbilled(s *records.Store) {
	if s.Get(records.Deliveries, p.lastSent) != nil {
		for _, q := range p.lastPiece {
			if m, _ := gtpu.Parse(q.datagram); q.label[0] != 0 {
				p.unbilled[p.site.r.phoneIn(m.Payload)] += uint64(len(m.Payload))
			}
		}
	}
}

// Runs implements pairtest.Loop.
func (p *paired) Runs(m *pairtest.Machine, runs bool) {
	t, s := p.latest, p.site
	s.r.require(t.machine == m, "%v runs after its successor has begun", m)
	if s.Edge = nil; runs {
		s.Edge = t.edge
		for _, input := range t.waiting {
			input()
		}
		t.waiting = nil
		p.readN2()
	}
}

// Wake implements pairtest.Loop.
func (p *paired) Wake(*pairtest.Machine) { p.site.wake() }

func (p *paired) hearN2(read func()) {
	p.fromGNBs = append(p.fromGNBs, read)
	p.readN2()
}

func (p *paired) readN2() {
	for t := p.latest; p.site.Edge != nil && t.read < len(p.fromGNBs); t.read++ {
		p.fromGNBs[t.read]()
	}
	p.site.wake()
}

func (t *term) settleLastPiece() {
	if piece := t.machine.LastPiece(); t.awaitsLastPiece && piece != pair.PieceInDoubt {
		t.awaitsLastPiece = false
		t.edge.SettleLastPiece(t.site.r.Now(), piece == pair.PieceSent)
	}
}

func (t *term) takeBackExpired() {
	if len(t.expired) > 0 {
		t.edge.TakeBackExpired(t.site.r.Now(), t.expired)
		t.expired, t.takenBack = nil, t.takenBack+len(t.expired)
	}
}

// endTurn takes the place of the proxy's.
func (p *paired) endTurn() {
	t, written := p.latest, len(p.toGNBs)
	t.edge.KeepChanges()
	counts, _ := binary.Append(nil, binary.LittleEndian, [2]uint32{uint32(t.read), uint32(written)}) // it has a fixed size
	if store := t.machine.Store; !slices.Equal(store.Get(records.SCTPEndpoint, 0), counts) {
		store.Put(records.SCTPEndpoint, 0, counts)
	}
	n3, toCore := t.n3, t.toCore
	t.n3, t.toCore = nil, nil
	o := pairtest.Output{Turn: t.machine.Store.Turn(), Note: n3, TakenBack: t.takenBack}
	t.takenBack = 0
	for _, q := range n3 {
		o.Deliveries = proxy.AppendDelivery(o.Deliveries, q.label)
	}
	o.N3 = func() {
		p.site.r.require(p.latest == t, "%v sends after its successor has begun", t.machine)
		var pieces proxy.Pieces
		p.lastSent, p.lastPiece = o.Turn, nil
		for _, q := range n3 {
			if pieces.Begins(q.label) {
				if p.diesAfterPiece != nil && p.diesAfterPiece() {
					t.machine.Die(time.Hour)
					return
				}
				t.machine.Leaving(o.Turn, pieces.Before())
				p.lastPiece = nil
			}
			if then := p.expires; then != nil && q.label.Expires() {
				t.machine.Expired(o.Turn, 1)
				t.expired, p.expires = append(t.expired, q.label), nil
				then()
				continue
			}
			p.lastPiece = append(p.lastPiece, q)
			output{p.site}.N3(q.to, q.datagram)
		}
	}
	o.Rest = func() { // a member that was paused just before this sends it late
		for _, q := range toCore {
			t.core.Send(q.to, q.datagram)
		}
		for ; p.sent < written; p.sent++ {
			p.toGNBs[p.sent]()
		}
	}
	t.machine.Commit(o)
}

func (t *term) N2(a edge.Association, stream uint16, m n2.Message) {
	t.toGNBs = append(t.toGNBs, func() { output{t.site}.N2(a, stream, m) })
}

func (t *term) Abort(a edge.Association) {
	t.toGNBs = append(t.toGNBs, func() { output{t.site}.Abort(a) })
}

func (t *term) N3(to netip.AddrPort, datagram []byte) {
	t.n3 = append(t.n3, queued{to, t.edge.Proxy().Delivery(), slices.Clone(datagram)})
}

func (t *term) Send(to netip.AddrPort, datagram []byte) {
	t.toCore = append(t.toCore, queued{to: to, datagram: slices.Clone(datagram)})
}

// requireFairBills is requireExactBills, but for the piece of a turn that each takeover may leave unbilled.
func (r *rig) requireFairBills() {
	r.Helper()
	billed := r.finalBills()
	for _, p := range r.phones {
		up, down, free := billed[p.IMSI][0], billed[p.IMSI][1], r.a.pair.unbilled[p]+r.b.pair.unbilled[p]+r.takenBesideRefused(p)
		r.require(up == p.up.bytes && down <= p.down.bytes && down+free >= p.down.bytes,
			"%v is billed %v, for %d up and %d down, of which %d may be free", p.IMSI, billed[p.IMSI], p.up.bytes, p.down.bytes, free)
	}
}
