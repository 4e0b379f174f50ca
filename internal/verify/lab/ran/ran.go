// Package ran is a crowd's radio access network: standard UEs, and a gNB at each edge that ever covers them.
//
//	crowd ── UE ──air── gNB ──SCTP and GTP-U, on real sockets── baton edge
//
// Package nr speaks the protocols. This one decides what a radio network decides (mobility.go), and tells the crowd
// what its UEs and gNBs see (observe.go), with the epochs and versions that only an edge hears (witness.go).
package ran

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/aka"
	"baton/internal/texts/text"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
	"baton/internal/verify/nr"
)

const (
	// waitingMessages is the most that the associations' readers may have decoded. Beyond it they wait, and SCTP holds the edges back.
	waitingMessages = 4096
	// messagesPerTurn bounds how long signalling keeps the loop from packets.
	messagesPerTurn = 128
	// n3Bytes keeps the edges' notes, among their packets, for a crowd that is many seconds behind.
	n3Bytes = 256 << 20
)

// Observer is told what UEs and gNBs see. Its Packet is called when a UE has one. It may not call the RAN.
type Observer interface {
	phone.Observer
	// Taken is given each packet that a gNB takes from an edge, but for forwarded ones. stamp returns what it came under, given whose it is.
	Taken(now mono.Time, ip []byte, stamp func(phone.Index) (from phone.Stamp, carried session.Epoch))
	// Stray is given each that it takes once the UE has left: see nr.GNB.OnStray.
	Stray(now mono.Time, ip []byte, stamp func(phone.Index) (from phone.Stamp, carried session.Epoch))
	// AssociationLost says that a gNB's has ended.
	AssociationLost(now mono.Time)
	// HandedOver says that a UE has reached a core's gNB in an N2 handover, and Paged that one has answered a page there and been accepted.
	HandedOver(now mono.Time, p phone.Index, at session.CoreID)
	Paged(now mono.Time, p phone.Index, at session.CoreID)
	// Fault is told of whatever an edge does against the standard.
	Fault(error)
	// Saved is that of a phone.TextObserver.
	Saved(now mono.Time, p phone.Index, label string)
	// Letter is given a text or a report, with the UE's nr.UE.Doubts.
	Letter(p phone.Index, l *text.Letter, doubts uint64)
}

// Config says which crowd's network to make.
type Config struct {
	Plan     *scenario.Plan
	Crowd    int
	Topology *federation.Topology
	N3       *udp.Conn           // which all its gNBs share
	Rules    func() *links.Rules // those in force; a change makes a new pointer
}

// RAN is driven by the crowd's loop, as a phone.Beam is.
type RAN struct {
	Config
	observer Observer
	network  nr.Network
	agenda   nr.Agenda
	clock
	rules    *links.Rules
	inbox    chan message
	head     message   // the first of those, once it has been taken out
	taken    int       // messages in this turn
	released []release // oldest first

	cells  []*cell
	byEdge map[netip.AddrPort]*cell // by its N3
	ues    []*ue
	byIMSI map[session.IMSI]*ue

	// Every UE is looked at once in each sweepEvery: see mobility.go.
	sweptTo mono.Time
	swept   int
}

// cell is the crowd's gNB at one core's edge. It is that gNB's nr.Link and nr.Air.
type cell struct {
	ran              *RAN
	gnb              *nr.GNB
	core             session.CoreID
	edge             netip.AddrPort
	uplink, downlink *links.Air
	cutSince         mono.Time // mono.Never while its radio works
	notes            noteStream
	packets          []packetStamp // by UE
}

// release is a tunnel's. A packet that came before it may be read after it, so the tunnel closes at the first that came later.
type release struct {
	at    mono.Time
	close func()
}

type packetStamp struct {
	from    phone.Stamp
	carried session.Epoch
}

