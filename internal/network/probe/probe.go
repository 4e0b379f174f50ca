// Package probe finds out whether nodes run, from any process and with no credentials. It asks for beacons as a phone does,
// which a node answers whether or not it is ready. Somebody on the path could forge the answer, so it may only put things off.
package probe

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// DownAfter is how long a node must be silent to count as stopped, and not as stalled.
	DownAfter = 2 * time.Second
	tries     = 8
)

// Running returns the first of the nodes that answers at its address in t, or zero. It takes up to DownAfter.
func Running(t *federation.Topology, nodes []session.NodeID) session.NodeID {
	running := make([]session.NodeID, len(nodes))
	var asking sync.WaitGroup
	for i, id := range nodes {
		asking.Go(func() {
			if answers(id, t.Node(id).Address) {
				running[i] = id
			}
		})
	}
	asking.Wait()
	return cmp.Or(running...)
}

// sender writes to a connected socket. A refusal shows in the next read.
type sender struct{ *net.UDPConn }

func (s sender) Send(_ netip.AddrPort, data []byte) { _, _ = s.Write(data) }

func answers(id session.NodeID, address netip.AddrPort) bool {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return false
	}
	defer func() { _ = conn.Close() }() // nothing is left to send
	writer, answer := radio.NewWriter(sender{conn}, 0), make([]byte, udp.MaxPayload)
	for range tries {
		writer.Clear(radio.Path{To: session.EndpointOf(address), Node: id}, &radio.Listen{})
		writer.Flush()
		if conn.SetReadDeadline(time.Now().Add(DownAfter/tries)) != nil {
			return false
		}
		n, err := conn.Read(answer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			var r radio.Reader
			return err == nil && r.Reset(answer[:n]) && r.Node == id
		}
	}
	return false
}
