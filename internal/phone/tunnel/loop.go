package tunnel

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"golang.zx2c4.com/wireguard/tun"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// gather is how long packets may wait to share a system call and a datagram.
	gather = 250 * time.Microsecond
	// batchesInFlight bounds what has been read from the interface and not yet sent.
	// Past it the reader waits, and the kernel's own queue drops and counts.
	batchesInFlight = 8
	// headroom precedes each packet, for the header that carries the kernel's offloads.
	headroom = 16
	// mergedBytes is the room in which the segments of one TCP stream are joined for the kernel.
	mergedBytes = 1 << 16
	// A phone or a gateway that is stopping stays this long for its counts to be saved, and a phone as long again for its detach.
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
	receivedBytes uint64 // handed to it
	unsendable    uint64 // packets that were not IPv4, or too long
	failedWrites  uint64 // batches of which the interface refused some or all
}

func (t traffic) String() string {
	return fmt.Sprintf("sent %d bytes and received %d; %d packets were not IPv4 or too long, and %d writes to the interface failed",
		t.sentBytes, t.receivedBytes, t.unsendable, t.failedWrites)
}

// batch is what one read of the interface yields.
type batch struct {
	buffers [][]byte
	sizes   []int
	n       int
	err     error
}

// loop moves packets between an interface and a socket. It belongs to one goroutine.
type loop struct {
	traffic
	device     tun.Device
	socket     udp.Socket
	full, free chan *batch
	outgoing   [][]byte // to the interface; the first `pending` are filled
	pending    int
	reader     sync.WaitGroup
	topology   atomic.Pointer[federation.Topology] // one that the endpoint has yet to be given
}

func newLoop(device tun.Device, socket udp.Socket) *loop {
	l := &loop{
		device: device, socket: socket, outgoing: buffers(device.BatchSize(), mergedBytes),
		full: make(chan *batch, batchesInFlight), free: make(chan *batch, batchesInFlight),
	}
	for range batchesInFlight {
		// A whole merged packet fits, in case somebody raises the interface's MTU.
		l.free <- &batch{buffers: buffers(device.BatchSize(), mergedBytes), sizes: make([]int, device.BatchSize())}
	}
	l.reader.Go(l.read)
	go func() {
		for range device.Events() { // nothing here depends on them, but they must be taken
		}
	}()
	return l
}

func buffers(n, size int) [][]byte {
	all := make([][]byte, n)
	for i := range all {
		all[i] = make([]byte, size)
	}
	return all
}

// read runs until the interface fails or the loop is closed.
func (l *loop) read() {
	for b := range l.free {
		b.n, b.err = l.device.Read(b.buffers, b.sizes, 0)
		if errors.Is(b.err, tun.ErrTooManySegments) {
			b.err = nil // the rest are lost, as in any full queue
		}
		failed := b.err != nil
		l.full <- b
		l.socket.Wake()
		if failed {
			return
		}
	}
}

// follow passes on each new federation file that succeeds t, until ctx ends, so that nodes are found where they have moved.
func (l *loop) follow(ctx context.Context, path string, t *federation.Topology, story *log.Logger) {
	watcher := federation.Watcher{Path: path, InForce: t}
	adopt := func(next *federation.Topology) error {
		err := next.Succeeds(t)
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

// run turns the loop until ctx ends, and then returns nil.
func (l *loop) run(ctx context.Context, e endpoint) error {
	defer context.AfterFunc(ctx, l.socket.Wake)()
	for now := mono.Now(); ctx.Err() == nil; {
		t := l.topology.Swap(nil)
		if t != nil {
			e.SetTopology(t)
		}
		next := e.Flush(now)
		l.socket.Flush()
		l.write()
		datagrams := l.socket.Read(now.Add(gather), next)
		now = mono.Now()
		for _, d := range datagrams {
			e.Receive(now, d)
		}
		for range len(l.full) {
			if err := l.send(now, <-l.full, e); err != nil {
				return fmt.Errorf("reading the interface: %w", err)
			}
		}
	}
	return nil
}

// finish turns the loop for up to lastWordsFor more, and reports whether it has ended because done said so.
// done is asked every lastWordsEvery.
func (l *loop) finish(ctx context.Context, e endpoint, done func() bool) (bool, error) {
	for range lastWordsFor / lastWordsEvery {
		if done() {
			return true, nil
		}
		moment, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWordsEvery)
		err := l.run(moment, e)
		cancel()
		if err != nil {
			return false, err
		}
	}
	return done(), nil
}

func (l *loop) send(now mono.Time, b *batch, e endpoint) error {
	if b.err != nil {
		return b.err
	}
	for i, size := range b.sizes[:b.n] {
		if ip := session.Packet(b.buffers[i][:size]); ip.Valid() {
			l.sentBytes += uint64(size)
			e.SendPacket(now, ip)
		} else {
			l.unsendable++
		}
	}
	l.free <- b
	return nil
}

// deliver queues a packet for the interface.
func (l *loop) deliver(_ mono.Time, _ session.Epoch, ip []byte) {
	if l.pending == len(l.outgoing) {
		l.write()
	}
	l.outgoing[l.pending] = append(l.outgoing[l.pending][:headroom], ip...)
	l.pending++
	l.receivedBytes += uint64(len(ip))
}

// write cannot end the loop: a far end's malformed packet is enough to make it fail.
func (l *loop) write() {
	if l.pending == 0 {
		return
	}
	if _, err := l.device.Write(l.outgoing[:l.pending], headroom); err != nil {
		l.failedWrites++
	}
	l.pending = 0
}

// close removes the interface.
func (l *loop) close() error {
	close(l.free)
	defer l.reader.Wait()
	return l.device.Close()
}
