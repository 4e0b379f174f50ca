package edge

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/network/mesh"
	"baton/internal/protocol/radio"
)

// An edge uses several processors by lanes. Each lane is an Edge with a share of the UEs, and records of its own. The front is an Edge
// with none: it owns the mesh, answers what gNBs say of themselves, and asks them on N3.
//
//	input ── the front sorts it ──┬── lane ──┬── the front merges their output ── one commit
//	                              └── lane ──┘
//
//	lanes.go     a turn
//	steering.go  which lane an input is for
//	overlap.go   what the front does while they carry
//	meeting.go   what lanes have in common
//
// Invariant: lanes run only within a Crew's jobs, and there touch nothing of each other's or the front's but the mesh and the serials.
// So a turn is whole or absent, as that of one Edge is, and no message between them needs a record.

// Crew does some jobs, side by side if that pays, and returns when all are done. Their time in all is in proportion to size, which is at least one.
type Crew interface {
	Run(step Step, jobs, size int, do func(job int))
	// Start is Run for one job or more, except that the jobs may go on until Finish, which must be called next.
	Start(step Step, jobs, size int, do func(job int))
	Finish()
}

// Step is the part of a turn that some jobs are.
type Step int

// The steps.
const (
	Carrying Step = iota
	Signalling
	CarryingAndSignalling
	Keeping
	Restoring
	Steps
)

// LanesConfig is how an edge uses its lanes.
type LanesConfig struct {
	Crew Crew
	// Processors bounds the lanes in which UEs register. Those that come from other edges keep theirs, however many that makes.
	Processors int
	// UEsPerLane is how many UEs it takes for one more lane to be used.
	UEsPerLane int
}

// Lanes is a whole edge. It is driven as one Edge is. The lanes act on packets in Flush, unless a Carry comes first.
type Lanes struct {
	LanesConfig
	front   *Edge
	lanes   [records.Lanes]*lane
	out     Output
	core    udp.Sender
	radio   *radio.Writer
	now     mono.Time
	bundled [records.Lanes]bool // radio may have records of that lane, which no later ones may pass

	steering      steering
	busy          []*lane // in the present step
	jobs          [Steps]func(job int)
	room          int // for openings, in the next Flush
	overlap       overlapping
	holdsRequests bool
	hearing       hearing
	readCoreAt    mono.Time // see noteStall
	idleUntil     mono.Time // see noteIdle
	inUse         int       // how many lanes had UEs in the last Flush
}

// lane is an Edge, its input and its output.
type lane struct {
	*Edge
	arrivals  []proxy.Arrival
	packets   inbox // of the present step
	carriesAt mono.Time
	patience  time.Duration
	reader    radio.Reader
	signals   []signal
	claims    int // those of them that give a connection its RAN ID
	shed      uint64

	toCore, toGNBs batch
	labels         []udp.Label // of toGNBs
	toN2           []sentN2

	dueAt  mono.Time // zero if it has had input since its last Flush
	unkept bool      // it has run since the last KeepChanges
}

type sentN2 struct {
	to      Association
	stream  uint16
	message n2.Message
}

// NewLanes is New for a whole edge.
func NewLanes(cfg mesh.Config, core udp.Sender, out Output, use LanesConfig) (*Lanes, error) {
	front, err := New(cfg, core, out)
	if err != nil {
		return nil, err
	}
	s := &Lanes{LanesConfig: use, front: front, out: out, core: core, radio: radio.NewWriter(core, 0)}
	front.whole = s
	for i := range s.lanes {
		l := &lane{}
		l.Edge = blank(cfg, laneOutput{l})
		l.whole, l.number, l.serials = s, records.Lane(i+1), front.serials
		l.setProxy(front.proxy.NewLane(l.number, router{s}, cfg, laneOutput{l}, l.downlink), cfg.Topology)
		s.lanes[i] = l
	}
	s.jobs = [Steps]func(int){
		Carrying:   func(i int) { s.busy[i].carry() },
		Signalling: func(i int) { s.busy[i].signal(s.now, s.room) },
		CarryingAndSignalling: func(i int) {
			if l := s.busy[i]; l.hasPackets() {
				l.carry()
			}
			s.busy[i].signal(s.now, s.room)
		},
		Keeping: func(i int) { s.busy[i].keepChanges() },
	}
	return s, nil
}

// Proxy returns the front's.
func (s *Lanes) Proxy() *proxy.Proxy { return s.front.proxy }

