package crowd

import (
	"context"
	"fmt"
	"net"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

const (
	// answersWithin is how long the data network sends to a gateway node that has stopped answering, as a router with BFD would.
	answersWithin = 30 * time.Millisecond
	// Two hosts' clocks differ in rate by less than one part in clockDrift.
	clockDrift = 1000
	// dialPatience is how long a gateway's host may take to start it.
	dialPatience = 5 * time.Minute
	redialAfter  = 50 * time.Millisecond
)

// RemoteRoute is a Gateway whose nodes run on other hosts. As the data network, it shares the phones' addresses among those that answer.
type RemoteRoute struct {
	nodes    []remoteNode
	farEnds  func(start uint32) FarEnds
	recorder *flight.Recorder
}

type remoteNode struct {
	*n6Link
	id       session.NodeID
	takes    bool
	echo     mono.Time
	arrivals flight.Arrivals
	// behind is by how much its clock reads less than the crowd's, with the least time that a batch has taken. It is as of lastSentAt.
	behind     time.Duration
	lastSentAt mono.Time
}

// DialRoute connects to each node of a gateway, at the TCP port of the same number as its UDP port. It calls failed if one goes away later.
func DialRoute(ctx context.Context, t *federation.Topology, gateway session.ShardID, recorder *flight.Recorder, failed context.CancelCauseFunc) (*RemoteRoute, error) {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	r := &RemoteRoute{recorder: recorder}
	for replica := range t.Replicas(gateway) {
		id := gateway.Node(replica)
		named := func(err error) error { return fmt.Errorf("the way to the gateway node %s: %w", t.NodeName(id), err) }
		conn, err := dial(ctx, t.Node(id).Address.String())
		if err != nil {
			return nil, named(err)
		}
		r.nodes = append(r.nodes, remoteNode{id: id, n6Link: newN6Link(conn, func(err error) { failed(named(err)) })})
	}
	return r, nil
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	for ; ; time.Sleep(redialAfter) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp4", address)
		if err == nil || ctx.Err() != nil {
			return conn, err
		}
	}
}

// Expect implements Gateway.
func (r *RemoteRoute) Expect([]session.Address) {}

// Receive implements Gateway. The nodes have sockets of their own.
func (r *RemoteRoute) Receive(mono.Time, udp.Datagram) {}

// Turned implements Gateway. The nodes have loops of their own.
func (r *RemoteRoute) Turned(mono.Time, time.Duration, time.Duration) {}

// SendPacket implements Gateway. A node answers if it is not far behind the one that answered last, so the crowd's own stall moves nothing.
func (r *RemoteRoute) SendPacket(_ mono.Time, ip []byte) {
	var latest mono.Time
	for i := range r.nodes {
		if r.nodes[i].takes {
			latest = max(latest, r.nodes[i].echo)
		}
	}
	for i := range r.nodes {
		if n := &r.nodes[entrance(ip, i, len(r.nodes))]; n.takes && latest.Sub(n.echo) < answersWithin {
			n.filling.add(n6Packet{}, ip)
			return
		}
	}
}

// Flush implements Gateway.
func (r *RemoteRoute) Flush(now mono.Time) mono.Time {
	for i := range r.nodes {
		n := &r.nodes[i]
		n.send(now)
		for _, b := range n.receive() {
			r.take(n, &b)
		}
	}
	return now.Add(pollEvery)
}

// take delivers each packet at the time that the gateway sent it out, as one in the crowd's own process would.
func (r *RemoteRoute) take(n *remoteNode, b *n6Batch) {
	took, sentApart := b.receivedAt.Sub(b.SentAt), b.SentAt.Sub(n.lastSentAt)
	if n.lastSentAt == 0 {
		n.behind = took
	}
	n.behind = min(n.behind+sentApart/clockDrift, took)
	n.takes, n.echo, n.lastSentAt = b.Takes, b.Echo, b.SentAt
	if gap := n.arrivals.Arrive(b.receivedAt); gap != 0 {
		e := flight.GapEvent(b.receivedAt, gap, sentApart)
		e.Peer = n.id
		r.recorder.Note(e)
	}
	var start uint32
	var deliver FarEnds
	for p, ip := range b.all() {
		if p.Start != start {
			start, deliver = p.Start, r.farEnds(p.Start*federation.MaxReplicas+uint32(n.id.Replica()))
		}
		deliver(p.At.Add(n.behind), p.Carried, ip)
	}
}
