package ran

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/edge/host"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// No 3GPP message names an epoch or a profile version, and an idle UE's move has no message at all. So an edge in the lab sends
// each crowd notes of what its core says about that crowd's UEs. They go on N3, and so keep their place among the packets.
//
// A takeover loses what the last turns had yet to send, and keeps what they did. So the notes of events are records too, which the
// successor sends again. A member that wakes may send them a third time. Each has its first sender's life and serial, and counts once.

// noteMark is a note's first byte. That of GTP-U is never zero.
const noteMark = 0

// note is a phone.Event. With no Kind, it gives the Stamp of the UE's next packets, and in NextEpoch what they were carried under.
type note struct {
	// A life is when a member began to serve. The sender's is later than the note's own if it repeats that.
	life, sender mono.Time
	lane         records.Lane
	serial       uint64 // counts those of that life and lane to one crowd
	imsi         session.IMSI
	phone.Event
}

// Code implements wire.Coder.
func (n *note) Code(c *wire.Codec) {
	wire.Int(c, &n.life)
	wire.Int(c, &n.sender)
	wire.Int(c, &n.lane)
	wire.Int(c, &n.serial)
	c.Fixed(n.imsi[:])
	wire.Int(c, &n.Kind)
	wire.Int(c, &n.Stamp.Node)
	wire.Int(c, &n.Stamp.Epoch)
	wire.Int(c, &n.Stamp.Version)
	wire.Int(c, &n.Session)
	wire.Int(c, &n.Address)
	wire.Int(c, &n.Target)
	wire.Int(c, &n.NextEpoch)
	wire.Int(c, &n.Cause)
	for _, flag := range []*bool{&n.Renounced, &n.Barred, &n.NoCredit} {
		c.Bool(flag)
	}
}

// Witness is the host.Lab of an edge's process.
type Witness struct {
	Plan     *scenario.Plan
	Topology *federation.Topology
	Member   session.NodeID
	RigFile  string

	rig   *rig.Rig
	lanes []*laneWitness
}

// laneWitness is its part for one lane, whose goroutine calls it.
type laneWitness struct {
	*Witness
	lane     records.Lane
	proxy    *proxy.Proxy
	n3       udp.Sender
	store    *records.Store
	life     mono.Time
	serials  []uint64   // by crowd
	kept     []keptNote // oldest first
	lastKept uint64
	stamps   []stamped // by the UE's slot
	nameless []unsent
	datagram []byte
}

// keptNote is the record of a note. It stays for keptFor and for keptTurns, by when its turn has surely been sent.
type keptNote struct {
	id, turn uint64
	at       mono.Time
}

const keptFor, keptTurns = 150 * time.Millisecond, 100

// stamped is what the last note said of a UE's packets.
type stamped struct {
	ue             proxy.UE
	core           session.CoreID
	epoch, carried session.Epoch
	version        session.Version
}

// unsent is an event of a UE whose IMSI the edge has yet to learn.
type unsent struct {
	ue proxy.UE
	phone.Event
}

// Bound implements host.Lab.
func (*Witness) Bound(address netip.AddrPort) netip.AddrPort { return rig.Bound(address) }

// Shape implements host.Lab.
func (w *Witness) Shape(conn *udp.Conn) (host.Socket, error) {
	surroundings, err := rig.Surround(w.RigFile, w.Topology, w.Member, conn)
	if err != nil {
		return nil, err
	}
	w.rig = surroundings
	return witnessSocket{surroundings.Socket, w}, surroundings.Socket.OpenPriorityQueue()
}

// witnessSocket gives a Witness the end of each of the edge's turns.
type witnessSocket struct {
	*links.Socket
	witness *Witness
}

func (s witnessSocket) Flush() {
	s.Socket.Flush()
	for _, w := range s.witness.lanes {
		w.nameless = slices.DeleteFunc(w.nameless, w.settle)
		w.dropSentNotes()
	}
}

// Watch implements host.Lab.
func (w *Witness) Watch(lane records.Lane, p *proxy.Proxy, store *records.Store, n3 udp.Sender) {
	part := &laneWitness{Witness: w, lane: lane, proxy: p, store: store, n3: n3, life: mono.Now(), serials: make([]uint64, len(w.Plan.Crowds))}
	w.lanes = append(w.lanes[:lane-1], part)
	part.repeatNotes()
	p.SetWitness(part)
}