// EachLane calls do with each lane's proxy, and a way to send on N3 in order with that lane's packets.
func (s *Lanes) EachLane(do func(records.Lane, *proxy.Proxy, udp.Sender)) {
	for _, l := range s.lanes {
		do(l.number, l.proxy, laneN3{l})
	}
}

// all calls do with the front, and then with each lane, which may do anything.
func (s *Lanes) all(now mono.Time, do func(*Edge)) {
	s.join(now)
	s.now = now
	do(s.front)
	for _, l := range s.lanes {
		do(s.rouse(l))
	}
}

// rouse precedes any call of a lane from outside a step.
func (s *Lanes) rouse(l *lane) *Edge {
	l.now, l.dueAt, l.unkept = s.now, 0, true
	return l.Edge
}

// SetTopology is an Edge's.
func (s *Lanes) SetTopology(now mono.Time, t *federation.Topology) {
	s.all(now, func(e *Edge) { e.SetTopology(now, t) })
	s.meet()
}

// Retain is an Edge's. The Store must have lanes.
func (s *Lanes) Retain(now mono.Time, store *records.Store) (left int) {
	s.now = now
	s.front.Retain(now, store)
	s.sharePaths()
	for _, l := range s.lanes {
		for i, g := range l.gnbs {
			g.path.lost = s.front.gnbs[i].path.lost
		}
	}
	var lefts [records.Lanes]int
	s.Crew.Run(Restoring, len(s.lanes), 1, func(i int) { lefts[i] = s.rouse(s.lanes[i]).Retain(now, store.Lane(s.lanes[i].number)) })
	s.meet()
	s.shareLoad()
	s.expectCalls(now)
	for _, n := range lefts {
		left += n
	}
	return left
}

// run takes the lanes that are ready through a step, and then has them meet.
func (s *Lanes) run(step Step, size int, ready func(*lane) bool) {
	if s.choose(ready) {
		s.Crew.Run(step, len(s.busy), size, s.jobs[step])
	}
	s.meet()
}

// choose lists the lanes of a step, and reports whether there are any.
func (s *Lanes) choose(ready func(*lane) bool) bool {
	s.busy = s.busy[:0]
	for _, l := range s.lanes {
		if ready(l) {
			s.busy = append(s.busy, l)
		}
	}
	return len(s.busy) > 0
}

// Carry has the lanes act on all the datagrams that they have been given. It returns what Join does.
func (s *Lanes) Carry(now mono.Time) (shed uint64) {
	s.carry(now)
	return s.Join(now)
}

// About so many packets cost as much as a step with none, and as a message of N2 or the mesh.
const stepAsPackets, messageAsPackets = 64, 8

func (s *Lanes) carry(now mono.Time) { s.run(Carrying, s.takePackets(now), (*lane).hasPackets) }

// takePackets hands the lanes their datagrams for a step, and returns its size.
func (s *Lanes) takePackets(now mono.Time) (size int) {
	s.join(now)
	size = s.steering.packets + stepAsPackets
	for i, l := range s.lanes {
		size += messageAsPackets * (len(l.arrivals) + len(l.signals))
		l.packets, s.steering.inboxes[i] = s.steering.inboxes[i], l.packets
		l.carriesAt, l.patience = now, s.steering.patience
	}
	s.now, s.steering.packets, s.steering.forwarded = now, 0, false
	return size
}

func (l *lane) hasPackets() bool {
	in := &l.packets
	return len(l.arrivals)+len(in.urgent.datagrams)+len(in.fromCore.datagrams)+len(in.fromGNBs.datagrams) > 0
}

func (l *lane) carry() {
	now := l.carriesAt
	l.dueAt, l.unkept = 0, true
	l.mindLeavers(now)
	fromCore, fromGNBs := l.passDoor(now, l.packets.fromCore.take(now), l.packets.fromGNBs.take(now))
	for _, a := range l.arrivals {
		l.proxy.Take(now, a)
	}
	clear(l.arrivals)
	l.arrivals = l.arrivals[:0]
	l.proxy.ReceivePriority(now, l.packets.urgent.take(now))
	if len(fromCore) > 0 {
		l.shed += l.FromCore(now, fromCore, l.patience)
	}
	if len(fromGNBs) > 0 {
		l.shed += l.FromGNBs(now, fromGNBs, l.patience)
	}
}

// TakeOpenings gives each lane that room in the next Flush.
func (s *Lanes) TakeOpenings(now mono.Time, room int) {
	s.now, s.room = now, room
	for _, l := range s.lanes {
		if l.Waking() > 0 {
			l.dueAt = 0
		}
	}
}

// noOpenings is the room of a Flush that follows no TakeOpenings.
const noOpenings = -1

