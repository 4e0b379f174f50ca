package driver

import (
	"crypto/rand"
	"log/slog"
	"net/netip"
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
}

func (s *slowSocket) Send(netip.AddrPort, []byte) { s.queued, s.now = s.queued+1, s.now.Add(s.stop) }
func (s *slowSocket) Flush()                      { s.sent, s.queued, s.flushes = s.sent+s.queued, 0, s.flushes+1 }
func (s *slowSocket) Discard()                    { s.queued = 0 }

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
	socket, backlog := &slowSocket{now: mono.Time(time.Hour)}, make([]udp.Datagram, 2*datagramsPerFlush+1)
	d := newDriver(t, socket)
	d.Packets.Turn(backlog)
	if read := d.Packets.figures.Load().Counters["mesh_rejected_malformed"]; socket.flushes != 3 || int(read) != len(backlog) {
		t.Errorf("%d of %d datagrams were read, in %d parts", read, len(backlog), socket.flushes)
	}
}
