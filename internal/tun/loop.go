package tun

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

const (
	// ShortGather is how long a phone's packets may wait to share a system call and a datagram. A gateway's
	// wait as a node's do, unless they are of bulkBytes on average: those fill their datagrams anyway.
	bulkBytes   = 400
	ShortGather = 250 * time.Microsecond
	// With this many packets in a turn, the lanes are worked beside the next turn, each on a processor of its own.
	heavyTurn = 256
	// A phone that is stopping stays this long for its counts to be saved, and as long again for its detach.
	LastWordsFor   = 3 * time.Second
	lastWordsEvery = 100 * time.Millisecond

	UnsavedWarning = "its last counts were not saved, so some bytes may not be billed"
)

// endpoint is the protocol's side of a tunnel.
type endpoint interface {
	SendPacket(now mono.Time, ip []byte)
	Receive(now mono.Time, d udp.Datagram)
	Flush(now mono.Time) (next mono.Time)
	SetTopology(t *federation.Topology)
}

// traffic counts whole IP packets, as they are billed.
type traffic struct {
	SentBytes     uint64 // taken from the interface
	ReceivedBytes uint64 // Written to it
	Unsendable    uint64 // packets that were not IPv4, or too long
	FailedWrites  uint64 // that the interface refused
}

func (t traffic) String() string {
	return fmt.Sprintf("sent %d bytes and received %d; %d packets were not IPv4 or too long, and %d writes to the interface failed",
		t.SentBytes, t.ReceivedBytes, t.Unsendable, t.FailedWrites)
}

// Loop moves packets between an interface and a socket. It belongs to one goroutine.
//
// A small packet costs the kernel several times what it costs the protocol. So under load the loop
// keeps only the protocol, and has other goroutines work the interface's lanes meanwhile.
type Loop struct {
	traffic
	lanes      []*lane
	Socket     *udp.Conn
	Stalls     flight.Loop
	gather     time.Duration
	Turned     func(now mono.Time, queue, spare time.Duration) // may be nil
	Written    func(now mono.Time, taken []bool)               // may be nil
	WriteCount func() gateway.WriteCount                       // of the packet that Deliver has; may be nil
	spare      time.Duration                                   // of the last turn
	// WritesAtOnce has what a turn's datagrams deliver written before the endpoint is given anything else.
	WritesAtOnce bool
	// The protocol fills one shift. The other is idle, or at work.
	Filling, other *shift
	handled        int // packets to and from the interface in this turn
	handledBytes   int
	backlog        bool                                // the interface has more
	topology       atomic.Pointer[federation.Topology] // one that the endpoint has yet to be given
	Failure        error                               // why the interface cannot be read, as when it has been deleted
}

func NewLoop(d *Device, socket *udp.Conn, gather time.Duration) *Loop {
	for _, l := range d.Lanes {
		for _, fd := range l.queues {
			socket.Watch(fd)
		}
	}
	return &Loop{lanes: d.Lanes, Socket: socket, gather: gather, Filling: newShift(d.Lanes), other: newShift(d.Lanes)}
}

// Totals returns what the loop has carried.
func (l *Loop) Totals() traffic {
	t := l.traffic
	for _, lane := range l.lanes {
		t.ReceivedBytes += lane.writtenBytes.Load()
		t.Unsendable += lane.unreadable.Load()
		t.FailedWrites += lane.failedWrites.Load()
	}
	return t
}

// SetTopology has the loop give its endpoint a new federation file. Any goroutine may call it.
func (l *Loop) SetTopology(t *federation.Topology) {
	l.topology.Store(t)
	l.Socket.Wake()
}

