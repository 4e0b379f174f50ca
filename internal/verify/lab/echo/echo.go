// Package echo watches the machines' own network with plain UDP echoes. It
// shares no code with the federation, so a stall that it sees is not Baton's.
package echo

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// Every is the time between two probes of one link: that between two voice frames.
const Every = 20 * time.Millisecond

// A probe is a mark, the link's index and the probe's number. The answer has the other mark.
const (
	probeBytes        = 9
	asking, answering = 'q', 'a'
)

// Link is what became of the probes to one peer.
type Link struct {
	Peer   string
	Probes []Probe
}

// Probe is one round trip. Took is zero if no answer came.
type Probe struct {
	Sent time.Time
	Took time.Duration
}

// Peer is another machine that runs Watch.
type Peer struct {
	Name    string
	Address netip.AddrPort
}

// Watch probes the peers, and answers anybody's probes, until ctx ends. It closes conn.
func Watch(ctx context.Context, conn *net.UDPConn, peers []Peer) ([]Link, error) {
	w := watcher{conn: conn, links: make([]Link, len(peers))}
	for i, p := range peers {
		w.links[i].Peer = p.Name
	}
	listened := make(chan error)
	go func() { listened <- w.listen() }()
	ticker := time.NewTicker(Every)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			err := errors.Join(conn.Close(), <-listened)
			return w.links, err
		case <-ticker.C:
			for i, p := range peers {
				w.probe(i, p.Address)
			}
		}
	}
}

type watcher struct {
	conn  *net.UDPConn
	mu    sync.Mutex
	links []Link
}

func (w *watcher) probe(link int, to netip.AddrPort) {
	w.mu.Lock()
	l := &w.links[link]
	probe := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{asking}, uint32(link)), uint32(len(l.Probes)))
	l.Probes = append(l.Probes, Probe{Sent: time.Now()})
	w.mu.Unlock()
	_, _ = w.conn.WriteToUDPAddrPort(probe, to) // one that cannot be sent shows as lost
}

func (w *watcher) listen() error {
	buffer := make([]byte, probeBytes+1)
	for {
		n, from, err := w.conn.ReadFromUDPAddrPort(buffer)
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil:
			return err
		case n != probeBytes:
		case buffer[0] == asking:
			buffer[0] = answering
			_, _ = w.conn.WriteToUDPAddrPort(buffer[:n], from) // as in probe
		case buffer[0] == answering:
			w.answered(int(binary.BigEndian.Uint32(buffer[1:])), int(binary.BigEndian.Uint32(buffer[5:])))
		}
	}
}

func (w *watcher) answered(link, number int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if link >= len(w.links) || number >= len(w.links[link].Probes) {
		return
	}
	if p := &w.links[link].Probes[number]; p.Took == 0 {
		p.Took = time.Since(p.Sent)
	}
}
