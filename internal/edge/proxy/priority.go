package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/network/mesh"
)

// ReceivePriority takes a batch of the socket's priority queue: the mesh's messages, and a core's word that a UE is barred.
// Like Receive, it changes the datagrams and does not keep them. Its caller must also call ReadUpTo.
func (p *Proxy) ReceivePriority(now mono.Time, batch []udp.Datagram) {
	for _, d := range batch {
		p.receive(now, d, (*mesh.Mesh).ReceivePriority)
	}
}

// ReadUpTo follows each batch of the ordinary queue, even an empty one. It was read at that time.
func (p *Proxy) ReadUpTo(now mono.Time, batch []udp.Datagram) {
	then := now
	if len(batch) > 0 {
		then = now.Add(-batch[len(batch)-1].Waited)
	}
	if p.own != nil {
		p.own.ReadUpTo(now, then)
	}
	p.beam.SetBacklog(now.Sub(then))
}
