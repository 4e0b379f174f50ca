package edge

import (
	"bytes"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// An edge has its proxy keep a record of each registered UE, for its own next process and for the edge that the UE is due at.
//
// No NAS COUNT may be used twice, so a UE's record must be kept before a message that follows from it can be heard. All N2
// messages therefore wait for Flush, which first keeps the records of the UEs that have changed.

// record is a UE as it is kept.
type record struct {
	context context
	service session.Service // for an edge that rescues it, until that hears from its core
	// idleSince is only for its successor.
	idleSince records.Time
	// leavesByUnixMs is when the window closes by which it must leave, or zero.
	leavesByUnixMs int64
	// sharedBytes is set when it is written. Another edge has a use for only so much of it.
	sharedBytes int

	// Its connection, if it has one. Unless that carries a session, it has no tunnels.
	gnb     n2.GNBID
	ids     n2.IDs
	tunnels tunnels
}

// Code implements wire.Coder.
func (r *record) Code(c *wire.Codec) {
	r.context.Code(c)
	r.service.Code(c)
	wire.Int(c, &r.leavesByUnixMs)
	r.sharedBytes = len(c.Buffer())
	wire.Int(c, &r.idleSince)
	wire.Int(c, &r.gnb)
	wire.Int(c, &r.ids.AMF)
	wire.Int(c, &r.ids.RAN)
	for n := range r.tunnels {
		r.tunnels[n].Code(c)
	}
}

// outgoing is an N2 message that waits for Flush.
type outgoing struct {
	to      *association
	stream  uint16
	message n2.Message
}

func (e *Edge) post(to *association, stream uint16, m n2.Message) {
	e.outbox = append(e.outbox, outgoing{to, stream, m})
}

// touch notes that a UE's record may have changed.
func (e *Edge) touch(u *ue) {
	if u != nil && !u.touched {
		u.touched = true
		e.touched = append(e.touched, u)
	}
}

// keepAndSend keeps the records that have changed, and then sends the N2 messages that wait.
func (e *Edge) keepAndSend() {
	for _, u := range e.touched {
		u.touched = false
		e.recount(u)
		if u.registered {
			e.listNames(u.place)
		}
		if u.registered && u.hasPhone {
			e.keep(u)
		}
	}
	for _, m := range e.outbox {
		if e.associations[m.to.id] == m.to {
			e.out.N2(m.to.id, m.stream, m.message)
		}
	}
	clear(e.touched)
	clear(e.outbox)
	e.touched, e.outbox = e.touched[:0], e.outbox[:0]
}

func (e *Edge) keep(u *ue) {
	r := &e.keeping
	*r = record{context: u.context, service: u.service, leavesByUnixMs: u.window.closesUnixMs}
	if u.conn == nil {
		r.idleSince = e.proxy.Records().Clock().Keep(u.idleSince)
	}
	if c, d := u.conn, u.departure; c != nil {
		r.gnb, r.ids = n2.GNBID(c.gnb.ID), c.IDs
		if c.tunnels.active() != 0 && (d == nil || !d.commanded) {
			r.tunnels = c.tunnels
		}
	}
	e.record = wire.Append(e.record[:0], r)
	switch {
	case bytes.Equal(e.record, u.kept):
		return
	case bytes.HasPrefix(u.kept, e.record[:r.sharedBytes]):
		e.proxy.RememberHere(e.now, u.phone, e.record)
	default:
		e.proxy.Remember(e.now, u.phone, e.record)
	}
	u.kept = append(u.kept[:0], e.record...)
}

// Retain gives a new edge its records, before any other call. It takes over those that an earlier process
// has left there, and returns how many. Calls go first, and their tunnels carry packets at once. The host must give it no
// association while its proxy is Restoring.
func (e *Edge) Retain(now mono.Time, s *records.Store) (left int) {
	e.now = now
	e.proxy.OnReopen(e.reopenPath)
	left = e.proxy.KeepUEsIn(now, s)
	e.hearCore()
	e.releaseInherited()
	return left
}

// Unsent takes a datagram that the last process had queued for N3, before Retain and any commit. It reports whether that is still to be sent.
func (e *Edge) Unsent(s *records.Store, label udp.Label, datagram []byte) bool {
	if committed := label[1] < s.Turn(); !committed || label[0] == 0 {
		return committed
	}
	m, _ := gtpu.Parse(datagram)
	if ip := session.Packet(slices.Clone(m.Payload)); ip.Valid() {
		e.topology.Enter(ip) // it was counted under its sender's allocated address
		proxy.NoteUnsent(s, label, ip.Source(), len(ip))
	}
	return false
}

func (e *Edge) restore(event *proxy.Event) {
	var r record
	if wire.Decode(event.Data, &r) != nil {
		e.proxy.Detach(e.now, event.UE)
		return
	}
	u := e.adopt(event, r.context)
	u.lentTo = e.proxy.LentTo(u.phone)
	u.cameFrom = u.lentTo
	e.enrol(u)
	g := e.findGNB(r.gnb)
	tunnelsStand := r.tunnels.active() != 0 && g != nil && !e.roster.readdressed
	for n := range r.tunnels.open().All() {
		t := &r.tunnels[n]
		tunnelsStand = tunnelsStand && (!t.downlink.Exists() || g.tunnel.Addr() == t.downlink.Addr) && e.tunnels.Get(t.teid) == nil
	}
	if !tunnelsStand || e.connections[r.ids.AMF] != nil {
		u.idleSince = e.now
		if r.idleSince != 0 {
			u.idleSince = min(e.proxy.Records().Clock().Recall(r.idleSince), e.now)
		}
		if g != nil {
			e.releaseLost(g, r.ids, true)
		}
		e.rest(u, 0)
		return
	}
	c := &connection{IDs: r.ids, gnb: g, secured: true, phone: u.phone}
	e.connections[c.AMF] = c
	e.name(c, c.RAN)
	for n := range r.tunnels.open().All() {
		t := r.tunnels[n]
		c.tunnels[n] = tunnel{teid: t.teid, address: u.sessions[n].address}
		e.tunnels.Put(t.teid, c)
		e.setDownlink(c, n, t.downlink, t.flows)
	}
	e.connect(u, c)
	e.keepCall(u)
	e.steer(u)
	e.awaitSetUp(g)
}

// retainWait is how long the connections of a gNB that has no association go on carrying packets. If it sets up again by then,
// and says that it has retained its UEs, they hear nothing (TS 38.413 8.7.1.1).
const retainWait = 10 * time.Second

func (e *Edge) awaitSetUp(g *gnb) {
	if len(g.connections)+len(g.unnamed) > 0 && !g.timer.runs() {
		e.after(&g.timer, retainWait, func() { e.dropConnections(g) })
	}
}
