package driver

import (
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// Forwarder is a loop that runs slices while the node is spread. Only one goroutine may call its methods.
type Forwarder struct {
	runner
	branch  *mesh.Branch
	folding bool        // it is to give its slices back
	turned  atomic.Bool // the packet loop clears it: see watchForwarders
}

func newForwarder(d *Driver, port Port, alone bool) (f *Forwarder, err error) {
	f = &Forwarder{}
	if f.branch, err = d.Packets.mesh.Branch(port.Socket, f); err != nil {
		return nil, err
	}
	f.init(d, port, f.branch)
	f.forwarder.SetSpread(!alone)
	return f, nil
}

// Turn is as for the PacketLoop. A forwarder with no slice needs none until it is woken or a datagram comes.
func (f *Forwarder) Turn(datagrams []udp.Datagram) (notBefore, next mono.Time) {
	f.begin()
	f.noteWait(datagrams)
	f.receive(datagrams...)
	next = f.forwarder.Flush()
	links := f.node.Packets
	if errands := f.branch.Flush(f.now); errands != nil && links.errands.len() < maxStrays {
		links.errands.put(errands)
		links.wake()
	}
	notBefore, next = f.end(next, nil)
	if f.folding {
		f.folding = false
		f.publish(nil)
		f.handOver(func(*slice) *runner { return &links.runner })
	}
	f.turned.Store(true)
	if len(f.slices) == 0 {
		return notBefore, mono.Never
	}
	return notBefore, min(next, f.now.Add(watchEvery))
}

// Message implements mesh.Handler. A branch has none to give.
func (*Forwarder) Message(mono.Time, session.NodeID, []byte) {}