// New returns a RAN with no UEs. Its gNBs keep dialling their edges until ctx ends.
func New(ctx context.Context, cfg Config, observer Observer) *RAN {
	cfg.N3.SendLate() // or a gNB that is paused would lose its answers to Echo Requests
	// Only root may have so much. The run fails if a note is lost.
	_ = unix.SetsockoptInt(cfg.N3.Sockets()[0], unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, n3Bytes)
	t := cfg.Topology
	r := &RAN{
		Config: cfg, observer: observer, inbox: make(chan message, waitingMessages),
		byEdge: map[netip.AddrPort]*cell{}, byIMSI: map[session.IMSI]*ue{},
	}
	r.network = nr.Network{
		MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey,
		Clock: r, Rand: rand.Reader, Fault: observer.Fault, Retune: cfg.Plan.Links.Retune,
		AfterPackets: func(f func()) { r.released = append(r.released, release{mono.Now(), f}) },
	}
	for _, edge := range cfg.Plan.Edges {
		if place := slices.Index(edge.Crowds, cfg.Crowd); place >= 0 {
			r.addCell(ctx, edge, place)
		}
	}
	return r
}

// addCell makes the gNB that has that place in an edge's list.
func (r *RAN) addCell(ctx context.Context, edge scenario.Edge, place int) {
	settings := r.Topology.EdgeOf(edge.Node())
	listed := settings.GNBs[place]
	c := &cell{ran: r, core: edge.Core, edge: settings.N3, cutSince: mono.Never, packets: make([]packetStamp, r.Plan.Crowds[r.Crowd].Phones)}
	c.notes.next = map[laneLife]uint64{}
	c.uplink, c.downlink = links.NewAir(r.Topology, edge.Node(), r.Plan.Crowds[r.Crowd].Gateway.Shard(0).Node(0), r.Plan.Seed)
	g, stamp := r.network.NewGNB(listed.ID, listed.Address, c), c.stamp
	g.Forwards, g.VoiceAtOnce, g.Air = true, true, c
	g.LastTEID = uint32(place) * (1 << 32 / federation.MaxGNBs)
	g.OnDownlink = func(_ *nr.UE, _ uint8, ip []byte) { r.observer.Taken(r.now, ip, stamp) }
	g.OnStray = func(ip []byte) { r.observer.Stray(r.now, ip, stamp) }
	g.OnAssociationLost = func() { r.observer.AssociationLost(r.now) }
	c.gnb, r.cells, r.byEdge[c.edge] = g, append(r.cells, c), c
	go g.Connect(ctx, rig.Bound(listed.Tunnel()).Addr(), sctp.Address{AddrPort: settings.N2, UDPPort: settings.SCTPOverUDP}, func(f func()) {
		select {
		case r.inbox <- message{mono.Now(), f}:
			r.N3.Wake()
		case <-ctx.Done():
		}
	})
}

func (r *RAN) cellOf(core session.CoreID) *cell {
	return r.cells[slices.IndexFunc(r.cells, func(c *cell) bool { return c.core == core })]
}

func (r *RAN) at(now mono.Time, p phone.Index) *ue {
	r.present = now
	r.setClock(now)
	return r.ues[p]
}

// After implements nr.Clock.
func (r *RAN) After(d time.Duration, f func()) { r.agenda.Add(r.now.Add(d), f) }

// Cross implements nr.Air.
func (c *cell) Cross(uplink bool, packetBytes int, arrive func()) {
	air := c.downlink
	if uplink {
		air = c.uplink
	}
	air.Send(c.ran.sentAt, packetBytes, arrive)
}

// N2 implements nr.Link. A gNB that dials does not call it.
func (*cell) N2(uint16, []byte) {}

// N3 implements nr.Link. These gNBs forward through their edges, so all goes there.
func (c *cell) N3(_ netip.Addr, datagram []byte) {
	r := c.ran
	r.N3.Send(c.edge, datagram)
	if r.Plan.Crowds[r.Crowd].Unbatched {
		r.N3.Flush()
	}
}

// Add makes a UE that is switched off.
func (r *RAN) Add(sim phone.SIM, patch session.Cell) phone.Index {
	u := &ue{UE: r.network.NewUE(sim.IMSI, aka.Keys{K: sim.K, OPc: sim.OPc}), index: phone.Index(len(r.ues))}
	u.Patch, u.Home, u.WantsIMS = patch, sim.Home, r.groupOf(sim.IMSI).IMS
	u.OnEvent = func(e nr.Event) { r.saw(u, e) }
	u.OnPacket = func(ip []byte) { r.received(u, ip) }
	if mean := r.groupOf(sim.IMSI).Conditional; mean > 0 {
		u.Lingers = func() time.Duration { return r.linger(u, mean) }
	}
	if r.Plan.TextsPerS > 0 {
		u.OnLetter = func(l *text.Letter) {
			u.activeAt = r.now
			r.observer.Letter(u.index, l, u.Doubts())
		}
		u.OnSent = func(label string, cause uint8) {
			if cause == 0 {
				r.observer.Saved(r.now, u.index, label)
			}
		}
	}
	r.ues, r.byIMSI[sim.IMSI] = append(r.ues, u), u
	return u.index
}