// Run turns the loop until ctx ends, or the interface first fails. It may then be run again, since counts are saved through the socket.
func (l *Loop) Run(ctx context.Context, e endpoint) {
	defer context.AfterFunc(ctx, l.Socket.Wake)()
	defer l.Socket.Flush()
	defer func() { l.Settle(mono.Now()) }()
	for now := mono.Now(); ctx.Err() == nil; {
		t := l.topology.Swap(nil)
		if t != nil {
			e.SetTopology(t)
		}
		datagrams, read := l.exchange(now, e)
		l.Filling.readAt = time.Now()
		now, l.handled, l.handledBytes, l.backlog = mono.Now(), 0, 0, false
		l.report(now, datagrams)
		for _, d := range datagrams {
			d.Waited += now.Sub(l.Socket.ReadAt()) // the process may have been paused since
			e.Receive(now, d)
		}
		if l.WritesAtOnce {
			l.Settle(now)
		}
		for _, s := range read {
			if err := l.send(now, s, e); err != nil && l.Failure == nil {
				l.Failure = fmt.Errorf("reading the interface: %w", err)
				return
			}
		}
	}
}

// exchange gives the kernel what a turn has made, and returns what the next is to take. A shift that it returns may be nil.
func (l *Loop) exchange(now mono.Time, e endpoint) (datagrams []udp.Datagram, read [2]*shift) {
	if l.handled >= heavyTurn && len(l.lanes) > 1 {
		l.await(now, l.other)
		l.Filling, l.other = l.other, l.Filling
		l.other.start()
		e.Flush(now)
		l.Socket.Flush()
		l.spare = 0
		return l.Stalls.Read(l.Socket, 0, 0), [...]*shift{l.Filling, nil}
	}
	l.Settle(now)
	until, notBefore := e.Flush(now), now.Add(l.gather)
	l.Socket.Flush()
	if l.handledBytes > l.handled*bulkBytes {
		notBefore = now.Add(ShortGather)
	}
	if l.backlog || l.other.waiting() > 0 {
		notBefore, until = 0, 0
	}
	l.spare = notBefore.Sub(mono.Now())
	datagrams = l.Stalls.Read(l.Socket, notBefore, until)
	l.Filling.read()
	return datagrams, [...]*shift{l.other, l.Filling}
}

// report tells the endpoint how far behind the loop is, if it wants to know.
func (l *Loop) report(now mono.Time, datagrams []udp.Datagram) {
	var queue time.Duration
	if len(datagrams) > 0 {
		queue = datagrams[0].Waited - l.gather
	}
	if l.Turned != nil {
		l.Turned(now, queue, l.spare)
	}
}

// Settle gives the interface everything that is waiting for it.
func (l *Loop) Settle(now mono.Time) {
	l.await(now, l.other)
	l.Filling.Write()
	l.await(now, l.Filling)
}

// await waits for a shift's work, and tells the endpoint what the interface took.
func (l *Loop) await(now mono.Time, s *shift) {
	s.working.Wait()
	if l.Written != nil && len(s.taken) > 0 {
		l.Written(now, s.taken)
	}
	s.taken = s.taken[:0]
}

// Finish turns the loop for up to some time more, and reports whether it has ended because done said so.
// done is asked every lastWordsEvery.
func (l *Loop) Finish(ctx context.Context, e endpoint, patience time.Duration, done func() bool) bool {
	for range patience / lastWordsEvery {
		if done() {
			return true
		}
		moment, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWordsEvery)
		l.Run(moment, e)
		cancel()
	}
	return done()
}

// send gives the endpoint the packets that a shift has read.
func (l *Loop) send(now mono.Time, s *shift, e endpoint) (err error) {
	if s == nil {
		return nil
	}
	more, err := s.take(func(batch *packets) {
		l.handled, l.handledBytes = l.handled+batch.len(), l.handledBytes+len(batch.bytes)
		for _, ip := range batch.all() {
			if session.Packet(ip).Valid() {
				l.SentBytes += uint64(len(ip))
				e.SendPacket(now, ip)
			} else {
				l.Unsendable++
			}
		}
	})
	l.backlog = l.backlog || more
	return err
}

// Deliver queues a packet for the interface.
func (l *Loop) Deliver(_ mono.Time, _ session.Epoch, ip []byte) {
	var count gateway.WriteCount
	if l.WriteCount != nil {
		count = l.WriteCount()
	}
	l.Filling.add(ip, count)
	l.handled, l.handledBytes = l.handled+1, l.handledBytes+len(ip)
}
