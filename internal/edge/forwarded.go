package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// The target's side of forwarding.go. The packets have been billed, and may be late behind a slow edge or link. So the target keeps
// their way to the UE open: it ends no session ahead of them, and sends on the ordinary tunnel what a gNB has stopped waiting for.

// A target waits for end markers for forwardedWithin, and longer while its source can pass any on. None comes its way if the gNBs forward
// directly. A source that is far behind seems dead, so only forwardedAtMost ends the wait for a silent one.
const forwardedWithin, forwardedAtMost = 2 * time.Second, 10 * time.Second

// inflow is what a handover's target connection is still to be forwarded. A successor does not have it.
type inflow struct {
	sessions [session.NetworkCount]inflowTunnel
	unmarked session.Networks // whose end markers have yet to come
	since    mono.Time
	timer    timer
}

// inflowTunnel is where a gNB takes a session's forwarded packets.
type inflowTunnel struct {
	n2.Tunnel
	closed bool
	sent   []gtpu.Message // that it may yet refuse, oldest first
}

func (c *connection) awaitForwarded(n session.Network, at n2.Tunnel) {
	if c.inflow == nil {
		c.inflow = new(inflow)
	}
	c.inflow.sessions[n].Tunnel, c.inflow.unmarked = at, c.inflow.unmarked|n.Set()
}

// has reports whether a session's packets may still be forwarded. f may be nil.
func (f *inflow) has(n session.Network) bool { return f != nil && f.sessions[n].Exists() }

// find returns the network of a tunnel. f may be nil.
func (f *inflow) find(teid n2.TEID) (_ session.Network, found bool) {
	if f == nil {
		return 0, false
	}
	n := slices.IndexFunc(f.sessions[:], func(t inflowTunnel) bool { return t.Exists() && t.TEID == teid })
	return session.Network(n), n >= 0
}

// endInflowIn follows a UE's arrival, and then the last end marker.
func (e *Edge) endInflowIn(c *connection, d time.Duration) {
	if c.inflow == nil {
		return
	}
	c.inflow.since = cmp.Or(c.inflow.since, e.now)
	e.after(&c.inflow.timer, d, func() {
		if c.inflow.unmarked != 0 && e.proxy.HearsSource(c.phone) && e.now.Sub(c.inflow.since) < forwardedAtMost {
			e.endInflowIn(c, drainWait)
		} else if e.endInflow(c); c.hasItsUE() {
			e.resume(c.ue)
		}
	})
}

// mayBeForwardedMore reports whether the edges may still bring a connection some.
func (c *connection) mayBeForwardedMore() bool { return c.inflow != nil && !c.forwardedDirectly }

func (e *Edge) endInflow(c *connection) {
	if c.inflow == nil {
		return
	}
	for _, t := range c.inflow.sessions {
		if e.byForwarding[t.Tunnel] == c {
			delete(e.byForwarding, t.Tunnel)
		}
	}
	e.stop(&c.inflow.timer)
	c.inflow = nil
}

func (e *Edge) deliverForwarded(c *connection, note *forwardedNote) {
	m, ok := gtpu.Parse(note.datagram)
	if !ok || c == nil || !slices.ContainsFunc(c.forwards, func(t n2.Tunnel) bool { return t.TEID == note.teid }) {
		return
	}
	switch n, awaited := c.inflow.find(note.teid); {
	case !awaited:
	case m.Type == gtpu.EndMarker:
		if c.inflow.unmarked &^= n.Set(); c.inflow.unmarked == 0 {
			e.endInflowIn(c, lastPacketWait)
		}
	case c.inflow.sessions[n].closed:
		e.deliverAsNew(c, n, n2.QFI(m.QFI), m.Payload)
		return
	default:
		t := &c.inflow.sessions[n]
		m.Payload = slices.Clone(m.Payload)
		t.sent, e.byForwarding[t.Tunnel] = append(t.sent, m), c
	}
	e.counters[ForwardedPackets]++
	e.sendN3(c.gnb.tunnel, gtpu.AppendRelayed(e.datagram[:0], uint32(note.teid), note.datagram))
}

// forwardedRefused takes an Error Indication. A gNB closes a forwarding tunnel only once, so each one stands for one more of the last packets.
func (e *Edge) forwardedRefused(g *gnb, at n2.Tunnel) {
	c := e.byForwarding[at]
	if c == nil || c.gnb != g {
		return
	}
	n, _ := c.inflow.find(at.TEID)
	t := &c.inflow.sessions[n]
	if t.closed = true; len(t.sent) > 0 {
		last := t.sent[len(t.sent)-1]
		t.sent = t.sent[:len(t.sent)-1]
		e.deliverAsNew(c, n, n2.QFI(last.QFI), last.Payload)
	}
}

// deliverAsNew sends a forwarded packet on its session's ordinary tunnel. c may be nil.
func (e *Edge) deliverAsNew(c *connection, n session.Network, flow n2.QFI, packet []byte) {
	if c == nil || !c.tunnels.active().Has(n) {
		return
	}
	t := &c.tunnels[n]
	if flow != n2.VoiceFlow || !t.flows.Has(flow) {
		flow = n2.DataFlow
	}
	e.counters[ForwardedPackets]++
	e.sendN3(c.gnb.tunnel, gtpu.AppendDownlink(e.datagram[:0], uint32(t.downlink.TEID), uint8(flow), packet))
}