func (w *laneWitness) repeatNotes() {
	store := w.store
	for id, coded := range store.All(records.LabNote) {
		var n note
		if wire.Decode(coded, &n) == nil {
			number, _ := w.Plan.PhoneWith(n.imsi) // it has been sent before
			n.sender = w.life
			w.send(w.Plan.CrowdOf(number), &n)
		}
		w.kept, w.lastKept = append(w.kept, keptNote{id, store.Turn(), w.life}), id
	}
}

// Cut implements host.Lab.
func (w *Witness) Cut() bool { return w.rig.Struck(history.CutEdge) }

// Event implements proxy.Witness.
func (w *laneWitness) Event(_ mono.Time, u proxy.UE, e phone.Event) {
	if !w.settle(unsent{u, e}) && e.Kind != phone.Refused {
		w.nameless = append(w.nameless, unsent{u, e})
	}
}

// Packet implements proxy.Witness.
func (w *laneWitness) Packet(_ mono.Time, u proxy.UE, from phone.Stamp, carried session.Epoch, _ []byte) {
	for len(w.stamps) <= u.Slot() {
		w.stamps = append(w.stamps, stamped{})
	}
	if now := (stamped{u, from.Node.Core(), from.Epoch, carried, from.Version}); now != w.stamps[u.Slot()] {
		w.stamps[u.Slot()] = now
		w.settle(unsent{u, phone.Event{Stamp: from, NextEpoch: carried}})
	}
}

// settle sends an event to its UE's crowd. It reports false if that must wait for the IMSI.
func (w *laneWitness) settle(e unsent) bool {
	imsi, present := w.proxy.IMSIOf(e.ue)
	number, known := w.Plan.PhoneWith(imsi)
	if !known {
		return !present
	}
	crowd := w.Plan.CrowdOf(number)
	w.send(crowd, &note{w.life, w.life, w.lane, w.serials[crowd], imsi, e.Event})
	w.serials[crowd]++
	if e.Kind != 0 { // a successor notes each UE's stamp afresh
		w.keep(w.datagram[1:])
	}
	return true
}

func (w *laneWitness) send(crowd int, n *note) {
	w.datagram = wire.Append(append(w.datagram[:0], noteMark), n)
	w.n3.Send(w.rig.Phones.RadioAddress(w.Topology, w.Plan.Crowds[crowd].Gateway.Shard(0).Node(0)), w.datagram)
}

func (w *laneWitness) keep(coded []byte) {
	w.lastKept++
	w.store.Put(records.LabNote, w.lastKept, coded)
	w.kept = append(w.kept, keptNote{w.lastKept, w.store.Turn(), mono.Now()})
}

// dropSentNotes leaves a successor only those that may not have left, since its calls wait while it repeats them.
func (w *laneWitness) dropSentNotes() {
	for ; len(w.kept) > 0 && w.store.Turn() > w.kept[0].turn+keptTurns && mono.Now().Sub(w.kept[0].at) > keptFor; w.kept = w.kept[1:] {
		w.store.Delete(records.LabNote, w.kept[0].id)
	}
}

// noteStream is the notes that a gNB has had from its edge.
type noteStream struct {
	latest [records.Lanes + 1]mono.Time // of each lane's lives
	next   map[laneLife]uint64          // the serial that is due
}

type laneLife struct {
	lane records.Lane
	life mono.Time
}

// take reports whether a note is news, and how many have been lost before it.
func (s *noteStream) take(n *note) (news bool, lost uint64) {
	of, latest := laneLife{n.lane, n.life}, &s.latest[min(n.lane, records.Lanes)]
	due := s.next[of]
	*latest, s.next[of] = max(*latest, n.sender), max(due, n.serial+1)
	if n.life < *latest { // its stamps have been overtaken, and the successor does not repeat them
		return n.serial >= due && n.Kind != 0, 0
	}
	return n.serial >= due, n.serial - min(due, n.serial)
}