func (r *RAN) groupOf(imsi session.IMSI) *scenario.Group {
	number, _ := r.Plan.PhoneWith(imsi) // every SIM is of the plan
	return r.Plan.GroupOf(number)
}

// Attach has a UE register. One that is on is restarted.
func (r *RAN) Attach(now mono.Time, p phone.Index) {
	u := r.at(now, p)
	u.LosePower()
	r.end(u, session.CauseNone)
	u.cell, u.activeAt = r.bestCell(u), now
	u.SwitchOn(u.cell.gnb)
}

// Detach has a UE deregister.
func (r *RAN) Detach(now mono.Time, p phone.Index) {
	u := r.at(now, p)
	u.Deregister(false)
	r.end(u, session.CauseNone)
}

// SwitchOff silences a UE, with no word to the network. Its gNB gives it up, as after a failure of the radio link.
func (r *RAN) SwitchOff(p phone.Index) {
	u := r.ues[p]
	u.cell.gnb.Release(u.UE)
	u.LosePower()
	u.attached = false
}

// SendPacket sends an IP packet. An idle UE first asks for service.
func (r *RAN) SendPacket(now mono.Time, p phone.Index, ip []byte) {
	u := r.at(now, p)
	s := &u.PDUSession
	if u.WantsIMS && session.Packet(ip).Source().Addr() != u.Address {
		s = &u.IMS
	}
	if s.Address.IsValid() {
		u.activeAt = now
		u.SendOn(s, ip)
	}
}

// PrefetchSender asks for one of the phone.SenderLinks that SendPacket follows.
func (r *RAN) PrefetchSender(p phone.Index, link int) {
	if u := r.ues[p]; link == 0 {
		memory.PrefetchPart(u, 0, unsafe.Offsetof(u.attached))
	} else {
		u.Prefetch(link - 1)
	}
}

// SendText has a UE send a text by SMS over NAS.
func (r *RAN) SendText(now mono.Time, p phone.Index, to text.Address, body, label string, terms text.Terms) error {
	u := r.at(now, p)
	u.activeAt = now
	u.SendText(to, body, label, terms)
	return nil
}

// Hear takes a datagram from the N3 socket.
func (r *RAN) Hear(now mono.Time, d udp.Datagram) {
	came := r.N3.ReadAt().Add(-d.Waited)
	r.present = now
	if r.nextSignal() <= came {
		r.runUntil(came, true)
	}
	r.setClock(came)
	for ; len(r.released) > 0 && r.released[0].at < came; r.released = r.released[1:] {
		r.released[0].close()
	}
	switch c := r.byEdge[d.From]; {
	case c == nil || len(d.Data) == 0:
	case d.Data[0] == noteMark:
		r.noted(c, d.Data[1:])
	default:
		c.gnb.N3(d.From.Addr(), d.Data)
	}
}

// Flush does what is due, and returns when more will be. The caller then flushes the N3 socket.
func (r *RAN) Flush(now mono.Time) (next mono.Time) {
	r.followRules()
	r.Advance(now)
	r.setClock(now)
	r.taken = 0
	next = min(r.sweep(), r.nextSignal())
	for _, c := range r.cells {
		next = min(next, c.downlink.Next(), c.uplink.Next())
	}
	return max(next, now)
}

func (r *RAN) followRules() {
	rules := r.Rules()
	if rules == r.rules {
		return
	}
	r.rules = rules
	for _, c := range r.cells {
		c.uplink.SetRules(rules)
		c.downlink.SetRules(rules)
		c.cutSince = min(c.cutSince, r.now)
		if !c.uplink.IsCut() && !c.downlink.IsCut() {
			c.cutSince = mono.Never
		}
	}
}
