package edge_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

const (
	ms     = time.Millisecond
	second = time.Second
	// hop is how long N2 and N3 take, each way.
	hop = ms
	// patience is how long a packet may have waited for an edge.
	patience = 30 * ms
	// openingsPerTurn is how many UEs may wake in one of its turns.
	openingsPerTurn = 16
	// icmp is the protocol of the only packets that an edge makes up. They name no phone.
	icmp = 1
)

var (
	home   = federationtest.Ground.Shard()
	farEnd = netip.MustParseAddr("198.51.100.1")
	dns    = netip.MustParseAddr("198.51.100.53")
)

// rig is a ground core, a gateway and two planes, each with an edge. Edge a has the gNBs a1 and a2, and edge b has b1.
type rig struct {
	*edgetest.World
	*testing.T
	network    *nr.Network
	file       federation.File
	a, b       *site
	a1, a2, b1 *cell
	cells      map[netip.Addr]*cell
	phones     []*phone
	onN3       map[string]mono.Time // the downlink packets that edges have sent, and when
	sealed     map[seal]bool
	lastLink   edge.Association
	capture    *capture // of what the edges send, or nil
}

// site is an edge and its sockets.
type site struct {
	*edge.Edge
	r        *rig
	id       session.NodeID
	n3       netip.Addr
	wake     func()
	memory   memory
	names    []byte // on its disk
	behind   bool   // its host always has more input
	yields   bool   // in every other turn
	links    map[edge.Association]*cell
	stale    bool // its datagrams have waited longer than patience
	shed     uint64
	behindBy time.Duration // how long they have otherwise waited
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
	lossy     bool // what it sends on the radio and the mesh is lost
}

type queued struct {
	to       netip.AddrPort
	label    udp.Label
	datagram []byte
}

// cell is a gNB and its sockets.
type cell struct {
	*nr.GNB
	site     *site
	address  netip.Addr
	link     edge.Association                          // zero while it has none
	garble   func([]byte) []byte                       // if set, it changes what the gNB sends on N2
	floods   bool                                      // it has begun connections for no UE, so what it is sent is dropped unread
	dead     bool                                      // it hears no N3
	deaf     bool                                      // it hears no N2
	noEcho   bool                                      // it answers no Echo Request
	mute     bool                                      // nor a G-PDU for no tunnel
	noErrors bool                                      // it answers Echo Requests, but no G-PDU for no tunnel
	number   func(uint16) uint16                       // if set, it changes the number in each Echo Response
	filter   func() (delay time.Duration, passes bool) // if set, it is asked about each request
	echoesAt mono.Time                                 // until then its Echo Requests wait
	wakesAt  mono.Time                                 // until then its N3 waits unread
	hearsAt  mono.Time                                 // until then its N2 does

	reading      []byte // the packet that it is being given, or nil
	emptyPackets int    // that it has been sent
}

// phone is a UE, and what has passed between it and the data network.
type phone struct {
	*nr.UE
	index     uint32 // in rig.phones
	up, down  direction
	refusedAt []mono.Time // when the packets were sent that a gNB has refused
}

type direction struct {
	sent  int
	heard []arrival
	bytes uint64 // that the gateway passed on, or that edges sent to a living gNB and it did not refuse
}

type arrival struct {
	number int
	at     mono.Time
}

func newRig(t *testing.T, access federation.Access, c *capture) *rig {
	return newRigWith(t, access, c, federationtest.Other.Core())
}

// newRigWith puts edge b in front of any core.
func newRigWith(t *testing.T, access federation.Access, c *capture, behindB session.CoreID, emergency ...netip.Prefix) *rig {
	return newRigOf(t, rigFile(1, access, behindB, emergency...), c)
}

