package edge_test

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// site is an edge and its sockets.
type site struct {
	overlaps bool // see read

	*Edge
	r        *rig
	id       session.NodeID
	n3       netip.Addr
	wake     func()
	memory   []records.Memory // the front's, and then the lanes'
	names    []byte           // on its disk
	behind   bool             // its host always has more input
	yields   bool             // in every other turn
	links    map[edge.Association]*cell
	stale    bool // its datagrams have waited longer than patience
	shed     uint64
	sentOnN2 int
	behindBy time.Duration // how long they have otherwise waited
	// Until deafUntil it reads no N2, and until blindUntil no N3.
	deafUntil, blindUntil mono.Time
	stalledUntil          mono.Time
	backlog               []udp.Datagram
	missedN3              bool // something has come there since it last ran
	// turnsEvery, if it is set, is how long its calls make each turn.
	turnsEvery time.Duration
	turnAt     mono.Time
	callTakes  int // per cent of its time
	turnedAt   mono.Time
	full       bool // its turns have no room for UEs that wake
	// While dying is set, what it sends on N3 stays in its outbox, for its next process.
	dying  bool
	outbox []queued
	// unread is the N2 messages that have come while it was dead. Its successor reads them, as SCTP sees to.
	unread []func()
	// afterTurn, if it is set, is called after each turn.
	afterTurn func()
	pair      *paired                   // nil unless it has two members
	hurried   struct{ sent, taken int } // the radio's datagrams that have priority
	lossy     bool                      // what it sends on the radio and the mesh is lost
}

type queued struct {
	to       netip.AddrPort
	label    udp.Label
	datagram []byte
}

func (r *rig) newSite(id session.NodeID) *site {
	s := &site{r: r, id: id, n3: r.Topology.EdgeOf(id).N3.Addr()}
	r.sites = append(r.sites, s)
	s.wake = r.Loop(func() mono.Time {
		if s.Edge == nil {
			return mono.Never
		}
		if r.Now() < s.turnAt {
			return s.turnAt
		}
		s.turnAt = r.Now().Add(s.turnsEvery)
		next := s.turn()
		if s.afterTurn != nil {
			s.afterTurn()
		}
		return next
	})
	s.start()
	return s
}

func (s *site) turn() mono.Time {
	r := s.r
	if s.behind {
		s.Behind(r.Now())
	}
	if s.yields {
		s.Yield(!s.FirstProxy().Yields())
	}
	if s.callTakes != 0 {
		s.PacketsTook(r.Now(), r.Now().Sub(s.turnedAt)*time.Duration(s.Status().GNBs[0].Calls*s.callTakes)/100)
	}
	if s.pair != nil {
		s.pair.latest.settleLastPiece()
		s.pair.latest.takeBackExpired()
	}
	s.turnedAt = r.Now()
	room := openingsPerTurn
	if s.full {
		room = 0
	}
	if r.Now() >= s.deafUntil {
		s.HeardN2(r.Now())
	}
	s.TakeOpenings(r.Now(), room)
	next := s.endTurn()
	if s.Waking() > 0 {
		return min(next, r.Now().Add(ms))
	}
	return next
}

// endTurn demands that the records then have all that a successor needs.
func (s *site) endTurn() mono.Time {
	next := s.Flush(s.r.Now())
	if s.pair != nil {
		s.pair.endTurn()
	} else {
		s.KeepChanges()
		s.Proxy().Records().Commit()
	}
	if stale := s.StaleRecord(); stale != "" {
		s.r.Fatalf("edge %v has ended a turn with a stale record: %s", s.id, stale)
	}
	return next
}

// start starts the edge's process with no association, and returns how many UEs it takes over from the last.
func (s *site) start() int {
	s.unread = nil
	s.links = map[edge.Association]*cell{}
	return s.resume()
}

// resume starts a successor under the associations that the last process had, so that the gNBs notice nothing.
func (s *site) resume() int {
	r := s.r
	socket, cfg := r.Listen(s.id, s.readCore)
	var err error
	s.Edge, err = r.newEdge(cfg, sender{s, socket}, output{s})
	r.require(err == nil, "%v", err)
	s.SetOnSeal(oneAtATime(r.noteSeal))
	s.wake()
	s.dying, s.lossy = false, false
	for len(s.memory) <= records.Lanes {
		s.memory = append(s.memory, new(memory))
	}
	store := records.Open(s.memory[0], s.memory[1:]...)
	leftovers := proxy.NewLeftovers(store)
	for _, q := range s.outbox {
		if leftovers.Unsent(store.Turn(), q.label) {
			output{s}.N3(q.to, q.datagram)
		}
	}
	leftovers.Keep()
	store.Commit() // as its host does
	if s.outbox = nil; s.missedN3 {
		s.MissedN3()
	}
	s.missedN3 = false
	s.RecallNames(s.names)
	left := s.Retain(r.Now(), store)
	for _, a := range s.Associations() {
		if s.links[a] == nil {
			s.AssociationDown(r.Now(), a)
		}
	}
	for _, read := range s.unread {
		read()
	}
	s.unread = nil
	return left
}

// takeOver kills the edge, and goes on with a successor after a while.
func (s *site) takeOver(after time.Duration) {
	s.kill()
	s.r.wait(after)
	s.resume()
}

// sender is a site's socket towards the cores and the other edges.
type sender struct {
	site *site
	edgetest.Socket
}

