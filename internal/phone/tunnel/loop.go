package tunnel

import (
	"context"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/probe"
)

const (
	// shortGather is how long a phone's packets may wait to share a system call and a datagram. A gateway's
	// wait as a node's do, unless they are of bulkBytes on average: those fill their datagrams anyway.
	bulkBytes   = 400
	shortGather = 250 * time.Microsecond
	// With this many packets in a turn, the lanes are worked beside the next turn, each on a processor of its own.
	heavyTurn = 256
	// A phone that is stopping stays this long for its counts to be saved, and as long again for its detach.
	lastWordsFor   = 3 * time.Second
	lastWordsEvery = 100 * time.Millisecond

	unsavedWarning = "its last counts were not saved, so some bytes may not be billed"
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
	sentBytes     uint64 // taken from the interface
	receivedBytes uint64 // written to it
	unsendable    uint64 // packets that were not IPv4, or too long
	failedWrites  uint64 // that the interface refused
}

func (t traffic) String() string {
	return fmt.Sprintf("sent %d bytes and received %d; %d packets were not IPv4 or too long, and %d writes to the interface failed",
		t.sentBytes, t.receivedBytes, t.unsendable, t.failedWrites)
}

// loop moves packets between an interface and a socket. It belongs to one goroutine.
//
// A small packet costs the kernel several times what it costs the protocol. So under load the loop
// keeps only the protocol, and has other goroutines work the interface's lanes meanwhile.
type loop struct {
	traffic
	lanes   []*lane
	socket  *udp.Conn
	gather  time.Duration
	turned  func(now mono.Time, queue, spare time.Duration) // may be nil
	written func(now mono.Time, taken []bool)               // may be nil
	spare   time.Duration                                   // of the last turn
	// The protocol fills one shift. The other is idle, or at work.
	filling, other *shift
	handled        int // packets to and from the interface in this turn
	handledBytes   int
	backlog        bool                                // the interface has more
	topology       atomic.Pointer[federation.Topology] // one that the endpoint has yet to be given
	failure        error                               // why the interface cannot be read, as when it has been deleted
}

func newLoop(d *device, socket *udp.Conn, gather time.Duration) *loop {
	for _, l := range d.lanes {
		for _, fd := range l.queues {
			socket.Watch(fd)
		}
	}
	return &loop{lanes: d.lanes, socket: socket, gather: gather, filling: newShift(d.lanes), other: newShift(d.lanes)}
}

// totals returns what the loop has carried.
func (l *loop) totals() traffic {
	t := l.traffic
	for _, lane := range l.lanes {
		t.receivedBytes += lane.writtenBytes.Load()
		t.unsendable += lane.unreadable.Load()
		t.failedWrites += lane.failedWrites.Load()
	}
	return t
}

// follow passes on each new federation file that succeeds t, until ctx ends, so that nodes are found where they have moved.
func (l *loop) follow(ctx context.Context, path string, t *federation.Topology, succeeds func(next, old *federation.Topology) error, story *log.Logger) {
	watcher := federation.Watcher{Path: path, InForce: t, Running: probe.Running}
	adopt := func(next *federation.Topology) error {
		err := succeeds(next, t)
		if err == nil {
			t = next
			l.topology.Store(t)
		}
		return err
	}
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(federation.RereadEvery):
		}
		err := watcher.Check(adopt)
		if err != nil && !failing {
			story.Print(err)
		}
		failing = err != nil
	}
}

// run turns the loop until ctx ends, or the interface first fails. It may then be run again, since counts are saved through the socket.
func (l *loop) run(ctx context.Context, e endpoint) {
	defer context.AfterFunc(ctx, l.socket.Wake)()
	defer l.socket.Flush()
	defer func() { l.settle(mono.Now()) }()
	for now := mono.Now(); ctx.Err() == nil; {
		t := l.topology.Swap(nil)
		if t != nil {
			e.SetTopology(t)
		}
		datagrams, read := l.exchange(now, e)
		l.filling.readAt = time.Now()
		now, l.handled, l.handledBytes, l.backlog = mono.Now(), 0, 0, false
		l.report(now, datagrams)
		for _, d := range datagrams {
			d.Waited += now.Sub(l.socket.ReadAt()) // the process may have been paused since
			e.Receive(now, d)
		}
		for _, s := range read {
			if err := l.send(now, s, e); err != nil && l.failure == nil {
				l.failure = fmt.Errorf("reading the interface: %w", err)
				return
			}
		}
	}
}

// exchange gives the kernel what a turn has made, and returns what the next is to take. A shift that it returns may be nil.
func (l *loop) exchange(now mono.Time, e endpoint) (datagrams []udp.Datagram, read [2]*shift) {
	if l.handled >= heavyTurn && len(l.lanes) > 1 {
		l.await(now, l.other)
		l.filling, l.other = l.other, l.filling
		l.other.start()
		e.Flush(now)
		l.socket.Flush()
		l.spare = 0
		return l.socket.Read(0, 0), [...]*shift{l.filling, nil}
	}
	l.settle(now)
	until, notBefore := e.Flush(now), now.Add(l.gather)
	l.socket.Flush()
	if l.handledBytes > l.handled*bulkBytes {
		notBefore = now.Add(shortGather)
	}
	if l.backlog || l.other.waiting() > 0 {
		notBefore, until = 0, 0
	}
	l.spare = notBefore.Sub(mono.Now())
	datagrams = l.socket.Read(notBefore, until)
	l.filling.read()
	return datagrams, [...]*shift{l.other, l.filling}
}

// report tells the endpoint how far behind the loop is, if it wants to know.
func (l *loop) report(now mono.Time, datagrams []udp.Datagram) {
	var queue time.Duration
	if len(datagrams) > 0 {
		queue = datagrams[0].Waited - l.gather
	}
	if l.turned != nil {
		l.turned(now, queue, l.spare)
	}
}

// settle gives the interface everything that is waiting for it.
func (l *loop) settle(now mono.Time) {
	l.await(now, l.other)
	l.filling.write()
	l.await(now, l.filling)
}

// await waits for a shift's work, and tells the endpoint what the interface took.
func (l *loop) await(now mono.Time, s *shift) {
	s.working.Wait()
	if l.written != nil && len(s.taken) > 0 {
		l.written(now, s.taken)
	}
	if !s.blocked() {
		s.taken = s.taken[:0]
	}
}

// finish turns the loop for up to some time more, and reports whether it has ended because done said so.
// done is asked every lastWordsEvery.
func (l *loop) finish(ctx context.Context, e endpoint, patience time.Duration, done func() bool) bool {
	for range patience / lastWordsEvery {
		if done() {
			return true
		}
		moment, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWordsEvery)
		l.run(moment, e)
		cancel()
	}
	return done()
}

// send gives the endpoint the packets that a shift has read.
func (l *loop) send(now mono.Time, s *shift, e endpoint) (err error) {
	if s == nil {
		return nil
	}
	more, err := s.take(func(batch *packets) {
		l.handled, l.handledBytes = l.handled+batch.len(), l.handledBytes+len(batch.bytes)
		for _, ip := range batch.all() {
			if session.Packet(ip).Valid() {
				l.sentBytes += uint64(len(ip))
				e.SendPacket(now, ip)
			} else {
				l.unsendable++
			}
		}
	})
	l.backlog = l.backlog || more
	return err
}

// deliver queues a packet for the interface.
func (l *loop) deliver(_ mono.Time, _ session.Epoch, ip []byte) {
	l.filling.add(ip)
	l.handled, l.handledBytes = l.handled+1, l.handledBytes+len(ip)
}