// rigFile returns a rig's federation.
func rigFile(grounds int, access federation.Access, behindB session.CoreID, emergency ...netip.Prefix) federation.File {
	one := func(kind federation.Kind) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: 1}
	}
	cores := []federationtest.Core{one(federation.Ground), one(federation.Plane), one(federation.Plane)}
	for range grounds - 1 {
		cores = append(cores, one(federation.Ground))
	}
	file := federationtest.File(1<<15, cores...)
	a := federationtest.AddEdge(&file, federationtest.Plane.Core(), 1)
	federationtest.AddEdge(&file, behindB, 3)
	listed := &file.Cores[a.Core()-1].Edge.GNBs
	*listed = append(*listed, federation.GNB{ID: 2, Address: (*listed)[0].Address.Next()})
	access.DNS = []netip.Addr{dns.Prev(), dns} // the test UE keeps the last
	file.Access, file.Destinations.Emergency = access, emergency
	return file
}

func newRigOf(t *testing.T, file federation.File, c *capture) *rig {
	r := &rig{World: edgetest.New(t, file), T: t, file: file, cells: map[netip.Addr]*cell{}, onN3: map[string]mono.Time{}, sealed: map[seal]bool{}, capture: c}
	r.OnPacket = r.reachedFarEnd
	r.network = &nr.Network{
		MCC: file.MCC, MNC: file.MNC, Access: file.AccessOrDefault(), HomeKey: r.Topology.HomeKey,
		Clock: r.World, Rand: r.Rand, Fault: func(err error) { t.Error(err) }, Radio: 4 * ms, Retune: 20 * ms, AfterPackets: func(f func()) { f() },
	}
	r.a, r.b = r.newSite(r.Topology.Edges()[0]), r.newSite(r.Topology.Edges()[1])
	r.a1, r.a2, r.b1 = r.listedCell(r.a, 0), r.listedCell(r.a, 1), r.listedCell(r.b, 0)
	r.wait(2 * second)
	r.require(r.a1.Ready && r.a2.Ready && r.b1.Ready, "the gNBs are not set up")
	return r
}

func (r *rig) wait(d time.Duration) { r.World.Run(d) }

func (r *rig) require(ok bool, format string, args ...any) {
	r.Helper()
	if !ok {
		r.Fatalf(format, args...)
	}
}

func (r *rig) newSite(id session.NodeID) *site {
	s := &site{r: r, id: id, n3: r.Topology.EdgeOf(id).N3.Addr()}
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
		s.Proxy().Yield(!s.Proxy().Yields())
	}
	if s.callTakes != 0 {
		s.PacketsTook(r.Now(), r.Now().Sub(s.turnedAt)*time.Duration(s.Status().GNBs[0].Calls*s.callTakes)/100)
	}
	s.turnedAt = r.Now()
	room := openingsPerTurn
	if s.full {
		room = 0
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
	s.Proxy().EndTurn()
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
	socket, cfg := r.Listen(s.id, func(d udp.Datagram) { s.do(func() { s.shed += s.FromCore(r.Now(), s.batchOf(d), patience) }) })
	var err error
	s.Edge, err = edge.New(cfg, sender{s, socket}, output{s})
	r.require(err == nil, "%v", err)
	s.OnSeal = r.noteSeal
	s.wake()
	s.dying, s.lossy = false, false
	store := records.Open(&s.memory)
	for _, q := range s.outbox {
		if s.Unsent(store, q.label, q.datagram) {
			output{s}.N3(q.to, q.datagram)
		}
	}
	s.outbox = nil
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
	d.Waited += s.behindBy
	if s.stale {
		d.Waited = 2 * patience
	}
	return []udp.Datagram{d}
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
	}
	o.r.carry(o.n3, to.Addr(), slices.Clone(datagram))
}

func (o output) Abort(a edge.Association) { delete(o.links, a) }