func (s sender) Send(to netip.AddrPort, data []byte) {
	s.site.hurried.sent += countHurried(data)
	if !s.site.lossy {
		s.Socket.Send(to, data)
	}
}

// noteSeal demands that no edge uses a NAS COUNT twice under one key.
func (r *rig) noteSeal(key [32]byte, count uint32) {
	this := seal{key, count}
	r.require(!r.sealed[this], "NAS COUNT %d is used twice", count)
	r.sealed[this] = true
}

type seal struct {
	key   [32]byte
	count uint32
}

func (s *site) batchOf(d udp.Datagram) []udp.Datagram {
	s.hurried.taken += countHurried(d.Data)
	d.Waited += s.behindBy
	if s.stale {
		d.Waited = 2 * patience
	}
	return []udp.Datagram{d}
}

// stall has it read nothing of the cores for a while, and then all that has come, with no haste.
func (s *site) stall(d time.Duration) {
	s.stalledUntil = s.r.Now().Add(d)
}

func (s *site) readCore(d udp.Datagram) {
	r := s.r
	if d.Waited = s.stalledUntil.Sub(r.Now()); d.Waited > 0 {
		r.After(d.Waited, func() { s.do(func() { s.FromCore(r.Now(), []udp.Datagram{d}, edge.UselessAfter) }) })
		return
	}
	d.Waited = 0
	s.do(func() { s.shed += s.FromCore(r.Now(), s.batchOf(d), patience) })
}

// readN3 takes all that has come while it was blind as one batch.
func (s *site) readN3(d udp.Datagram) {
	r := s.r
	if s.missedN3 = s.missedN3 || s.Edge == nil; r.Now() >= s.blindUntil {
		s.do(func() { s.shed += s.FromGNBs(r.Now(), s.batchOf(d), patience) })
		return
	}
	if gtpu.TEIDOf(d.Data)&gtpu.Forwarding != 0 {
		d.Waited = s.blindUntil.Sub(r.Now())
	}
	if s.backlog = append(s.backlog, d); len(s.backlog) == 1 {
		r.After(s.blindUntil.Sub(r.Now()), func() {
			s.do(func() { s.shed += s.FromGNBs(r.Now(), s.backlog, patience) })
			s.backlog = nil
		})
	}
}

// kill ends the process, at the end of a turn.
func (s *site) kill() {
	s.endTurn()
	s.r.require(s.count(edge.CodingFaults)+s.count(edge.DownlinkLost) == 0, "edge %v counts faults of its own: %v", s.id, s.Status().Counters)
	s.names = s.AppendNames(nil)
	s.Edge = nil
}

// do gives the edge some input, if it runs.
func (s *site) do(input func()) {
	if s.Edge != nil {
		input()
		s.wake()
	} else if s.pair != nil && s.pair.latest != nil && s.pair.latest.machine.Hears() {
		s.pair.latest.waiting = append(s.pair.latest.waiting, input)
	}
}

// memory implements records.Memory.
type memory []byte

func (m *memory) Bytes() []byte { return *m }

func (m *memory) Grow() bool {
	*m = append(*m, make([]byte, max(len(*m), 4096))...)
	return true
}

func (s *site) count(c edge.Counter) uint64 { return s.Status().Counters[c] }

// output is a site as an edge.Output.
type output struct{ *site }

func (o output) N2(a edge.Association, _ uint16, m n2.Message) {
	o.sentOnN2++
	if c := o.links[a]; c != nil && c.floods {
		return
	}
	b, err := n2.Encode(m)
	o.r.require(err == nil, "%v", err)
	o.r.capture.ngap(b)
	delay := hop
	if c := o.links[a]; c != nil {
		delay = max(hop, c.hearsAt.Sub(o.r.Now()))
	}
	o.r.After(delay, func() {
		if c := o.links[a]; c != nil && c.link == a && !c.deaf {
			c.GNB.N2(b)
		}
	})
}

func (o output) N3(to netip.AddrPort, datagram []byte) {
	if o.dying {
		o.outbox = append(o.outbox, queued{to, o.Proxy().Delivery(), slices.Clone(datagram)})
		return
	}
	o.r.capture.gtp(datagram)
	if m, _ := gtpu.Parse(datagram); m.Type == gtpu.GPDU && len(m.Payload) > 0 && m.Payload[9] != icmp && o.r.onN3[string(m.Payload)] == 0 { // a second time, it is being forwarded
		o.r.onN3[string(m.Payload)] = o.r.Now()
		if c := o.r.cells[to.Addr()]; c == nil || !c.dead {
			o.r.phoneIn(m.Payload).down.bytes += uint64(len(m.Payload))
		}
	} else if o.r.turnedAway[string(m.Payload)] {
		delete(o.r.turnedAway, string(m.Payload))
		o.r.phoneIn(m.Payload).down.bytes += uint64(len(m.Payload))
	}
	o.r.carry(o.n3, to.Addr(), slices.Clone(datagram))
}

func (o output) Abort(a edge.Association) { delete(o.links, a) }

func (s *site) take(from edge.Association, m n2.Message) {
	defer s.TakeSignals(s.r.Now())
	if first, opens := m.(*n2.InitialUEMessage); opens {
		s.QueueOpening(s.r.Now(), from, first)
		return
	}
	s.Edge.N2(s.r.Now(), from, m)
}