// Flush is an Edge's. It leaves out the lanes that have nothing to do.
func (s *Lanes) Flush(now mono.Time) (next mono.Time) {
	step, size := CarryingAndSignalling, s.takePackets(now)
	if !slices.ContainsFunc(s.lanes[:], (*lane).hasPackets) {
		step, size = Signalling, 1
	}
	ready := func(l *lane) bool { return l.dueAt <= now || l.hasPackets() }
	for again := true; again; step, size, ready = Signalling, 1, func(l *lane) bool { return l.dueAt == 0 } {
		s.run(step, size, ready)
		s.shareLoad()
		s.room, next, again = noOpenings, s.front.Flush(now), false
		s.sharePaths()
		for _, l := range s.lanes {
			s.sendN2(l) // behind the front's, which may have set a gNB up
			next, again = min(next, l.dueAt), again || l.dueAt == 0
		}
	}
	s.radio.Flush()
	s.bundled = [records.Lanes]bool{}
	s.noteIdle(now, next)
	return next
}

func (l *lane) signal(now mono.Time, room int) {
	l.takeSignals(now)
	if l.mindLeavers(now); room != noOpenings {
		l.TakeOpenings(now, room)
	}
	l.dueAt, l.unkept = max(l.Flush(now), 1), true
	l.keepChanges() // while they are in this processor's cache. Keeping then has too little left to need the crew.
}

// KeepChanges is a Proxy's.
func (s *Lanes) KeepChanges() {
	s.run(Keeping, 1, func(l *lane) bool { return l.unkept })
	for _, l := range s.lanes {
		l.unkept = false
	}
	s.front.proxy.KeepChanges()
}

func (l *lane) keepChanges() {
	l.proxy.KeepChanges()
	l.records().Index()
}

// sendPackets passes on a lane's datagrams. Those of the radio share bundles with the other lanes', unless they are nearly full.
func (s *Lanes) sendPackets(l *lane) {
	if len(l.labels) > 0 {
		toGNBs := l.toGNBs.take(0)
		for i, d := range toGNBs {
			prefetchAhead(toGNBs, i)
			s.front.proxy.DeliverAs(l.labels[i])
			s.out.N3(d.From, d.Data)
		}
		s.front.proxy.DeliverAs(udp.Label{})
		l.labels = l.labels[:0]
	}
	toCore, bundled := l.toCore.take(0), &s.bundled[l.number-1]
	for i, d := range toCore {
		prefetchAhead(toCore, i)
		if *bundled = *bundled || len(d.Data) < udp.MaxPayload*3/4; *bundled {
			s.radio.Rebundle(d.From, d.Data)
		} else {
			s.core.Send(d.From, d.Data)
		}
	}
}

// prefetchAhead is for datagrams that another processor may have written.
func prefetchAhead(datagrams []udp.Datagram, i int) {
	if ahead := i + 1 + 1024/(len(datagrams[i].Data)+64); ahead < len(datagrams) {
		memory.PrefetchBytes(datagrams[ahead].Data)
	}
}

func (s *Lanes) sendN2(l *lane) {
	for _, m := range l.toN2 {
		s.out.N2(m.to, m.stream, m.message)
	}
	clear(l.toN2)
	l.toN2 = l.toN2[:0]
}

// laneOutput is a lane as an Output, and as its radio's udp.Sender.
type laneOutput struct{ l *lane }

func (o laneOutput) N2(a Association, stream uint16, m n2.Message) {
	switch m.(type) {
	case *n2.NGSetupResponse, *n2.NGSetupFailure, *n2.RANConfigurationUpdateAcknowledge, *n2.RANConfigurationUpdateFailure,
		*n2.NGResetAcknowledge, *n2.OverloadStart, *n2.OverloadStop: // the front says those
	default:
		o.l.toN2 = append(o.l.toN2, sentN2{a, stream, m})
	}
}

func (o laneOutput) N3(to netip.AddrPort, datagram []byte) {
	o.l.toGNBs.add(0, udp.Datagram{From: to, Data: datagram})
	memory.PrefetchRoom(o.l.labels, 8, 1)
	o.l.labels = append(o.l.labels, o.l.proxy.Delivery())
}

func (laneOutput) Abort(Association) {}

func (o laneOutput) Send(to netip.AddrPort, datagram []byte) {
	o.l.toCore.add(0, udp.Datagram{From: to, Data: datagram})
}

type laneN3 struct{ l *lane }

func (n laneN3) Send(to netip.AddrPort, datagram []byte) { laneOutput(n).N3(to, datagram) }