// carry takes a GTP-U datagram to an edge or a gNB.
func (r *rig) carry(from, to netip.Addr, datagram []byte) {
	r.After(hop, func() {
		for _, s := range []*site{r.a, r.b} {
			if s.n3 == to {
				d := udp.Datagram{From: netip.AddrPortFrom(from, federation.GTPPort), Data: datagram}
				s.do(func() { s.shed += s.FromGNBs(r.Now(), s.batchOf(d), patience) })
				return
			}
		}
		r.require(r.cells[to] != nil, "a datagram goes to %v, which is no gNB", to)
		m, _ := gtpu.Parse(datagram)
		if m.Type == gtpu.GPDU && len(m.Payload) == 0 {
			r.cells[to].emptyPackets++
		}
		switch c := r.cells[to]; {
		case c.dead, c.noEcho && m.Type == gtpu.EchoRequest, c.mute && m.Type != gtpu.EndMarker && len(m.Payload) == 0,
			c.noErrors && m.Type == gtpu.GPDU && len(m.Payload) == 0:
		case c.filter != nil && (m.Type == gtpu.EchoRequest || m.Type == gtpu.GPDU && len(m.Payload) == 0):
			if delay, passes := c.filter(); passes {
				r.After(delay, func() { c.GNB.N3(from, datagram) })
			}
		case r.Now() < c.echoesAt && m.Type == gtpu.EchoRequest:
			r.After(c.echoesAt.Sub(r.Now()), func() { c.GNB.N3(from, datagram) })
		case r.Now() < c.wakesAt:
			r.After(c.wakesAt.Sub(r.Now()), func() { c.read(from, datagram) })
		default:
			c.read(from, datagram)
		}
	})
}

func (c *cell) read(from netip.Addr, datagram []byte) {
	m, _ := gtpu.Parse(datagram)
	c.reading = m.Payload
	c.GNB.N3(from, datagram)
	c.reading = nil
}

func (r *rig) listedCell(s *site, i int) *cell {
	listed := r.Topology.EdgeOf(s.id).GNBs[i]
	c := r.newCell(s, listed.ID, listed.Address, r.network)
	r.cells[c.address] = c
	c.connect()
	return c
}

func (r *rig) newCell(s *site, id uint32, address netip.Addr, n *nr.Network) *cell {
	c := &cell{site: s, address: address}
	c.GNB = n.NewGNB(id, address, link{c})
	return c
}

// associate reports whether the edge takes a new association from the gNB.
func (c *cell) associate() bool {
	r := c.site.r
	r.lastLink++
	c.link, c.site.links[r.lastLink] = r.lastLink, c
	return c.site.AssociationUp(r.Now(), c.link, c.address, 4)
}

func (c *cell) connect() {
	c.site.r.require(c.associate(), "gNB %d is refused an association", c.ID)
	c.SetUp()
}

// link is a cell as an nr.Link.
type link struct{ *cell }

func (l link) N2(_ uint16, b []byte) {
	s, a := l.site, l.link
	if l.garble != nil {
		b = l.garble(b)
	}
	read := func() { s.take(a, n2.Decode(b)) }
	s.r.After(hop, func() {
		if s.Edge == nil {
			s.unread = append(s.unread, read)
		}
		s.do(read)
	})
}

func (s *site) take(from edge.Association, m n2.Message) {
	if first, opens := m.(*n2.InitialUEMessage); opens {
		s.QueueOpening(s.r.Now(), from, first)
		return
	}
	s.Edge.N2(s.r.Now(), from, m)
}

func (l link) N3(to netip.Addr, datagram []byte) {
	datagram = slices.Clone(datagram)
	m, _ := gtpu.Parse(datagram)
	if m.Type == gtpu.ErrorIndication && l.site.r.onN3[string(l.reading)] != 0 {
		p := l.site.r.phoneIn(l.reading)
		p.down.bytes -= uint64(len(l.reading))
		p.refusedAt = append(p.refusedAt, l.site.r.onN3[string(l.reading)])
	}
	if m.Type == gtpu.EchoResponse && l.number != nil {
		binary.BigEndian.PutUint16(datagram[8:], l.number(m.Sequence))
	}
	l.site.r.carry(l.address, to, datagram)
}

// provisioned returns UEs that are switched off.
func (r *rig) provisioned(n int, terms admin.Subscriber) []*phone {
	var put admin.PutSubscribers
	for range n {
		imsi, err := session.ParseIMSI(fmt.Sprintf("%s%s%0*d", r.file.MCC, r.file.MNC, 12-len(r.file.MNC), len(r.phones)))
		r.require(err == nil, "%v", err)
		terms.IMSI, terms.K, terms.OPc = imsi, [16]byte{1, byte(len(r.phones))}, [16]byte{2}
		p := &phone{index: uint32(len(r.phones)), UE: r.network.NewUE(imsi, aka.Keys{K: terms.K, OPc: terms.OPc})}
		p.OnPacket = func(packet []byte) { p.down.hear(r.Now(), packet) }
		r.phones, put.Subscribers = append(r.phones, p), append(put.Subscribers, terms)
	}
	edgetest.Ask(r.World, home, put)
	return slices.Clone(r.phones[len(r.phones)-n:])
}

