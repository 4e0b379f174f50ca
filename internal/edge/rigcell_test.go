package edge_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// cell is a gNB and its sockets.
type cell struct {
	*nr.GNB
	site     *site
	address  netip.Addr
	link     edge.Association                          // zero while it has none
	garble   func([]byte) []byte                       // if set, it changes what the gNB sends on N2, or with nil drops it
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
	sendsAt  mono.Time                                 // until then what it sends on N2 is held up

	forwarded func(packet []byte) // if set, it is shown each packet that the gNB forwards in a handover

	buffered []func() // unless it is nil, each packet waits here as behind a full radio
	queue    filter   // if set, it is asked about every datagram on the way to it
	repeats  bool     // all that it sends on N3 comes twice

	reading      []byte // the packet that it is being given, or nil
	emptyPackets int    // that it has been sent
}

// carry takes a GTP-U datagram to an edge or a gNB.
func (r *rig) carry(from, to netip.Addr, datagram []byte) {
	r.After(hop, func() {
		for _, s := range r.sites {
			if s.n3 == to {
				d := udp.Datagram{From: netip.AddrPortFrom(from, federation.GTPPort), Data: datagram}
				s.readN3(d)
				return
			}
		}
		r.require(r.cells[to] != nil, "a datagram goes to %v, which is no gNB", to)
		m, _ := gtpu.Parse(datagram)
		if m.Type == gtpu.GPDU && len(m.Payload) == 0 {
			r.cells[to].emptyPackets++
		}
		if queue := r.cells[to].queue; queue != nil {
			if _, passes := queue(); !passes {
				return
			}
		}
		switch c := r.cells[to]; {
		case c.dead, c.noEcho && m.Type == gtpu.EchoRequest, c.mute && m.Type != gtpu.EndMarker && len(m.Payload) == 0,
			c.noErrors && m.Type == gtpu.GPDU && len(m.Payload) == 0:
		case c.filter != nil && (m.Type == gtpu.EchoRequest || m.Type == gtpu.GPDU && len(m.Payload) == 0):
			if delay, passes := c.filter(); passes {
				r.After(delay, func() { c.GNB.N3(from, datagram) })
			}
		case c.buffered != nil && m.Type == gtpu.GPDU && len(m.Payload) > 0:
			c.buffered = append(c.buffered, func() { c.read(from, datagram) })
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
		if b = l.garble(b); b == nil {
			return
		}
	}
	read := func() { s.take(a, n2.Decode(b)) }
	s.r.After(max(hop, max(s.deafUntil, l.sendsAt).Sub(s.r.Now())), func() {
		if s.pair != nil {
			s.pair.hearN2(read)
			return
		}
		if s.Edge == nil {
			s.unread = append(s.unread, read)
		}
		s.do(read)
	})
}

func (l link) N3(to netip.Addr, datagram []byte) {
	datagram = slices.Clone(datagram)
	m, _ := gtpu.Parse(datagram)
	if l.forwarded != nil && len(l.reading) > 0 && slices.Equal(m.Payload, l.reading) {
		l.forwarded(m.Payload)
	}
	forwardedHere := l.site.r.cells[to] != nil // by a gNB that had taken it from the edge
	if m.Type == gtpu.ErrorIndication && !forwardedHere && l.site.r.onN3[string(l.reading)] != 0 {
		p := l.site.r.phoneIn(l.reading)
		p.down.bytes -= uint64(len(l.reading))
		l.site.r.turnedAway[string(l.reading)] = true
		p.refusedAt = append(p.refusedAt, l.site.r.onN3[string(l.reading)])
	}
	if r := l.site.r; m.Type == gtpu.GPDU && m.TEID&gtpu.Forwarding != 0 && r.cells[to] == nil && r.onN3[string(m.Payload)] != 0 && !r.turnedAway[string(m.Payload)] {
		r.phoneIn(m.Payload).down.bytes -= uint64(len(m.Payload))
		r.turnedAway[string(m.Payload)] = true
	}
	if m.Type == gtpu.EchoResponse && l.number != nil {
		binary.BigEndian.PutUint16(datagram[8:], l.number(m.Sequence))
	}
	l.site.r.carry(l.address, to, datagram)
	if l.repeats {
		l.site.r.carry(l.address, to, slices.Clone(datagram))
	}
}
