package crowd

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/links"
)

// pollEvery is how often a route reads the sockets that its loop does not wait on.
const pollEvery = time.Millisecond

// Retiring is a Gateway that can stop cleanly.
type Retiring interface {
	Gateway
	Drain(now mono.Time) (done bool)
	Saved() bool
}

// RouteNode is one of the gateway nodes that share a crowd's route.
type RouteNode struct {
	Socket udp.Socket // the first node's is Config.Mesh
	Flight *flight.Recorder
	// Start returns the node as a process that has just started would be.
	Start func(FarEnds) (Retiring, error)
	// Struck reports whether the runner has that fault on the node now.
	Struck func(history.FaultKind) bool
	// Rules returns the state of the links.
	Rules func() *links.Rules

	running  Retiring // nil while it is down
	stopping bool
}

// recorder returns nil while the node is down, so that its loop leaves no sign of life.
func (n *RouteNode) recorder() *flight.Recorder {
	if n.running == nil {
		return nil
	}
	return n.Flight
}

// route is a Gateway made of several nodes, which it kills, stops and starts as the runner says.
// As the data network, it shares the phones' addresses among those that run.
type route struct {
	nodes   []RouteNode
	starts  uint32
	farEnds func(start uint32) FarEnds
	err     error // of a start
}

func (r *route) start(n *RouteNode) {
	r.starts++
	running, err := n.Start(r.farEnds(r.starts))
	if err != nil {
		r.err = err
		return
	}
	n.running, n.stopping = running, false
}

func (r *route) obey(now mono.Time, n *RouteNode) {
	killed, stopped := n.Struck(history.KillGateway), n.Struck(history.StopGateway)
	switch {
	case killed || n.stopping && n.running != nil && n.running.Drain(now) && n.running.Saved():
		n.running = nil
	case n.running == nil && !stopped:
		r.start(n)
	case stopped:
		n.stopping = true
	}
}

func (r *route) Expect([]session.Address) {}

// entrance returns which of so many nodes is the data network's choice for a packet, after that many that it passes over.
func entrance(ip []byte, passed, nodes int) int {
	const spread = 7 // so that the shares do not follow those of the anchor's replicas
	return (int(session.Packet(ip).Destination())/spread + passed) % nodes
}

func (r *route) SendPacket(now mono.Time, ip []byte) {
	for i := range r.nodes {
		if n := &r.nodes[entrance(ip, i, len(r.nodes))]; n.running != nil && !n.stopping {
			n.running.SendPacket(now, ip)
			return
		}
	}
}

func (r *route) Receive(now mono.Time, d udp.Datagram) { r.nodes[0].receive(now, d) }

func (n *RouteNode) receive(now mono.Time, d udp.Datagram) {
	if n.running != nil {
		n.running.Receive(now, d)
	}
}

func (r *route) Turned(now mono.Time, queue, spare time.Duration) {
	for i := range r.nodes {
		if n := &r.nodes[i]; n.running != nil {
			n.running.Turned(now, queue, spare)
		}
	}
}

func (r *route) Flush(now mono.Time) mono.Time {
	next := now.Add(pollEvery)
	for i := range r.nodes {
		n := &r.nodes[i]
		r.obey(now, n)
		if i > 0 {
			for _, d := range n.Socket.Read(0, 0) {
				n.receive(now, d)
			}
		}
		if n.running != nil {
			next = min(next, n.running.Flush(now))
			n.Socket.Flush()
		}
	}
	return next
}