func (r *rig) newPhone() *phone { return r.provisioned(1, admin.Subscriber{})[0] }

// served returns a UE that has a session at a gNB.
func (r *rig) served(at *cell) *phone { return r.switchOn(r.newPhone(), at) }

func (r *rig) switchOn(p *phone, at *cell) *phone {
	r.Helper()
	p.SwitchOn(at.GNB)
	r.Await(2*second, "the UE has a session", p.Serving)
	r.wait(100 * ms)
	return p
}

func (r *rig) sleep(p *phone) {
	r.Helper()
	p.Cell().Release(p.UE)
	r.Await(second, "the UE is idle", func() bool { return !p.Connected() })
	r.wait(20 * ms)
}

func (r *rig) change(p *phone, c admin.Change) {
	c.IMSI = p.IMSI
	result := edgetest.Ask(r.World, home, admin.ChangeSubscribers{Changes: []admin.Change{c}})
	r.require(result[0].Outcome == admin.Updated, "%+v: %+v", c, result[0])
}

func (r *rig) atHome(p *phone) admin.SubscriberInfo {
	return edgetest.Ask(r.World, home, admin.GetSubscribers{IMSIs: []session.IMSI{p.IMSI}})[0]
}

// packet returns a UDP datagram that names its phone and its number.
func (r *rig) packet(p *phone, from, to netip.Addr, number int, voice bool) []byte {
	b, be := make([]byte, 88), binary.BigEndian
	b[0], b[3], b[8], b[9] = 0x45, 88, 64, 17
	if voice {
		b[1] = 46 << 2
	}
	copy(b[12:], from.AsSlice())
	copy(b[16:], to.AsSlice())
	var sum uint32
	for i := 0; i < 20; i += 2 {
		sum += uint32(be.Uint16(b[i:]))
	}
	sum = sum&0xffff + sum>>16
	be.PutUint16(b[10:], ^uint16(sum+sum>>16))
	be.PutUint32(b[20:], 40000<<16|40000)
	be.PutUint16(b[24:], 88-20)
	be.PutUint32(b[28:], p.index)
	be.PutUint32(b[32:], uint32(number))
	return b
}

func (r *rig) phoneIn(packet []byte) *phone { return r.phones[binary.BigEndian.Uint32(packet[28:])] }

func (d *direction) hear(now mono.Time, packet []byte) {
	d.heard = append(d.heard, arrival{int(binary.BigEndian.Uint32(packet[32:])), now})
}

func (r *rig) reachedFarEnd(packet []byte) {
	p := r.phoneIn(packet)
	p.up.hear(r.Now(), packet)
	p.up.bytes += uint64(len(packet))
}

func (r *rig) sendUp(p *phone, voice bool) {
	p.Send(r.packet(p, p.Address, farEnd, p.up.sent, voice))
	p.up.sent++
}

func (r *rig) sendDown(p *phone, to netip.Addr, voice bool) {
	r.SendPacket(r.packet(p, farEnd, to, p.down.sent, voice))
	p.down.sent++
}

// ping demands that a packet gets through each way.
func (r *rig) ping(p *phone) {
	r.Helper()
	up, down := len(p.up.heard), len(p.down.heard)
	r.sendUp(p, false)
	r.Await(second, "a packet from the UE arrives", func() bool { return len(p.up.heard) > up })
	r.sendDown(p, p.Address, false)
	r.Await(second, "a packet for the UE arrives", func() bool { return len(p.down.heard) > down })
}

// call sends a voice frame each way every 20 ms, until it is hung up.
func (r *rig) call(p *phone) (hangUp func()) {
	over, address := false, p.Address
	var frame func()
	frame = func() {
		if !over {
			r.sendUp(p, true)
			r.sendDown(p, address, true)
			r.After(20*ms, frame)
		}
	}
	frame()
	return func() { over = true }
}

