package driver

import (
	"crypto/rand"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/network/pki"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

// slowSocket stops the process for a while each time that it is given a datagram.
type slowSocket struct {
	now                   mono.Time
	stop                  time.Duration
	queued, sent, flushes int
	reads                 int // of the priority queue
}

func (s *slowSocket) Send(netip.AddrPort, []byte)  { s.queued, s.now = s.queued+1, s.now.Add(s.stop) }
func (s *slowSocket) Flush()                       { s.sent, s.queued, s.flushes = s.sent+s.queued, 0, s.flushes+1 }
func (s *slowSocket) ReadPriority() []udp.Datagram { s.reads++; return nil }
func (s *slowSocket) Discard()                     { s.queued = 0 }

func newDriver(t *testing.T, socket *slowSocket) *Driver {
	t.Helper()
	authority, err := pki.NewAuthority(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.Issue(federationtest.Plane)
	if err != nil {
		t.Fatal(err)
	}
	core := federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	topology, err := federation.New(federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, core))
	if err != nil {
		t.Fatal(err)
	}
	d, err := New(Config{
		Topology: topology, Credentials: credentials, FirstStart: true,
		Now: func() mono.Time { return socket.now }, UnixMs: func() int64 { return 0 }, Rand: rand.Reader, Log: slog.New(slog.DiscardHandler),
		Socket: socket, Disk: new(memdisk.Disk), WakePackets: func() {}, WakeControl: func() {},
	}, replica.Saved{})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// What a turn has made was checked against leases and epochs as they stood when it began.
func TestATurnThatWasStoppedHalfwaySendsNothing(t *testing.T) {
	for stop, sends := range map[time.Duration]bool{time.Millisecond: true, triage.LateAfter + time.Millisecond: false} {
		socket := &slowSocket{now: mono.Time(time.Hour), stop: stop}
		d := newDriver(t, socket)
		if _, err := d.Control.Turn(); err != nil { // the replica greets its siblings
			t.Fatal(err)
		}
		began := socket.now
		d.Packets.Turn(nil)
		if socket.now == began || (socket.sent > 0) != sends {
			t.Errorf("a turn that took %v sent %d datagrams", socket.now.Sub(began), socket.sent)
		}
	}
}

func TestABacklogIsSentOnInParts(t *testing.T) {
	socket, backlog := &slowSocket{now: mono.Time(time.Hour)}, make([]udp.Datagram, 2*datagramsPerPart+1)
	d := newDriver(t, socket)
	d.Packets.Turn(backlog)
	if read := d.Packets.figures.Load().Counters["mesh_rejected_malformed"]; socket.flushes != 3 || int(read) != len(backlog) {
		t.Errorf("%d of %d datagrams were read, in %d parts", read, len(backlog), socket.flushes)
	}
}

func TestAStarvedLoopServesControlBetweenShortParts(t *testing.T) {
	socket := &slowSocket{now: mono.Time(time.Hour)}
	d := newDriver(t, socket)
	d.Packets.clock = func() mono.Time {
		socket.now = socket.now.Add(longestPart)
		return socket.now
	}
	d.Packets.Turn(slices.Repeat([]udp.Datagram{{Waited: 2 * farBehind}}, datagramsPerPart))
	if least := datagramsPerPart / datagramsPerLook; socket.reads < least {
		t.Errorf("it looked at the priority queue %d times, and not %d", socket.reads, least)
	}
}

func TestOnlyAQueueThatStandsIsDroppedUnread(t *testing.T) {
	socket := &slowSocket{now: mono.Time(time.Hour)}
	d := newDriver(t, socket)
	late := udp.Datagram{Waited: 2 * swampedAfter}
	for i, step := range []struct {
		batch   []udp.Datagram
		dropped uint64
	}{
		{[]udp.Datagram{late, late}, 0}, // after a pause
		{nil, 0},
		{[]udp.Datagram{late, late}, 0},
		{[]udp.Datagram{late, late, {Waited: swampedAfter}}, 2},
	} {
		socket.now = socket.now.Add(swampedAfter)
		if d.Packets.Turn(step.batch); d.Packets.swamped != step.dropped {
			t.Errorf("after turn %d it has dropped %d datagrams", i, d.Packets.swamped)
		}
	}
}
