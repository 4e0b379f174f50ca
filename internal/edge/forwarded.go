package edge

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// The target's side of forwarding.go. A packet goes on the ordinary tunnel of whichever gNB has its UE now, so nothing is remembered
// of it. A forwarding tunnel is sent only its end marker, and the packets that PDCP has numbered, which mean nothing anywhere else.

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
	if packet := session.Packet(m.Payload); m.Type == gtpu.GPDU && !m.Numbered && packet.Valid() {
		for n := range u.sessions.where(func(s *pduSession) bool { return s.exists() && s.address == packet.Destination() }).All() {
			if e.deliverAsNew(c, n, n2.QFI(m.QFI) == n2.VoiceFlow, packet) {
				return
			}
		}
	} else if slices.Contains(c.forwards, n2.Tunnel{Addr: c.gnb.tunnel.Addr(), TEID: note.teid}) {
		e.counters[ForwardedPackets]++
		e.sendN3(c.gnb.tunnel, gtpu.AppendRelayed(e.datagram[:0], uint32(note.teid), note.datagram))
	}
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