// requireWhole demands that every packet came once, and that the receiver never waited longer than gap.
func (r *rig) requireWhole(p *phone, gap time.Duration) {
	r.Helper()
	r.wait(second)
	r.requireHeard(p, gap)
}

// requireHeard is requireWhole once no packet is on its way.
func (r *rig) requireHeard(p *phone, gap time.Duration) {
	r.Helper()
	for name, d := range map[string]*direction{"uplink": &p.up, "downlink": &p.down} {
		copies := make([]int, d.sent)
		for i, a := range d.heard {
			copies[a.number]++
			r.require(i == 0 || a.at.Sub(d.heard[i-1].at) <= gap, "the %s is silent for %v before packet %d", name, a.at.Sub(d.heard[max(i, 1)-1].at), a.number)
		}
		wrong := slices.IndexFunc(copies, func(n int) bool { return n != 1 })
		r.require(d.sent > 0, "nothing was sent")
		r.require(wrong < 0, "%s packet %d of %d came %d times", name, wrong, d.sent, copies[max(wrong, 0)])
	}
}

// requireExactBills deregisters every UE, and compares the ledger with what crossed the gateway and N3.
func (r *rig) requireExactBills() {
	r.Helper()
	billed := r.finalBills()
	for _, p := range r.phones {
		up, down := billed[p.IMSI][0], billed[p.IMSI][1]
		r.require(up == p.up.bytes && down <= p.down.bytes && down+r.takenBesideRefused(p) >= p.down.bytes,
			"%v is billed %v, for %d up and %d down", p.IMSI, billed[p.IMSI], p.up.bytes, p.down.bytes)
	}
}

// takenBesideRefused returns how much a gNB took of a UE's downlink in the 20 ms before a packet that it refused. That may go unbilled.
func (r *rig) takenBesideRefused(p *phone) (bytes uint64) {
	for packet, at := range r.onN3 {
		near := slices.ContainsFunc(p.refusedAt, func(refused mono.Time) bool { return at <= refused && refused.Sub(at) <= 20*ms })
		if near && r.phoneIn([]byte(packet)) == p {
			bytes += uint64(len(packet))
		}
	}
	return bytes - min(bytes, uint64(len(p.refusedAt))*88)
}

// finalBills deregisters every UE, and returns the uplink and the downlink that the ledger then has for each.
func (r *rig) finalBills() map[session.IMSI][2]uint64 {
	for _, p := range r.phones {
		p.Deregister(false)
	}
	r.wait(8 * second)
	billed := map[session.IMSI][2]uint64{}
	for from := uint64(0); ; {
		page := edgetest.Ask(r.World, home, admin.ReadLedger{From: from, Limit: admin.MaxBatch})
		for _, c := range page.Records {
			sum := billed[c.Usage.IMSI]
			billed[c.Usage.IMSI] = [2]uint64{sum[0] + c.Usage.UplinkBytes, sum[1] + c.Usage.DownlinkBytes}
		}
		from = page.First + uint64(len(page.Records))
		if from >= page.End {
			return billed
		}
	}
}

// requireNoLeak deregisters every UE, and demands that edges and gNBs then hold nothing.
func (r *rig) requireNoLeak() {
	r.Helper()
	for _, p := range r.phones {
		p.Deregister(false)
	}
	r.wait(second)
	for _, s := range []*site{r.a, r.b} {
		r.require(s.Holds() == "", "edge %v still holds %s", s.id, s.Holds())
		r.require(s.count(edge.CodingFaults)+s.count(edge.DownlinkLost) == 0, "edge %v counts faults of its own: %v", s.id, s.Status().Counters)
	}
	for _, c := range []*cell{r.a1, r.a2, r.b1} {
		r.require(c.Connections() == 0, "gNB %d still has %d UE contexts", c.ID, c.Connections())
	}
}

// cutOff loses all that a node sends and is sent, until Drop is cleared.
func (r *rig) cutOff(id session.NodeID) {
	address := r.Topology.Node(id).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == address || to == address }
}
