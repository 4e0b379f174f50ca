package ran

import (
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/edge/host"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// No 3GPP message names an epoch or a profile version, and an idle UE's move has no message at all. So an edge in the lab sends
// each crowd notes of what its core says about that crowd's UEs. They go on N3, and so keep their place among the packets.

// noteMark is a note's first byte. That of GTP-U is never zero.
const noteMark = 0

// note is a phone.Event. With no Kind, it gives the Stamp of the UE's next packets, and in NextEpoch what they were carried under.
type note struct {
	serial uint64 // counts those from one process to one crowd
	imsi   session.IMSI
	phone.Event
}

// Code implements wire.Coder.
func (n *note) Code(c *wire.Codec) {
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
	Edge     session.NodeID
	RigFile  string

	phones   links.Phones
	proxy    *proxy.Proxy
	n3       udp.Sender
	serials  []uint64  // by crowd
	stamps   []stamped // by the UE's slot
	nameless []unsent
	datagram []byte
}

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
	surroundings, err := rig.Surround(w.RigFile, w.Topology, w.Edge, conn)
	if err != nil {
		return nil, err
	}
	w.phones = surroundings.Phones
	return witnessSocket{surroundings.Socket, w}, surroundings.Socket.OpenPriorityQueue()
}

// witnessSocket gives a Witness the end of each of the edge's turns.
type witnessSocket struct {
	*links.Socket
	witness *Witness
}

func (s witnessSocket) Flush() {
	s.Socket.Flush()
	if w := s.witness; len(w.nameless) > 0 {
		w.nameless = slices.DeleteFunc(w.nameless, w.settle)
	}
}

// Watch implements host.Lab.
func (w *Witness) Watch(p *proxy.Proxy, _ *records.Store, n3 udp.Sender) {
	w.stamps, w.nameless = nil, nil
	w.proxy, w.n3, w.serials = p, n3, make([]uint64, len(w.Plan.Crowds))
	p.SetWitness(w)
}

// Cut implements host.Lab.
func (*Witness) Cut() bool { return false }

// Event implements proxy.Witness.
func (w *Witness) Event(_ mono.Time, u proxy.UE, e phone.Event) {
	if !w.settle(unsent{u, e}) && e.Kind != phone.Refused {
		w.nameless = append(w.nameless, unsent{u, e})
	}
}

// Packet implements proxy.Witness.
func (w *Witness) Packet(_ mono.Time, u proxy.UE, from phone.Stamp, carried session.Epoch, _ []byte) {
	for len(w.stamps) <= u.Slot() {
		w.stamps = append(w.stamps, stamped{})
	}
	if now := (stamped{u, from.Node.Core(), from.Epoch, carried, from.Version}); now != w.stamps[u.Slot()] {
		w.stamps[u.Slot()] = now
		w.settle(unsent{u, phone.Event{Stamp: from, NextEpoch: carried}})
	}
}

// settle sends an event to its UE's crowd. It reports false if that must wait for the IMSI.
func (w *Witness) settle(e unsent) bool {
	imsi, present := w.proxy.IMSIOf(e.ue)
	number, known := w.Plan.PhoneWith(imsi)
	if !known {
		return !present
	}
	crowd := w.Plan.CrowdOf(number)
	w.datagram = wire.Append(append(w.datagram[:0], noteMark), &note{w.serials[crowd], imsi, e.Event})
	w.serials[crowd]++
	w.n3.Send(w.phones.RadioAddress(w.Topology, w.Plan.Crowds[crowd].Gateway.Shard(0).Node(0)), w.datagram)
	return true
}
