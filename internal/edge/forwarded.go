package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// The target's side of forwarding.go. A packet goes on the ordinary tunnel of whichever gNB has its UE now, so nothing is remembered
// of it. A forwarding tunnel is sent only its end marker, and the packets that PDCP has numbered, while its gNB has the UE.

// redeliver is a proxy.Redeliver.
func (e *Edge) redeliver(now mono.Time, to proxy.UE, h *phone.HandedBack) bool {
	e.now = now
	u := e.byPhone[to]
	switch {
	case u == nil:
		return false
	case h.Billed:
		return e.deliverAsNew(u.target(), h.Network, h.Voice, h.Packet)
	}
	return u.arrival == nil && e.deliverAsNew(u.conn, h.Network, h.Voice, h.Packet) // it is counted on the path of the UE's own gNB
}

// deliverForwarded takes a datagram for one of a connection's forwarding tunnels. A TEID means nothing at another gNB, and the connection
// may have moved to one.
func (e *Edge) deliverForwarded(u *ue, note *forwardedNote) {
	c := u.target()
	m, ok := gtpu.Parse(note.datagram)
	if !ok || c == nil {
		return
	}
	isOpen := slices.Contains(c.forwards, n2.Tunnel{Addr: c.gnb.tunnel.Addr(), TEID: note.teid})
	if packet := session.Packet(m.Payload); m.Type == gtpu.GPDU && (!m.Numbered || !isOpen) && packet.Valid() {
		for n := range u.sessions.where(func(s *pduSession) bool { return s.exists() && s.address == packet.Destination() }).All() {
			if e.deliverAsNew(c, n, n2.QFI(m.QFI) == n2.VoiceFlow, packet) {
				return
			}
		}
	} else if isOpen {
		e.counters[ForwardedPackets]++
		e.sendN3(c.gnb.tunnel, gtpu.AppendRelayed(e.datagram[:0], uint32(note.teid), note.datagram))
	}
	if m.Type == gtpu.EndMarker {
		c.forwards = slices.DeleteFunc(c.forwards, func(t n2.Tunnel) bool { return t.TEID == note.teid })
		e.touchConn(c)
	}
}

// A target waits for end markers for forwardedWithin, and longer while its source can pass any on. A source that is far behind seems
// dead, so only forwardedAtMost ends the wait for a silent one.
const forwardedWithin, forwardedAtMost = 2 * time.Second, 10 * time.Second

// mayBeForwardedMore reports whether what the old gNB had buffered may still come. That is billed, so no release goes ahead of it.
func (e *Edge) mayBeForwardedMore(c *connection) bool {
	if len(c.forwards) == 0 {
		return false
	}
	c.arrivedAt = cmp.Or(c.arrivedAt, e.now)
	waited := e.now.Sub(c.arrivedAt)
	hearsSource, takesBuffers := e.proxy.HearsSource(e.now, c.phone)
	return waited < forwardedWithin || hearsSource && waited < forwardedAtMost || takesBuffers
}

// awaitForwarded resumes a connection's UE a moment later.
func (e *Edge) awaitForwarded(c *connection) {
	e.after(&c.forwardedBy, lastPacketWait, func() {
		if c.hasItsUE() {
			e.resume(c.ue)
		}
	})
}

// deliverAsNew sends a forwarded packet on its session's ordinary tunnel, and reports whether there is one. c may be nil.
func (e *Edge) deliverAsNew(c *connection, n session.Network, isVoice bool, packet []byte) bool {
	if c == nil || !c.tunnels.active().Has(n) || c.gnb.path.down {
		return false
	}
	t, flow := &c.tunnels[n], n2.DataFlow
	if isVoice && t.flows.Has(n2.VoiceFlow) {
		flow = n2.VoiceFlow
	}
	e.usePath(c.gnb)
	c.sentAt = e.now
	e.counters[ForwardedPackets]++
	e.sendN3(c.gnb.tunnel, gtpu.AppendDownlink(e.datagram[:0], uint32(t.downlink.TEID), uint8(flow), packet))
	return true
}
