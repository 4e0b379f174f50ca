package sim

import (
	"cmp"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/dataplane/forward"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// This file is a life as its Shard and its Path see it. The checker looks on.

func (l *life) order(do func()) { l.orders = append(l.orders, do) }

func (l *life) Hold(h serving.Held) { l.order(func() { l.w.checkHold(l, &h); l.path.Hold(h) }) }

func (l *life) Routed(r anchor.Route) { l.order(func() { l.noteRoute(r); l.path.Routed(r) }) }

func (l *life) Drop(id session.ID) {
	l.order(func() { l.w.log("%v drops %x", l.id, id); l.path.Drop(id) })
}

func (l *life) Tell(id session.ID, m wire.Coder) { l.order(func() { l.path.Tell(id, m) }) }

func (l *life) Closed(id session.ID) { l.order(func() { l.path.Closed(id) }) }

func (l *life) HoldMeters(hold bool) { l.order(func() { l.path.HoldMeters(hold) }) }

func (l *life) Answer(to session.Endpoint, m wire.Coder) { l.order(func() { l.path.Answer(to, m) }) }

func (l *life) SetLease(home session.ShardID, until mono.Time) {
	l.order(func() { l.path.SetLease(home, until) })
}

func (l *life) SetForwardUntil(until mono.Time) {
	l.order(func() { l.forwardUntil = until; l.path.SetForwardUntil(until) })
}

func (l *life) ToNode(to session.NodeID, _ bool, msg []byte) {
	l.order(func() { l.sendMessage(to, msg) })
}

func (l *life) ToShard(to session.ShardID, preferred int, _ bool, msg []byte) {
	l.order(func() { l.sendMessage(l.w.pick(l.place, to, preferred), msg) })
}

func (l *life) sendMessage(id session.NodeID, msg []byte) {
	w, to, sentAt := l.w, l.w.nodeByID[id], l.w.now
	if to == nil {
		return
	}
	w.carryRepeatable(&w.links[l.place][to.place], &w.mesh, msg, func() {
		to.arrive(func(r *life) {
			r.noteWord(l.id.Shard(), sentAt)
			r.submit(0, func() { r.shard.Receive(l.id, slices.Clone(msg)) })
		})
	})
}

func (l *life) Signal(m wire.Coder) { l.submit(signalEvery, func() { l.shard.Signal(m) }) }

func (l *life) Relay(r *peer.Relay) { l.submit(signalEvery, func() { l.shard.Relay(r) }) }

func (l *life) Meter(b peer.Bill) { l.submit(signalEvery, func() { l.shard.Meter(b) }) }

type frame struct {
	to     session.NodeID
	data   []byte
	origin session.Ref // if a sibling handed it over
}

func (l *life) Frame(_ mono.Time, to session.NodeID, _ session.Leg, size int) []byte {
	l.frames = append(l.frames, frame{to: to, data: make([]byte, size)})
	return l.frames[len(l.frames)-1].data
}

func (l *life) Pick(_ mono.Time, shard session.ShardID, preferred int) session.NodeID {
	return l.w.pick(l.place, shard, preferred)
}

func (l *life) Usable(_ mono.Time, id session.NodeID) bool {
	if n := l.w.nodeByID[id]; n != nil {
		return l.w.seemsUsable(l.place, n.place, n.ready())
	}
	return id == l.w.gateway() && l.w.seemsUsable(l.place, l.w.gatewayPlace(), true)
}

// Warm has nothing to do: simulated links need no handshake.
func (*life) Warm(mono.Time, session.ShardID) {}

func (l *life) sendFrames() {
	w := l.w
	for _, f := range l.frames {
		if w.trace != nil {
			w.log("%v sends %v a frame of kind %#x with %v", l.id, f.to, f.data[0], w.packetIn(f.data))
		}
		if to := w.nodeByID[f.to]; to != nil {
			origin := cmp.Or(f.origin, w.originOf(l, f.data))
			w.carry(&w.links[l.place][to.place], &w.mesh, f.data, func() {
				to.arrive(func(r *life) { w.checkFrame(r, origin, f.data, func() { r.takeFrame(l.id, f.data) }) })
			})
		} else if ip, ok := forward.PacketOfFrame(f.data); ok {
			w.carry(&w.links[l.place][w.gatewayPlace()], &w.mesh, f.data, func() { w.heard(nil, ip) })
		}
	}
	l.frames = l.frames[:0]
}

func (l *life) takeFrame(from session.NodeID, data []byte) {
	l.path.Prefetch(nil, [][]byte{data})
	l.path.Frame(from, data, 0)
}

func (l *life) takeRadio(d udp.Datagram) {
	l.path.Prefetch([]udp.Datagram{d}, nil)
	l.path.Radio(d)
}

// Send is the node's radio.
func (l *life) Send(to netip.AddrPort, data []byte) {
	w, h, data := l.w, l.w.handsets[to.Port()-1], slices.Clone(data)
	if len(data) > udp.MaxPayload {
		w.fail("crash", "%v sends a datagram of %d bytes", l.id, len(data))
	}
	w.checkRadio(l, slices.Clone(data))
	if l.mute > 0 {
		return
	}
	w.carryRepeatable(&h.down, &w.air, data, func() {
		h.do(func(now mono.Time) { h.beam.Receive(now, slices.Clone(data)) })
	})
}
